package batch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Halving isolates a feed that the provider refuses. It finds none if the provider refuses every request, or only large ones.

const (
	// outageFeedCount feeds that are refused alone, with no success since the first of them, suggest an outage.
	outageFeedCount = 2
	// The requests of an outage are an eighth of its duration apart, within these bounds.
	minOutageDelay, maxOutageDelay = 4 * time.Second, time.Minute
	// divisionLifetime is how long feeds that succeed only in smaller requests stay divided.
	divisionLifetime = time.Minute
)

// division is the part of a State that outlasts a bisection.
type division struct {
	// sizeLimit is nonzero until dividedUntil, and bounds a request that names the feed.
	sizeLimit    uint16
	dividedUntil wire.Time
	// wasDivided means that the feed's last success was in a request whose size a refusal had limited.
	wasDivided bool
	// wasRejoined means that EndOutage has applied since the feed's last success. If it is refused again, it is isolated.
	wasRejoined bool
}

// recordSuccess precedes the reset of suspectLimit.
func (i *Item) recordSuccess(at wire.Time) {
	i.wasDivided, i.wasRejoined = i.suspectLimit > 0 || i.sizeLimit > 0, false
	if at >= i.dividedUntil {
		i.sizeLimit = 0
	}
}

// divideIfTooLarge limits the size of later requests if all the refused items have just succeeded in smaller ones.
func divideIfTooLarge(items []*Item, at wire.Time) {
	if slices.ContainsFunc(items, func(i *Item) bool { return !i.wasDivided || i.suspectLimit > 0 }) {
		return
	}
	for _, i := range items {
		i.sizeLimit, i.dividedUntil = uint16(len(items)+1)/2, at+divisionLifetime
	}
}

// applySizeLimits returns the longest prefix of items that exceeds the sizeLimit of none in it.
func applySizeLimits(items []*Item) []*Item {
	limit := len(items)
	for index, i := range items {
		if i.sizeLimit > 0 {
			limit = min(limit, int(i.sizeLimit))
		}
		if index >= limit {
			return items[:index]
		}
	}
	return items
}

// Outage describes a provider that seems to refuse every request. The zero value is none.
type Outage struct {
	// succeededAt is the time of the last success before it, and startedAt when a feed was first refused alone.
	succeededAt, startedAt wire.Time
}

// FindOutage returns the outage that the table shows: every feed that has had an answer is a suspect, and several have been refused alone.
func (t *Table) FindOutage() Outage {
	o, failedCount := Outage{startedAt: wire.Never}, 0
	for _, i := range t.items {
		if i.isActive() && i.requestID != 0 && i.suspectLimit == 0 && !i.hasFailed {
			return Outage{}
		}
		o.succeededAt = max(o.succeededAt, i.Evidence.CheckedAt)
	}
	for _, i := range t.items {
		if i.isActive() && i.hasFailed && o.includes(i) {
			o.startedAt, failedCount = min(o.startedAt, i.Plan.GetFirstFailureTime()), failedCount+1
		}
	}
	if failedCount < outageFeedCount {
		return Outage{}
	}
	return o
}

// includes reports whether the feed is a suspect that had not been isolated before the outage.
func (o Outage) includes(i *Item) bool {
	return i.suspectLimit > 0 && (!i.hasFailed || i.Plan.GetFirstFailureTime() > o.succeededAt)
}

// getOutageRetryTime returns the earliest time of the next request in an outage, and otherwise -wire.Never. A new feed does not wait.
func (t *Table) getOutageRetryTime() wire.Time {
	o := t.FindOutage()
	if o == (Outage{}) || slices.ContainsFunc(t.items, func(i *Item) bool { return i.isActive() && i.requestID == 0 }) {
		return -wire.Never
	}
	answeredAt := t.GetLastAnswerTime()
	return answeredAt + min(max((answeredAt-o.startedAt)/8, minOutageDelay), maxOutageDelay)
}

// EndOutage follows a successful request, before which FindOutage returned o. It makes the remaining suspects due in one request.
func (t *Table) EndOutage(o Outage, a *Answer) {
	if o == (Outage{}) {
		return
	}
	items := slices.DeleteFunc(slices.Clone(t.items), func(i *Item) bool { return !i.isActive() || i.wasRejoined || !o.includes(i) })
	for _, i := range items {
		i.suspectLimit, i.hasFailed, i.wasRejoined = uint16(len(items)), false, true
		i.Plan.SetDueTime(a.ServedAt)
		// Other peers take a feed's state only with a later answer.
		i.recordAnswer(a)
	}
}
