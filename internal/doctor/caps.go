package doctor

import (
	"slices"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// requestCaps keeps the requests of all checks within the caps that a peer with the same configuration has.
type requestCaps struct {
	// publicLimit is Options.MaxRequestsPerMinute.
	publicLimit *float64

	mutex       sync.Mutex
	publicTimes []time.Time
	// sourceTimes is by Source.GetCapKey.
	sourceTimes map[string][]time.Time
}

// admitRequest records a request of source, unless a cap forbids it now.
func (c *requestCaps) admitRequest(source *provider.Source) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if source.MaxRequestsPerMinute > 0 && !hasRoom(c.sourceTimes[source.GetCapKey()], source.MaxRequestsPerMinute, now) {
		return false
	}
	if !source.IsPrivate {
		if c.publicLimit != nil && !hasRoom(c.publicTimes, *c.publicLimit, now) {
			return false
		}
		c.publicTimes = append(c.publicTimes, now)
	}
	c.sourceTimes[source.GetCapKey()] = append(c.sourceTimes[source.GetCapKey()], now)
	return true
}

// hasRoom reports whether one more request fits after those at times, which rise.
func hasRoom(times []time.Time, requestsPerMinute float64, now time.Time) bool {
	limit, windowSeconds := node.GetCapWindow(requestsPerMinute)
	first := slices.IndexFunc(times, func(sentAt time.Time) bool { return now.Sub(sentAt).Seconds() < windowSeconds })
	if first < 0 {
		first = len(times)
	}
	return len(times)-first < limit
}
