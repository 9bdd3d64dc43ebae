package fetch

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A new root counts only the subtrees that have reached it. A threshold for that count would call a multiple of the vacancies,
// and one for a count under election.ShortlistSize would call every watcher of the feed.

// watcherPeakHalfLife covers the move of a tree to a new root.
const watcherPeakHalfLife = 8 * time.Second

// watcherPeak is the highest recent count of a feed's watchers, which decays.
type watcherPeak struct {
	count     float64
	updatedAt wire.Time
}

// smoothCount takes in a reported count. It returns that count, or half of the peak if that is more.
func (w *watcherPeak) smoothCount(count uint32, now wire.Time) uint32 {
	w.count, w.updatedAt = max(float64(count), w.count*math.Exp2(float64(w.updatedAt-now)/float64(watcherPeakHalfLife))), now
	return max(count, uint32(w.count/2))
}

// countCalledWatchers returns the number of watchers that a call for f may reach. Without members no update carries the call, so it reaches only this peer's tree.
func (p *Protocol) countCalledWatchers(f *Feed) uint32 {
	if f.Election.Shortlist.CountAvailable(p.Now) == 0 {
		return f.CountWatchers()
	}
	return f.Election.watcherPeak.smoothCount(f.CountWatchers(), p.Now)
}
