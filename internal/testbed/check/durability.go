package check

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// Time limits of a retrieval probe.
const (
	probeTimeLimit          = 10 * second
	partitionProbeTimeLimit = 30 * second
	// partitionMargin is how close to a partition's start or end the longer limit applies.
	partitionMargin = 60 * second
)

type interval struct{ from, until int64 }

type sideChange struct {
	at   int64
	side int
}

type probe struct {
	startedAt   int64
	feed        int
	version     uint64
	isByVersion bool
}

// life is what the verdict on a probe needs to know about one tab.
type life struct {
	// endedAt is when the tab closed or began to misbehave, or never.
	endedAt     int64
	pauses      []interval
	sides       []sideChange
	probes      []probe
	reportsHeld bool
	// successor is the reload that has this tab's storage, or nil.
	successor *life
	// connectedAt is the first live value of a reload, or never. Only Observer.Observe sets it.
	connectedAt int64
}

// findStorageOwner returns the last of l and its successors that was connected at now.
func (l *life) findStorageOwner(now int64) *life {
	owner := l
	for next := l.successor; next != nil; next = next.successor {
		if next.connectedAt <= now {
			owner = next
		}
	}
	return owner
}

func (l *life) isRunning(span interval) bool {
	return l.endedAt >= span.until && !slices.ContainsFunc(l.pauses, func(pause interval) bool {
		return pause.from < span.until && pause.until > span.from
	})
}

func (l *life) getSide(now int64) (side int) {
	for _, change := range l.sides {
		if change.at <= now {
			side = change.side
		}
	}
	return side
}

// probeTotals covers the probes since the start of the measurement.
type probeTotals struct {
	probeCount, failedProbeCount, skippedProbeCount int64
	// versionProbeCount counts the probes by version, and unconfirmedProbeCount those that ended in an error with contents.
	versionProbeCount, unconfirmedProbeCount int64
	hashProbeTime, versionProbeTime          histogram
}

type durability struct {
	lives          map[int]*life
	partitionTimes []int64
	probeTotals
	// The counts are of the opened tabs with and without Event.ReportsHeld.
	reportingTabCount, unreportingTabCount int
	// isSeparated may be nil.
	isSeparated func(a, b int, from, until time.Duration) bool
}

// SetSeparation supplies the partitions that KindSide cannot express. isSeparated
// reports whether tabs a and b could not reach each other at any time in [from, until].
func (o *Observer) SetSeparation(isSeparated func(a, b int, from, until time.Duration) bool) {
	o.durability.isSeparated = isSeparated
}

func (d *durability) getLife(tab int) *life {
	if d.lives[tab] == nil {
		d.lives[tab] = &life{endedAt: never, connectedAt: never}
	}
	return d.lives[tab]
}

// observeReload makes a reload a holder of its predecessors' versions from its first live value on,
// whether or not it reports them as held. So a version that a restart lost is a violation.
func (d *durability) observeReload(now int64, event *Event) {
	switch {
	case event.Kind == KindOpen && event.IsReload && d.lives[event.Tab] == nil && event.PreviousTab != event.Tab:
		d.getLife(event.PreviousTab).successor = d.getLife(event.Tab)
	case (event.Kind == KindDisplay || event.Kind == KindStatus) && event.Status == driver.StatusLive:
		l := d.getLife(event.Tab)
		l.connectedAt = min(l.connectedAt, now)
	}
}

// IsSaved reports whether a KindSaved event has named the version.
func (o *Observer) IsSaved(feed int, number uint64) bool {
	v := o.getFeed(feed).getVersion(number)
	return v != nil && v.savedAt != never
}

// GetHash returns the hash of a published version, or zero.
func (o *Observer) GetHash(feed int, number uint64) Hash {
	if v := o.getFeed(feed).getVersion(number); v != nil {
		return v.hash
	}
	return Hash{}
}

// SaveTimeout is the time from its fetch within which a version must be saved, if that is after KindMeasureEnd.
const SaveTimeout = 2 * time.Second

// ObserveAfterEnd processes event only if it helps to save a version that was on its way to the
// holders at KindMeasureEnd, and that has not been fetched again. It reports whether it did.
func (o *Observer) ObserveAfterEnd(event *Event) bool {
	if event.Kind != KindHeld && event.Kind != KindSaved && event.Kind != KindRequest {
		return false
	}
	v := o.getFeed(event.Feed).getVersion(event.Version)
	if v == nil || v.servedAt > o.end || v.savedAt != never || event.Time.Microseconds()-v.servedAt > SaveTimeout.Microseconds() {
		return false
	}
	if v.isFetchedAfterEnd = v.isFetchedAfterEnd || event.Kind == KindRequest; !v.isFetchedAfterEnd {
		o.ObserveGlobal(event)
	}
	return !v.isFetchedAfterEnd
}

