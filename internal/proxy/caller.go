package proxy

import (
	"container/list"
	"net"
	"net/http"
	"sync"

	"github.com/fetchmesh/fetchmesh/internal/clientaddress"
)

// caller is a result of clientaddress.MaskAddress without a pointer. All callers without a valid address are the zero value.
type caller [16]byte

// parseCaller accepts an address with or without a port.
func parseCaller(text string) caller {
	return clientaddress.MaskAddress(clientaddress.ParseAddress(text)).As16()
}

func findCaller(request *http.Request, addressHeader string) caller {
	return clientaddress.MaskAddress(clientaddress.FindAddress(request, addressHeader)).As16()
}

// callerCounts counts something that callers have open. Its zero value is ready, and it is safe for concurrent use.
type callerCounts struct {
	mutex    sync.Mutex
	total    int
	byCaller map[caller]int
}

// addCount returns the new counts of from and of all callers.
func (c *callerCounts) addCount(from caller, change int) (own, total int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byCaller == nil {
		c.byCaller = map[caller]int{}
	}
	own, c.total = c.byCaller[from]+change, c.total+change
	if c.byCaller[from] = own; own == 0 {
		delete(c.byCaller, from)
	}
	return own, c.total
}

// limitConnections is an http.Server.ConnState. It closes the connections beyond the limits, so that one caller cannot take all file descriptors.
// One beyond the total replaces the oldest idle one: each member of each feed keeps a connection, and uses it seldom. A closed connection also ends with StateClosed.
func (s *Server) limitConnections(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateIdle:
		s.idle.addConnection(connection)
	case http.StateActive, http.StateHijacked:
		s.idle.removeConnection(connection)
	case http.StateClosed:
		s.idle.removeConnection(connection)
		s.connections.addCount(parseCaller(connection.RemoteAddr().String()), -1)
		s.metrics.connections.Dec()
	case http.StateNew:
		own, total := s.connections.addCount(parseCaller(connection.RemoteAddr().String()), 1)
		s.metrics.connections.Inc()
		maxTotal, maxOwn := s.options.MaxConnectionCount, s.options.MaxConnectionsPerAddress
		if maxOwn > 0 && own > maxOwn || maxTotal > 0 && total > maxTotal && !s.idle.closeOldest() {
			s.metrics.refusedConnections.Inc()
			connection.Close()
		}
	}
}

// idleConnections has the connections that have served a request and have no open one. Its zero value is ready, and it is safe for concurrent use.
type idleConnections struct {
	mutex sync.Mutex
	// queue has the oldest first.
	queue    list.List
	elements map[net.Conn]*list.Element
}

func (c *idleConnections) addConnection(connection net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements == nil {
		c.elements = map[net.Conn]*list.Element{}
	}
	if c.elements[connection] == nil {
		c.elements[connection] = c.queue.PushBack(connection)
	}
}

func (c *idleConnections) removeConnection(connection net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[connection]; element != nil {
		c.queue.Remove(element)
		delete(c.elements, connection)
	}
}

// closeOldest reports false if no connection is idle.
func (c *idleConnections) closeOldest() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queue.Len() == 0 {
		return false
	}
	oldest, _ := c.queue.Remove(c.queue.Front()).(net.Conn) // The queue has nothing else.
	delete(c.elements, oldest)
	// TLS writes an alert, which must not block the listener.
	go oldest.Close()
	return true
}
