package relay

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/clientaddress"
)

const (
	// idleTimeout ends a TCP connection that neither sends nor reads. ICE checks a link every few seconds.
	idleTimeout = time.Minute
	// acceptRetryDelay follows a lack of file descriptors, at which the TURN server would stop accepting for good.
	acceptRetryDelay = 100 * time.Millisecond
)

// addressCounts counts something that clients have open. Its zero value is ready, and it is safe for concurrent use.
type addressCounts struct {
	mutex     sync.Mutex
	total     int
	byAddress map[netip.Addr]int
}

func getQuotaKey(client net.Addr) netip.Addr {
	return clientaddress.MaskAddress(parseAddress(client).Addr())
}

func (c *addressCounts) add(client net.Addr, change int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byAddress == nil {
		c.byAddress = map[netip.Addr]int{}
	}
	key := getQuotaKey(client)
	c.total += change
	if c.byAddress[key] += change; c.byAddress[key] == 0 {
		delete(c.byAddress, key)
	}
}

func (c *addressCounts) get(client net.Addr) (total, own int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.total, c.byAddress[getQuotaKey(client)]
}

func (s *Server) hasRoom(counts *addressCounts, client net.Addr) bool {
	total, own := counts.get(client)
	return s.countRefusal(total < s.options.MaxAllocationCount && own < s.options.MaxAllocationsPerAddress)
}

// limitedListener closes the connections beyond the quotas.
type limitedListener struct {
	net.Listener
	server *Server
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		switch counts := &l.server.connections; {
		case errors.Is(err, net.ErrClosed):
			return nil, err
		case err != nil:
			time.Sleep(acceptRetryDelay)
		case l.server.hasRoom(counts, connection.RemoteAddr()):
			counts.add(connection.RemoteAddr(), 1)
			return &limitedConnection{connection, sync.OnceFunc(func() { counts.add(connection.RemoteAddr(), -1) })}, nil
		default:
			connection.Close()
		}
	}
}

type limitedConnection struct {
	net.Conn
	release func()
}

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(idleTimeout)) // Read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c *limitedConnection) Close() error {
	c.release()
	return c.Conn.Close()
}
