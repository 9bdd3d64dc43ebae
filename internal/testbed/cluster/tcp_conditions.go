package cluster

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

const (
	segmentBytes = 1200
	// maxSegmentsInFlight is the window of one direction of a connection.
	maxSegmentsInFlight = 256
)

// delayedListener applies the scenario's latency and loss to both directions of
// the connections that it accepts, so that tabs use their HTTP clients unchanged.
type delayedListener struct {
	net.Listener
	network         *linkmodel.Network
	clock           clock
	setupRoundTrips int
	// isRefusing is asked about each new connection.
	isRefusing func() bool

	mutex       sync.Mutex
	connections map[net.Conn]bool
}

// pipeConnection is the server's end of an accepted connection.
type pipeConnection struct {
	net.Conn
	remote net.Addr
}

func (c pipeConnection) RemoteAddr() net.Addr { return c.remote }

func newDelayedListener(listener net.Listener, source *workload.Workload, clock clock, setupRoundTrips int) *delayedListener {
	return &delayedListener{
		Listener: listener, setupRoundTrips: setupRoundTrips,
		network: linkmodel.NewNetwork(source), clock: clock,
		isRefusing: func() bool { return false }, connections: map[net.Conn]bool{},
	}
}

func (l *delayedListener) drawFlights(flightCount int, random *rand.PCG) time.Duration {
	path := l.network.GetBasePath(l.clock.getTime())
	return path.DrawFlights(flightCount, random)
}

func (l *delayedListener) Accept() (net.Conn, error) {
	client, err := l.Listener.Accept()
	for ; err == nil && l.isRefusing(); client, err = l.Listener.Accept() {
		_ = client.Close()
	}
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections[client] = true
	establishedAt := time.Now().Add(l.drawFlights(2*l.setupRoundTrips, newGenerator()))
	server, relay := net.Pipe()
	go l.relaySegments(relay, client, establishedAt)
	go func() {
		l.relaySegments(client, relay, establishedAt)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.connections, client)
	}()
	return pipeConnection{Conn: server, remote: client.RemoteAddr()}, nil
}

// dropConnections closes the open connections and returns their number.
func (l *delayedListener) dropConnections() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for connection := range l.connections {
		_ = connection.Close()
	}
	return len(l.connections)
}

// relaySegments copies from source in order, each segment after its delay. The
// end of source travels like a segment, and closes destination.
func (l *delayedListener) relaySegments(destination, source net.Conn, establishedAt time.Time) {
	type segment struct {
		payload   []byte
		arrivesAt time.Time
	}
	segments := make(chan segment, maxSegmentsInFlight)
	go func() {
		defer close(segments)
		buffer, random := make([]byte, segmentBytes), newGenerator()
		for err := error(nil); err == nil; {
			var size int
			size, err = source.Read(buffer)
			segments <- segment{bytes.Clone(buffer[:size]), time.Now().Add(max(time.Until(establishedAt), 0) + l.drawFlights(1, random))}
		}
	}()
	for next := range segments {
		if time.Sleep(time.Until(next.arrivesAt)); len(next.payload) > 0 {
			_, _ = destination.Write(next.payload) // The opposite direction detects a closed destination.
		}
	}
	_ = destination.Close()
}
