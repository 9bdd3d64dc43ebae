package delivery

import (
	"cmp"

	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Feed extends replication.Feed with this protocol's state.
type Feed struct {
	replication.Feed
	subscription
	ChildPull childPull
	// passedOnAt is the time of the last PassOnUnverified that sent anything.
	passedOnAt wire.Time
	// missingBase is nil unless a delta waits for its base.
	missingBase *missingBase
}

// FeedOf returns the Feed that embeds f, or nil if f is nil.
func FeedOf(f *feed.Feed) *Feed {
	if f == nil {
		return nil
	}
	return f.Owner.(interface{ AsDelivery() *Feed }).AsDelivery()
}

// AsDelivery returns f. Called on a later protocol's Feed, it returns the part that package delivery takes.
func (f *Feed) AsDelivery() *Feed { return f }

// InitFeed sets the initial state of a new feed.
func (p *Protocol) InitFeed(f *Feed) { f.deliveryDelay = p.GetBackupDelay() }

// RunFeedTimers runs the due timers of f's tree.
func (p *Protocol) RunFeedTimers(f *Feed) {
	if f.ReviewAt != 0 && p.Now >= f.ReviewAt {
		f.ReviewAt = 0
		p.ReconcileFeed(f)
	}
	if f.probeAt != 0 && p.Now >= f.probeAt {
		p.probeQuietParent(f)
	}
	if f.parentCheckAt != 0 && p.Now >= f.parentCheckAt {
		p.checkParent(f)
	}
	if f.RepairAt != 0 && p.Now >= f.RepairAt {
		p.repairFeed(f)
	}
	if f.ChildPull.at != 0 && p.Now >= f.ChildPull.at {
		p.pullFromChild(f)
	}
}

// GetTreeDeadline returns the time at which RunFeedTimers is due.
func (f *Feed) GetTreeDeadline() wire.Time {
	return min(cmp.Or(f.probeAt, wire.Never), cmp.Or(f.parentCheckAt, wire.Never),
		cmp.Or(f.RepairAt, wire.Never), cmp.Or(f.ReviewAt, wire.Never), cmp.Or(f.ChildPull.at, wire.Never))
}

// CopyAcceptTime gives a temporary feed the time of own's last update.
func (f *Feed) CopyAcceptTime(own *Feed) { f.AcceptedAt = own.AcceptedAt }

// SetRestoredRequests keeps the requests that a child has sent, for f's next subscription.
func (f *Feed) SetRestoredRequests(requests ledger.KeyedSet) { f.RestoredRequests = requests }

// ExpectNoUpdate ends the time in which the peer carries f because it is a holder.
func (f *Feed) ExpectNoUpdate() { f.HoldingUntil = 0 }
