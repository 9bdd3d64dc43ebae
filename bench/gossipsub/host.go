package gossipsub

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// The types of this file implement the methods of libp2p's interfaces that gossipsub
// calls. Each embeds its nil interface, so a call of any other method panics.

// memoryHost is a host whose connections are all open before gossipsub starts.
type memoryHost struct {
	host.Host
	id          peer.ID
	key         crypto.PrivKey
	bus         event.Bus
	connections map[peer.ID]*connection
	handlers    map[protocol.ID]network.StreamHandler
	// allStarted is closed when every host has its handlers.
	allStarted <-chan struct{}
}

func (h *memoryHost) ID() peer.ID                      { return h.id }
func (h *memoryHost) EventBus() event.Bus              { return h.bus }
func (h *memoryHost) ConnManager() connmgr.ConnManager { return connmgr.NullConnMgr{} }
func (h *memoryHost) Peerstore() peerstore.Peerstore   { return keyStore{key: h.key} }
func (h *memoryHost) Network() network.Network         { return memoryNetwork{connections: h.connections} }

func (h *memoryHost) SetStreamHandler(id protocol.ID, handler network.StreamHandler) {
	h.handlers[id] = handler
}

func (h *memoryHost) NewStream(ctx context.Context, remote peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	<-h.allStarted
	local := h.connections[remote]
	if local == nil {
		return nil, fmt.Errorf("peer %s has no connection to %s", h.id, remote)
	}
	remoteHost := local.outgoing.to.host
	go remoteHost.handlers[protocols[0]](&stream{connection: remoteHost.connections[h.id], protocol: protocols[0], reader: local.outgoing})
	return &stream{connection: local, protocol: protocols[0], reader: idleReader{ctx}}, nil
}

type keyStore struct {
	peerstore.Peerstore
	key crypto.PrivKey
}

func (s keyStore) PrivKey(peer.ID) crypto.PrivKey { return s.key }

type memoryNetwork struct {
	network.Network
	connections map[peer.ID]*connection
}

func (n memoryNetwork) Peers() []peer.ID { return slices.Collect(maps.Keys(n.connections)) }

func (n memoryNetwork) Connectedness(remote peer.ID) network.Connectedness {
	if n.connections[remote] == nil {
		return network.NotConnected
	}
	return network.Connected
}

func (n memoryNetwork) ConnsToPeer(remote peer.ID) []network.Conn {
	return []network.Conn{n.connections[remote]}
}

type connection struct {
	network.Conn
	outgoing  *channel
	direction network.Direction
}

func (c *connection) RemotePeer() peer.ID { return c.outgoing.to.host.id }

func (c *connection) Stat() network.ConnStats {
	return network.ConnStats{Stats: network.Stats{Direction: c.direction}}
}

// GetStreams lets gossipsub find its protocol on the connection, which it requires to count it as outbound.
func (c *connection) GetStreams() (streams []network.Stream) {
	for id := range c.outgoing.from.host.handlers {
		streams = append(streams, &stream{connection: c, protocol: id})
	}
	return streams
}

// stream is one end of a gossipsub stream, on which only the opener writes.
type stream struct {
	network.Stream
	connection *connection
	protocol   protocol.ID
	reader     io.Reader
}

func (s *stream) Conn() network.Conn               { return s.connection }
func (s *stream) Protocol() protocol.ID            { return s.protocol }
func (s *stream) Read(buffer []byte) (int, error)  { return s.reader.Read(buffer) }
func (s *stream) Write(data []byte) (int, error)   { return s.connection.outgoing.Write(data) }
func (s *stream) SetWriteDeadline(time.Time) error { return nil }
func (s *stream) Close() error                     { return nil }
func (s *stream) Reset() error                     { return nil }

// idleReader blocks until its context ends.
type idleReader struct{ ctx context.Context }

func (r idleReader) Read([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, io.EOF
}
