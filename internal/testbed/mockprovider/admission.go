package mockprovider

import (
	"net/http"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// The Retry-After of a request over the rate limit, and of one whose class has provider_status 429.
const (
	RetryAfter      = time.Second
	ClassRetryAfter = time.Minute
)

// admission is the token bucket of the rate limit.
type admission struct {
	mutex      sync.Mutex
	tokenCount float64
	updatedAt  time.Duration
}

// Admit applies outages and the rate limit to a request that arrives at now, and
// returns HTTP status 200, 429 or 503 for Respond. The results are deterministic
// if the order of the calls is; now should not decrease.
func (m *Model) Admit(now time.Duration) int {
	return m.admitAtRate(now, m.workload.Scenario.Provider.RateLimit)
}

// admitAtRate is Admit with rateLimit as the limit outside provider_throttle events.
func (m *Model) admitAtRate(now time.Duration, rateLimit float64) int {
	if m.findOutage(now) == now {
		return http.StatusServiceUnavailable
	}
	for index := range m.workload.Events {
		if event := &m.workload.Events[index]; event.Type == scenario.EventProviderThrottle && event.IsActive(now) {
			rateLimit = min(rateLimit, event.RateLimit)
		}
	}
	bucket := &m.admission
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	now = max(now, bucket.updatedAt)
	bucket.tokenCount = min(bucket.tokenCount+(now-bucket.updatedAt).Seconds()*rateLimit, max(rateLimit, 1))
	bucket.updatedAt = now
	if bucket.tokenCount < 1 || rateLimit == 0 {
		return http.StatusTooManyRequests
	}
	bucket.tokenCount--
	return http.StatusOK
}

// findOutage returns the first time from now on that is in a provider_outage, or workload.Never.
func (m *Model) findOutage(now time.Duration) time.Duration {
	for index := range m.workload.Events {
		if event := &m.workload.Events[index]; event.Type == scenario.EventProviderOutage && max(event.Start, now) < event.End {
			return max(event.Start, now)
		}
	}
	return workload.Never
}
