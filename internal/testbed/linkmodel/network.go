// Package linkmodel computes the delay, loss and byte cost of a scenario's
// traffic. It performs no I/O and reads no clock, so virtual-time and real-time
// drivers share it. docs/simulator.md gives the source of each constant.
//
// A Network is immutable. An Uplink, a Link and a Stream belong to one sender,
// and never read the state of another tab. Times are as in package workload.
package linkmodel

import (
	"math/rand/v2"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// minLatency is the floor of every one-way latency.
const minLatency = time.Millisecond

// MisbehaviorDelay is how late the packets of a tab with the delay behavior leave.
const MisbehaviorDelay = 3 * time.Second

// Path is the state of the network between two endpoints at one time.
type Path struct {
	Latency, Jitter time.Duration
	Loss, LossBurst float64
	// IsCut means that a partition separates the endpoints.
	IsCut bool

	// A retransmission looks up the loss rate of its own time. network is nil for a constant path.
	network          *Network
	now              time.Duration
	fromSlot, toSlot int32
}

// GetRoundTrip returns the mean round-trip time.
func (p *Path) GetRoundTrip() time.Duration { return 2 * max(p.Latency, minLatency) }

// GetMaxLatency returns the upper bound of DrawLatency.
func (p *Path) GetMaxLatency() time.Duration { return max(p.Latency+p.Jitter, minLatency) }

// DrawLatency returns the one-way latency of one packet.
func (p *Path) DrawLatency(random *rand.PCG) time.Duration {
	return max(p.Latency+time.Duration((2*drawUniform(random)-1)*float64(p.Jitter)), minLatency)
}

func drawUniform(random *rand.PCG) float64 { return float64(random.Uint64()>>11) / (1 << 53) }

// Endpoint identifies a tab for Network.CanLink.
type Endpoint struct {
	Tab int
	NAT scenario.NAT
}

type degradation struct {
	*workload.Event
	isAffected []bool
}

// Network is the network of a scenario, with its network and partition events.
type Network struct {
	workload     *workload.Workload
	base         Path
	degradations []degradation
	delays       []*workload.Event
	partitions   []*workload.Event
}

// NewNetwork returns the network of source.
func NewNetwork(source *workload.Workload) *Network {
	settings := source.Scenario.Network
	n := &Network{workload: source, base: Path{Latency: settings.Latency, Jitter: settings.Jitter, Loss: settings.Loss, LossBurst: settings.LossBurst}}
	for index := range source.Events {
		switch event := &source.Events[index]; event.Type {
		case scenario.EventPartition:
			n.partitions = append(n.partitions, event)
		case scenario.EventMisbehave:
			if event.Behavior == scenario.BehaviorDelay {
				n.delays = append(n.delays, event)
			}
		case scenario.EventNetwork:
			isAffected := make([]bool, len(source.Slots))
			for _, target := range event.Targets {
				isAffected[target.Slot] = true
			}
			n.degradations = append(n.degradations, degradation{event, isAffected})
		}
	}
	return n
}

// GetMinLatency returns a lower bound of every latency in the run.
func (n *Network) GetMinLatency() time.Duration {
	latency := n.base.Latency
	for _, event := range n.degradations {
		latency = min(latency, event.Latency)
	}
	return max(latency-n.base.Jitter, minLatency)
}

// GetPath returns the path between the tabs of two slots. If network events
// affect either slot, the one that started last applies.
func (n *Network) GetPath(now time.Duration, fromSlot, toSlot int) Path {
	path := n.base
	path.network, path.now, path.fromSlot, path.toSlot = n, now, int32(fromSlot), int32(toSlot)
	for _, event := range n.degradations {
		if event.IsActive(now) && (event.isAffected[fromSlot] || event.isAffected[toSlot]) {
			path.Latency, path.Loss = event.Latency, event.Loss
		}
	}
	for _, event := range n.partitions {
		path.IsCut = path.IsCut || (event.IsActive(now) && event.GetSide(fromSlot) != event.GetSide(toSlot))
	}
	return path
}

// GetBasePath returns the path that no event affects, as of now.
func (n *Network) GetBasePath(now time.Duration) Path {
	return (&Network{workload: n.workload, base: n.base}).GetPath(now, 0, 0)
}

// GetServerPath returns the path between a slot's tab and the provider or the tracker.
func (n *Network) GetServerPath(now time.Duration, slot int) Path { return n.GetPath(now, slot, slot) }

// GetSendDelay returns how long the tab of slot holds back a packet that it sends at now.
func (n *Network) GetSendDelay(now time.Duration, slot int) time.Duration {
	for _, event := range n.delays {
		if event.IsActive(now) && event.HasSlot(slot) {
			return MisbehaviorDelay
		}
	}
	return 0
}

// ListPartitions returns the partition events.
func (n *Network) ListPartitions() []*workload.Event { return n.partitions }

// CanLink reports whether NAT traversal between two tabs succeeds. It is symmetric and constant.
func (n *Network) CanLink(a, b Endpoint) bool {
	if a.NAT == scenario.NATBlocked || b.NAT == scenario.NATBlocked || (a.NAT == scenario.NATSymmetric && b.NAT == scenario.NATSymmetric) {
		return false
	}
	draw := n.workload.DrawUniform("unlinkable", uint64(min(a.Tab, b.Tab)), uint64(max(a.Tab, b.Tab)))
	return draw >= n.workload.Scenario.Network.UnlinkablePairFraction
}
