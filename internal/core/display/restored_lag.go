package display

import (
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
)

// restoredLag shows that the provider answers from a lagging replica: a request at checkedAt has returned less than what existed at restoredAt.
type restoredLag struct {
	restored              *record.Record
	restoredAt, checkedAt wire.Time
	// storedAt is a time at which restored existed, or zero. If only that is known, checkedAt is zero.
	storedAt wire.Time
}

// compareWithRestored notes what f.record shows about the provider while the restored value is the floor.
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
