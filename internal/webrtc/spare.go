package webrtc

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	pion "github.com/pion/webrtc/v4"
)

// spareLifetime is shorter than the time for which a NAT keeps an unused mapping. Pion does not refresh that.
const spareLifetime = 20 * time.Second

// spareSupply keeps one connection with gathered candidates while the network has a link, which saves the
// next link its round trip to the STUN server. js/src/engine/connection-pool.ts does the same for a router.
type spareSupply struct {
	// connections is nil if a spare would gain nothing or hold a TURN allocation.
	connections chan *pion.PeerConnection
	mutex       sync.Mutex
	linkCount   int
	stop        context.CancelFunc
}

func hasOnlySTUN(servers []ICEServer) bool {
	return len(servers) > 0 && !slices.ContainsFunc(servers, func(server ICEServer) bool {
		return slices.ContainsFunc(server.URLs, func(url string) bool { return !strings.HasPrefix(url, "stun") })
	})
}

// takeConnection returns the spare connection, or else a new one.
func (n *Network) takeConnection() (*pion.PeerConnection, error) {
	select {
	case connection := <-n.spares.connections:
		return connection, nil
	default:
		return n.api.NewPeerConnection(n.configuration)
	}
}

// countLinks adds change to the number of links, and starts or stops the supply.
func (n *Network) countLinks(change int) {
	s := &n.spares
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.linkCount += change; {
	case s.connections == nil:
	case s.linkCount == 0:
		s.stop()
	case s.linkCount == change:
		var ctx context.Context
		ctx, s.stop = context.WithCancel(context.Background())
		n.linkGroup.Go(func() { n.supplySpares(ctx) })
	}
}

func (n *Network) supplySpares(ctx context.Context) {
	configuration := n.configuration
	configuration.ICECandidatePoolSize = 1
	for ctx.Err() == nil {
		connection, err := n.api.NewPeerConnection(configuration)
		if err != nil {
			return // The next link reports the same error.
		}
		select {
		case n.spares.connections <- connection:
			continue
		case <-time.After(spareLifetime):
		case <-ctx.Done():
		}
		_ = connection.GracefulClose() // It has no transport whose end could fail.
	}
}
