package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"
)

// BenchmarkVerify measures the check that precedes each hop of a signed update of 350 bytes.
func BenchmarkVerify(b *testing.B) {
	signed, descriptor := newUnsignedRecord(), newSignedDescriptor("prices", "eth")
	signed.Content = make([]byte, 350)
	signed.Hash = sha256.Sum256(signed.Content)
	signed.Signature = ed25519.Sign(statementKey, signed.BuildProviderStatement(descriptor))
	encoded := signed.Encode()
	for b.Loop() {
		if _, err := Verify(1, descriptor, encoded); err != nil {
			b.Fatal(err)
		}
	}
}
