package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A batched feed's count is stored only by its watchers. After a restart one that is a member of the group postpones the
// feed's first request, and each tells the group of the earlier requests once an update shows that its table lacks them.

// maxFirstRequestCount requests find and confirm a new feed's first version.
const maxFirstRequestCount = 2

// countReport is the number of requests that a group's table lacks. It is sent after each update
// that does not include it, because a mesh that is forming loses messages and replaces its groups.
type countReport struct {
	earlierCount int
	until        Time
}

// postponeRestoredItem applies the requests of earlier runs to an item that has had no answer.
func (p *Peer) postponeRestoredItem(group *feed, item *batch.Item) {
	stored := p.findRestoredItem(group, item)
	if stored == nil {
		return
	}
	item.Postpone(stored.getAllowedTime(p.now, &item.Contract, 1))
	// The first requests precede the report.
	item.Postpone(stored.restored.GetCountEnd(schedule.MaxRequestsPerVersion - maxFirstRequestCount))
}

func (p *Peer) findRestoredItem(group *feed, item *batch.Item) *storedLedger {
	if item.HasKnownVersion() || group.isPrivate {
		return nil
	}
	return p.findRestoredLedger(item.Feed)
}

// reportRestoredCount follows an update of a batched feed whose version has the key of stored. It returns the version's count.
func (p *Peer) reportRestoredCount(f *feed, stored *storedLedger) int {
	count := int(f.notice.requestCount)
	if stored.restored != nil {
		earlierCount := stored.restored.CountAnswers(p.now)
		// The counts of a table that has run on differ from this estimate by a few expired requests.
		isLost := count <= min(earlierCount, maxFirstRequestCount) || count+maxFirstRequestCount < earlierCount
		if isLost && f.notice.checkedAt >= stored.expiresAt-electionLifetime+tickInterval {
			stored.report = countReport{earlierCount, p.now + mergeSettleTime}
		}
	}
	if count > stored.report.earlierCount || p.now >= stored.report.until || f.notice.group.level == 0 {
		return count
	}
	count = min(count+stored.report.earlierCount, schedule.MaxRequestsPerVersion)
	// An enrollment without a root carries only the count.
	var w wire.Writer
	w.PutUint64(0)
	w.PutByte(0)
	n := f.notice
	n.requestCount = uint8(count)
	p.putEnrolledVersion(&w, f.record, &n)
	p.sendEnrollment(f.descriptor, f.id, n.group.level, w.Bytes)
	return count
}
