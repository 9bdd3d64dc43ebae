package swarm

import (
	"fmt"
	"slices"
	"strings"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

// overloadedLagMilliseconds is the p99 lag, in warmup or after it, from which a host counts as overloaded.
const overloadedLagMilliseconds = 25

// State says how a host's run ended.
type State string

// The states of a host.
const (
	StateFinished State = "finished"
	// StateLost is a host whose checkpoints stopped. Its tabs count as closed from the last one.
	StateLost State = "lost"
	// StateMissing is a host that sent no results.
	StateMissing State = "missing"
)

// Report is the value of the report's swarm key. docs/swarm.md defines its keys.
type Report struct {
	WarmupSeconds float64 `json:"warmup_seconds"`
	Usage
	// LagTimeline has the lag of all hosts in each interval of the report's timeline.
	LagTimeline []check.Percentiles `json:"lag_timeline_ms"`
	// CPUTimeline has the cores that all hosts used in each of those intervals.
	CPUTimeline []float64 `json:"cpu_timeline_cores"`
	// UnretrievableTimeline counts the completed probes that are violations, by the interval of their start.
	UnretrievableTimeline []int        `json:"unretrievable_timeline"`
	OverloadedHosts       []int        `json:"overloaded_hosts"`
	Partitions            []Period     `json:"partitions"`
	UnverifiedSaves       int          `json:"unverified_saves"`
	Hosts                 []HostReport `json:"hosts"`
}

// Usage is the load of one host or of all. Datagrams covers the whole run, and the other fields the measurement or the warmup.
type Usage struct {
	LagMilliseconds       check.Percentiles `json:"lag_ms"`
	WarmupLagMilliseconds check.Percentiles `json:"warmup_lag_ms"`
	EventCount            int64             `json:"events"`
	// CPUCores is CPU time divided by running time.
	CPUCores float64 `json:"cpu_cores"`
	// TabsPerCore is tab-seconds divided by CPU time.
	TabsPerCore float64   `json:"tabs_per_core"`
	Datagrams   Datagrams `json:"datagrams"`
}

// Datagrams counts real UDP datagrams. The scenario's loss is not included.
type Datagrams struct {
	Sent       int64 `json:"sent"`
	SentBytes  int64 `json:"sent_bytes"`
	SendErrors int64 `json:"send_errors"`
	Received   int64 `json:"received"`
	// Lost counts the gaps in the sequence numbers that were received.
	Lost int64 `json:"lost"`
}

func (d *Datagrams) add(other Datagrams) {
	*d = Datagrams{d.Sent + other.Sent, d.SentBytes + other.SentBytes, d.SendErrors + other.SendErrors, d.Received + other.Received, d.Lost + other.Lost}
}

// Period counts from the start of warmup.
type Period struct {
	FromSeconds  float64 `json:"from_seconds"`
	UntilSeconds float64 `json:"until_seconds"`
}

// HostReport describes one host.
type HostReport struct {
	Index                 int     `json:"index"`
	State                 State   `json:"state"`
	LastCheckpointSeconds float64 `json:"last_checkpoint_seconds"`
	MaxTabs               int     `json:"max_tabs"`
	Cores                 int     `json:"cores"`
	Usage
	MaxMemoryBytes             int64    `json:"max_memory_bytes"`
	Pauses                     []Period `json:"pauses"`
	ClockOffsetMilliseconds    float64  `json:"clock_offset_ms"`
	ClockRoundTripMilliseconds float64  `json:"clock_round_trip_ms"`
}

func summarizeLag(lag *hdrhistogram.Histogram) check.Percentiles {
	getMilliseconds := func(percentile float64) float64 { return float64(lag.ValueAtPercentile(percentile)) / 1000 }
	return check.Percentiles{P50: getMilliseconds(50), P99: getMilliseconds(99), P999: getMilliseconds(99.9), Max: float64(lag.Max()) / 1000}
}

// computeRate returns amount per second of duration, or 0 if duration is 0.
func computeRate(amount float64, duration time.Duration) float64 {
	if duration <= 0 {
		return 0
	}
	return amount / duration.Seconds()
}

func (r *hostRecord) summarize(index int) HostReport {
	report := HostReport{Index: index, State: StateMissing, Pauses: []Period{}}
	if r.last == nil || r.last.Sequence == 0 {
		return report
	}
	if report.State = StateLost; r.isFinished() {
		report.State = StateFinished
	}
	report.Usage = Usage{
		LagMilliseconds: summarizeLag(r.lag), WarmupLagMilliseconds: summarizeLag(r.warmupLag), EventCount: r.lag.TotalCount(), Datagrams: r.last.Datagrams,
		CPUCores: computeRate(r.cpuTime.Seconds(), r.runningTime), TabsPerCore: computeRate(r.tabSeconds, r.cpuTime),
	}
	report.LastCheckpointSeconds, report.MaxTabs, report.Cores, report.MaxMemoryBytes = r.last.Time.Seconds(), r.maxTabCount, r.last.CoreCount, r.last.MaxMemoryBytes
	report.ClockOffsetMilliseconds, report.ClockRoundTripMilliseconds = r.last.ClockOffset.Seconds()*1000, r.last.ClockRoundTrip.Seconds()*1000
	for _, pause := range mergeIntervals(r.pauses) {
		report.Pauses = append(report.Pauses, Period{pause.From.Seconds(), pause.Until.Seconds()})
	}
	return report
}

func (c *collector) summarizeHosts() *Report {
	report := &Report{WarmupSeconds: c.host.workload.MeasureStart.Seconds(), OverloadedHosts: []int{}, Partitions: []Period{}}
	lag, warmupLag := newLagHistogram(), newLagHistogram()
	var tabSeconds float64
	var cpuTime time.Duration
	for index := range c.hosts {
		record := &c.hosts[index]
		summary := record.summarize(index)
		report.Hosts = append(report.Hosts, summary)
		if max(summary.LagMilliseconds.P99, summary.WarmupLagMilliseconds.P99) >= overloadedLagMilliseconds {
			report.OverloadedHosts = append(report.OverloadedHosts, index)
		}
		lag.Merge(record.lag)
		warmupLag.Merge(record.warmupLag)
		report.Datagrams.add(summary.Datagrams)
		tabSeconds, cpuTime = tabSeconds+record.tabSeconds, cpuTime+record.cpuTime
	}
	report.LagMilliseconds, report.WarmupLagMilliseconds, report.EventCount = summarizeLag(lag), summarizeLag(warmupLag), lag.TotalCount()
	report.CPUCores, report.TabsPerCore = computeRate(cpuTime.Seconds(), c.host.workload.Scenario.Duration), computeRate(tabSeconds, cpuTime)
	for _, intervalLag := range c.lagTimeline {
		report.LagTimeline = append(report.LagTimeline, summarizeLag(intervalLag))
	}
	for duration, index := c.host.workload.Scenario.Duration, 0; duration > 0; duration, index = duration-sampleInterval, index+1 {
		var intervalCPUTime time.Duration
		for host := range c.hosts {
			intervalCPUTime += c.hosts[host].cpuTimeline[index]
		}
		report.CPUTimeline = append(report.CPUTimeline, computeRate(intervalCPUTime.Seconds(), min(duration, sampleInterval)))
	}
	report.UnretrievableTimeline = make([]int, len(report.CPUTimeline))
	return report
}

// addRetrieval counts a KindRetrieve event that the observer has processed, if it is a violation.
func (r *Report) addRetrieval(e *check.Event, measureStart time.Duration) {
	if e.Probe.IsViolated(e.IsOK, e.Elapsed) {
		index := int(max(e.Time-e.Elapsed-measureStart, 0) / sampleInterval)
		r.UnretrievableTimeline[min(index, len(r.UnretrievableTimeline)-1)]++
	}
}

// FormatSummary returns the main keys of r as text for a terminal.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	states, pausedCount := map[State]int{}, 0
	for _, host := range r.Hosts {
		states[host.State]++
		pausedCount += min(len(host.Pauses), 1)
	}
	fmt.Fprintf(&text, "hosts      %d finished, %d lost, %d missing; %d paused, %d partitions, %d unverified saves\n",
		states[StateFinished], states[StateLost], states[StateMissing], pausedCount, len(r.Partitions), r.UnverifiedSaves)
	fmt.Fprintf(&text, "lag        p50 %.1f ms, p99 %.1f ms, max %.1f ms; in warmup p99 %.1f ms, max %.1f ms\n",
		r.LagMilliseconds.P50, r.LagMilliseconds.P99, r.LagMilliseconds.Max, r.WarmupLagMilliseconds.P99, r.WarmupLagMilliseconds.Max)
	fmt.Fprintf(&text, "cpu        %.2f cores, %.0f tabs per core; %.2f cores in the busiest %v\n", r.CPUCores, r.TabsPerCore, slices.Max(r.CPUTimeline), sampleInterval)
	fmt.Fprintf(&text, "datagrams  %d sent, %d lost, %d send errors\n", r.Datagrams.Sent, r.Datagrams.Lost, r.Datagrams.SendErrors)
	if len(r.OverloadedHosts) > 0 {
		fmt.Fprintf(&text, "overloaded hosts %v have a p99 lag of %d ms or more, in warmup or after it, which affects the figures below\n", r.OverloadedHosts, overloadedLagMilliseconds)
	}
	return text.String() + "\n"
}
