//go:build !wasm

package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Internals is a Peer with access to its protocols, for tests that inspect or forge their state. No driver uses it.
type Internals struct {
	*Peer
	Env         *driver.Env
	Feeds       *feed.Table
	Network     *network.Protocol
	Display     *display.Protocol
	Replication *replication.Protocol
	Delivery    *delivery.Protocol
	Fetch       *fetch.Protocol
}

// ExposeInternals returns the protocols of p.
func ExposeInternals(p *Peer) *Internals {
	return &Internals{p, &p.env, &p.feeds, &p.network, &p.display, &p.replication, &p.delivery, &p.fetch}
}

// BeginCall precedes calls into the protocols, and reports whether the peer still runs.
func (i *Internals) BeginCall(now Time) bool { return i.beginCall(now) }

// FinishCall follows them, and runs what has become due.
func (i *Internals) FinishCall() { i.finishCall() }

// DispatchMessage handles a message as if it had arrived over from.
func (i *Internals) DispatchMessage(from *network.Link, kind wire.MessageType, body []byte) {
	i.dispatchMessage(from, kind, body)
}
