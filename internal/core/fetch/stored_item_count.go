package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A batched feed's count is stored only by its watchers. After a restart their subscriptions carry it to the root, whose enrollment
// brings it to the group before the first request. A watcher that comes later reports it once an update shows that the table lacks it.

// maxFirstRequestCount requests find and confirm a new feed's first version.
const maxFirstRequestCount = 2

// countReport is the number of requests that a group's table lacks. It is sent after each update
// that does not include it, because a mesh that is forming loses messages and replaces its groups.
type countReport struct {
	earlierCount int
	until        wire.Time
}

// GetRestoredCount returns the latest count of an earlier run that this peer or its subtree has for f. An update replaces it.
func (p *Protocol) GetRestoredCount(f *Feed) batch.RestoredCount {
	if f.Announcement != nil || !f.Descriptor.IsBatched() {
		return batch.RestoredCount{}
	}
	if own := p.findRestoredLedger(f.ID).buildCount(p.Now, &f.Descriptor.Contract); own.Supersedes(f.RestoredCount) {
		return own
	}
	return f.RestoredCount
}

// buildCount returns the zero value if s is nil.
func (s *storedLedger) buildCount(now wire.Time, contract *record.Contract) batch.RestoredCount {
	if s == nil || s.versionKey == 0 {
		return batch.RestoredCount{}
	}
	count := batch.Count{RequestCount: uint8(s.restored.CountAnswers(now)), At: s.restored.GetLastAnswerTime(), Spacing: s.restored.GetAnswerSpacing(now)}
	return batch.RestoredCount{Count: count, VersionKey: s.versionKey, AllowedAt: s.getAllowedTime(now, contract, 1)}
}

// RecordRestoredCount passes a child's count on toward f's group.
func (p *Protocol) RecordRestoredCount(f *Feed, count batch.RestoredCount) {
	if f.Announcement != nil || !f.Descriptor.IsBatched() || !count.Supersedes(p.GetRestoredCount(f)) {
		return
	}
	if f.SetRestoredCount(count); f.Parent != nil {
		p.delivery.SendSubscribe(f.AsDelivery(), f.Parent)
	} else if f.Root != nil && f.Calls.hasEnrolled {
		p.enroll(f, f.Record, &f.Notice)
	}
}

// postponeRestoredItem applies the requests of this peer's earlier runs to an item that has had no answer.
func (p *Protocol) postponeRestoredItem(group *Feed, item *batch.Item) {
	stored := p.findRestoredItem(group, item)
	if item.Restore(stored.buildCount(p.Now, &item.Contract)); stored != nil && group.Election.Ledger.HasExcess() {
		// Each run would start the search for the phase again.
		item.Postpone(min(max(stored.dueAt, stored.restored.GetReplacedTime(&item.Contract)), stored.expiresAt))
	}
}

// storeItemRequests adds this peer's own request for items to the counts that it has stored, because the run may end before the response.
func (p *Protocol) storeItemRequests(items []*batch.Item) {
	for _, item := range items {
		f, stored := FeedOf(p.feeds.GetPublic(item.Feed)), p.storedLedgers.byFeed[item.Feed]
		if f == nil || !f.IsWatched || stored == nil || stored.restored != nil || stored.requestCount < maxFirstRequestCount ||
			stored.versionKey != schedule.ComputeVersionKey(&f.Descriptor.Contract, f.Record) {
			continue
		}
		ledger := schedule.EstimateLedger(min(stored.requestCount+1, schedule.MaxRequestsPerVersion), f.DisplayedAt, p.Now, stored.answerTimes)
		p.writeLedger(f, &ledger, stored)
	}
}

// adoptGroupLedger continues from the ledger that this member has stored in an earlier run, unless the mesh has kept the group's.
// A group has no version, so those requests cannot count toward the wrong one.
func (p *Protocol) adoptGroupLedger(group *Feed) {
	if stored := p.findRestoredLedger(group.ID); stored != nil && p.canStoreLedger(group) {
		if !group.Election.HasRound() {
			p.mergeLedger(group, stored.restored)
		}
		stored.restored = nil
	}
}

// isRestoredItemVersion reports whether an earlier run has found current, which is the first version of item. view is that of buildItemView.
func isRestoredItemVersion(view *Feed, item *batch.Item, current *record.Record) bool {
	key := schedule.ComputeVersionKey(&item.Contract, current)
	return !item.HasKnownVersion() && key != 0 && (key == item.GetRestoredKey() || key == schedule.ComputeVersionKey(&item.Contract, view.Displayed))
}

func (p *Protocol) findRestoredItem(group *Feed, item *batch.Item) *storedLedger {
	if item.HasKnownVersion() || group.IsPrivate {
		return nil
	}
	return p.findRestoredLedger(item.Feed)
}

// reportRestoredCount follows an update of a batched feed whose version has the key of stored. It returns the version's count.
func (p *Protocol) reportRestoredCount(f *Feed, stored *storedLedger) int {
	count := int(f.Notice.RequestCount)
	if stored.restored != nil {
		earlierCount := stored.restored.CountAnswers(p.Now)
		// The counts of a table that has run on differ from this estimate by a few expired requests.
		isLost := count <= min(earlierCount, maxFirstRequestCount) || count+maxFirstRequestCount < earlierCount
		if isLost && f.Notice.CheckedAt >= stored.expiresAt-ElectionLifetime+driver.TickInterval {
			stored.report = countReport{earlierCount, p.Now + mergeSettleTime}
		}
	}
	if count > stored.report.earlierCount || p.Now >= stored.report.until || f.Notice.Group.Level == 0 {
		return count
	}
	count = min(count+stored.report.earlierCount, schedule.MaxRequestsPerVersion)
	// An enrollment without a root carries only the count.
	var w wire.Writer
	w.PutUint64(0)
	w.PutByte(0)
	batch.RestoredCount{}.Encode(&w, p.Now)
	n := f.Notice
	n.RequestCount = uint8(count)
	p.putEnrolledVersion(&w, f.Record, &n)
	p.SendEnrollment(f.Descriptor, f.ID, n.Group.Level, w.Bytes)
	return count
}
