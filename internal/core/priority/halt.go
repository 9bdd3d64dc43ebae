package priority

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Times are in seconds here.
const (
	// A halt starts when minHaltCount feeds have stopped within about burstMemory, and that is burstFactor times what is usual within backgroundMemory.
	minHaltCount, burstFactor     = 5, 4
	burstMemory, backgroundMemory = 12, 600
	largeHaltCount                = 32
	// confirmingCount feeds must resume within confirmationTime of the first to end it.
	confirmingCount, confirmationTime = 3, 30
	// An end is remembered for endLifetime, and a halt whose feeds make no request for haltLifetime is taken to have ended.
	endLifetime, haltLifetime = 40, 400
)

// HaltStage is how far a halt has come.
type HaltStage uint8

// The stages.
const (
	HaltNone HaltStage = iota
	// HaltOngoing: many feeds have stopped together.
	HaltOngoing
	// HaltEnding: one of them has resumed, which may be its own matter.
	HaltEnding
	// HaltEnded: several have.
	HaltEnded
)

// Halt is a time in which many feeds of a provider publish nothing, as when trading is halted.
type Halt struct {
	Stage HaltStage
	// IsLarge means that at least largeHaltCount feeds have stopped, and HasTimedFeeds that as many of them have known publish times.
	IsLarge, HasTimedFeeds bool
	// Age is the time since it was noticed. From HaltEnding on, EndAge is that since the first feed has resumed.
	Age, EndAge time.Duration
}

func (h Halt) encode(w *wire.Writer) {
	if w.PutByte(byte(h.Stage)); h.Stage != HaltNone {
		w.PutFlags(h.IsLarge, h.HasTimedFeeds)
		w.PutDuration(h.Age)
		w.PutDuration(h.EndAge)
	}
}

func decodeHalt(r *wire.Reader) (h Halt) {
	if h.Stage = HaltStage(r.GetCount(int(HaltEnded))); h.Stage != HaltNone {
		r.GetFlags(&h.IsLarge, &h.HasTimedFeeds)
		h.Age, h.EndAge = max(r.GetDuration(), 0), max(r.GetDuration(), 0)
	}
	return h
}

// haltDetector is the state behind one provider's Halt. It travels with the thresholds, because a Controller
// that started without it would take a halt for the usual rate at which feeds stop.
type haltDetector struct {
	// burstCount and backgroundCount are decaying counts of the feeds that have stopped in observedTime, the second without those of halts.
	burstCount, backgroundCount, observedTime float64
	// The other counts are those of the present halt.
	stoppedCount, timedCount, resumedCount, idleTime float64
}

func (d *haltDetector) listFields() [7]*float64 {
	return [...]*float64{&d.burstCount, &d.backgroundCount, &d.observedTime, &d.stoppedCount, &d.timedCount, &d.resumedCount, &d.idleTime}
}

// update advances h by elapsed, in which last was counted.
func (d *haltDetector) update(h *Halt, last *[counterCount]float64, elapsed float64) {
	step := time.Duration(elapsed * float64(time.Second))
	h.Age, h.EndAge, d.resumedCount = h.Age+step, h.EndAge+step, d.resumedCount+last[Resumed]
	if d.idleTime += elapsed; last[Probes] > 0 {
		d.idleTime = 0
	}
	d.stoppedCount, d.timedCount = d.stoppedCount+last[Stopped], d.timedCount+last[StoppedTimed]
	h.IsLarge, h.HasTimedFeeds = d.stoppedCount >= largeHaltCount, d.timedCount >= largeHaltCount
	switch {
	case h.Stage == HaltNone || (h.Stage == HaltEnded && h.EndAge.Seconds() > endLifetime/2):
		d.detectStart(h, last[Stopped], elapsed)
	case h.Stage == HaltOngoing && d.idleTime > haltLifetime:
		h.Stage, h.EndAge = HaltEnded, 0
	case h.Stage == HaltOngoing && d.resumedCount > 0:
		h.Stage, h.EndAge = HaltEnding, 0
	case h.Stage == HaltEnding && d.resumedCount < confirmingCount && h.EndAge.Seconds() > confirmationTime:
		h.Stage, d.resumedCount = HaltOngoing, 0
	}
	if h.Stage == HaltEnding && d.resumedCount >= confirmingCount {
		h.Stage = HaltEnded
	}
	if h.Stage == HaltNone || (h.Stage == HaltEnded && h.EndAge.Seconds() > endLifetime) {
		*h, d.stoppedCount, d.timedCount, d.resumedCount, d.idleTime = Halt{}, 0, 0, 0, 0
	}
}

func (d *haltDetector) detectStart(h *Halt, stoppedCount, elapsed float64) {
	// The background gets each feed as the burst forgets it.
	forgotten := -d.burstCount * math.Expm1(-elapsed/burstMemory)
	d.burstCount += stoppedCount - forgotten
	d.backgroundCount = d.backgroundCount*math.Exp(-elapsed/backgroundMemory) + forgotten
	d.observedTime = min(d.observedTime+elapsed, backgroundMemory+burstMemory)
	usualCount := d.backgroundCount * burstMemory / max(d.observedTime-burstMemory, 1)
	if d.burstCount >= max(minHaltCount, burstFactor*usualCount) {
		*h = Halt{Stage: HaltOngoing, IsLarge: d.burstCount >= largeHaltCount}
		*d = haltDetector{backgroundCount: d.backgroundCount, observedTime: d.observedTime, stoppedCount: d.burstCount}
	}
}
