package node

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
)

var errConnectionClosed = errors.New("provider closed the connection without a response")

// isSentKey is the context key of an *atomic.Bool that is set once a request has been written.
type isSentKey struct{}

// preventRepeat marks request for selectProxy. http.Transport repeats a GET whenever a reused
// connection closes before the response, and the provider may bill each attempt.
func preventRepeat(request *http.Request) *http.Request {
	isSent := new(atomic.Bool)
	ctx := context.WithValue(request.Context(), isSentKey{}, isSent)
	return request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { isSent.Store(true) }}))
}

// selectProxy is http.ProxyFromEnvironment. It is the only hook that http.Transport calls before each attempt, and that can end a request.
func selectProxy(request *http.Request) (*url.URL, error) {
	if isSent, ok := request.Context().Value(isSentKey{}).(*atomic.Bool); ok && isSent.Load() {
		return nil, errConnectionClosed
	}
	return http.ProxyFromEnvironment(request)
}
