package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"strings"
	"testing"
)

var statementKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func newSignedDescriptor(source, name string) *Descriptor {
	return &Descriptor{Source: source, Name: name, PublicKey: statementKey.Public().(ed25519.PublicKey)}
}

func newUnsignedRecord() *Record {
	return &Record{Version: 7, PublishedAt: 1000, AsOf: 2000, NextAt: 3000, HasContent: true, Content: []byte("1"), Hash: sha256.Sum256([]byte("1"))}
}

func TestStatementHasTheDocumentedLayout(t *testing.T) {
	r := newUnsignedRecord()
	expected := hex.EncodeToString([]byte("fetchmesh statement 2\x00")) +
		strings.ReplaceAll("0000000000000007 00000000000003e8 00000000000007d0 0000000000000bb8", " ", "") +
		hex.EncodeToString(r.Hash[:]) + "0006" + hex.EncodeToString([]byte("priceseth"))
	if actual := hex.EncodeToString(r.BuildProviderStatement(newSignedDescriptor("prices", "eth"))); actual != expected {
		t.Errorf("statement is %s, expected %s", actual, expected)
	}
}

func TestSignedRecordOfAnotherSourceIsRejected(t *testing.T) {
	signed, own := newUnsignedRecord(), newSignedDescriptor("prices", "eth")
	signed.Signature = ed25519.Sign(statementKey, signed.BuildProviderStatement(own))
	if _, err := Verify(1, own, signed.Encode()); err != nil {
		t.Fatalf("record of the feed itself: %v", err)
	}
	for _, other := range []*Descriptor{newSignedDescriptor("volumes", "eth"), newSignedDescriptor("price", "seth"), newSignedDescriptor("prices", "btc")} {
		if _, err := Verify(1, other, signed.Encode()); !errors.Is(err, ErrInvalidSignature) {
			t.Errorf("source %q, name %q: error is %v, expected ErrInvalidSignature", other.Source, other.Name, err)
		}
	}
}

func TestFormat1SignatureVerifiesOnlyAsAStoredRecord(t *testing.T) {
	signed, descriptor := newUnsignedRecord(), newSignedDescriptor("prices", "eth")
	signed.Signature = ed25519.Sign(statementKey, AppendFormat1Statement(nil, "eth", 7, signed.Hash, 1000, 2000, 3000))
	if _, err := Verify(1, descriptor, signed.Encode()); !errors.Is(err, ErrInvalidSignature) {
		t.Errorf("Verify returned %v, expected ErrInvalidSignature", err)
	}
	if _, err := VerifyFormat1(descriptor, signed.Encode()); err != nil {
		t.Errorf("VerifyFormat1 returned %v", err)
	}
	if _, err := VerifyFormat1(newSignedDescriptor("prices", "btc"), signed.Encode()); !errors.Is(err, ErrInvalidSignature) {
		t.Errorf("VerifyFormat1 of another name returned %v, expected ErrInvalidSignature", err)
	}
}