// ListHolders returns the tabs that have held the version, whether or not they are still open.
func (o *Observer) ListHolders(feed int, number uint64) []int {
	if v := o.getFeed(feed).getVersion(number); v != nil {
		return slices.Clone(v.holders)
	}
	return nil
}

func (v *version) addHolder(now int64, tab int) {
	if !slices.Contains(v.holders, tab) {
		v.holders, v.heldSince = append(v.holders, tab), append(v.heldSince, now)
	}
}

func (o *Observer) observeDurability(now int64, event *Event) {
	d := &o.durability
	switch event.Kind {
	case KindOpen:
		if event.ReportsHeld {
			d.getLife(event.Tab).reportsHeld = true
			d.reportingTabCount++
		} else {
			d.unreportingTabCount++
		}
	case KindClose, KindMisbehave:
		l := d.getLife(event.Tab)
		event.OverdueProbes = o.abandonProbes(now, event.Tab, l)
		l.endedAt = min(l.endedAt, now)
	case KindPause:
		l := d.getLife(event.Tab)
		event.OverdueProbes = o.abandonProbes(now, event.Tab, l)
		l.pauses = append(l.pauses, interval{now, never})
	case KindResume:
		for index, pauses := 0, d.getLife(event.Tab).pauses; index < len(pauses); index++ {
			pauses[index].until = min(pauses[index].until, now)
		}
	case KindSide:
		l := d.getLife(event.Tab)
		l.sides = append(l.sides, sideChange{now, event.Side})
	case KindPartition:
		d.partitionTimes = append(d.partitionTimes, now)
	case KindHeld:
		if v := o.getFeed(event.Feed).getVersion(event.Version); v != nil {
			v.addHolder(now, event.Tab)
		}
	case KindSaved:
		o.observeSaved(now, event)
	case KindProbe:
		l := d.getLife(event.Tab)
		l.probes = append(l.probes, probe{now, event.Feed, event.Version, event.IsByVersion})
	case KindSkippedProbe:
		d.skippedProbeCount++
	case KindRetrieve:
		o.observeRetrieve(now, event)
	}
}

// isVerifiable reports whether a KindHeld event must exist if tab holds a version. If
// every opened tab reports those, that also applies to a holder that never opened.
func (d *durability) isVerifiable(tab int) bool {
	return d.getLife(tab).reportsHeld || (d.reportingTabCount > 0 && d.unreportingTabCount == 0)
}

func (o *Observer) observeSaved(now int64, event *Event) {
	sample := Sample{TimeMicroseconds: now, Tab: event.Tab, Feed: event.Feed, Version: event.Version}
	v := o.getFeed(event.Feed).getVersion(event.Version)
	if v == nil || (event.Hash != (Hash{}) && event.Hash != v.hash) {
		o.violations[falseSaved].add(sample, "the provider has not published this version, or not with this content")
		return
	}
	for _, holder := range event.Holders {
		if !o.durability.isVerifiable(holder) {
			v.addHolder(now, holder)
		}
	}
	event.Holders = slices.Clone(v.holders)
	if v.savedAt != never {
		return
	}
	v.savedAt = now
	if len(v.holders) < MinHolderCount {
		o.violations[falseSaved].add(sample, "only tabs %v had held it", event.Holders)
	}
}

