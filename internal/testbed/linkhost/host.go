// Package linkhost implements the link methods of driver.Host over package linkmodel.
// The simulator and the swarm share it, and differ in how they deliver its events.
package linkhost

import (
	"math/rand/v2"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/prefetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/harness"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
)

// Address names one tab.
type Address struct{ Slot, Generation uint32 }

// Kind identifies an Event.
type Kind uint8

// The kinds of event. The first four go to the remote side of a link.
const (
	KindPacket Kind = iota
	// KindHandshake reaches the answering side one flight before the link opens.
	KindHandshake
	KindOpen
	KindClose
	// KindRelease moves a packet from the congestion window to the uplink.
	KindRelease
	KindDescription
	KindSetupTimeout
	KindPartitionTimeout
)

// IsDroppedByPause is false for the changes of a link's state, which a paused tab gets when it resumes.
func (k Kind) IsDroppedByPause() bool {
	return k == KindPacket || k == KindHandshake || k == KindRelease
}

// Event is something that happens to one side of a link.
type Event struct {
	Time   time.Duration
	LinkID uint32
	Kind   Kind
	// IsLost marks a KindRelease that uses the uplink and never arrives.
	IsLost  bool
	Payload []byte
}

// Scheduler passes each event to Host.HandleLinkEvent at its time, unless that tab has ended.
type Scheduler interface {
	// SendLinkEvent delivers e to target. e.Payload is valid only during the call.
	SendLinkEvent(target Address, e Event)
	// ScheduleLinkEvent delivers e to this tab. It keeps e.Payload.
	ScheduleLinkEvent(e Event)
	// CancelSetupTimeout allows the Scheduler to drop the link's KindSetupTimeout, which would do nothing.
	CancelSetupTimeout(linkID uint32)
}

// Host is the modelled network interface of one slot's tab. Fields that every event uses come first.
type Host struct {
	slot      *harness.Slot
	network   *linkmodel.Network
	scheduler Scheduler
	address   Address
	links     linkTable
	Random    rand.PCG
	Uplink    linkmodel.Uplink
	// Traffic covers the time since the last FlushTraffic.
	Traffic check.Traffic

	harness            *harness.Harness
	providerConnection linkmodel.ProviderConnection
}

// StartNetwork resets h for the tab that slot has just opened.
func (h *Host) StartNetwork(slot *harness.Slot, owner *harness.Harness, network *linkmodel.Network, scheduler Scheduler) {
	*h = Host{
		slot: slot, harness: owner, network: network, scheduler: scheduler,
		address: Address{uint32(slot.Index), uint32(slot.Generation)}, Uplink: linkmodel.NewUplink(slot.Now, slot.GetClass().UploadKbps),
	}
	h.Random.Seed(owner.Workload.ComputeHash("link model", uint64(slot.Index), uint64(slot.Generation)), uint64(slot.GetTabID()))
	for _, partition := range network.ListPartitions() {
		if at := partition.Start + linkmodel.FailureTimeout; at < partition.End && partition.Start > slot.Now {
			scheduler.ScheduleLinkEvent(Event{Time: at, Kind: KindPartitionTimeout})
		}
	}
}

// DropLinks forgets the links of a tab that has ended. Its neighbors get no notice.
func (h *Host) DropLinks() { h.links = linkTable{} }

// FlushTraffic adds the traffic up to until to the report's second that begins at secondStart.
// isSignaling is as in check.Traffic.
func (h *Host) FlushTraffic(secondStart, until time.Duration, isSignaling bool) {
	h.Traffic.IsSignaling = isSignaling
	h.Traffic.UploadedBytes, h.Traffic.LinkTime = h.Uplink.Collect(until)
	h.Traffic.DisplayedBytes, h.slot.DisplayedBytes = h.slot.DisplayedBytes, 0
	h.slot.Recorder.Shard.AddTraffic(&h.slot.Observed, secondStart, h.Traffic)
	h.Traffic = check.Traffic{MaxLinkCount: h.Uplink.AddLinks(until, 0)}
}

// PrefetchLink loads the memory that a lookup of linkID will probably read into the cache.
func (h *Host) PrefetchLink(linkID uint32) {
	if entries := h.links.entries; len(entries) > 0 {
		index := int(linkID) & (len(entries) - 1)
		prefetch.Appendable(entries[index:index], 2)
	}
}

// PrefetchLinks is PrefetchLink for all links.
func (h *Host) PrefetchLinks() { prefetch.Slice(h.links.entries) }

// ListLinkedSlots returns the remote slot of each link that is open on this side, still exists on the
// remote side, and is not cut by a partition at now. getHost returns the Host of a slot.
func (h *Host) ListLinkedSlots(now time.Duration, getHost func(slot int) *Host) (slots []int) {
	for index := range h.links.entries {
		l := &h.links.entries[index]
		if !l.isOpen {
			continue
		}
		slot := int(l.remote.Slot)
		if remote := getHost(slot); remote.address == l.remote && remote.links.get(l.remoteID) != nil &&
			!h.network.GetPath(now, int(h.address.Slot), slot).IsCut {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (h *Host) getPath(remote Address) linkmodel.Path {
	return h.network.GetPath(h.slot.Now, int(h.address.Slot), int(remote.Slot))
}

func (h *Host) getSendDelay() time.Duration { return h.network.GetSendDelay(h.slot.Now, h.slot.Index) }

// GetServerPath returns the current path to the provider, the tracker and the STUN server.
func (h *Host) GetServerPath() linkmodel.Path {
	return h.network.GetServerPath(h.slot.Now, h.slot.Index)
}

// getSetupPath is GetServerPath for whole round trips, each of which has one packet of this tab.
func (h *Host) getSetupPath() linkmodel.Path {
	path := h.GetServerPath()
	path.Latency += h.getSendDelay() / 2
	return path
}

// DrawServerArrival sends a TCP message of payloadBytes that can leave from readyAt on, and returns when it arrives.
func (h *Host) DrawServerArrival(stream *linkmodel.Stream, readyAt time.Duration, payloadBytes int) time.Duration {
	path, departure := h.GetServerPath(), max(h.Uplink.EnqueueSegments(h.slot.Now, payloadBytes), readyAt)
	return stream.DrawArrival(departure+h.getSendDelay(), payloadBytes, &path, &h.Random)
}

// DrawTrackerHandshake starts a connection to the tracker, and returns when its upgrade request can leave.
func (h *Host) DrawTrackerHandshake() time.Duration {
	path := h.getSetupPath()
	return h.Uplink.Enqueue(h.slot.Now, linkmodel.TLSHandshakeBytes) + path.DrawFlights(2*linkmodel.WebSocketRoundTripCount-2, &h.Random)
}

// UseProviderConnection opens the connection if it is cold, and returns when a request can leave.
func (h *Host) UseProviderConnection() time.Duration {
	path, roundTripCount := h.getSetupPath(), h.harness.Workload.Scenario.Provider.ColdConnectionRoundTrips
	return h.providerConnection.Use(h.slot.Now, roundTripCount, &h.Uplink, &path, &h.Random)
}

// Preconnect implements driver.Host.
func (h *Host) Preconnect(core.FeedID) {
	if h.slot.IsAlive() {
		h.UseProviderConnection()
	}
}
