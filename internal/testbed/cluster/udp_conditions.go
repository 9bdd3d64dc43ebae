package cluster

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

const (
	// prefixBytes is the size of what a conditioner adds to each datagram: prefixMarker, the
	// sender's slot, generation and class, and the packet's time on its uplink.
	prefixBytes = 15
	// prefixMarker is the first byte of no STUN or DTLS packet.
	prefixMarker = 0xff
	// ipHeaderBytes is the IPv4 and UDP headers, which count as upload.
	ipHeaderBytes      = 28
	maxDatagramBytes   = 2048
	receiveQueueLength = 256
)

// endpoint identifies one end of a link.
type endpoint struct{ slot, generation, classIndex int }

// conditioner applies the scenario's network to the UDP sockets of one tab.
//
// The sender transmits at once, with a prefix, and the receiver delays or drops
// the packet. So packets in flight survive the sender's crash, and both ends of a
// link agree on partitions and NATs with no table of addresses, across hosts too.
//
// An external peer, such as a browser, sends no prefix and accepts none. From its
// first packet on, the local socket applies latency and loss to both directions.
type conditioner struct {
	workload *workload.Workload
	clock    clock
	local    endpoint
	network  *linkmodel.Network

	mutex  sync.Mutex
	uplink linkmodel.Uplink
	usage  usage
}

// usage is what a tab has sent since the last call of takeUsage.
type usage struct {
	uploadedBytes int64
	queueDelays   []time.Duration
	socketCount   int
}

func newConditioner(source *workload.Workload, clock clock, local endpoint) *conditioner {
	uplink := linkmodel.NewUplink(0, source.Scenario.Tabs.Classes[local.classIndex].UploadKbps)
	return &conditioner{workload: source, clock: clock, local: local, network: linkmodel.NewNetwork(source), uplink: uplink}
}

func newGenerator() *rand.PCG { return rand.NewPCG(rand.Uint64(), rand.Uint64()) }

func (c *conditioner) takeUsage() usage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := c.usage
	c.usage = usage{}
	taken.uploadedBytes, _ = c.uplink.Collect(c.clock.getTime())
	return taken
}

// enqueuePacket returns the time until a packet of size bytes has left the uplink, unless the queue is full.
func (c *conditioner) enqueuePacket(size int) (delay time.Duration, isQueued bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.clock.getTime()
	queueDelay := c.uplink.GetQueueDelay(now)
	if queueDelay >= linkmodel.MaxQueueDelay {
		return 0, false
	}
	c.usage.queueDelays = append(c.usage.queueDelays, queueDelay)
	return c.uplink.Enqueue(now, size+ipHeaderBytes) - now + c.network.GetSendDelay(now, c.local.slot), true
}

// canLink reports whether remote is a tab of the scenario that the local tab can link with.
func (c *conditioner) canLink(remote endpoint) bool {
	classes := c.workload.Scenario.Tabs.Classes
	convert := func(end endpoint) linkmodel.Endpoint {
		return linkmodel.Endpoint{Tab: computeTabID(c.workload, end.slot, end.generation), NAT: classes[end.classIndex].NAT}
	}
	return remote.slot < len(c.workload.Slots) && remote.classIndex < len(classes) && c.network.CanLink(convert(c.local), convert(remote))
}

type datagram struct {
	payload []byte
	sender  net.Addr
}

// conditionedSocket is the socket of one link. A read deadline ends all reading, which is how pion uses it.
type conditionedSocket struct {
	net.PacketConn
	conditioner *conditioner
	arrivals    chan datagram
	// hasFailed is closed after failure is set.
	hasFailed chan struct{}
	failure   error
	// external is the direction toward an external peer, and nil until one has sent a packet.
	external atomic.Pointer[direction]
}

// direction is the loss state of one direction of a link. It is safe for concurrent use.
type direction struct {
	mutex  sync.Mutex
	link   linkmodel.Link
	random *rand.PCG
}

