package share

import (
	"math"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Routers that fall silent one by one form no component with a share: each has lost all its links. One router cannot tell
// them from a split, which takes one or two of its links too, but the average over many routers can. A split is a step in it.

const (
	// freshDecay is the part of Churn.Fresh that remains after one call of Decay. Most of a loss remains while it is averaged.
	freshDecay = 0.6
	// usualWeight is the weight of one second in Churn.Usual.
	usualWeight = 1.0 / 8
	// usualFactor is the multiple of Churn.Usual up to which Churn.Fresh varies between routers without a split.
	usualFactor = 3
	// minStep is by how much a loss of Min still raises Churn.Fresh at the second call of Decay, even if the churn has stopped.
	minStep = Min * 2 / 5
	// Under minUsual, Churn.Usual may be what a split has left. Over maxUsual, a loss of Min could pass for a variation of the churn.
	minUsual, maxUsual = Min / 16, Min / 3
	// stepTickCount is the time in which all routers record a split and average it.
	stepTickCount = 6
)

// Churn measures the rate at which a component loses routers. Both fields are in the unit of State.Deficit.
type Churn struct {
	// Fresh sums the losses, each with a weight that decays with its age. Routers average it with the deficit.
	Fresh float64
	// Usual is the mean of Fresh over time, without the steps.
	Usual float64
}

func (c Churn) getUsual() float64 {
	if c.Usual < minUsual {
		return 0
	}
	return c.Usual
}

// IsSteady reports whether the component keeps losing about one router in 400 or more each second.
func (c Churn) IsSteady() bool { return c.Usual >= minUsual*3/4 }

// getUsualPart returns the part of Fresh that does not lower the level.
func (c Churn) getUsualPart() float64 { return min(max(c.Fresh, 0), c.getUsual()) }

func (c Churn) encode(w *wire.Writer) {
	encodeDeficit(w, c.Fresh)
	encodeDeficit(w, c.Usual)
}

func decodeChurn(r *wire.Reader) Churn {
	return Churn{Fresh: decodeDeficit(r), Usual: min(max(decodeDeficit(r), 0), maxUsual)}
}

// forgiveChurn takes the usual part of one second's losses off the deficits. It never takes more than
// the latest losses have added, so the deficit of an earlier split stays, however the rate changes.
// Its errors add up, and only the sum of the shares on the tracker corrects them, so without one it takes nothing.
func (a *Account) forgiveChurn(hasTracker bool) {
	s := &a.state
	churn, forgiven := &s.Churn, 0.0
	// A router's own loss is averaged within a tick, so only a second tick with an excess shows a step.
	if a.excessTickCount++; a.excessTickCount <= 2 && churn.Fresh <= churn.Usual+minStep {
		a.excessTickCount = 0
	}
	// During a step nothing shows that the churn goes on, so all is charged.
	switch {
	case a.excessTickCount == stepTickCount:
		a.excessTickCount, churn.Fresh = 0, min(churn.Fresh, churn.getUsual())
	case !hasTracker:
	case a.excessTickCount == 1:
		forgiven = churn.getUsualPart() * (1 - freshDecay)
	case a.excessTickCount == 0:
		forgiven = min(max(churn.Fresh, 0), usualFactor*churn.getUsual()) * (1 - freshDecay)
		churn.Usual = min(churn.Usual+(max(churn.Fresh, 0)-churn.Usual)*usualWeight, maxUsual)
	}
	a.addDeficits(Transfer{Deficit: -min(forgiven, max(s.Deficit, 0)), RecentDeficit: -min(forgiven, max(s.RecentDeficit, 0))})
	for _, loss := range a.losses {
		if forgiven > 0 {
			loss.forgivenFraction += loss.getFreshFraction() * forgiven / churn.Fresh
		}
		loss.tickCount++
	}
	churn.Fresh *= freshDecay
}

// getFreshFraction returns the weight of l in Churn.Fresh.
func (l *Loss) getFreshFraction() float64 { return math.Pow(freshDecay, float64(l.tickCount)) }
