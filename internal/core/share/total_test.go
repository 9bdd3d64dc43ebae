package share

import (
	"math"
	"testing"
	"time"
)

func TestSideThatFallsUnderMinKeepsButDoesNotStartTheTimeOfSmallSides(t *testing.T) {
	for _, test := range []struct {
		firstShare, laterSize float64
		expected              bool
	}{{0.13, 12, true}, {0, 12, false}, {0.13, 2, false}} {
		a := Account{state: State{Label: Label{Component: 1}, Grant: 1, Deficit: -math.Log(0.16)}}
		now, fourth := time.Minute, Advertisement{4, test.firstShare, 12}
		for ; now < 2*time.Minute; now += time.Second {
			for _, other := range []Advertisement{{2, 0.17, 12}, {3, 0.15, 12}, fourth} {
				a.Observe(now, other, 12)
			}
			fourth.Share, fourth.Size = 0, test.laterSize
		}
		if areSmall := now < a.GetState().SmallSidesUntil; areSmall != test.expected {
			t.Errorf("%+v: all sides count as small: %t", test, areSmall)
		}
	}
}
