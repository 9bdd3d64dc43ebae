package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
)

var errConnectionClosed = errors.New("provider closed the connection without a response")

// isSentKey is the context key of an *atomic.Bool that is set once a request has been written on HTTP/1.
type isSentKey struct{}

// preventRepeat marks request for selectProxy. http.Transport repeats a GET whenever a reused
// connection closes before the response, and the provider may bill each attempt.
func preventRepeat(request *http.Request) *http.Request {
	isSent := new(atomic.Bool)
	ctx := context.WithValue(request.Context(), isSentKey{}, isSent)
	// On HTTP/2 the transport repeats only a request that the server has declared unprocessed, as with GOAWAY.
	var isHTTP2 atomic.Bool
	return request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			connection, isTLS := info.Conn.(*tls.Conn)
			isHTTP2.Store(isTLS && connection.ConnectionState().NegotiatedProtocol == "h2")
		},
		WroteHeaders: func() { isSent.Store(!isHTTP2.Load()) },
	}))
}

// selectProxy is http.ProxyFromEnvironment. It is the only hook that http.Transport calls before each attempt, and that can end a request.
func selectProxy(request *http.Request) (*url.URL, error) {
	if isSent, ok := request.Context().Value(isSentKey{}).(*atomic.Bool); ok && isSent.Load() {
		return nil, errConnectionClosed
	}
	return http.ProxyFromEnvironment(request)
}
