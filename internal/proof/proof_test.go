package proof_test

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/proof/secp256k1"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

const sourceKey = "prices"

var (
	signedAt      = time.Unix(1_800_000_123, 0)
	proProperties = []string{"price", "exponent", "confidence", "feedUpdateTimestamp"}
)

// countingCurve counts recoveries, and is loaded unless isMissing.
type countingCurve struct {
	secp256k1.Curve
	isMissing                bool
	loadCount, recoveryCount int
}

func (c *countingCurve) Load() bool { c.loadCount++; return !c.isMissing }

func (c *countingCurve) RecoverAddress(digest *[32]byte, signature *[65]byte) ([20]byte, bool) {
	c.recoveryCount++
	return c.Curve.RecoverAddress(digest, signature)
}

func decodeSigners(declared mockoracle.SignerSet) proof.SignerSet {
	set := proof.SignerSet{Threshold: declared.Threshold}
	for _, text := range declared.Keys {
		key, _ := hex.DecodeString(text)
		set.Keys = append(set.Keys, string(key))
	}
	slices.Sort(set.Keys)
	return set
}

func buildPolicy(scheme string, generation mockoracle.Generation) *proof.Policy {
	return &proof.Policy{Scheme: proof.FindScheme(scheme), Signers: decodeSigners(generation.ListSigners()[scheme])}
}

// buildItems returns the proofs of the feeds 1 to count, cut from one update.
func buildItems(t testing.TB, scheme string, generation mockoracle.Generation, count int) []proof.Item {
	t.Helper()
	var hermesIDs [][32]byte
	var proIDs []uint32
	for id := 1; id <= count; id++ {
		hermesIDs, proIDs = append(hermesIDs, [32]byte{31: byte(id)}), append(proIDs, uint32(id))
	}
	update, _ := generation.BuildProUpdate(proof.FindScheme(scheme).ResponseMember, proIDs, proProperties, signedAt)
	if scheme == "pyth-hermes" {
		update = generation.BuildHermesUpdate(hermesIDs, signedAt, mockoracle.HermesOptions{})
	}
	items, err := proof.FindScheme(scheme).Cut(update)
	if err != nil || len(items) != count {
		t.Fatalf("got %d items and error %v, expected %d items", len(items), err, count)
	}
	return items
}

func runForEachScheme(t *testing.T, run func(t *testing.T, scheme string)) {
	for _, scheme := range proof.ListSchemeNames() {
		t.Run(scheme, func(t *testing.T) { t.Parallel(); run(t, scheme) })
	}
}

func TestBatchGivesOneProofPerFeedAndIsVerifiedOnce(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, scheme string) {
		curve, policy := &countingCurve{}, buildPolicy(scheme, 0)
		verifier := proof.NewVerifier(curve)
		for index, item := range buildItems(t, scheme, 0, 255) {
			statement, err := verifier.Verify(policy, sourceKey, item.Name, item.Proof)
			expected := fmt.Sprintf(`{"price":"%d00000123","confidence":"5000","exponent":-8,"publishTime":1800000123000}`, index+1)
			if err != nil || string(statement.Content) != expected || statement.SignedAt != signedAt.UnixMilli() {
				t.Fatalf("got %s at %d and error %v, expected %s", statement.Content, statement.SignedAt, err, expected)
			}
			if scheme == "pyth-hermes" && len(item.Proof) != 631 {
				t.Fatalf("proof has %d bytes, expected the 631 of a single feed", len(item.Proof))
			}
		}
		if expected := map[string]int{"pyth-hermes": 3, "pyth-pro-ecdsa": 1}[scheme]; curve.recoveryCount != expected || (expected == 0 && curve.loadCount > 0) {
			t.Errorf("got %d recoveries and %d loads, expected %d recoveries", curve.recoveryCount, curve.loadCount, expected)
		}
	})
}

func TestSchemeDeclaresHowItsProofsGrowWithTheRequest(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, name string) {
		scheme, singleBytes := proof.FindScheme(name), len(buildItems(t, name, 0, 1)[0].Proof)
		for _, feedCount := range []int{1, 2, proof.MaxUpdateFeedCount} {
			expected := cmp.Or(scheme.BaseProofBytes+feedCount*scheme.ProofBytesPerFeed, singleBytes)
			if size := len(buildItems(t, name, 0, feedCount)[0].Proof); size != expected {
				t.Errorf("a proof among %d feeds has %d bytes, expected %d", feedCount, size, expected)
			}
		}
	})
}

