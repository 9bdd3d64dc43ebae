package core

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The other side of a split can leave with its ledger. A version that has stopped during the split is therefore charged
// for that side's requests until the two ledgers have merged. batch.Table.CountUnseenRequests does that for batched feeds.

const (
	// minLongSplitTime exceeds the time in which a claim returns the share of routers that have crashed.
	minLongSplitTime = 40 * time.Second
	// splitDetectionTime is how much later than other peers this one can see a split begin or end.
	splitDetectionTime = 4 * time.Second
	// splitWriteInterval separates the writes of a split that has not ended.
	splitWriteInterval = 10 * time.Second
	// lastSplitID stands for a feed in the key of the stored split. Earlier releases delete that entry as a damaged ledger.
	lastSplitID FeedID = 1
)

// splitHistory holds the times in which the peer's component had a small share.
type splitHistory struct {
	// current is zero unless the share is under batch.SplitShare, and last is zero until one has lasted for minLongSplitTime.
	current, last schedule.Split
	// storedEndedAt is the EndedAt of the split in storage.
	storedEndedAt Time
}

// update is called once per tick. A peer without a share has paused or is isolated, which tells it nothing about the sides.
func (h *splitHistory) update(now Time, share float64) {
	switch current := &h.current; {
	case share == 0 || share >= batch.SplitShare:
		*current = schedule.Split{}
	case current.Share == 0:
		*current = schedule.Split{StartedAt: now - splitDetectionTime, Share: share}
	default:
		// The first estimates vary between routers.
		current.EndedAt, current.Share = now-splitDetectionTime, current.Share+(share-current.Share)/8
		if now-current.StartedAt >= minLongSplitTime {
			h.last = *current
		}
	}
}

// getLastSplitEnd returns the time from which the possible requests of the other sides of the last long split allow one for f.
func (p *Peer) getLastSplitEnd(f *feedState) Time {
	if f.IsGroup() || p.share.splits.last.Share == 0 || p.feeds.IsFetchedLocally(f.AsFeed()) {
		return p.env.Now
	}
	return f.election.ledger.GetSplitLimitEnd(&f.Descriptor.Contract, p.share.splits.last)
}

// computeSplitChecksum differs from the checksum of a ledger with the same body.
func computeSplitChecksum(body []byte) []byte { return computeLedgerChecksum(store.Key{}, body) }

// storeLastSplit writes the last long split if it has changed, so that its charge outlasts a restart. The entry expires like a ledger.
func (p *Peer) storeLastSplit() {
	h := &p.share.splits
	if h.last.Share == 0 || h.last.EndedAt == h.storedEndedAt || p.env.Options.Storage == nil || p.env.Options.IsReceiveOnly ||
		(h.current.Share != 0 && h.last.EndedAt < h.storedEndedAt+splitWriteInterval) {
		return
	}
	h.storedEndedAt = h.last.EndedAt
	var w wire.Writer
	w.PutVarint(p.env.GetWallClock() - (p.env.Now - h.last.EndedAt).Milliseconds())
	w.PutDuration(h.last.EndedAt - h.last.StartedAt)
	w.PutUint64(math.Float64bits(h.last.Share))
	p.storedLedgers.put(lastSplitID, &storedLedger{expiresAt: h.last.EndedAt + electionLifetime})
	p.store.PutEntry(store.Entry{Key: buildLedgerKey(lastSplitID), Value: slices.Concat(computeSplitChecksum(w.Bytes), w.Bytes)})
}

// restoreLastSplit takes in the value that storeLastSplit wrote.
func (p *Peer) restoreLastSplit(value []byte) {
	r, h := wire.Reader{Bytes: value}, &p.share.splits
	checksum := r.GetRaw(ledgerChecksumBytes)
	isIntact := bytes.Equal(checksum, computeSplitChecksum(r.Bytes))
	age := p.env.GetWallClock() - r.GetVarint()
	split := schedule.Split{EndedAt: p.env.Now - time.Duration(age)*time.Millisecond}
	split.StartedAt, split.Share = split.EndedAt-r.GetDuration(), math.Float64frombits(r.GetUint64())
	switch {
	case h.last.Share != 0 && (!isIntact || h.last.EndedAt >= split.EndedAt):
	// After the wall clock has gone back, the split would cover requests that followed it.
	case !isIntact || r.HasFailed || age < 0 || age >= electionLifetime.Milliseconds():
		p.storedLedgers.put(lastSplitID, &storedLedger{})
	default:
		h.last, h.storedEndedAt = split, split.EndedAt
		p.storedLedgers.put(lastSplitID, &storedLedger{expiresAt: split.EndedAt + electionLifetime})
	}
}
