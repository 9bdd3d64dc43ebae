package transport

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// feedsPerBudget is the number of watched feeds for which the repair budget and the queues are sized.
// A peer that watches a multiple of it has that much more to repair, and must have the bandwidth for their updates.
const feedsPerBudget = 256

// Such a peer is limited by its processor, on which a packet costs the same whether it is full or not. So its
// messages gather for gatherTimePerBudget per multiple, and share packets. At the most feeds that delays a hop by up to 8 ms.
const gatherTimePerBudget = 250 * time.Microsecond

const minTimeoutPerBudget = 16 * time.Millisecond

// AddWatchedFeeds adds count, which may be negative, to the number of feeds that the application watches.
func (t *Transport) AddWatchedFeeds(count int) {
	t.watchedFeedCount += count
	for _, l := range t.links {
		l.minTimeout = t.getMinTimeout()
	}
}

// getMinTimeout grows with the feeds. A suspected link moves them all, which keeps this peer and its neighbors
// busy for so long that they suspect further links. At the most feeds a crash is noticed after about 1 s.
func (t *Transport) getMinTimeout() time.Duration {
	return max(minRetryTimeout, time.Duration(t.getBudgetFactor())*minTimeoutPerBudget)
}

func (t *Transport) getBudgetFactor() int { return max(t.watchedFeedCount/feedsPerBudget, 1) }

// IsGathering reports whether messages wait for others that can share their packet.
func (t *Transport) IsGathering() bool { return t.now < t.gatherUntil }

// deferFlush reports whether the queues must wait, and otherwise starts the next interval.
func (t *Transport) deferFlush() bool {
	if !t.IsGathering() {
		if factor := t.getBudgetFactor(); factor > 1 {
			t.gatherUntil = t.now + time.Duration(factor)*gatherTimePerBudget
		}
		return false
	}
	t.pumpAt, t.idleAt = t.gatherUntil, wire.Never
	return true
}