func TestNoChangeOfAProofChangesItsStatement(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, scheme string) {
		verifier, policy, item := proof.NewVerifier(secp256k1.Curve{}), buildPolicy(scheme, 0), buildItems(t, scheme, 0, 3)[1]
		expected, err := verifier.Verify(policy, sourceKey, item.Name, item.Proof)
		if err != nil {
			t.Fatal(err)
		}
		for index := range item.Proof {
			for _, mask := range []byte{0x01, 0x80} {
				changed := bytes.Clone(item.Proof)
				changed[index] ^= mask
				if statement, err := verifier.Verify(policy, sourceKey, item.Name, changed); err == nil && !reflect.DeepEqual(statement, expected) {
					t.Fatalf("changing byte %d gives the statement %+v", index, statement)
				}
			}
			if _, err := verifier.Verify(policy, sourceKey, item.Name, item.Proof[:index]); err == nil {
				t.Fatalf("the first %d bytes verify", index)
			}
		}
		if _, err := verifier.Verify(policy, sourceKey, item.Name, append(item.Proof, 0)); err == nil {
			t.Error("a proof with a trailing byte verifies")
		}
	})
}

func TestProofIsValidOnlyForItsOwnFeed(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, scheme string) {
		otherName := buildItems(t, scheme, 0, 2)[1].Name
		_, err := proof.NewVerifier(secp256k1.Curve{}).Verify(buildPolicy(scheme, 0), sourceKey, otherName, buildItems(t, scheme, 0, 1)[0].Proof)
		if !errors.Is(err, proof.ErrWrongFeed) {
			t.Errorf("got error %v", err)
		}
	})
}

func TestHermesNeedsThresholdOfDistinctSignersAndPythsEmitter(t *testing.T) {
	id := [32]byte{31: 1}
	for name, testCase := range map[string]struct {
		options  mockoracle.HermesOptions
		expected error
	}{
		"all signers":                  {mockoracle.HermesOptions{SignerIndexes: []int{0, 1, 2, 3, 4}}, nil},
		"three and an unknown signer":  {mockoracle.HermesOptions{SignerIndexes: []int{9, 1, 2, 4}}, nil},
		"no signer":                    {mockoracle.HermesOptions{SignerIndexes: []int{}}, proof.ErrNotSigned},
		"two and an unknown signer":    {mockoracle.HermesOptions{SignerIndexes: []int{0, 1, 9}}, proof.ErrNotSigned},
		"one signer three times":       {mockoracle.HermesOptions{SignerIndexes: []int{1, 1, 1}}, proof.ErrNotSigned},
		"more signatures than signers": {mockoracle.HermesOptions{SignerIndexes: []int{0, 1, 2, 3, 4, 5}}, proof.ErrNotSigned},
		"another emitter":              {mockoracle.HermesOptions{Emitter: "AnotherAnotherAnotherAnotherAnot"}, proof.ErrMalformed},
	} {
		update := mockoracle.Generation(0).BuildHermesUpdate([][32]byte{id}, signedAt, testCase.options)
		_, err := proof.NewVerifier(secp256k1.Curve{}).Verify(buildPolicy("pyth-hermes", 0), sourceKey, hex.EncodeToString(id[:]), update)
		if !errors.Is(err, testCase.expected) {
			t.Errorf("%s: got error %v, expected %v", name, err, testCase.expected)
		}
	}
}

func TestProPayloadNeedsEveryPropertyOfTheContent(t *testing.T) {
	for index, missing := range proProperties {
		update, _ := mockoracle.Generation(0).BuildProUpdate("solana", []uint32{1}, slices.Delete(slices.Clone(proProperties), index, index+1), signedAt)
		if _, err := proof.NewVerifier(nil).Verify(buildPolicy("pyth-pro-ed25519", 0), sourceKey, "1", update); !errors.Is(err, proof.ErrIncomplete) {
			t.Errorf("without %s: got error %v", missing, err)
		}
	}
}

func TestAbsentConfidenceIsLeftOutOfTheContent(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, name string) {
		scheme, generation := proof.FindScheme(name), mockoracle.Generation(0)
		update, _ := generation.BuildProUpdate(scheme.ResponseMember, []uint32{mockoracle.IDWithoutConfidence}, proProperties, signedAt)
		if name == "pyth-hermes" {
			update = generation.BuildHermesUpdate([][32]byte{{30: 0xff, 31: 0xfe}}, signedAt, mockoracle.HermesOptions{})
		}
		items, _ := scheme.Cut(update)
		statement, err := proof.NewVerifier(secp256k1.Curve{}).Verify(buildPolicy(name, 0), sourceKey, items[0].Name, items[0].Proof)
		if expected := `{"price":"6553400000123","exponent":-8,"publishTime":1800000123000}`; err != nil || string(statement.Content) != expected {
			t.Errorf("got %s and error %v, expected %s", statement.Content, err, expected)
		}
	})
}

