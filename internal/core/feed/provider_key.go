package feed

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ProviderKey is a hash of Descriptor.Provider. The lowest bit marks the
// private feeds of that provider, whose state is never gossiped.
type ProviderKey uint64

func computeProviderKey(descriptor *record.Descriptor, isPrivate bool) ProviderKey {
	// The gossip on budgets has room for 32 bits.
	return hashProviderKey(isPrivate, descriptor, nil) & math.MaxUint32
}

// ComputeClockKey separates the clocks of a provider's endpoints, so that a fixture or a local node moves
// no other feed's clock, and those of its public keys, so that no unsigned feed moves a signed feed's.
// Its 63 bits keep a peer from searching for a descriptor with the key of another.
func ComputeClockKey(descriptor *record.Descriptor, isPrivate bool) ProviderKey {
	return hashProviderKey(isPrivate, descriptor, descriptor.Endpoint[:])
}

func hashProviderKey(isPrivate bool, descriptor *record.Descriptor, endpoint []byte) ProviderKey {
	var w wire.Writer
	w.PutString(descriptor.Provider)
	w.PutFlags(descriptor.Proof != nil)
	w.PutBytes(descriptor.EncodeTrust())
	w.PutBytes(endpoint)
	sum := sha256.Sum256(w.Bytes)
	key := ProviderKey(binary.BigEndian.Uint64(sum[:]) << 1)
	if isPrivate {
		key++
	}
	return key
}

// IsPrivate reports whether k belongs to private feeds.
func (k ProviderKey) IsPrivate() bool { return k&1 != 0 }
