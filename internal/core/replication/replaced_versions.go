package replication

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// All holders of a replacement can be lost or cut off while a former holder has the earlier content. So a root that has both
// names the version in a check before it reports either saved, and no router of the zone then confirms a single content of it.
const (
	// maxReplacedRangeCount bounds the ranges that a router remembers, over all feeds.
	maxReplacedRangeCount = 4096
	// minReplacementShare leaves no other side the share that a confirmation needs, even if the shares add up to a quarter too much.
	minReplacementShare = 1.25 - batch.SplitShare
)

// replacedRange bounds version numbers of a feed that have several contents.
type replacedRange struct {
	feed        wire.FeedID
	first, last uint64
}

// knownRange is a replacedRange that a check has named.
type knownRange struct {
	replacedRange
	expiresAt wire.Time
}

func (p *Protocol) recordReplaced(named replacedRange) {
	p.replaced = slices.DeleteFunc(p.replaced, func(k knownRange) bool { return k.replacedRange == named || p.Now >= k.expiresAt })
	p.replaced = driver.AppendBounded(p.replaced, knownRange{named, p.Now + p.Options.Config.Retention + RetentionSlack}, maxReplacedRangeCount)
}

// isReplaced reports whether a check has named version of id.
func (p *Protocol) isReplaced(id wire.FeedID, version uint64) bool {
	return slices.ContainsFunc(p.replaced, func(k knownRange) bool {
		return k.feed == id && k.first <= version && version <= k.last && p.Now < k.expiresAt
	})
}

// admitContent reports whether v is the only content of its version, or a check has named that version since v arrived.
// The unanswered copies of that check show a split that has just begun.
func (p *Protocol) admitContent(f *Feed, v *store.Version) bool {
	r, number := f.Root, v.Record.Version
	if contents, _ := f.ListContents(number, 0); len(contents) == 1 || hasOneContentPerVersion(f.Descriptor) {
		return true
	}
	if r.announcedAt >= v.StoredAt && p.isReplaced(f.ID, number) {
		return !p.hasFreshLosses() && p.network.GetRecordedShare() >= minReplacementShare
	}
	if r.unannounced == nil {
		r.unannounced = &replacedRange{f.ID, number, number}
	}
	r.unannounced.first, r.unannounced.last = min(r.unannounced.first, number), max(r.unannounced.last, number)
	p.requestCheck(f)
	return false
}
