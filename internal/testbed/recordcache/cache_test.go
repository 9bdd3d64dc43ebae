package recordcache

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func sharesOnlyBytes(first, second *core.Record) bool {
	return first != second && &first.Encoded[0] == &second.Encoded[0]
}

func TestCacheSharesOnlyIdenticalChecks(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	descriptor := &core.Descriptor{Name: "a", PublicKey: key.Public().(ed25519.PublicKey)}
	signed := core.Record{Version: 1, HasContent: true, Content: []byte("content"), Hash: sha256.Sum256([]byte("content"))}
	signed.Signature = ed25519.Sign(key, record.AppendStatement(nil, "", "a", 1, signed.Hash, 0, 0, 0))
	cache, encoded := New(), signed.Encode()

	first, err := cache.VerifyRecord(1, descriptor, encoded)
	if second, _ := cache.VerifyRecord(1, descriptor, signed.Encode()); err != nil || !sharesOnlyBytes(first, second) {
		t.Errorf("identical checks returned %p and %p with error %v, expected two records with shared bytes", first, second, err)
	}
	packed, err := cache.VerifyRecord(1, descriptor, first.Pack(first))
	if second, _ := cache.VerifyRecord(1, descriptor, first.Pack(first)); err != nil || !sharesOnlyBytes(packed, second) {
		t.Errorf("identical checks of a packed record returned %p and %p with error %v, expected two records with shared bytes", packed, second, err)
	}
	if _, err := cache.VerifyRecord(2, &core.Descriptor{Name: "b", PublicKey: descriptor.PublicKey}, encoded); !errors.Is(err, record.ErrInvalidSignature) {
		t.Errorf("another feed: error is %v, expected ErrInvalidSignature", err)
	}
	encoded[len(encoded)-1]++
	for range 2 {
		if _, err := cache.VerifyRecord(1, descriptor, encoded); !errors.Is(err, record.ErrHashMismatch) {
			t.Errorf("changed content: error is %v, expected ErrHashMismatch", err)
		}
	}
	signed.Content = []byte("forged")
	signed.Hash = sha256.Sum256(signed.Content)
	if forged, err := cache.VerifyRecord(1, descriptor, signed.Encode()); forged != nil || !errors.Is(err, record.ErrInvalidSignature) {
		t.Errorf("changed content with its hash: result is %v with error %v, expected nil with ErrInvalidSignature", forged, err)
	}
}
