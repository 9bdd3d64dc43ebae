package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

func newProxiedDescriptor(source string) *Descriptor {
	return &Descriptor{Source: source, Name: "eth", Proof: proof.NewProxyPolicy(statementKey[ed25519.SeedSize:]), Contract: Contract{HasReorgs: true}}
}

func signAsProxy(key ed25519.PrivateKey, descriptor *Descriptor, content string, asOf int64) *Record {
	r := &Record{Version: 7, PublishedAt: 1000, AsOf: asOf, Revision: uint64(asOf), HasContent: true, Content: []byte(content), Hash: sha256.Sum256([]byte(content))}
	r.Signature = proof.SignAsProxy(key, r.BuildProviderStatement(descriptor))
	return r
}

func TestPeerCannotChangeThePositionOfAProxiedRecord(t *testing.T) {
	descriptor, proofs := newProxiedDescriptor("prices"), proof.NewVerifier(nil)
	for name, change := range map[string]func(*Record){
		"": func(*Record) {}, "revision": func(r *Record) { r.Revision++ }, "asOf and revision": func(r *Record) { r.AsOf++; r.Revision++ },
		"epoch": func(r *Record) { r.Epoch++ }, "signer": func(r *Record) { r.Signer = []byte{1} }, "signature size": func(r *Record) { r.Signature = r.Signature[:64] },
	} {
		changed := signAsProxy(statementKey, descriptor, "a", 2000)
		change(changed)
		if _, err := VerifyProof(proofs, descriptor, changed.Encode()); (err == nil) != (name == "") {
			t.Errorf("change of %q: error is %v", name, err)
		}
	}
}

func TestProxySignsItsObservationTime(t *testing.T) {
	descriptor, proofs := newProxiedDescriptor("prices"), proof.NewVerifier(nil)
	for name, change := range map[string]func(*Record){
		"": func(*Record) {}, "revision": func(r *Record) { r.Revision++ }, "asOf": func(r *Record) { r.AsOf = 2000 }, "no revision": func(r *Record) { r.Revision = 0 },
	} {
		changed := &Record{Version: 7, PublishedAt: 1000, Revision: 2000}
		changed.Signature = proof.SignAsProxy(statementKey, changed.BuildProviderStatement(descriptor))
		change(changed)
		if _, err := VerifyProof(proofs, descriptor, changed.Encode()); (err == nil) != (name == "") {
			t.Errorf("change of %q: error is %v", name, err)
		}
	}
}

// Release 0.4.0 signed the provider's statement, stored AsOf as the revision, and left MaxLag out of the contract.
func TestProxiedRecordAndIDOfRelease040AreUnchanged(t *testing.T) {
	descriptor, declared := newProxiedDescriptor("prices"), newProxiedDescriptor("prices")
	declared.Contract.AdoptProxiedTerms(&Contract{HasMaxLag: true, MaxLag: 8 * time.Second, Proxied: ProxiedTerms{IsSet: true, BlockTime: time.Second, IsDelayed: true}})
	if declared.ComputeID("test") != descriptor.ComputeID("test") || declared.Contract.MaxLag == 0 {
		t.Errorf("contract %+v has another id, or no MaxLag", declared.Contract)
	}
	stored := &Record{Version: 7, PublishedAt: 1000, AsOf: 2000, Revision: 2000}
	stored.Signature = proof.SignAsProxy(statementKey, AppendStatement(nil, "prices", "eth", 7, stored.Hash, 1000, 2000, 0))
	if _, err := VerifyProof(proof.NewVerifier(nil), declared, stored.Encode()); err != nil {
		t.Error(err)
	}
}

func TestLaterAsOfOrdersTheForksOfAProxiedVersion(t *testing.T) {
	descriptor := newProxiedDescriptor("prices")
	var previous *Record
	for index, content := range []string{"a", "b", "a", "b"} {
		next := signAsProxy(statementKey, descriptor, content, int64(2000+index))
		if next.Compare(previous) <= 0 {
			t.Errorf("record %d does not follow its predecessor", index)
		}
		previous = next
	}
	if signAsProxy(statementKey, descriptor, "b", 9000).Compare(previous) != 0 {
		t.Error("a confirmation by another instance is another record")
	}
}

func TestProxyKeyRotatesBySourceKeyOrInitialKey(t *testing.T) {
	publicKey, newKey, _ := ed25519.GenerateKey(nil)
	sets := []proof.SignerSet{{Threshold: 1, Keys: []string{string(publicKey)}}}
	for rotated, isReplaced := range map[string]bool{"prices": true, hex.EncodeToString(statementKey[ed25519.SeedSize:]): true, "volumes": false} {
		descriptor, proofs := newProxiedDescriptor("prices"), proof.NewVerifier(nil)
		proofs.SetRotations([]proof.Rotation{{Source: rotated, Sets: sets}})
		_, oldErr := VerifyProof(proofs, descriptor, signAsProxy(statementKey, descriptor, "a", 2000).Encode())
		_, newErr := VerifyProof(proofs, descriptor, signAsProxy(newKey, descriptor, "a", 2000).Encode())
		if (newErr == nil) != isReplaced || (oldErr == nil) == isReplaced {
			t.Errorf("rotation of %q: the old key gives %v and the new one %v", rotated, oldErr, newErr)
		}
	}
}

func TestProxiedDescriptorNeedsAKeyAndAWholeContract(t *testing.T) {
	for name, change := range map[string]func(*Descriptor){
		"": func(*Descriptor) {}, "no key": func(d *Descriptor) { d.Proof.Signers = proof.SignerSet{} },
		"implied slot times": func(d *Descriptor) {
			d.Contract = Contract{Timing: TimingDeclared, Period: MaxContractDuration, HasReorgs: true, HasSlotTimes: true, AreSlotTimesImplied: true}
		},
	} {
		var w wire.Writer
		descriptor := newProxiedDescriptor("prices")
		change(descriptor)
		if descriptor.Encode(&w); (DecodeDescriptor(w.Bytes) != nil) != (name == "") {
			t.Errorf("case %q: DecodeDescriptor returned %v", name, DecodeDescriptor(w.Bytes))
		}
	}
}
