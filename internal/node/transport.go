package node

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	preconnectTimeout = 10 * time.Second
	warmIdleTimeout   = 50 * time.Second
	maxRedirectCount  = 3
	// maxWarmConnectionCount is per origin. Further requests open their own connections.
	maxWarmConnectionCount = 16
)

// warmTransport is an HTTP transport that can open a connection ahead of its
// first request, which http.Transport's own pool cannot.
type warmTransport struct {
	client *http.Client
	pool   *http.Transport
	// redirects is used with client.
	redirects redirectTargets
	// failover also applies to an application's own Fetch.
	failover *ProxyFailover
	// ctx ends at close, which waits for dials.
	ctx    context.Context
	cancel context.CancelFunc
	dials  sync.WaitGroup

	mutex sync.Mutex
	// origins has those that preconnect has named.
	origins map[string]*warmOrigin
}

type warmOrigin struct {
	scheme, address string
	connections     []*warmConnection
	isDialing       bool
}

type warmConnection struct {
	*http.ClientConn
	idleTimer *time.Timer
}

func newWarmTransport() *warmTransport {
	t := &warmTransport{origins: map[string]*warmOrigin{}, failover: NewProxyFailover(), pool: &http.Transport{
		Proxy: selectProxy, ForceAttemptHTTP2: true, IdleConnTimeout: warmIdleTimeout, MaxIdleConnsPerHost: maxWarmConnectionCount,
		// A request that is canceled leaves an HTTP/2 connection open, so only a ping detects a dead one.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 15 * time.Second, PingTimeout: 5 * time.Second},
	}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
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

// RoundTrip uses a warm connection if one is free. HTTP/1.1 carries one request at a time, so it then opens a spare for the next.
// A WebSocket's handshake needs HTTP/1.1, which only the pool ensures.
func (t *warmTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.mutex.Lock()
	var connection *warmConnection
	if origin := t.origins[getOrigin(request.URL)]; origin != nil && request.Header.Get("Upgrade") == "" {
		if index := slices.IndexFunc(origin.connections, func(c *warmConnection) bool { return c.Reserve() == nil }); index >= 0 {
			connection = origin.connections[index]
			connection.idleTimer.Reset(warmIdleTimeout)
		}
		t.ensureFreeConnection(origin)
	}
	t.mutex.Unlock()
	if connection == nil {
		return t.pool.RoundTrip(preventRepeat(request))
	}
	return connection.RoundTrip(request)
}

// preconnect does not block, and ignores errors: the request that follows reports them.
func (t *warmTransport) preconnect(address string) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Scheme == "ws" || parsed.Scheme == "wss" {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	origin := t.origins[getOrigin(parsed)]
	if origin == nil {
		port := cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
		origin = &warmOrigin{scheme: parsed.Scheme, address: net.JoinHostPort(parsed.Hostname(), port)}
		t.origins[getOrigin(parsed)] = origin
	}
	if free := t.ensureFreeConnection(origin); free != nil {
		free.idleTimer.Reset(warmIdleTimeout)
	}
}

// ensureFreeConnection returns a connection with room for a request, or starts to open one and returns nil. The caller holds mutex.
func (t *warmTransport) ensureFreeConnection(origin *warmOrigin) *warmConnection {
	origin.connections = slices.DeleteFunc(origin.connections, func(c *warmConnection) bool { return c.Err() != nil })
	if index := slices.IndexFunc(origin.connections, func(c *warmConnection) bool { return c.Available() > 0 }); index >= 0 {
		return origin.connections[index]
	}
	if !origin.isDialing && len(origin.connections) < maxWarmConnectionCount && t.ctx.Err() == nil {
		origin.isDialing = true
		t.dials.Go(func() { t.openConnection(origin) })
	}
	return nil
}

func (t *warmTransport) openConnection(origin *warmOrigin) {
	ctx, cancel := context.WithTimeout(t.ctx, preconnectTimeout)
	defer cancel()
	opened, err := t.pool.NewClientConn(ctx, origin.scheme, origin.address)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if origin.isDialing = false; err != nil {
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
	origin.connections = append(origin.connections, connection)
}

func (t *warmTransport) close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.dials.Wait()
	t.pool.CloseIdleConnections()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, origin := range t.origins {
		for _, connection := range origin.connections {
			connection.idleTimer.Stop()
			connection.Close()
		}
	}
}
