package share

import (
	"slices"
	"testing"
	"time"
)

// runChurn lets each link fall silent with probability lossRate per second, as if its router were replaced at once.
// It returns the recorded losses.
func (g *testGraph) runChurn(duration time.Duration, lossRate float64) (losses map[*Loss]*testRouter) {
	losses = map[*Loss]*testRouter{}
	for end := g.now + duration; g.now < end; g.now += time.Second {
		for _, r := range g.routers {
			loss := &Loss{LinkCount: len(r.neighbors) - len(r.lost), RouterCount: float64(len(g.routers))}
			for range loss.LinkCount {
				if g.random.Float64() < lossRate {
					loss.LostCount++
				}
			}
			if loss.LostCount > 0 && loss.LostCount < loss.LinkCount {
				r.RecordLoss(g.now, loss)
				losses[loss] = r
			}
		}
		for _, r := range g.routers {
			g.exchange(r)
		}
		for _, r := range g.routers {
			r.Decay(true)
		}
	}
	return losses
}

// getMedianLevel returns the median level of the routers of side.
func (g *testGraph) getMedianLevel(side int) float64 {
	var levels []float64
	for _, r := range g.routers {
		if r.side == side {
			levels = append(levels, r.GetState().GetLevel())
		}
	}
	slices.Sort(levels)
	return levels[len(levels)/2]
}

// newChurningGraph returns a graph that has lost routers at lossRate for a minute, and has then claimed its share.
func newChurningGraph(seed uint64, lossRate float64) *testGraph {
	g := newTestGraph(seed, 300, 25)
	g.runChurn(time.Minute, lossRate)
	for _, r := range g.routers {
		r.setLabel(g.now, Label{Component: 8, Attempt: 2}, g.now)
		r.completeAttempt(g.now)
	}
	return g
}

func TestSteadyLossesLeaveTheShareWhole(t *testing.T) {
	for _, lossRate := range []float64{0.005, 0.01, 0.02} {
		g := newChurningGraph(1, lossRate)
		if g.runChurn(2*time.Minute, lossRate); g.getMedianLevel(0) < fullLevel {
			t.Errorf("the level is %.3f at a loss of %v a second, expected a whole share", g.getMedianLevel(0), lossRate)
		}
	}
}

func TestChurnDoesNotHideASplit(t *testing.T) {
	for seed := range uint64(4) {
		for _, fraction := range []float64{0.14, 0.3, 0.5} {
			for _, rates := range [][2]float64{{0, 0}, {0.02, 0.02}, {0.02, 0}, {0, 0.02}} {
				g := newChurningGraph(seed, rates[0])
				g.split([]float64{1 - fraction, fraction})
				for second := 1; second <= 60; second++ {
					g.runChurn(time.Second, rates[1])
					large, small := Round(g.getMedianLevel(0)), Round(g.getMedianLevel(1))
					if int(large/Min)+int(small/Min) > 8 || large+small > 1.1 {
						t.Fatalf("seed %d, fraction %v, loss rates %v: the shares are %.3f and %.3f after %d s, expected at most 8 requests and a sum of 1.1",
							seed, fraction, rates, large, small, second)
					}
				}
			}
		}
	}
}

func TestForgivenLinkThatAnswersAgainDoesNotHideASplit(t *testing.T) {
	g := newChurningGraph(1, 0.02)
	losses := g.runChurn(20*time.Second, 0.02)
	g.runChurn(5*time.Second, 0)
	g.split([]float64{0.5, 0.5})
	for loss, r := range losses {
		for loss.LostCount > 0 {
			r.RestoreLink(loss)
		}
	}
	if g.gossip(); g.getMedianLevel(0)+g.getMedianLevel(1) > 1.1 {
		t.Errorf("the levels are %.3f and %.3f, expected a sum of at most 1.1", g.getMedianLevel(0), g.getMedianLevel(1))
	}
}

func TestOnlyFrequentLossesAreSteadyChurn(t *testing.T) {
	for lossRate, expected := range map[float64]bool{0.0005: false, 0.01: true} {
		if churn := newChurningGraph(1, lossRate).routers[0].GetState().Churn; churn.IsSteady() != expected {
			t.Errorf("IsSteady is %t at a loss of %v a second and a Usual of %.4f, expected %t", !expected, lossRate, churn.Usual, expected)
		}
	}
}
