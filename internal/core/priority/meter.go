package priority

import "math"

// minCandidateCount is the weight under which a level counts as empty.
const minCandidateCount = 0.25

// meter averages the counters of one provider over a time, with exponential weights.
type meter struct {
	sums [counterCount]float64
	// seconds is the sum of the weights, so a new meter is not biased toward zero.
	seconds float64
}

// advance lets elapsed seconds pass, with the time constant memory.
func (m *meter) advance(elapsed, memory float64) {
	factor := math.Exp(-elapsed / memory)
	for index := range m.sums {
		m.sums[index] *= factor
	}
	m.seconds = m.seconds*factor + elapsed
}

func (m *meter) getRate(counter Counter) float64 { return m.sums[counter] / m.seconds }

// predictRate returns the required requests per second under threshold. It is too high for one that no longer slows some feeds.
func (m *meter) predictRate(threshold float64) float64 {
	sum := m.sums[pacedValue] / max(threshold, minValue)
	for bin, amount := range m.sums[firstValueBin:firstLevelBin] {
		if amount > 0 {
			sum += amount * min(getBinValue(bin)/threshold, 1)
		}
	}
	return sum / m.seconds
}

// findLevel returns the lowest level from which the candidates have at most rate updates per second.
// It is not under the lowest candidate's, because a growing mesh can soon have many more.
func (m *meter) findLevel(rate float64) Level {
	remaining, lowest := rate*m.seconds, noLevel
	for bin := levelCount - 1; bin >= 0 && remaining > 0; bin-- {
		amount := m.sums[firstLevelBin+Counter(bin)]
		if amount > remaining {
			return Level(float64(bin+1) - remaining/amount)
		}
		if remaining -= amount; amount >= minCandidateCount {
			lowest = Level(bin)
		}
	}
	return lowest
}

// solveThreshold returns the threshold, from lowest on, at which predictRate gives rate. It is zero if even minValue gives less.
func solveThreshold(predictRate func(threshold float64) float64, rate, lowest float64) float64 {
	low, high := max(lowest, minValue), float64(maxThreshold)
	switch {
	case predictRate(low) > rate:
	case low == minValue:
		return 0
	default:
		return low
	}
	for high > low*1.005 {
		if middle := math.Sqrt(low * high); predictRate(middle) > rate {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}
