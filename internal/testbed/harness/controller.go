package harness

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

const (
	probeInterval = time.Second / 20
	// probeAge bounds the time since the version of a probe was saved.
	probeAge = 10 * time.Minute
	// maxProbeDrawCount bounds the search for a counted tab.
	maxProbeDrawCount = 1000
)

// Population is the driver's access to the tabs, for a Controller.
type Population interface {
	// IsCounted is Slot.IsCounted of slot.
	IsCounted(slot int) bool
	// IsAlive reports whether the tab with this id is open.
	IsAlive(tab int) bool
	// ScheduleProbe calls Slot.Probe of slot at time at.
	ScheduleProbe(at time.Duration, slot int, probe check.Probe)
	// ScheduleCrash calls Slot.Crash at time at, if the tab is still open.
	ScheduleCrash(at time.Duration, tab int)
}

type savedVersion struct {
	at      time.Duration
	feed    int
	version uint64
}

type holderCrash struct {
	event *workload.Event
	feed  int
}

// Controller makes the decisions that need a view of all tabs: retrieval
// probes, crash_holders, and the limit that both crash events share.
type Controller struct {
	harness    *Harness
	population Population
	random     *rand.Rand
	openCount  int
	// The Controller probes from the slots that equal shareIndex modulo shareCount.
	shareIndex, shareCount int
	// saved is in time order. Its last newCount elements are new since the last Advance.
	saved       []savedVersion
	newCount    int
	nextProbeAt time.Duration
	// probeCount counts the probes of random versions, of which every second is by version.
	probeCount  int
	isCrashDone map[holderCrash]bool
	// crashBudget is refilled at refillAt. It is negative after a crash of more holders than one second allows.
	crashBudget float64
	refillAt    time.Duration
}

// NewController returns the controller of the run.
func (h *Harness) NewController(population Population) *Controller {
	return h.NewControllerShare(population, 0, 1)
}

// NewControllerShare returns one of count controllers that divide the slots, the
// probe rate and the saved versions among them. count is at most the number of slots.
func (h *Harness) NewControllerShare(population Population, index, count int) *Controller {
	return &Controller{
		harness: h, population: population, random: h.Workload.NewRandom("controller", uint64(index), 0), shareIndex: index, shareCount: count,
		nextProbeAt: h.Workload.MeasureStart + time.Duration(index)*probeInterval, refillAt: h.Workload.MeasureStart, isCrashDone: map[holderCrash]bool{},
		// With 20 tabs an empty budget would allow the first crash only after 10 s.
		crashBudget: 1,
	}
}

// Observe passes a global event to the Observer. It returns false for a repeated
// KindSaved, which the trace omits.
func (c *Controller) Observe(event *check.Event) bool {
	switch event.Kind {
	case check.KindOpen:
		c.openCount++
	case check.KindClose:
		c.openCount--
	case check.KindSaved:
		if c.harness.Observer.IsSaved(event.Feed, event.Version) {
			return false
		}
		c.saved = append(c.saved, savedVersion{event.Time, event.Feed, event.Version})
		c.newCount++
	}
	c.harness.Observer.ObserveGlobal(event)
	return true
}

// Advance schedules the probes and crashes from now until until. It returns the
// number of tabs that crash_winners may crash in that time, which the driver divides
// among the Recorder.CrashTokenCount. Unused tokens go back through ReturnCrashTokens.
func (c *Controller) Advance(now, until time.Duration) (crashTokenCount int) {
	rate := workload.MaxCrashFractionPerSecond * float64(c.openCount)
	burst := max(rate, 1)
	for ; c.refillAt <= now; c.refillAt += time.Second {
		c.crashBudget = min(c.crashBudget+rate, burst)
	}
	events := c.harness.Workload.Events
	for _, saved := range c.saved[len(c.saved)-c.newCount:] {
		for index := range events {
			if event := &events[index]; event.Type == scenario.EventCrashHolders && saved.at >= event.Start && event.HasFeed(saved.feed) {
				c.crashHolders(now, event, saved, burst)
			}
		}
	}
	c.newCount = 0
	for ; c.nextProbeAt < until; c.nextProbeAt += time.Duration(c.shareCount) * probeInterval {
		for len(c.saved) > 0 && c.saved[0].at < c.nextProbeAt-probeAge {
			c.saved = c.saved[1:]
		}
		if len(c.saved) > 0 {
			c.probeCount++
			c.scheduleProbe(c.nextProbeAt, c.saved[c.random.IntN(len(c.saved))], c.probeCount%2 == 0, nil)
		}
	}
	crashTokenCount = int(max(c.crashBudget, 0))
	c.crashBudget -= float64(crashTokenCount)
	return crashTokenCount
}

// ReturnCrashTokens takes back the tokens of the last Advance that crashed no tab. A negative count is an overrun.
func (c *Controller) ReturnCrashTokens(count int) { c.crashBudget += float64(count) }

// crashHolders leaves the feed for a later version if the crash budget is too low.
func (c *Controller) crashHolders(now time.Duration, event *workload.Event, saved savedVersion, burst float64) {
	key := holderCrash{event, saved.feed}
	if c.isCrashDone[key] {
		return
	}
	holders := slices.DeleteFunc(c.harness.Observer.ListHolders(saved.feed, saved.version), func(tab int) bool { return !c.population.IsAlive(tab) })
	victimCount := max(len(holders)-event.Survivors, 0)
	if victimCount > 0 && c.crashBudget < min(float64(victimCount), burst) {
		return
	}
	c.isCrashDone[key], c.crashBudget = true, c.crashBudget-float64(victimCount)
	c.random.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	var victimSlots []int
	for _, tab := range holders[:victimCount] {
		slot, _ := c.harness.SplitTabID(tab)
		victimSlots = append(victimSlots, slot)
		c.population.ScheduleCrash(now, tab)
	}
	c.harness.Observer.AddEventCount(string(event.Type), victimCount)
	c.scheduleProbe(now, saved, false, victimSlots)
	c.scheduleProbe(now, saved, true, victimSlots)
}

func (c *Controller) scheduleProbe(at time.Duration, saved savedVersion, isByVersion bool, excludedSlots []int) {
	probe := check.Probe{Feed: saved.feed, Version: saved.version}
	if !isByVersion {
		probe.Hash = c.harness.Observer.GetHash(saved.feed, saved.version)
	}
	slotCount := (len(c.harness.Workload.Slots) - c.shareIndex + c.shareCount - 1) / c.shareCount
	for range maxProbeDrawCount {
		if slot := c.shareIndex + c.shareCount*c.random.IntN(slotCount); c.population.IsCounted(slot) && !slices.Contains(excludedSlots, slot) {
			c.population.ScheduleProbe(at, slot, probe)
			return
		}
	}
}
