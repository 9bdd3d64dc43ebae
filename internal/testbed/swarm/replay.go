package swarm

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

// unverifiedSaveWindow is how long after a lost host's last checkpoint a save may rest on a holder that the host never reported.
const unverifiedSaveWindow = checkpointInterval + 10*time.Second

// buildReport passes the events of all hosts to the observer in time order. The tabs
// of a lost host close at its last checkpoint.
func (c *collector) buildReport() (*check.Report, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h, hosts := c.host, c.summarizeHosts()
	for index := range c.hosts {
		if record := &c.hosts[index]; record.last != nil && !record.isFinished() {
			for _, result := range record.last.Workers {
				if err := c.shard.AddPartial(&result.ClosePreview); err != nil {
					return nil, fmt.Errorf("host %d: %w", index, err)
				}
			}
		}
	}
	for index, counts := range c.peerCounts {
		c.observer.SetPeerCounts(h.workload.MeasureStart+time.Duration(index)*sampleInterval, counts.TabCount, counts.RouterCount, counts.Estimates)
	}
	c.observer.SetSeparation(c.buildSeparation())

	var trace *check.TraceWriter
	if h.options.Trace != nil {
		trace = check.NewTraceWriter(h.options.Trace)
	}
	var lossTimes []time.Duration
	for _, report := range hosts.Hosts {
		if report.State == StateLost {
			lossTimes = append(lossTimes, c.hosts[report.Index].last.Time)
		}
	}
	for _, e := range c.listEvents(hosts) {
		if e.Kind == check.KindSaved && c.observer.IsSaved(e.Feed, e.Version) {
			continue
		}
		if e.Kind == check.KindSaved && len(c.observer.ListHolders(e.Feed, e.Version)) < driver.HolderCount &&
			slices.ContainsFunc(lossTimes, func(at time.Duration) bool { return e.Time > at && e.Time <= at+unverifiedSaveWindow }) {
			hosts.UnverifiedSaves++
			continue
		}
		if e.Kind.IsGlobal() && e.Kind != check.KindPublish && e.Kind != check.KindMeasureStart {
			c.observer.ObserveGlobal(e)
		}
		if e.Kind == check.KindRetrieve {
			hosts.addRetrieval(e, h.workload.MeasureStart)
		}
		if trace != nil {
			trace.Write(e)
		}
	}
	report := c.observer.Finish()
	report.Swarm = hosts
	for name, group := range report.Groups {
		// A host does not know when another host's tab fetched, so these would cover only the fetchers.
		group.PublishToFetchedMilliseconds, group.FetchedToDisplayMilliseconds = check.Percentiles{}, check.Percentiles{}
		report.Groups[name] = group
	}
	if trace != nil {
		if err := trace.Flush(); err != nil {
			return nil, fmt.Errorf("write the trace: %w", err)
		}
	}
	return report, nil
}

// listEvents returns all events in time order, and sets report.Partitions. Events of one tab keep their order.
func (c *collector) listEvents(report *Report) (events []*check.Event) {
	source := c.host.workload
	markers := []check.Event{{Time: source.MeasureStart, Kind: check.KindMeasureStart}}
	partitions := c.findPartitions()
	for _, partition := range partitions {
		report.Partitions = append(report.Partitions, Period{partition.From.Seconds(), min(partition.Until, source.MeasureEnd).Seconds()})
	}
	for _, partition := range c.host.network.ListPartitions() {
		partitions = append(partitions, interval{partition.Start, partition.End})
	}
	for _, partition := range partitions {
		markers = append(markers, check.Event{Time: partition.From, Kind: check.KindPartition}, check.Event{Time: partition.Until, Kind: check.KindPartition})
	}
	end := []check.Event{{Time: source.MeasureEnd, Kind: check.KindMeasureEnd}}
	for _, list := range slices.Concat([][]check.Event{c.publishes, markers, c.requests}, c.eventLists, [][]check.Event{c.closeLostTabs(), end}) {
		for index := range list {
			if list[index].Time <= source.MeasureEnd {
				events = append(events, &list[index])
			}
		}
	}
	slices.SortStableFunc(events, func(a, b *check.Event) int { return cmp.Compare(a.Time, b.Time) })
	return events
}

func (c *collector) findHostOfTab(id int) int {
	slot, _ := c.host.harness.SplitTabID(id)
	return c.host.options.findHost(slot)
}

// closeLostTabs returns a KindClose event for each tab that was open at the last checkpoint of a lost host.
func (c *collector) closeLostTabs() (events []check.Event) {
	openTabs := map[int]time.Duration{}
	for _, list := range c.eventLists {
		for index := range list {
			if e := &list[index]; e.Kind == check.KindClose {
				delete(openTabs, e.Tab)
			} else if !c.hosts[c.findHostOfTab(e.Tab)].isFinished() {
				openTabs[e.Tab] = e.Time
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(openTabs)) {
		events = append(events, check.Event{Time: max(c.hosts[c.findHostOfTab(id)].last.Time, openTabs[id]), Kind: check.KindClose, Tab: id})
	}
	return events
}

// buildSeparation returns the argument of check.Observer.SetSeparation: two tabs are
// separated while the host of either receives nothing from the host of the other.
func (c *collector) buildSeparation() func(a, b int, from, until time.Duration) bool {
	outages := map[[2]int][]interval{}
	for index := range c.hosts {
		for key, until := range c.hosts[index].outages {
			pair := [2]int{min(index, key.host), max(index, key.host)}
			outages[pair] = append(outages[pair], interval{key.from, until})
		}
	}
	return func(a, b int, from, until time.Duration) bool {
		a, b = c.findHostOfTab(a), c.findHostOfTab(b)
		return slices.ContainsFunc(outages[[2]int{min(a, b), max(a, b)}], interval{from, until}.overlaps)
	}
}

// findPartitions returns the periods with an outage between two hosts that both ran in its middle.
func (c *collector) findPartitions() []interval {
	isRunning := func(index int, at time.Duration) bool {
		return index >= 0 && index < len(c.hosts) && c.hosts[index].last != nil && c.hosts[index].last.Time > at &&
			!slices.ContainsFunc(c.hosts[index].pauses, interval{at, at}.overlaps)
	}
	var partitions []interval
	for index := range c.hosts {
		for key, until := range c.hosts[index].outages {
			// An outage from time zero is a host that started late.
			if middle := (key.from + min(until, c.host.workload.MeasureEnd)) / 2; key.from > 0 && isRunning(index, middle) && isRunning(key.host, middle) {
				partitions = append(partitions, interval{key.from, until})
			}
		}
	}
	return mergeIntervals(partitions)
}

// mergeIntervals returns the union of intervals, in time order.
func mergeIntervals(intervals []interval) (merged []interval) {
	for _, next := range slices.SortedFunc(slices.Values(intervals), func(a, b interval) int { return cmp.Compare(a.From, b.From) }) {
		if last := len(merged) - 1; last >= 0 && merged[last].overlaps(next) {
			merged[last].Until = max(merged[last].Until, next.Until)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
