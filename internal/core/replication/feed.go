package replication

import (
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Feed extends display.Feed with this protocol's state.
type Feed struct {
	display.Feed
	Holding *Holding   // Set while the peer stores versions.
	Root    *RootState // Set while no neighbor is closer to the feed.
}

// FeedOf returns the Feed that embeds f, or nil if f is nil.
func FeedOf(f *feed.Feed) *Feed {
	if f == nil {
		return nil
	}
	return f.Owner.(interface{ AsReplication() *Feed }).AsReplication()
}

// AsReplication returns f. Called on a later protocol's Feed, it returns the part that package replication takes.
func (f *Feed) AsReplication() *Feed { return f }

// StartRoot makes the peer f's root.
func (p *Protocol) StartRoot(f *Feed) {
	f.Root = &RootState{StartedAt: p.Now, WasHolder: f.Holding != nil && p.isCurrentHolder(f.Holding)}
}

// EndRoot ends StartRoot.
func (f *Feed) EndRoot() { f.Root = nil }

// SetReachedFirstHopRelays records the first-hop relays to which the last fetcher has sent its version.
func (r *RootState) SetReachedFirstHopRelays(firstHopRelays []wire.PeerID) {
	r.ReachedFirstHopRelays = firstHopRelays
}

// EndWitness makes a holder catch up again before it confirms a content, because it may have missed messages.
func (f *Feed) EndWitness() {
	if f.Holding != nil {
		f.Holding.witnessUntil = 0
	}
}

// RunFeedTimer maintains f's holding if that is due.
func (p *Protocol) RunFeedTimer(f *Feed) {
	if p.Now >= f.GetHoldingDeadline() {
		p.maintainHolding(f)
	}
}

// GetHoldingDeadline returns the time at which RunFeedTimer is due.
func (f *Feed) GetHoldingDeadline() wire.Time {
	if f.Holding == nil {
		return wire.Never
	}
	return f.Holding.MaintainAt
}