func (o *Observer) observeRetrieve(now int64, event *Event) {
	d := &o.durability
	l := d.getLife(event.Tab)
	p := probe{now - event.Elapsed.Microseconds(), event.Feed, event.Version, event.IsByVersion}
	if index := slices.IndexFunc(l.probes, func(other probe) bool {
		return other.feed == p.feed && other.version == p.version && other.isByVersion == p.isByVersion
	}); index >= 0 {
		p = l.probes[index]
		l.probes = slices.Delete(l.probes, index, index+1)
		event.Elapsed = time.Duration(now-p.startedAt) * time.Microsecond
	}
	retrieved, published := event.Unconfirmed, o.GetHash(p.feed, p.version)
	if event.IsOK && event.Hash != (Hash{}) {
		retrieved = []Hash{event.Hash}
	}
	if slices.ContainsFunc(retrieved, func(hash Hash) bool { return hash != published }) {
		o.violations[hashMismatch].add(Sample{TimeMicroseconds: now, Tab: event.Tab, Feed: p.feed, Version: p.version},
			"the retrieved content differs from what the provider published")
	}
	if len(retrieved) > 0 {
		// An error that carries the saved content keeps the promise of a call by version, and of no other.
		event.IsOK = slices.Contains(retrieved, published) && (p.isByVersion || len(event.Unconfirmed) == 0)
	}
	if len(event.Unconfirmed) > 0 && p.startedAt >= o.start {
		d.unconfirmedProbeCount++
	}
	if event.Probe == nil {
		event.Probe = o.findProbeConditions(now, event.Tab, p)
	}
	o.countProbe(now, event.Tab, p, event.IsOK, event.Probe)
}

// abandonProbes ends the probes of a tab that stops. Those over their time limit have failed, and are returned for a trace.
func (o *Observer) abandonProbes(now int64, tab int, l *life) (overdue []Event) {
	for _, p := range l.probes {
		if conditions := o.findProbeConditions(now, tab, p); now-p.startedAt > conditions.TimeLimitMicroseconds {
			o.countProbe(now, tab, p, false, conditions)
			overdue = append(overdue, Event{
				Time: time.Duration(now) * time.Microsecond, Kind: KindRetrieve, Tab: tab, Feed: p.feed, Version: p.version, IsByVersion: p.isByVersion,
				Elapsed: time.Duration(now-p.startedAt) * time.Microsecond, Probe: conditions,
			})
		}
	}
	l.probes = nil
	return overdue
}

// findProbeConditions considers the time from the probe's start until now or its
// time limit, whichever is earlier: a holder that dies later is no excuse.
func (o *Observer) findProbeConditions(now int64, proberTab int, p probe) *ProbeConditions {
	prober, isSeparated := o.durability.getLife(proberTab), o.durability.isSeparated
	conditions := &ProbeConditions{TimeLimitMicroseconds: probeTimeLimit}
	for _, at := range o.durability.partitionTimes {
		if at >= p.startedAt-partitionMargin && at <= now {
			conditions.TimeLimitMicroseconds = partitionProbeTimeLimit
		}
	}
	span := interval{p.startedAt, min(now, p.startedAt+conditions.TimeLimitMicroseconds)}
	for index, tab := range o.ListHolders(p.feed, p.version) {
		// A tab that got its copy during the probe was not a holder throughout.
		if o.getFeed(p.feed).getVersion(p.version).heldSince[index] > span.from {
			continue
		}
		if isSeparated != nil && isSeparated(proberTab, tab, time.Duration(span.from)*time.Microsecond, time.Duration(span.until)*time.Microsecond) {
			continue
		}
		holder := o.durability.getLife(tab).findStorageOwner(span.from)
		// Sides change only at partitionTimes, and a partition may start and end within the span.
		isApart := func(at int64) bool {
			return at >= span.from && at <= span.until && holder.getSide(at) != prober.getSide(at)
		}
		if holder.isRunning(span) && !isApart(span.from) && !isApart(span.until) && !slices.ContainsFunc(o.durability.partitionTimes, isApart) {
			conditions.HasLiveHolder = true
		}
	}
	return conditions
}

func (o *Observer) countProbe(now int64, tab int, p probe, isOK bool, conditions *ProbeConditions) {
	d, elapsed := &o.durability, now-p.startedAt
	if p.startedAt >= o.start {
		d.probeCount++
		times := &d.hashProbeTime
		if p.isByVersion {
			times = &d.versionProbeTime
			d.versionProbeCount++
		}
		if isOK {
			times.addMicroseconds(elapsed, fineDigits)
		} else {
			d.failedProbeCount++
		}
	}
	if conditions.IsViolated(isOK, time.Duration(elapsed)*time.Microsecond) {
		var running []int
		for _, holder := range o.ListHolders(p.feed, p.version) {
			if d.getLife(holder).findStorageOwner(p.startedAt).isRunning(interval{p.startedAt, now}) {
				running = append(running, holder)
			}
		}
		o.violations[savedUnretrievable].add(Sample{TimeMicroseconds: p.startedAt, Tab: tab, Feed: p.feed, Version: p.version},
			"by_version=%t ok=%t after %d ms; running or reloaded holders %v", p.isByVersion, isOK, elapsed/1000, running)
	}
}