// carryPacket calls deliver after uplinkDelay and the latency between two slots, unless the packet is lost.
func (c *conditioner) carryPacket(state *direction, fromSlot, toSlot int, uplinkDelay time.Duration, deliver func()) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	now := c.clock.getTime()
	path := c.network.GetPath(now, fromSlot, toSlot)
	// Only the model's loss applies: the congestion window is the real transport's.
	if _, isLost := state.link.Admit(now, 0, &linkmodel.Uplink{}, &path, state.random); !isLost {
		time.AfterFunc(uplinkDelay+path.DrawLatency(state.random), deliver)
	}
}

// wrapSocket is webrtc.Options.WrapSocket.
func (c *conditioner) wrapSocket(socket net.PacketConn) net.PacketConn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.usage.socketCount++
	wrapped := &conditionedSocket{PacketConn: socket, conditioner: c, arrivals: make(chan datagram, receiveQueueLength), hasFailed: make(chan struct{})}
	go wrapped.receivePackets()
	return wrapped
}

func (s *conditionedSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	uplinkDelay, isQueued := s.conditioner.enqueuePacket(len(packet))
	if !isQueued {
		return len(packet), nil
	}
	local := s.conditioner.local
	if outgoing := s.external.Load(); outgoing != nil {
		payload := bytes.Clone(packet)
		// An error means that the socket has closed, which loses the packet.
		s.conditioner.carryPacket(outgoing, local.slot, local.slot, uplinkDelay, func() { _, _ = s.PacketConn.WriteTo(payload, address) })
		return len(packet), nil
	}
	prefixed := append(make([]byte, 0, prefixBytes+len(packet)), prefixMarker)
	prefixed = binary.BigEndian.AppendUint32(prefixed, uint32(local.slot))
	prefixed = binary.BigEndian.AppendUint32(prefixed, uint32(local.generation))
	prefixed = binary.BigEndian.AppendUint16(prefixed, uint16(local.classIndex))
	prefixed = binary.BigEndian.AppendUint32(prefixed, uint32(uplinkDelay.Microseconds()))
	if _, err := s.PacketConn.WriteTo(append(prefixed, packet...), address); err != nil {
		return 0, err
	}
	return len(packet), nil
}

func (s *conditionedSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case next := <-s.arrivals:
		return copy(buffer, next.payload), next.sender, nil
	case <-s.hasFailed:
		return 0, nil, s.failure
	}
}

func (s *conditionedSocket) receivePackets() {
	c, buffer, incoming := s.conditioner, make([]byte, maxDatagramBytes), &direction{random: newGenerator()}
	for {
		size, sender, err := s.PacketConn.ReadFrom(buffer)
		if err != nil {
			s.failure = err
			close(s.hasFailed)
			return
		}
		// An external peer counts as a tab like the local one.
		remote, payload, uplinkDelay := c.local, buffer[:size], time.Duration(0)
		if size >= prefixBytes && buffer[0] == prefixMarker {
			remote = endpoint{int(binary.BigEndian.Uint32(buffer[1:])), int(binary.BigEndian.Uint32(buffer[5:])), int(binary.BigEndian.Uint16(buffer[9:]))}
			payload, uplinkDelay = payload[prefixBytes:], time.Duration(binary.BigEndian.Uint32(buffer[11:]))*time.Microsecond
			// A stray packet for an earlier socket on this port must not decide the link's format.
			s.external.Store(nil)
		} else if s.external.Load() == nil {
			s.external.Store(&direction{random: newGenerator()})
		}
		if !c.canLink(remote) {
			continue
		}
		next := datagram{bytes.Clone(payload), sender}
		c.carryPacket(incoming, remote.slot, c.local.slot, uplinkDelay, func() {
			select {
			case s.arrivals <- next:
			default: // The queue is full, as a socket's buffer can be.
			}
		})
	}
}
