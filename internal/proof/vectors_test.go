package proof_test

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/proof/secp256k1"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

// readVector reads published test data of pyth-network/pyth-crosschain (Apache-2.0). docs/sources.md names the files.
func readVector(t *testing.T, name string) []byte {
	t.Helper()
	directory := os.Getenv("FETCHMESH_VECTORS")
	if directory == "" {
		t.Skip("FETCHMESH_VECTORS does not name the directory with Pyth's signed payloads")
	}
	data, err := os.ReadFile(filepath.Join(directory, name))
	if err == nil && strings.HasSuffix(name, ".hex") {
		data, err = hex.DecodeString(strings.TrimSpace(string(data)))
	}
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// verifyUpdate checks each feed of update against the production signers, and returns their names and the first statement.
func verifyUpdate(t *testing.T, schemeName string, update []byte, curve proof.Curve) (names []string, first proof.Statement) {
	t.Helper()
	verifier, policy := proof.NewVerifier(curve), &proof.Policy{Scheme: proof.FindScheme(schemeName)}
	items, err := policy.Scheme.Cut(update)
	if err != nil {
		t.Fatal(err)
	}
	for index, item := range items {
		statement, err := verifier.Verify(policy, sourceKey, item.Name, item.Proof)
		if err != nil {
			t.Fatalf("feed %s: %v", item.Name, err)
		}
		if names = append(names, item.Name); index == 0 {
			first = statement
		}
	}
	return names, first
}

func TestProductionHermesUpdateVerifies(t *testing.T) {
	var vector struct {
		PriceFeedIDs    []string
		PriceUpdateData []byte
	}
	if err := json.Unmarshal(readVector(t, "pyth-hermes-20-feeds.json"), &vector); err != nil {
		t.Fatal(err)
	}
	curve := &countingCurve{}
	names, first := verifyUpdate(t, "pyth-hermes", vector.PriceUpdateData, curve)
	const expected = `{"price":"8222000637329","confidence":"7601714333","exponent":-8,"publishTime":1792509232000}`
	if strings.Join(names, " ") != strings.Join(vector.PriceFeedIDs, " ") || curve.recoveryCount != 3 {
		t.Errorf("got the feeds %v with %d recoveries", names, curve.recoveryCount)
	}
	if string(first.Content) != expected || first.Version != 0x858d667c0 || first.SignedAt != 0x6ad78530*1000 {
		t.Errorf("got version %d at %d with %s", first.Version, first.SignedAt, first.Content)
	}
}

func TestProductionProECDSAUpdateVerifies(t *testing.T) {
	names, first := verifyUpdate(t, "pyth-pro-ecdsa", readVector(t, "pyth-pro-leecdsa.hex"), secp256k1.Curve{})
	const expected = `{"price":"8063953748222","confidence":"1783407191","exponent":-8,"publishTime":1778594100000}`
	if strings.Join(names, " ") != "1 2 112" || string(first.Content) != expected || first.Version != 0x0006519f3587b500 {
		t.Errorf("got the feeds %v, and version %d with %s", names, first.Version, first.Content)
	}
}

// The payload has a price and no exponent, which is checked only after its signature.
func TestPublishedProEd25519UpdateHasAValidSignature(t *testing.T) {
	update := readVector(t, "pyth-pro-ed25519-testkey.hex")
	policy := &proof.Policy{Scheme: proof.FindScheme("pyth-pro-ed25519")}
	_, productionErr := proof.NewVerifier(nil).Verify(policy, sourceKey, "2", update)
	policy.Signers = decodeSigners(mockoracle.SignerSet{Threshold: 1, Keys: []string{"74313a6525edf99936aa1477e94c72bc5cc617b21745f5f03296f3154461f214"}})
	if _, err := proof.NewVerifier(nil).Verify(policy, sourceKey, "2", update); !errors.Is(err, proof.ErrIncomplete) || !errors.Is(productionErr, proof.ErrNotSigned) {
		t.Errorf("got error %v with the test key and %v with the production key", err, productionErr)
	}
}
