package overlay

const (
	// The trend of a Backlog compares means over about recentSampleCount and formerSampleCount seconds.
	recentSampleCount = 1.5
	formerSampleCount = 5
	// maxTrend is that of a crowd that doubles every three seconds.
	maxTrend = 1.7
	// steadyWeight is below 1, because a tracker also counts the tabs that have just joined.
	steadyWeight = 0.4
)

// Backlog follows the number of tabs that wait at the tracker. The zero value has none.
type Backlog struct{ recent, former float64 }

// AddSample takes in the latest count, once a second.
func (b *Backlog) AddSample(count int) {
	if count == 0 || b.recent == 0 {
		// A router that meets a backlog assumes that it grows.
		b.recent, b.former = float64(count), float64(count)/maxTrend
		return
	}
	b.recent += (float64(count) - b.recent) / recentSampleCount
	b.former += (float64(count) - b.former) / formerSampleCount
}

// PredictCount returns how many tabs will need routers by the time that leaves which are invited now have built their tables.
func (b *Backlog) PredictCount() float64 {
	if b.former == 0 {
		return 0
	}
	trend := min(b.recent/b.former, maxTrend)
	return steadyWeight * b.recent * trend * trend * trend * trend
}
