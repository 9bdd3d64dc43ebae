package display

import (
	"crypto/sha256"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Storage is a floor, never evidence: a disk can be rolled back without a trace, so the restored record is never displayed.

// maxRateFactor is how many times faster than measured a numbering may have advanced since the restore.
const maxRateFactor = 2

// Floor exists while State.Displayed is the restored record, or one whose signers were revoked. It vetoes older records until the mesh overrules it.
type Floor struct {
	RestoredAt, reviewedAt wire.Time
	// isSigned means that the record has a valid signature of the provider, so that its position is certain.
	isSigned bool
	history  record.History
	// firstHigher is the first response since the restore with a higher version.
	firstHigher versionSample
}

// versionSample is a version and the time of the request that returned it.
type versionSample struct {
	version   uint64
	checkedAt wire.Time
}

// restoreFloor makes the restored record the floor of f, if there is an intact one. A fetcher's signature is not checked: an earlier release signed it for another feed id.
func (p *Protocol) restoreFloor(f *Feed, options *driver.SubscribeOptions) {
	restored, err := record.Decode(options.Restored)
	if err != nil || (restored.HasContent && sha256.Sum256(restored.Content) != restored.Hash) {
		return
	}
	f.Displayed, f.Floor = restored, &Floor{RestoredAt: p.Now}
	if options.RestoredAge > 0 {
		f.servedBefore = max(p.Now-options.RestoredAge, 0)
	}
	f.leaseWatch.Restore(restored, f.servedBefore, p.Now)
	if f.Descriptor.IsSigned() {
		_, err := p.Options.VerifyStoredRecord(f.ID, f.Descriptor, options.Restored)
		f.Floor.isSigned = err == nil
	}
}

// recordHigherVersion keeps the lowest version above the floor that a request since the restore has returned.
func (f *Feed) recordHigherVersion() {
	s := f.Floor
	if s == nil || f.Record == nil || f.Notice.CheckedAt <= s.RestoredAt {
		return
	}
	if f.Record.Version > f.Displayed.Version && (s.firstHigher.checkedAt == 0 || f.Record.Version < s.firstHigher.version) {
		s.firstHigher = versionSample{f.Record.Version, f.Notice.CheckedAt}
	}
}

// overrulesFloor reports whether the live or later f.record replaces a restored record that may be newer. It must have been current after
// the restore or, unless its version is lower, have a later publish time. A lower one that has none must also pass the test that fetchers apply to responses, which a lagging replica fails.
func (p *Protocol) overrulesFloor(f *Feed) bool {
	contract, s := &f.Descriptor.Contract, f.Floor
	switch {
	case f.Notice.LeaseAt <= s.RestoredAt && (!f.Record.IsPublishedAfter(f.Displayed) || (!contract.IsUnversioned && f.Record.Version < f.Displayed.Version)):
		// The lease leaves room for a newer version that the mesh is about to deliver.
		return false
	case contract.IsUnversioned && f.Record.Epoch <= f.Displayed.Epoch && p.IsPublishedBeforeDisplayed(f):
		// The version is only the time of the request, which a lagging replica has answered.
		return false
	case p.IsRestoredAhead(f):
		// The next update is renumbered.
		return false
	case f.Record.Version > f.Displayed.Version:
		// A higher version with an earlier time is left over from a numbering that the provider has withdrawn.
		return contract.IsUnversioned || !p.IsPublishedBeforeDisplayed(f) || p.continuesRestoredNumbering(f)
	case f.Record.Compare(f.Displayed) > 0 && (contract.IsUnversioned || f.Record.Version == f.Displayed.Version || f.Record.IsPublishedAfter(f.Displayed)):
		// A higher epoch alone lowers no version, because the restored record may be from another round.
		return true
	case p.Now-s.reviewedAt < floorReviewInterval:
		return false
	case contract.IsUnversioned || f.Record.Version == f.Displayed.Version:
		return f.Announcement.PublishedAt >= f.Displayed.PublishedAt || p.IsInFuture(f.Displayed.PublishedAt, time.Second)
	}
	s.reviewedAt = p.Now
	candidate := record.Record{Version: f.Record.Version, Hash: f.Record.Hash, PublishedAt: f.Record.PublishedAt}
	response := record.Response{ReceivedAt: p.Now, WallClock: p.GetWallClock(), UTC: p.GetUTC(), MaxTime: record.MaxUnixMilliseconds}
	return s.history.Judge(contract, f.Displayed, &candidate, &response) == record.VerdictNewEpoch
}

// continuesRestoredNumbering reports whether the higher versions have advanced at a rate that leads to them from the restored one, whose publish time
// must then be wrong. As in record.History, an earlier epoch rules that out: a replica may still have its numbering.
func (p *Protocol) continuesRestoredNumbering(f *Feed) bool {
	first := f.Floor.firstHigher
	if f.epoch != 0 || f.Displayed.Epoch != 0 || f.Floor.isSigned || first.checkedAt == 0 || f.Record.Version <= first.version || f.Notice.CheckedAt <= first.checkedAt {
		return false
	}
	rate := float64(f.Record.Version-first.version) / (f.Notice.CheckedAt - first.checkedAt).Seconds()
	// The restored publish time is at most WallClockTolerance ahead, or isDisplayedInFuture would have decided.
	seconds := float64(p.GetUTC()-f.Displayed.PublishedAt)/1000 + record.WallClockTolerance.Seconds() - (p.Now - first.checkedAt).Seconds()
	return float64(first.version-f.Displayed.Version) <= maxRateFactor*rate*max(seconds, driver.FreshnessBound.Seconds())
}

// IsRestoredAhead reports whether the restored value of an unversioned feed has a version above f.record's, and that is a time which has passed.
// The fetchers' clock is then behind the one that numbered it.
func (p *Protocol) IsRestoredAhead(f *Feed) bool {
	return f.Floor != nil && f.Descriptor.Contract.IsUnversioned && f.Record.Version < f.Displayed.Version &&
		f.Displayed.Version <= uint64(max(p.GetWallClock()+record.WallClockTolerance.Milliseconds(), 0))
}