func TestRotationReplacesTheSignersOfOneSource(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, scheme string) {
		verifier, policy := proof.NewVerifier(secp256k1.Curve{}), buildPolicy(scheme, 0)
		previous, next := policy.Signers, buildPolicy(scheme, 1).Signers
		for _, step := range []struct {
			rotation proof.Rotation
			// expected is whether each generation verifies.
			expected [3]bool
		}{
			{proof.Rotation{Source: "other", Sets: []proof.SignerSet{next}}, [3]bool{true, false, false}},
			{proof.Rotation{Source: sourceKey, Sets: []proof.SignerSet{previous, next}}, [3]bool{true, true, false}},
			{proof.Rotation{Source: sourceKey, Sets: []proof.SignerSet{next}}, [3]bool{false, true, false}},
		} {
			verifier.SetRotations([]proof.Rotation{step.rotation})
			for generation, expected := range step.expected {
				item := buildItems(t, scheme, mockoracle.Generation(generation), 1)[0]
				if _, err := verifier.Verify(policy, sourceKey, item.Name, item.Proof); (err == nil) != expected {
					t.Errorf("%d sets for %q, generation %d: got error %v", len(step.rotation.Sets), step.rotation.Source, generation, err)
				}
			}
		}
	})
}

func TestProductionSignersAreValidAndRefuseOtherKeys(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, name string) {
		scheme, item := proof.FindScheme(name), buildItems(t, name, 0, 1)[0]
		_, err := proof.NewVerifier(secp256k1.Curve{}).Verify(&proof.Policy{Scheme: scheme}, sourceKey, item.Name, item.Proof)
		if setErr := scheme.ProductionSigners.Validate(scheme.Algorithm); setErr != nil || !errors.Is(err, proof.ErrNotSigned) {
			t.Errorf("got errors %v and %v", setErr, err)
		}
	})
}

func TestProofIsUndecidedUntilTheCurveIsLoaded(t *testing.T) {
	item := buildItems(t, "pyth-hermes", 0, 1)[0]
	if _, err := proof.NewVerifier(&countingCurve{isMissing: true}).Verify(buildPolicy("pyth-hermes", 0), sourceKey, item.Name, item.Proof); !errors.Is(err, proof.ErrUnavailable) {
		t.Errorf("got error %v", err)
	}
}

func TestDecodePolicyRefusesInvalidSigners(t *testing.T) {
	valid := buildPolicy("pyth-hermes", 0)
	scheme, keys := valid.Scheme, valid.Signers.Keys
	for name, policy := range map[string]*proof.Policy{
		"valid":          valid,
		"production":     {Scheme: scheme},
		"unknown scheme": {Scheme: &proof.Scheme{Name: "other"}},
		"threshold zero": {Scheme: scheme, Signers: proof.SignerSet{Keys: keys}},
		"repeated key":   {Scheme: scheme, Signers: proof.SignerSet{Threshold: 2, Keys: []string{keys[0], keys[0]}}},
		"short key":      {Scheme: scheme, Signers: proof.SignerSet{Threshold: 1, Keys: []string{"key"}}},
	} {
		var w wire.Writer
		policy.Encode(&w)
		r := wire.Reader{Bytes: w.Bytes}
		decoded := proof.DecodePolicy(&r)
		if isValid := name == "valid" || name == "production"; r.HasFailed == isValid || (isValid && !reflect.DeepEqual(decoded, policy)) {
			t.Errorf("%s: got %+v, HasFailed %v", name, decoded, r.HasFailed)
		}
	}
}

func FuzzCutItemsNameTheirFeed(f *testing.F) {
	for _, scheme := range proof.ListSchemeNames() {
		f.Add(buildItems(f, scheme, 0, 2)[0].Proof)
	}
	verifier := proof.NewVerifier(secp256k1.Curve{})
	f.Fuzz(func(t *testing.T, update []byte) {
		for _, name := range proof.ListSchemeNames() {
			scheme := proof.FindScheme(name)
			items, _ := scheme.Cut(update)
			for _, item := range items {
				_, parseErr := scheme.Parse(item.Proof, item.Name)
				if _, err := verifier.Verify(&proof.Policy{Scheme: scheme}, sourceKey, item.Name, item.Proof); err == nil || errors.Is(parseErr, proof.ErrWrongFeed) {
					t.Fatalf("%s: got errors %v and %v", name, parseErr, err)
				}
			}
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	for _, scheme := range proof.ListSchemeNames() {
		policy, item := buildPolicy(scheme, 0), buildItems(b, scheme, 0, 1)[0]
		for _, state := range []string{"first", "cached"} {
			b.Run(scheme+"/"+state, func(b *testing.B) {
				verifier := proof.NewVerifier(secp256k1.Curve{})
				for b.Loop() {
					if state == "first" {
						verifier = proof.NewVerifier(secp256k1.Curve{})
					}
					if _, err := verifier.Verify(policy, sourceKey, item.Name, item.Proof); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
