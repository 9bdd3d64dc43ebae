package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// GetItemError returns why a watched, batched feed has StatusProviderRejected or StatusProviderFailed,
// or ItemErrorNone if the whole request failed. A driver may call it from Host.SetStatus and Host.Display.
func (p *Peer) GetItemError(id FeedID) driver.ItemError {
	if f := p.feeds.get(id); f != nil && f.status >= driver.StatusProviderFailed {
		return f.notice.group.itemError
	}
	return driver.ItemErrorNone
}

// GetLatestRecord returns the latest record of a feed, which a restored value can keep from being displayed, or nil.
func (p *Peer) GetLatestRecord(id FeedID) *Record {
	if f := p.feeds.get(id); f != nil {
		return f.record
	}
	return nil
}

// GetStaleTime returns when a live, watched feed turns stale if nothing more
// arrives, or zero if it is not live. It lets a driver mark the feed stale even
// if it cannot run the Peer in time.
func (p *Peer) GetStaleTime(id FeedID) Time {
	if f := p.feeds.get(id); f != nil && f.isWatched && f.status == driver.StatusLive {
		return f.staleAt - driver.ClockBase
	}
	return 0
}
