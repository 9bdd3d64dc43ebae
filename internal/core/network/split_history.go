package network

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The other side of a split can leave with its ledger. A version that has stopped during the split is therefore charged
// for that side's requests until the two ledgers have merged. batch.Table.CountUnseenRequests does that for batched feeds.

const (
	// minLongSplitTime exceeds the time in which a claim returns the share of routers that have crashed.
	minLongSplitTime = 40 * time.Second
	// splitDetectionTime is how much later than other peers this one can see a split begin or end.
	splitDetectionTime = 4 * time.Second
)

// splitHistory holds the times in which the peer's component had a small share.
type splitHistory struct {
	// Current is zero unless the share is under batch.SplitShare, and last is zero until one has lasted for minLongSplitTime.
	Current, Last schedule.Split
}

// update is called once per tick. A peer without a share has paused or is isolated, which tells it nothing about the sides.
func (h *splitHistory) update(now wire.Time, share float64) {
	switch current := &h.Current; {
	case share == 0 || share >= batch.SplitShare:
		*current = schedule.Split{}
	case current.Share == 0:
		*current = schedule.Split{StartedAt: now - splitDetectionTime, Share: share}
	default:
		// The first estimates vary between routers.
		current.EndedAt, current.Share = now-splitDetectionTime, current.Share+(share-current.Share)/8
		if now-current.StartedAt >= minLongSplitTime {
			h.Last = *current
		}
	}
}

// RestoreSplit takes in the last long split of an earlier run.
func (p *Protocol) RestoreSplit(last schedule.Split) { p.Share.Splits.Last = last }
