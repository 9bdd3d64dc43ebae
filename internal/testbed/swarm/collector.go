package swarm

import (
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

const (
	maxCheckpointBytes = 1 << 30
	// finalPollInterval is how often host 0 checks whether all hosts have finished.
	finalPollInterval = 20 * time.Millisecond
)

// hostRecord is what the collector knows about one host.
type hostRecord struct {
	// last is the latest checkpoint, without its events. It is nil before the first.
	last   *checkpoint
	pauses []interval
	// outages maps a remote host and a start to the end of the outage.
	outages   map[outageKey]time.Duration
	warmupLag *hdrhistogram.Histogram
	// The other fields cover the measurement, without the host's pauses.
	lag                  *hdrhistogram.Histogram
	runningTime, cpuTime time.Duration
	tabSeconds           float64
	maxTabCount          int
	// cpuTimeline is indexed by timeline interval, and includes the pauses.
	cpuTimeline map[int]time.Duration
}

// addCPUTime spreads cpuTime evenly over period, which counts from the start of the measurement.
func (r *hostRecord) addCPUTime(period interval, cpuTime time.Duration) {
	for from := max(period.From, 0); from < period.Until; {
		until := min(from.Truncate(sampleInterval)+sampleInterval, period.Until)
		r.cpuTimeline[int(from/sampleInterval)] += time.Duration(float64(cpuTime) * float64(until-from) / float64(period.Until-period.From))
		from = until
	}
}

type outageKey struct {
	host int
	from time.Duration
}

func (r *hostRecord) isFinished() bool { return r.last != nil && r.last.IsFinal }

// collector merges the hosts' checkpoints on host 0. Sums are merged on arrival. Events
// that need a global order are kept until the end, because a host's may arrive minutes late.
type collector struct {
	host      *host
	publishes []check.Event

	mutex      sync.Mutex
	observer   *check.Observer
	shard      *check.Shard
	hosts      []hostRecord
	eventLists [][]check.Event
	requests   []check.Event
	peerCounts peerCountTimeline
	// lagTimeline is indexed by timeline interval.
	lagTimeline []*hdrhistogram.Histogram
}

func newCollector(h *host, publishes []check.Event) *collector {
	c := &collector{host: h, publishes: publishes, observer: h.newHarness(publishes).Observer, hosts: make([]hostRecord, len(h.options.Hosts))}
	c.shard = c.observer.NewShard()
	for index := range c.hosts {
		c.hosts[index] = hostRecord{lag: newLagHistogram(), warmupLag: newLagHistogram(), outages: map[outageKey]time.Duration{}, cpuTimeline: map[int]time.Duration{}}
	}
	return c
}

func (c *collector) receiveCheckpoint(writer http.ResponseWriter, request *http.Request) {
	var received checkpoint
	if err := gob.NewDecoder(http.MaxBytesReader(writer, request.Body, maxCheckpointBytes)).Decode(&received); err != nil {
		// The connection has broken, or the sender is not a host. A host sends the checkpoint again.
		panic(http.ErrAbortHandler)
	}
	if err := c.addCheckpoint(&received); err != nil {
		slog.Warn("results refused", "host", received.Host, "error", err)
		http.Error(writer, err.Error(), http.StatusConflict)
		return
	}
	writer.WriteHeader(http.StatusNoContent)
}

// addCheckpoint ignores a checkpoint that it already has.
func (c *collector) addCheckpoint(received *checkpoint) error {
	if received.RunID != c.host.runID || received.Host < 0 || received.Host >= len(c.hosts) {
		return errors.New("the scenario, the start time, the host count or a flag differs from that of host 0")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := &c.hosts[received.Host]
	previous := record.last
	switch {
	case previous == nil || (previous.Sequence == 0 && received.Sequence == 0):
		record.last = received
		return nil
	case previous.Instance != received.Instance:
		return fmt.Errorf("another process has run as host %d, and a host cannot rejoin a run", received.Host)
	case received.Sequence <= previous.Sequence:
		return nil
	}
	record.last = received
	c.observer.AddUpdates(received.Updates)
	if received.HolderCrashCount > 0 {
		c.observer.AddEventCount(string(scenario.EventCrashHolders), received.HolderCrashCount)
	}
	for _, o := range received.Outages {
		record.outages[outageKey{o.Host, o.From}] = o.Until
	}
	c.addUsage(record, previous, received)
	for index := range received.Workers {
		result := &received.Workers[index]
		if err := c.shard.AddPartial(&result.Partial); err != nil {
			return err
		}
		for eventType, count := range result.EventCounts {
			c.observer.AddEventCount(string(eventType), count)
		}
		c.peerCounts.merge(result.PeerCounts)
		c.eventLists, result.Events = append(c.eventLists, result.Events), nil
	}
	return nil
}

// addUsage accounts for the time between two checkpoints.
func (c *collector) addUsage(record *hostRecord, previous, received *checkpoint) {
	var pausedTime time.Duration
	tabCount := 0
	for _, result := range received.Workers {
		tabCount += result.TabCount
		for _, pause := range result.Pauses {
			pausedTime += (pause.Until - pause.From) / time.Duration(len(received.Workers))
		}
		record.pauses = append(record.pauses, result.Pauses...)
	}
	record.maxTabCount = max(record.maxTabCount, tabCount)
	measured := min((previous.Time+received.Time)/2, c.host.workload.MeasureEnd-1) - c.host.workload.MeasureStart
	snapshot := newLagHistogram().Export()
	if received.Time > c.host.workload.MeasureEnd || len(received.LagCounts) != len(snapshot.Counts) {
		return
	}
	start := c.host.workload.MeasureStart
	record.addCPUTime(interval{previous.Time - start, received.Time - start}, received.CPUTime-previous.CPUTime)
	snapshot.Counts = received.LagCounts
	lag := hdrhistogram.Import(snapshot)
	if measured < 0 {
		record.warmupLag.Merge(lag)
		return
	}
	runningTime := max(received.Time-previous.Time-pausedTime, 0)
	record.runningTime, record.cpuTime = record.runningTime+runningTime, record.cpuTime+received.CPUTime-previous.CPUTime
	record.tabSeconds += float64(tabCount) * runningTime.Seconds()
	for len(c.lagTimeline) <= int(measured/sampleInterval) {
		c.lagTimeline = append(c.lagTimeline, newLagHistogram())
	}
	record.lag.Merge(lag)
	c.lagTimeline[measured/sampleInterval].Merge(lag)
}

// addRequest counts the requests that arrive before the end of the run.
func (c *collector) addRequest(record mockprovider.RequestRecord) {
	h := c.host
	if record.ArrivedAt >= h.workload.MeasureEnd {
		return
	}
	switch {
	case record.IsBatchPart:
	case record.Status == http.StatusServiceUnavailable:
		c.addEventCount(scenario.EventProviderOutage, 1)
	case record.Status == http.StatusTooManyRequests && h.isActive(scenario.EventProviderThrottle, record.ArrivedAt):
		c.addEventCount(scenario.EventProviderThrottle, 1)
	}
	if record.EndedAt > h.workload.MeasureEnd {
		record.EndedAt, record.Status, record.Version = h.workload.MeasureEnd, mockprovider.StatusAbandoned, 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests = append(c.requests, record.BuildEvent())
}

func (c *collector) addEventCount(eventType scenario.EventType, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observer.AddEventCount(string(eventType), count)
}

func (c *collector) setSignalingConnections(now time.Duration, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observer.SetSignalingConnections(now, count)
}

// waitForHosts returns when every host has finished, or after Options.ResultTimeout.
func (c *collector) waitForHosts() {
	h := c.host
	for index := 0; index < len(c.hosts) && h.clock.getTime() < h.workload.MeasureEnd+h.options.ResultTimeout; {
		c.mutex.Lock()
		isFinished := c.hosts[index].isFinished()
		c.mutex.Unlock()
		if isFinished {
			index++
		} else if !h.sleep(finalPollInterval) {
			return
		}
	}
}
