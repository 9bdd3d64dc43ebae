package node

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"
)

const (
	preconnectTimeout = 10 * time.Second
	warmIdleTimeout   = 50 * time.Second
	maxRedirectCount  = 3
)

// warmTransport is an HTTP transport that can open a connection ahead of its
// first request, which http.Transport's own pool cannot.
type warmTransport struct {
	client *http.Client
	pool   *http.Transport

	mutex sync.Mutex
	// connections has at most one entry per origin. A nil value is being dialed.
	connections map[string]*warmConnection
}

type warmConnection struct {
	*http.ClientConn
	idleTimer *time.Timer
}

func newWarmTransport() *warmTransport {
	t := &warmTransport{connections: map[string]*warmConnection{}, pool: &http.Transport{
		Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, IdleConnTimeout: warmIdleTimeout, MaxIdleConnsPerHost: 16,
		// A request that is canceled leaves an HTTP/2 connection open, so only a ping detects a dead one.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 15 * time.Second, PingTimeout: 5 * time.Second},
	}}
	t.client = &http.Client{Transport: t, CheckRedirect: CheckRedirect}
	return t
}

// CheckRedirect follows redirects within one origin only: http.Client would send API key headers to any other.
func CheckRedirect(request *http.Request, previous []*http.Request) error {
	if getOrigin(request.URL) != getOrigin(previous[0].URL) {
		return errors.New("provider redirects to another origin, expected the final URL in the source")
	}
	if len(previous) > maxRedirectCount {
		return errors.New("provider redirects more than 3 times")
	}
	return nil
}

func getOrigin(address *url.URL) string { return address.Scheme + "://" + address.Host }

func (t *warmTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.mutex.Lock()
	connection := t.connections[getOrigin(request.URL)]
	t.mutex.Unlock()
	if connection == nil || connection.Reserve() != nil {
		return t.pool.RoundTrip(request)
	}
	connection.idleTimer.Reset(warmIdleTimeout)
	return connection.RoundTrip(request)
}

// preconnect ignores errors: the request that follows reports them.
func (t *warmTransport) preconnect(ctx context.Context, address string) {
	parsed, err := url.Parse(address)
	if err != nil {
		return
	}
	origin := getOrigin(parsed)
	t.mutex.Lock()
	existing, isKnown := t.connections[origin]
	if isKnown && (existing == nil || existing.Err() == nil) {
		t.mutex.Unlock()
		return
	}
	t.connections[origin] = nil
	t.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, preconnectTimeout)
	defer cancel()
	port := cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
	opened, err := t.pool.NewClientConn(ctx, parsed.Scheme, net.JoinHostPort(parsed.Hostname(), port))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		delete(t.connections, origin)
		return
	}
	connection := &warmConnection{ClientConn: opened}
	connection.idleTimer = time.AfterFunc(warmIdleTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if opened.Err() == nil && opened.InFlight() > 0 {
			connection.idleTimer.Reset(warmIdleTimeout)
		} else {
			opened.Close()
		}
	})
	t.connections[origin] = connection
}

// close must not run concurrently with preconnect.
func (t *warmTransport) close() {
	t.pool.CloseIdleConnections()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, connection := range t.connections {
		connection.idleTimer.Stop()
		connection.Close()
	}
}
