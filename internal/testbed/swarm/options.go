package swarm

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

// Limits of Options.
const (
	MaxHostCount     = 1000
	MaxWorkerCount   = 1024
	MinDatagramBytes = datagramHeaderBytes + maxMessageHeaderBytes + driver.MaxPacketBytes
	MaxDatagramBytes = 65507
)

// Options configures one host. DefaultOptions gives a valid value for a single host.
type Options struct {
	Config driver.Config
	// Hosts has the UDP address of each host. The first is also the TCP address of the
	// provider, the tracker and the collector. A single host may have port 0.
	Hosts     []netip.AddrPort
	HostIndex int
	// HasDedicatedServers keeps tabs off host 0.
	HasDedicatedServers bool
	// TrackerURLs replaces the tracker of host 0 with trackers that the operator runs. Their connections are not counted.
	TrackerURLs []string
	// Start is the start of warmup on the clock of host 0. A single host may leave it zero.
	Start       time.Time
	WorkerCount int
	// DatagramBytes is the size limit of a UDP payload.
	DatagramBytes int
	// BatchInterval is the longest wait for a datagram to fill. A quarter of the scenario's lowest latency also bounds it.
	BatchInterval time.Duration
	// MaxArrivalRate limits the tabs that open per second during warmup, which it lengthens. Zero means no limit.
	MaxArrivalRate float64
	// ResultTimeout is how long after the run host 0 waits for the other hosts' results.
	ResultTimeout time.Duration
	// IsTracing makes every host send all its events to host 0, which writes them to Trace.
	IsTracing bool
	Trace     io.Writer
}

// DefaultOptions returns the options of a single host with one worker, on a free loopback port.
func DefaultOptions() Options {
	return Options{
		Config: driver.DefaultConfig(), Hosts: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:0")}, WorkerCount: 1,
		DatagramBytes: 1400, BatchInterval: 10 * time.Millisecond, MaxArrivalRate: 1000, ResultTimeout: 20 * time.Second,
	}
}

// Validate returns an error that names the first option that is out of range for source.
func (o *Options) Validate(source *scenario.Scenario) error {
	switch hostCount := len(o.Hosts); {
	case hostCount < 1 || hostCount > MaxHostCount:
		return fmt.Errorf("the host count is %d, expected 1 to %d", hostCount, MaxHostCount)
	case o.HostIndex < 0 || o.HostIndex >= hostCount:
		return fmt.Errorf("the host index is %d, expected 0 to %d", o.HostIndex, hostCount-1)
	case o.HasDedicatedServers && hostCount == 1:
		return errors.New("dedicated servers need at least 2 hosts")
	case source.Tabs.Count < o.countTabHosts():
		return fmt.Errorf("the tab count is %d, expected at least one for each of %d hosts", source.Tabs.Count, o.countTabHosts())
	case hostCount > 1 && o.Start.IsZero():
		return errors.New("several hosts need a common start time")
	case !o.Start.IsZero() && time.Since(o.Start) > source.Warmup:
		return fmt.Errorf("the start time is %v in the past, expected at most the warmup of %v", time.Since(o.Start).Round(time.Second), source.Warmup)
	case o.WorkerCount < 1 || o.WorkerCount > MaxWorkerCount:
		return fmt.Errorf("the worker count is %d, expected 1 to %d", o.WorkerCount, MaxWorkerCount)
	case o.DatagramBytes < MinDatagramBytes || o.DatagramBytes > MaxDatagramBytes:
		return fmt.Errorf("the datagram size is %d bytes, expected %d to %d", o.DatagramBytes, MinDatagramBytes, MaxDatagramBytes)
	case o.BatchInterval < time.Millisecond || o.BatchInterval > time.Second:
		return fmt.Errorf("the batch interval is %v, expected 1ms to 1s", o.BatchInterval)
	case o.MaxArrivalRate != 0 && !(o.MaxArrivalRate >= 1 && o.MaxArrivalRate <= 1e9):
		return fmt.Errorf("the arrival rate limit is %v, expected 0 or 1 to 1e9", o.MaxArrivalRate)
	case o.ResultTimeout < time.Second:
		return fmt.Errorf("the result timeout is %v, expected at least 1s", o.ResultTimeout)
	case len(o.TrackerURLs) > 0 && slices.ContainsFunc(source.Events, func(e scenario.Event) bool { return e.Type == scenario.EventSignalingOutage }):
		return fmt.Errorf("the scenario has a %s, which cannot stop the trackers %q", scenario.EventSignalingOutage, o.TrackerURLs)
	}
	for _, address := range o.TrackerURLs {
		if err := tracker.ValidateURL(address); err != nil {
			return err
		}
	}
	return o.Config.Validate()
}

func (o *Options) getFirstTabHost() int {
	if o.HasDedicatedServers {
		return 1
	}
	return 0
}

func (o *Options) countTabHosts() int { return len(o.Hosts) - o.getFirstTabHost() }

// findHost returns the host of a slot, or of the controller of a feed.
func (o *Options) findHost(index int) int { return o.getFirstTabHost() + index%o.countTabHosts() }

// computeRunID hashes everything on which the hosts must agree.
func (o *Options) computeRunID(source *scenario.Scenario) (uint64, error) {
	encoded, err := json.Marshal([]any{source, o.Config, len(o.Hosts), o.HasDedicatedServers, o.TrackerURLs, o.Start.UnixMilli(), o.MaxArrivalRate, o.IsTracing})
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(sum[:]), err
}

// buildWorkload returns the workload of source with at most maxArrivalRate initial tabs opening
// per second, and a warmup that is longer by the delay of the last one. A cold start is unchanged.
func buildWorkload(source *scenario.Scenario, maxArrivalRate float64) *workload.Workload {
	original := workload.New(source)
	if maxArrivalRate == 0 || source.Warmup == 0 {
		return original
	}
	slots, gap := original.Slots[:source.Tabs.Count], time.Duration(float64(time.Second)/maxArrivalRate)
	lastOpenAt := slots[len(slots)-1].OpenAt
	for index := 1; index < len(slots); index++ {
		slots[index].OpenAt = max(slots[index].OpenAt, slots[index-1].OpenAt+gap)
	}
	extended := *source
	extended.Warmup += (slots[len(slots)-1].OpenAt - lastOpenAt + time.Second - 1).Truncate(time.Second)
	limited := workload.New(&extended)
	for index, slot := range slots {
		limited.Slots[index].OpenAt = slot.OpenAt
	}
	return limited
}
