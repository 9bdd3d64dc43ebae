package driver

import (
	"errors"
	"strconv"
	"time"
)

// TimeoutHost is a Host that reports failed requests to an application.
type TimeoutHost interface {
	// ExpireFetch replaces CancelFetch for a request that has timed out. err describes the timeout.
	ExpireFetch(request RequestID, err error)
}

// ExpireFetch abandons a request of host that has had no answer for timeout.
func ExpireFetch(host Host, request RequestID, timeout time.Duration) {
	if reporter, ok := host.(TimeoutHost); ok {
		reporter.ExpireFetch(request, errors.New("request timed out after "+strconv.FormatInt(timeout.Milliseconds(), 10)+" ms"))
	} else {
		host.CancelFetch(request)
	}
}
