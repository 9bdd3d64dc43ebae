package fetch

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// splitWriteInterval separates the writes of a split that has not ended.
	splitWriteInterval = 10 * time.Second
	// lastSplitID stands for a feed in the key of the stored split. Earlier releases delete that entry as a damaged ledger.
	lastSplitID wire.FeedID = 1
)

// getLastSplitEnd returns the time from which the possible requests of the other sides of the last long split allow one for f.
func (p *Protocol) getLastSplitEnd(f *Feed) wire.Time {
	if f.IsGroup() || p.network.Share.Splits.Last.Share == 0 || p.feeds.IsFetchedLocally(f.AsFeed()) {
		return p.Now
	}
	return f.Election.Ledger.GetSplitLimitEnd(&f.Descriptor.Contract, p.network.Share.Splits.Last)
}

// computeSplitChecksum differs from the checksum of a ledger with the same body.
func computeSplitChecksum(body []byte) []byte { return computeLedgerChecksum(store.Key{}, body) }

// StoreLastSplit writes the last long split if it has changed, so that its charge outlasts a restart. The entry expires like a ledger.
func (p *Protocol) StoreLastSplit() {
	h := &p.network.Share.Splits
	if h.Last.Share == 0 || h.Last.EndedAt == p.storedSplitEnd || p.Options.Storage == nil || p.Options.IsReceiveOnly ||
		(h.Current.Share != 0 && h.Last.EndedAt < p.storedSplitEnd+splitWriteInterval) {
		return
	}
	p.storedSplitEnd = h.Last.EndedAt
	var w wire.Writer
	w.PutVarint(p.GetWallClock() - (p.Now - h.Last.EndedAt).Milliseconds())
	w.PutDuration(h.Last.EndedAt - h.Last.StartedAt)
	w.PutUint64(math.Float64bits(h.Last.Share))
	p.storedLedgers.put(lastSplitID, &storedLedger{expiresAt: h.Last.EndedAt + ElectionLifetime})
	p.replication.Store.PutEntry(store.Entry{Key: BuildLedgerKey(lastSplitID), Value: slices.Concat(computeSplitChecksum(w.Bytes), w.Bytes)})
}

// restoreLastSplit takes in the value that StoreLastSplit wrote.
func (p *Protocol) restoreLastSplit(value []byte) {
	r, h := wire.Reader{Bytes: value}, &p.network.Share.Splits
	checksum := r.GetRaw(ledgerChecksumBytes)
	isIntact := bytes.Equal(checksum, computeSplitChecksum(r.Bytes))
	age := p.GetWallClock() - r.GetVarint()
	split := schedule.Split{EndedAt: p.Now - time.Duration(age)*time.Millisecond}
	split.StartedAt, split.Share = split.EndedAt-r.GetDuration(), math.Float64frombits(r.GetUint64())
	switch {
	case h.Last.Share != 0 && (!isIntact || h.Last.EndedAt >= split.EndedAt):
	// After the wall clock has gone back, the split would cover requests that followed it.
	case !isIntact || r.HasFailed || age < 0 || age >= ElectionLifetime.Milliseconds():
		p.storedLedgers.put(lastSplitID, &storedLedger{})
	default:
		p.network.RestoreSplit(split)
		p.storedSplitEnd = split.EndedAt
		p.storedLedgers.put(lastSplitID, &storedLedger{expiresAt: split.EndedAt + ElectionLifetime})
	}
}
