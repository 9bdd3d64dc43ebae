package display

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The run that followed a backup can have shown whatever the provider had served before this peer started. A response whose lease
// ends before the start may therefore be a lagging replica's. Delayed data and a feed that rests have such leases too.

// delayTolerance is how much the delay of a feed with delayed data varies between responses.
const delayTolerance = 20 * time.Second

// copyEvidence tells a delayed or resting feed from a lagging replica while the restored record is from a copy.
type copyEvidence struct {
	// storedDelay is the result of measureDelay for the restored record.
	storedDelay time.Duration
	// latest has been the feed's content since unchangedSince.
	latest         *record.Record
	unchangedSince wire.Time
}

// measureDelay returns how far the provider's time in r was behind the wall clock age ago. It is zero or less if that is unknown.
func (p *Protocol) measureDelay(r *record.Record, age time.Duration) time.Duration {
	providerTime := cmp.Or(r.AsOf, r.PublishedAt)
	if providerTime == 0 {
		return 0
	}
	return time.Duration(max(p.GetWallClock()-age.Milliseconds()-providerTime, 0)) * time.Millisecond
}

func (p *Protocol) updateCopyEvidence(f *Feed) {
	if !f.isRestoredFromCopy() || f.Announcement == nil {
		return
	}
	if e := &f.Floor.copyEvidence; e.latest == nil || e.latest.Hash != f.Announcement.Hash || e.latest.PublishedAt != f.Announcement.PublishedAt {
		e.latest, e.unchangedSince = f.Announcement, p.Now
	}
}

// mayPrecedeLostRun reports whether the storage is a copy, and f.proof, which must not be nil, may be behind what a run after the backup has shown.
func (p *Protocol) mayPrecedeLostRun(f *Feed) bool {
	if f.Notice.LeaseAt >= p.StartedAt {
		return false
	}
	if !f.isRestoredFromCopy() {
		// Without a record nothing shows the feed's usual delay, so the wait is bounded.
		return f.isCopyWithoutRecord && p.Now < p.StartedAt+lagDoubtTime
	}
	e := &f.Floor.copyEvidence
	hasUsualDelay := e.storedDelay > lagDoubtTime && f.Notice.CheckedAt >= p.StartedAt+delayTolerance &&
		(p.measureDelay(f.Announcement, p.Now-f.Notice.CheckedAt)-e.storedDelay).Abs() <= delayTolerance
	// Only as_of tells a stuck replica from a feed that rests.
	isResting := f.Announcement.AsOf == 0 && e.latest != nil && p.Now-e.unchangedSince >= lagDoubtTime
	return !hasUsualDelay && !isResting
}
