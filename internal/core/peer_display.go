package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

// GetItemError returns why a watched, batched feed has StatusProviderRejected or StatusProviderFailed,
// or ItemErrorNone if the whole request failed. A driver may call it from Host.SetStatus and Host.Display.
func (p *Peer) GetItemError(id FeedID) driver.ItemError {
	if f := fetch.FeedOf(p.feeds.Get(id)); f != nil && f.Status >= driver.StatusProviderFailed {
		return f.Notice.Group.ItemError
	}
	return driver.ItemErrorNone
}

// GetStaleTime returns when a live, watched feed turns stale if nothing more
// arrives, or zero if it is not live. It lets a driver mark the feed stale even
// if it cannot run the Peer in time.
func (p *Peer) GetStaleTime(id FeedID) Time {
	if f := fetch.FeedOf(p.feeds.Get(id)); f != nil && f.IsWatched {
		return f.GetStaleTime()
	}
	return 0
}
