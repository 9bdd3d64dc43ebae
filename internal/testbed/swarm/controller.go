package swarm

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/harness"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// controlInterval is the time between two calls of harness.Controller.Advance.
const controlInterval = 20 * time.Millisecond

// controller runs this host's share of the probes and crashes. Feeds are dealt to
// the hosts like slots, and each host probes the versions of its feeds from its own
// tabs. The choice of a version is so independent of where its holders run.
type controller struct {
	host         *host
	share        *harness.Controller
	observations inbox[check.Event]
	// crashTokens is shared by the workers. Concurrent crashes can make it negative.
	crashTokens atomic.Int64
	// holderCrashCount counts the victims of crash_holders since the last checkpoint.
	holderCrashCount atomic.Int64
}

func newController(h *host, share, shareCount int) *controller {
	c := &controller{host: h}
	c.share = h.harness.NewControllerShare(c, share, shareCount)
	return c
}

// forwardObservation passes an event of a local tab to the controller that needs it.
func (c *controller) forwardObservation(e *check.Event) {
	h, kind := c.host, messageSaved
	switch e.Kind {
	case check.KindOpen, check.KindClose:
		c.observations.add(*e)
	case check.KindHeld:
		if kind = messageHeld; !slices.ContainsFunc(h.workload.Events, func(fault workload.Event) bool {
			return fault.Type == scenario.EventCrashHolders && fault.HasFeed(e.Feed)
		}) {
			return
		}
		fallthrough
	case check.KindSaved:
		h.transport.sendToHost(h.options.findHost(e.Feed),
			message{kind: kind, time: e.Time, target: e.Tab, id: uint32(e.Feed), payload: encodeInteger(int64(e.Version))})
	}
}

func (c *controller) addObservation(m message) {
	e := check.Event{Kind: check.KindSaved, Time: m.time, Tab: m.target, Feed: int(m.id), Version: uint64(m.getInteger())}
	if m.kind == messageHeld {
		e.Kind = check.KindHeld
	}
	c.observations.add(e)
}

func (c *controller) run() error {
	for h := c.host; h.sleep(controlInterval); {
		for _, e := range c.observations.drain() {
			c.share.Observe(&e)
		}
		now := h.clock.getTime()
		c.share.ReturnCrashTokens(int(c.crashTokens.Swap(0)))
		c.crashTokens.Add(int64(c.share.Advance(now, now+2*controlInterval)))
	}
	return nil
}

// IsCounted implements harness.Population for a local slot.
func (c *controller) IsCounted(slot int) bool { return c.host.getTab(slot).state.Load()&1 == 1 }

// IsAlive implements harness.Population. It is asked about the holders of a version that has
// just been saved, so it takes those on other hosts to be alive unless their slots have left.
func (c *controller) IsAlive(id int) bool {
	slot, _ := c.host.harness.SplitTabID(id)
	if t := c.host.getTab(slot); t != nil {
		return t.state.Load()>>1 == int64(id)
	}
	return c.host.workload.Slots[slot].IsOpen(c.host.clock.getTime())
}

// ScheduleProbe implements harness.Population. It omits the probes that were due during a pause of the host.
func (c *controller) ScheduleProbe(at time.Duration, slot int, probe check.Probe) {
	if t := c.host.getTab(slot); c.host.clock.getTime()-at < pauseThreshold {
		t.post(at, int(t.state.Load()>>1), modeDropped, func() { t.Probe(probe) })
	}
}

// ScheduleCrash implements harness.Population.
func (c *controller) ScheduleCrash(at time.Duration, id int) {
	c.holderCrashCount.Add(1)
	c.host.transport.sendToTab(message{kind: messageCrash, time: at, target: id})
}
