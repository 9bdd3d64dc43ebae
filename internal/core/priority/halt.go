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
	// IsLarge means that at least largeHaltCount feeds have stopped.
	IsLarge bool
	// Age is the time since it was noticed. From HaltEnding on, EndAge is that since the first feed has resumed.
	Age, EndAge time.Duration
}

func (h Halt) encode(w *wire.Writer) {
	if w.PutByte(byte(h.Stage)); h.Stage != HaltNone {
		w.PutFlags(h.IsLarge)
		w.PutDuration(h.Age)
		w.PutDuration(h.EndAge)
	}
}

func decodeHalt(r *wire.Reader) (h Halt) {
	if h.Stage = HaltStage(r.GetCount(int(HaltEnded))); h.Stage != HaltNone {
		r.GetFlags(&h.IsLarge)
		h.Age, h.EndAge = max(r.GetDuration(), 0), max(r.GetDuration(), 0)
	}
	return h
}

// haltDetector is a Controller's state for one provider's Halt.
type haltDetector struct {
	// burstCount and backgroundCount are decaying counts of the feeds that have stopped, the second without those of halts.
	burstCount, backgroundCount float64
	// The other counts are those of the present halt.
	stoppedCount, resumedCount, idleTime float64
}

// update advances h by elapsed, in which last was counted. age is that of the Controller.
func (d *haltDetector) update(h *Halt, last *[counterCount]float64, elapsed, age float64) {
	step := time.Duration(elapsed * float64(time.Second))
	h.Age, h.EndAge, d.resumedCount = h.Age+step, h.EndAge+step, d.resumedCount+last[Resumed]
	if d.idleTime += elapsed; last[Probes] > 0 {
		d.idleTime = 0
	}
	d.stoppedCount += last[Stopped]
	h.IsLarge = h.IsLarge || d.stoppedCount >= largeHaltCount
	switch {
	case h.Stage == HaltNone || (h.Stage == HaltEnded && h.EndAge.Seconds() > endLifetime/2):
		d.detectStart(h, last[Stopped], elapsed, age)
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
		*h = Halt{}
	}
}

func (d *haltDetector) detectStart(h *Halt, stoppedCount, elapsed, age float64) {
	// The background gets each feed as the burst forgets it.
	forgotten := -d.burstCount * math.Expm1(-elapsed/burstMemory)
	d.burstCount += stoppedCount - forgotten
	d.backgroundCount = d.backgroundCount*math.Exp(-elapsed/backgroundMemory) + forgotten
	usualCount := d.backgroundCount * burstMemory / min(max(age-burstMemory, 1), backgroundMemory)
	if d.burstCount >= max(minHaltCount, burstFactor*usualCount) {
		*h = Halt{Stage: HaltOngoing, IsLarge: d.burstCount >= largeHaltCount}
		d.stoppedCount, d.burstCount, d.resumedCount, d.idleTime = d.burstCount, 0, 0, 0
	}
}
