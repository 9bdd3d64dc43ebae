package node

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// Get asks the holders for the contents of version, and never pays.
func (n *Node) Get(ctx context.Context, feed *provider.Feed, version uint64) (driver.GetResult, error) {
	return n.runGet(ctx, feed, func(now core.Time) (driver.RequestID, error) { return n.peer.Get(now, feed.Descriptor, version) })
}

// GetByHash is Get for the content of version that has hash.
func (n *Node) GetByHash(ctx context.Context, feed *provider.Feed, version uint64, hash [sha256.Size]byte) (driver.GetResult, error) {
	return n.runGet(ctx, feed, func(now core.Time) (driver.RequestID, error) {
		return n.peer.GetByHash(now, feed.Descriptor, version, hash)
	})
}

func (n *Node) runGet(ctx context.Context, feed *provider.Feed, start func(now core.Time) (driver.RequestID, error)) (driver.GetResult, error) {
	if feed.Source.IsPrivate {
		return driver.GetResult{}, errors.New("a private feed has no holders, and asking for it would reveal its name")
	}
	if err := ctx.Err(); err != nil {
		return driver.GetResult{}, err
	}
	var request driver.RequestID
	results, err := make(chan driver.GetResult, 1), ErrClosed
	n.call(func(now core.Time) {
		if request, err = start(now); err == nil {
			n.gets[request] = results
		}
	})
	if err != nil {
		return driver.GetResult{}, err
	}
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		n.call(func(core.Time) {
			n.peer.CancelGet(request)
			delete(n.gets, request)
		})
		return driver.GetResult{}, ctx.Err()
	case <-n.ctx.Done():
		return driver.GetResult{}, ErrClosed
	}
}
