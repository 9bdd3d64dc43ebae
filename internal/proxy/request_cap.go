package proxy

import (
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/node"
)

// shareFactor is how many requests one caller may have in the window for each that is still free. One caller alone thus
// gets two thirds of the cap, and n flooding callers leave 1/(2n+1) of it to the others. This is the dynamic threshold of
// Choudhury and Hahne for shared buffers: it needs no queue, and no estimate of the number of callers.
const shareFactor = 2

// requestCap admits at most limit requests in any window. It is safe for concurrent use.
type requestCap struct {
	limit  int
	window time.Duration
	origin time.Time

	mutex sync.Mutex
	// admitted has the requests of the window, oldest first, and callerCounts their number by caller.
	admitted     []admission
	callerCounts map[caller]int
}

// admission has no pointer, so the garbage collector does not scan a full window.
type admission struct {
	// at counts from requestCap.origin.
	at   time.Duration
	from caller
}

func newRequestCap(requestsPerMinute float64) *requestCap {
	limit, seconds := node.GetCapWindow(requestsPerMinute)
	const maxWindowSeconds = 1 << 32 // A longer one would overflow a time.Duration.
	return &requestCap{limit: limit, window: time.Duration(min(seconds, maxWindowSeconds) * float64(time.Second)), origin: time.Now(), callerCounts: map[caller]int{}}
}

// admitRequest counts a request of from, or returns the time until the next one leaves the window.
func (c *requestCap) admitRequest(from caller) (isAdmitted bool, retryAfter time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Since(c.origin)
	for len(c.admitted) > 0 && now-c.admitted[0].at >= c.window {
		expired := c.admitted[0].from
		if c.callerCounts[expired]--; c.callerCounts[expired] == 0 {
			delete(c.callerCounts, expired)
		}
		c.admitted = c.admitted[1:]
	}
	if c.callerCounts[from] < shareFactor*(c.limit-len(c.admitted)) {
		c.admitted = append(c.admitted, admission{now, from})
		c.callerCounts[from]++
		return true, 0
	}
	if len(c.admitted) == 0 {
		return false, time.Minute
	}
	return false, max(c.admitted[0].at+c.window-now, time.Second)
}
