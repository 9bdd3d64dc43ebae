package proxy

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"net/url"
	"slices"
	"time"
)

// An idle connection to a provider is closed after one to two times idleSweepInterval.
const idleSweepInterval = 25 * time.Second

// connectionPool has a plainTransport's connections to one host. plainTransport.mutex guards all fields but permits.
type connectionPool struct {
	// permits has an element for each connection in use. A request dials only if none is idle, so its capacity bounds them all.
	permits chan struct{}
	// idle is in the order of release, and the last is taken first, so that the surplus of a burst expires.
	idle []*plainConnection
	// requestCount counts the requests that have a connection or wait for one.
	requestCount int
	sweepTimer   *time.Timer
}

type plainConnection struct {
	pool *connectionPool
	// socket is nil until the dial has succeeded.
	socket net.Conn
	// reader reads from input, which reads from socket.
	input  io.LimitedReader
	reader *bufio.Reader
	writer *bufio.Writer
	// isQuiet reports whether the server has neither closed socket nor sent anything that is unread.
	isQuiet   func() bool
	idleSince time.Time
}

// joinPool counts a request in the pool of host, which it creates if there is none.
func (t *plainTransport) joinPool(host string) *connectionPool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pool := t.pools[host]
	if pool == nil {
		pool = &connectionPool{permits: make(chan struct{}, t.maxConnectionCount)}
		t.pools[host] = pool
		pool.sweepTimer = time.AfterFunc(idleSweepInterval, func() { t.sweepPool(host) })
	}
	pool.requestCount++
	return pool
}

// sweepPool closes the expired connections to host, and repeats until the pool is unused.
func (t *plainTransport) sweepPool(host string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pool := t.pools[host]
	pool.idle = slices.DeleteFunc(pool.idle, func(c *plainConnection) bool {
		isExpired := time.Since(c.idleSince) >= idleSweepInterval
		if isExpired {
			c.socket.Close()
		}
		return isExpired
	})
	if len(pool.idle) == 0 && pool.requestCount == 0 {
		pool.sweepTimer.Stop()
		delete(t.pools, host)
	} else {
		pool.sweepTimer.Reset(idleSweepInterval)
	}
}

// takeConnection returns an open connection to the host of target, which the caller passes to releaseConnection.
func (t *plainTransport) takeConnection(ctx context.Context, target *url.URL) (*plainConnection, error) {
	pool := t.joinPool(target.Host)
	select {
	case pool.permits <- struct{}{}:
	case <-ctx.Done():
		t.mutex.Lock()
		defer t.mutex.Unlock()
		pool.requestCount--
		return nil, ctx.Err()
	}
	for c := t.takeIdleConnection(pool); c != nil; c = t.takeIdleConnection(pool) {
		if c.isQuiet() {
			return c, nil
		}
		c.socket.Close()
	}
	c := &plainConnection{pool: pool}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), "80")))
	if err != nil {
		t.releaseConnection(c, false)
		return nil, err
	}
	c.socket, c.input.R, c.reader, c.writer, c.isQuiet = socket, socket, bufio.NewReader(&c.input), bufio.NewWriter(socket), newIdleCheck(socket)
	return c, nil
}

// takeIdleConnection returns nil if pool has none.
func (t *plainTransport) takeIdleConnection(pool *connectionPool) (c *plainConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last := len(pool.idle) - 1; last >= 0 {
		c = pool.idle[last]
		pool.idle = slices.Delete(pool.idle, last, last+1)
	}
	return c
}

func (t *plainTransport) releaseConnection(c *plainConnection, isReusable bool) {
	if !isReusable && c.socket != nil {
		c.socket.Close()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.pool.requestCount--; isReusable {
		c.idleSince, c.pool.idle = time.Now(), append(c.pool.idle, c)
	}
	<-c.pool.permits
}
