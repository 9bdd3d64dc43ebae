package fetchmesh

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// UnconfirmedVersionError ends a Get if the version number may name several contents, as after a reorg or a restart of the provider's numbering.
type UnconfirmedVersionError[T any] struct {
	Version uint64
	// Values has the contents that were found, in no order. A later one can be missing if its holders are not reachable.
	// It omits those that the feed's Parse or Validate rejects.
	Values []Value[T]
}

func (e *UnconfirmedVersionError[T]) Error() string {
	hashes := make([]string, len(e.Values))
	for index, value := range e.Values {
		hashes[index] = value.Hash
	}
	return fmt.Sprintf("version %d may have other contents than those found: use Values, or pass one of the hashes %s to GetByHash", e.Version, strings.Join(hashes, ", "))
}

// GetByHash asks the holders of a public feed for the content of version that has hash, and never pays.
// hash is that of a Value or of a saved Event. The first holder that has the content ends the call.
func GetByHash[T any](ctx context.Context, mesh *Mesh, feed *Feed[T], version uint64, hash string) (Value[T], error) {
	decoded, err := hex.DecodeString(hash)
	if err != nil || len(decoded) != sha256.Size {
		return Value[T]{}, fmt.Errorf("hash is %.80q, expected 64 hex digits", hash)
	}
	result, err := mesh.node.GetByHash(ctx, feed.inner.Feed, version, [sha256.Size]byte(decoded))
	if err != nil {
		return Value[T]{}, err
	}
	return feed.decodeGetResult(version, result)
}

// Get asks the holders of a public feed for the contents of version, and never pays. It returns a value for an oracle, for a source
// without versions, and for a source without reorgs if this peer is live and has shown that version and every later one.
// Otherwise the error is an *UnconfirmedVersionError[T] with the contents that were found.
func Get[T any](ctx context.Context, mesh *Mesh, feed *Feed[T], version uint64) (Value[T], error) {
	result, err := mesh.node.Get(ctx, feed.inner.Feed, version)
	if err != nil {
		return Value[T]{}, err
	}
	return feed.decodeGetResult(version, result)
}

func (f *Feed[T]) decodeGetResult(version uint64, result driver.GetResult) (Value[T], error) {
	if result.Record != nil {
		return f.decodeValue(result.Record, driver.OriginPeer)
	}
	var err error
	unconfirmed := &UnconfirmedVersionError[T]{Version: version}
	for _, record := range result.Unconfirmed {
		value, decodeErr := f.decodeValue(record, driver.OriginPeer)
		if err = cmp.Or(err, decodeErr); decodeErr == nil {
			unconfirmed.Values = append(unconfirmed.Values, value)
		}
	}
	if len(unconfirmed.Values) > 0 {
		return Value[T]{}, unconfirmed
	}
	return Value[T]{}, cmp.Or(err, ErrNotFound)
}
