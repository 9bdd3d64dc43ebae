package batch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// RestoredCount is the Count that a watcher has stored in an earlier run. It precedes the feed's
// first request, because its version may have had all 8. The zero value is none.
type RestoredCount struct {
	Count
	// VersionKey is schedule.ComputeVersionKey of the version.
	VersionKey uint64
	// AllowedAt is the earliest time for the feed's next request.
	AllowedAt wire.Time
}

// Supersedes reports whether c has a later request than other, or more up to the same one.
func (c RestoredCount) Supersedes(other RestoredCount) bool {
	// Each watcher has converted the time to its own wall clock.
	const tolerance = time.Second
	return c.RequestCount > 0 && (other.RequestCount == 0 || c.At > other.At+tolerance || (c.At >= other.At-tolerance && c.RequestCount > other.RequestCount))
}

// Encode writes c with its times relative to stamp.
func (c RestoredCount) Encode(w *wire.Writer, stamp wire.Time) {
	if w.PutByte(c.RequestCount); c.RequestCount > 0 {
		w.PutUint64(c.VersionKey)
		w.PutDuration(stamp - c.At)
		w.PutDuration(c.AllowedAt - c.At)
		w.PutDuration(c.Spacing)
	}
}

// DecodeRestoredCount reads what RestoredCount.Encode wrote. stamp is the same instant on the reader's clock.
func DecodeRestoredCount(r *wire.Reader, stamp wire.Time) (c RestoredCount) {
	if c.RequestCount = min(r.GetByte(), schedule.MaxRequestsPerVersion); c.RequestCount > 0 {
		c.VersionKey, c.At = r.GetUint64(), stamp-min(max(r.GetDuration(), 0), 2*limitWindow)
		c.AllowedAt = c.At + min(max(r.GetDuration(), 0), limitWindow)
		c.Spacing = decodeSpacing(r)
	}
	if r.HasFailed {
		return RestoredCount{}
	}
	return c
}

func decodeSpacing(r *wire.Reader) time.Duration {
	return min(max(r.GetDuration(), 0), limitWindow/schedule.MaxRequestsPerVersion)
}

// Restore applies c to a feed that has no known version, and reports whether it has changed.
func (i *Item) Restore(c RestoredCount) bool {
	if i.known != nil || !c.Supersedes(i.getRestoredCount()) {
		return false
	}
	i.inherited, i.restoredKey = c.Count, c.VersionKey
	i.Postpone(c.AllowedAt)
	return true
}

// GetRestoredKey returns the RestoredCount.VersionKey of a feed that has no known version, or zero.
func (i *Item) GetRestoredKey() uint64 { return i.restoredKey }

func (i *Item) getRestoredCount() RestoredCount {
	if i.restoredKey == 0 {
		return RestoredCount{}
	}
	return RestoredCount{Count: i.inherited, VersionKey: i.restoredKey, AllowedAt: i.readyAt}
}

// resolveRestoredCount follows the change to a feed's first version. The count stays if it is that version's.
func (i *Item) resolveRestoredCount() (isSameVersion bool) {
	isSameVersion = i.restoredKey != 0 && i.restoredKey == schedule.ComputeVersionKey(&i.Contract, i.known)
	i.restoredKey = 0
	return isSameVersion
}

// resumePause follows a first answer with the restored version. If that has outlasted
// the contract, its remaining requests are spread until the restored ones expire.
func (i *Item) resumePause(a *Answer) {
	if !schedule.IsOverdue(&i.Contract, a.At-i.inherited.At) {
		i.reserveLastRequest(a)
		return
	}
	i.hasPaused = true
	if remainingCount, renewedAt := i.getLedger().GetQuotaRenewal(a.At, &i.Contract); remainingCount <= spareCount {
		i.Plan.SetDueTime(max(i.Plan.GetDueTime(), a.At+(renewedAt-a.At)/time.Duration(remainingCount*remainingCount+1)))
	}
}
