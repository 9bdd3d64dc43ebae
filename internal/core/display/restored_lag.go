package display

import (
	"bytes"
	"crypto/ed25519"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A new round has not seen a restored value, so only the display can compare the provider's responses with it.

const (
	// lagDoubtTime is how long the restored version has no lease after the responses have been behind it for FreshnessBound.
	lagDoubtTime = time.Minute
	// maxRateFactor is how many times faster than measured a numbering may have advanced since the restore.
	maxRateFactor = 2
)

// restoredLag shows that the provider answers from a lagging replica: a request at checkedAt has returned less than what existed at restoredAt.
type restoredLag struct {
	restored              *record.Record
	restoredAt, checkedAt wire.Time
	// storedAt is a time at which restored existed, or zero. If only that is known, checkedAt is zero.
	storedAt wire.Time
}

// versionSample is a version and the time of the request that returned it.
type versionSample struct {
	version   uint64
	checkedAt wire.Time
}

// compareWithRestored notes what f.record shows about the provider while the restored value is displayed.
func (p *Protocol) compareWithRestored(f *Feed) {
	s := f.Floor
	if s != nil && f.restoredLag == nil && f.servedBefore != 0 {
		f.restoredLag = &restoredLag{restored: &record.Record{Version: f.Displayed.Version, Hash: f.Displayed.Hash, PublishedAt: f.Displayed.PublishedAt}, storedAt: f.servedBefore}
	}
	if lag := f.restoredLag; lag != nil && f.Descriptor.Contract.IsUnversioned && f.Displayed.Hash != lag.restored.Hash {
		// Content without versions can return to the stored one.
		lag.storedAt = 0
	}
	if s == nil || f.Record == nil || f.Notice.CheckedAt <= s.RestoredAt {
		return
	}
	isBehind := f.Record.Version < f.Displayed.Version
	if f.Descriptor.Contract.IsUnversioned {
		isBehind = p.IsPublishedBeforeDisplayed(f)
	}
	if isBehind && f.Notice.CheckedAt-s.RestoredAt >= driver.FreshnessBound {
		f.restoredLag = &restoredLag{f.Displayed, s.RestoredAt, f.Notice.CheckedAt, f.servedBefore}
	}
	if f.Record.Version > f.Displayed.Version && (s.firstHigher.checkedAt == 0 || f.Record.Version < s.firstHigher.version) {
		s.firstHigher = versionSample{f.Record.Version, f.Notice.CheckedAt}
	}
}

// limitRestoredLease returns leaseAt, or an earlier time if f.record is the restored content and a lagging replica has only just reached it,
// or the contract has required a newer version since it was stored.
func (f *Feed) limitRestoredLease(leaseAt wire.Time) wire.Time {
	lag := f.restoredLag
	if lag == nil || f.Announcement.AsOf != 0 {
		return leaseAt
	}
	if isUnversioned := f.Descriptor.Contract.IsUnversioned; (isUnversioned && f.Announcement.Hash != lag.restored.Hash) || (!isUnversioned && f.Announcement.Version != lag.restored.Version) {
		return leaseAt
	}
	if lag.storedAt != 0 && f.Announcement.Hash == lag.restored.Hash && (!f.Descriptor.Contract.IsUnversioned || f.Announcement.PublishedAt == lag.restored.PublishedAt) {
		leaseAt = min(leaseAt, lease.GetReceiptLimit(&f.Descriptor.Contract, f.Announcement, lag.storedAt))
	}
	if lag.checkedAt == 0 || f.Notice.CheckedAt-lag.checkedAt >= lagDoubtTime {
		return leaseAt
	}
	return min(leaseAt, f.Notice.CheckedAt-(lag.checkedAt-lag.restoredAt))
}

// continuesRestoredNumbering reports whether the higher versions have advanced at a rate that leads to them from the restored one, whose publish time
// must then be wrong. As in record.History, an earlier epoch rules that out: a replica may still have its numbering.
func (p *Protocol) continuesRestoredNumbering(f *Feed) bool {
	first := f.Floor.firstHigher
	if f.epoch != 0 || f.Displayed.Epoch != 0 || f.Floor.IsSigned || first.checkedAt == 0 || f.Record.Version <= first.version || f.Notice.CheckedAt <= first.checkedAt {
		return false
	}
	rate := float64(f.Record.Version-first.version) / (f.Notice.CheckedAt - first.checkedAt).Seconds()
	// The restored publish time is at most WallClockTolerance ahead, or isDisplayedInFuture would have decided.
	seconds := float64(p.GetWallClock()-f.Displayed.PublishedAt)/1000 + record.WallClockTolerance.Seconds() - (p.Now - first.checkedAt).Seconds()
	return float64(first.version-f.Displayed.Version) <= maxRateFactor*rate*max(seconds, driver.FreshnessBound.Seconds())
}

// IsRestoredAhead reports whether the restored value of an unversioned feed has a version above f.record's, and that is a time which has passed.
// The fetchers' clock is then behind the one that numbered it.
func (p *Protocol) IsRestoredAhead(f *Feed) bool {
	return f.Floor != nil && f.Descriptor.Contract.IsUnversioned && f.Record.Version < p.GetRestoredVersion(f) &&
		f.Displayed.Version <= uint64(max(p.GetWallClock()+record.WallClockTolerance.Milliseconds(), 0))
}

// GetRestoredVersion returns the highest version of an unversioned feed that an earlier run may have shown. For a copy that is the
// peer's start, once a response has shown its own record to be current after that.
func (p *Protocol) GetRestoredVersion(f *Feed) uint64 {
	if !f.isRestoredFromCopy() || f.Notice.LeaseAt <= f.Floor.RestoredAt || p.feeds.SigningKey == nil || !bytes.Equal(f.Record.Signer, p.feeds.SigningKey[ed25519.SeedSize:]) {
		return f.Displayed.Version
	}
	return max(f.Displayed.Version, uint64(max(p.GetWallClock()-(p.Now-p.StartedAt).Milliseconds(), 0)))
}
