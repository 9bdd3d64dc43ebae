package mockprovider

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// controls holds the faults set through the control endpoints. It is safe for concurrent use.
type controls struct {
	mutex       sync.Mutex
	outageEnd   time.Duration
	throttleEnd time.Duration
	rateLimit   float64
	// outageStarted is closed and replaced when an outage starts.
	outageStarted chan struct{}
}

func newControls() *controls { return &controls{outageStarted: make(chan struct{})} }

// getState returns an infinite rateLimit outside a throttle.
func (c *controls) getState(now time.Duration) (isInOutage bool, rateLimit float64, outageStarted <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rateLimit = math.Inf(1)
	if now < c.throttleEnd {
		rateLimit = c.rateLimit
	}
	return now < c.outageEnd, rateLimit, c.outageStarted
}

// parseFaultDuration reads the query parameter for. Without it, a fault lasts until it is replaced.
func parseFaultDuration(request *http.Request) (time.Duration, error) {
	text := request.URL.Query().Get("for")
	if text == "" {
		return workload.Never, nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 || duration > scenario.MaxDuration {
		return 0, fmt.Errorf("for is %.60q, expected a duration from 0s to %v", text, scenario.MaxDuration)
	}
	return duration, nil
}

func (s *Server) serveOutage(writer http.ResponseWriter, request *http.Request) {
	duration, err := parseFaultDuration(request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	s.controls.mutex.Lock()
	defer s.controls.mutex.Unlock()
	s.controls.outageEnd = s.getTime() + duration
	if duration > 0 {
		close(s.controls.outageStarted)
		s.controls.outageStarted = make(chan struct{})
	}
	writer.WriteHeader(http.StatusNoContent)
}

func (s *Server) serveThrottle(writer http.ResponseWriter, request *http.Request) {
	duration, err := parseFaultDuration(request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	rateLimit := 0.0
	if text := request.URL.Query().Get("rate_limit"); text != "" {
		if rateLimit, err = strconv.ParseFloat(text, 64); err != nil || rateLimit < 0 || math.IsNaN(rateLimit) {
			http.Error(writer, fmt.Sprintf("rate_limit is %.60q, expected requests per second, at least 0", text), http.StatusBadRequest)
			return
		}
	}
	s.controls.mutex.Lock()
	defer s.controls.mutex.Unlock()
	s.controls.throttleEnd, s.controls.rateLimit = s.getTime()+duration, rateLimit
	writer.WriteHeader(http.StatusNoContent)
}
