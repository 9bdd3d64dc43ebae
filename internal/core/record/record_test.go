package record

import (
	"crypto/sha256"
	"encoding/hex"
	"reflect"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

func buildOracleDescriptor(generation mockoracle.Generation) *Descriptor {
	const scheme = "pyth-pro-ed25519"
	key, _ := hex.DecodeString(generation.ListSigners()[scheme].Keys[0])
	return &Descriptor{Source: "prices", Name: "1", Proof: &proof.Policy{Scheme: proof.FindScheme(scheme), Signers: proof.SignerSet{Threshold: 1, Keys: []string{string(key)}}}}
}

func buildOracleRecord(generation mockoracle.Generation, id uint32) Record {
	update, _ := generation.BuildProUpdate("solana", []uint32{id}, []string{"price", "exponent", "confidence", "feedUpdateTimestamp"}, time.Unix(1_800_000_000, 0))
	scheme := buildOracleDescriptor(generation).Proof.Scheme
	items, _ := scheme.Cut(update)
	s, _ := scheme.Parse(update, items[0].Name)
	return Record{Version: s.Version, Hash: sha256.Sum256(s.Content), PublishedAt: s.SignedAt, AsOf: s.SignedAt, Signature: update, HasContent: true, Content: s.Content}
}

func TestEveryFieldOfARecordComesFromItsProof(t *testing.T) {
	descriptor, proofs := buildOracleDescriptor(0), proof.NewVerifier(nil)
	for name, change := range map[string]func(*Record){
		"nothing":          func(*Record) {},
		"announcement":     func(r *Record) { r.HasContent = false },
		"epoch":            func(r *Record) { r.Epoch++ },
		"version":          func(r *Record) { r.Version++ },
		"revision":         func(r *Record) { r.Revision++ },
		"publish time":     func(r *Record) { r.PublishedAt++ },
		"as-of time":       func(r *Record) { r.AsOf++ },
		"next time":        func(r *Record) { r.NextAt++ },
		"signer":           func(r *Record) { r.Signer = make([]byte, 32) },
		"content":          func(r *Record) { r.Content = []byte("{}") },
		"content and hash": func(r *Record) { r.Content, r.Hash = []byte("{}"), sha256.Sum256([]byte("{}")) },
		"another feed":     func(r *Record) { *r = buildOracleRecord(0, 2) },
		"another signer":   func(r *Record) { *r = buildOracleRecord(1, 1) },
	} {
		changed := buildOracleRecord(0, 1)
		change(&changed)
		if _, err := VerifyProof(proofs, descriptor, changed.Encode()); (err == nil) != (name == "nothing" || name == "announcement") {
			t.Errorf("%s: got error %v", name, err)
		}
		if _, err := Verify(0, descriptor, changed.Encode()); err == nil {
			t.Errorf("%s: the record verifies without its proof being checked", name)
		}
	}
}

func TestDescriptorCarriesItsSignersAndItsIDCoversThem(t *testing.T) {
	descriptor := buildOracleDescriptor(0)
	var w wire.Writer
	descriptor.Encode(&w)
	if decoded := DecodeDescriptor(w.Bytes); !reflect.DeepEqual(decoded, descriptor) {
		t.Errorf("got %+v, expected %+v", decoded, descriptor)
	}
	if descriptor.ComputeID("test") == buildOracleDescriptor(1).ComputeID("test") {
		t.Error("descriptors with different signers have one id")
	}
}

func TestRecordsOfFormats1And2Decode(t *testing.T) {
	const fields = "0500" + "0101010101010101010101010101010101010101010101010101010101010101" + "0a0b00" + "00" + "02aabb" + "026869"
	for epoch, prefix := range []string{"01", "0201"} {
		encoded, _ := hex.DecodeString(prefix + fields)
		r, err := Decode(encoded)
		if err != nil || r.Epoch != uint64(epoch) || r.Version != 5 || r.AsOf != 11 || string(r.Content) != "hi" || string(r.Encode()) != string(encoded) {
			t.Errorf("format %d: got %+v and error %v", epoch+1, r, err)
		}
	}
}

func TestDeclaredLagOfZeroIsPartOfTheDescriptor(t *testing.T) {
	undeclared := Descriptor{Source: "prices"}
	for _, maxLag := range []time.Duration{0, time.Second} {
		declared := undeclared
		declared.Contract = Contract{MaxLag: maxLag, HasMaxLag: true}
		var w wire.Writer
		declared.Encode(&w)
		if decoded := DecodeDescriptor(w.Bytes); decoded == nil || decoded.Contract != declared.Contract || declared.ComputeID("test") == undeclared.ComputeID("test") {
			t.Errorf("MaxLag %v decodes as %+v, expected the same contract and another id than without it", maxLag, decoded)
		}
	}
}

func TestIDCoversDeclaredTimeFactsButNotImpliedOnes(t *testing.T) {
	plain := Descriptor{Source: "blocks", Contract: Contract{Timing: TimingDeclared, Period: time.Second, HasReorgs: true}}
	for name, test := range map[string]struct {
		change   func(*Contract)
		isSameID bool
	}{
		"a publish delay":     {func(c *Contract) { c.PublishDelay = time.Second }, false},
		"declared slot times": {func(c *Contract) { c.HasSlotTimes = true }, false},
		"implied slot times":  {func(c *Contract) { c.HasSlotTimes, c.AreSlotTimesImplied = true, true }, true},
	} {
		changed := plain
		test.change(&changed.Contract)
		var w wire.Writer
		changed.Encode(&w)
		if decoded := DecodeDescriptor(w.Bytes); decoded == nil || decoded.Contract != changed.Contract {
			t.Errorf("%s: decodes as %+v, expected %+v", name, decoded, changed)
		}
		if (changed.ComputeID("test") == plain.ComputeID("test")) != test.isSameID || (changed.ComputeFormat1ID("test") == plain.ComputeFormat1ID("test")) != test.isSameID {
			t.Errorf("%s: expected equal ids to be %v", name, test.isSameID)
		}
	}
	unauthenticated := Contract{Timing: TimingDeclared, Period: time.Second, HasSlotTimes: true, AreSlotTimesImplied: true}
	if unauthenticated.Validate() == nil {
		t.Error("a contract that a signed source can have is valid with fields that its id does not cover")
	}
}
