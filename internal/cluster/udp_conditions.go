package cluster

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/workload"
)

const (
	// prefixBytes is the size of what a conditioner adds to each datagram: the
	// sender's slot, generation and class, and the packet's time on its uplink.
	prefixBytes = 14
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
	return c.uplink.Enqueue(now, size+ipHeaderBytes) - now, true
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
	prefixed := binary.BigEndian.AppendUint32(make([]byte, 0, prefixBytes+len(packet)), uint32(local.slot))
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
	c, buffer, random := s.conditioner, make([]byte, maxDatagramBytes), newGenerator()
	var link linkmodel.Link
	for {
		size, sender, err := s.PacketConn.ReadFrom(buffer)
		if err != nil {
			s.failure = err
			close(s.hasFailed)
			return
		}
		remote := endpoint{int(binary.BigEndian.Uint32(buffer)), int(binary.BigEndian.Uint32(buffer[4:])), int(binary.BigEndian.Uint16(buffer[8:]))}
		if size < prefixBytes || !c.canLink(remote) {
			continue
		}
		now := c.clock.getTime()
		path := c.network.GetPath(now, remote.slot, c.local.slot)
		// Only the model's loss applies: the congestion window is the real transport's.
		if _, isLost := link.Admit(now, 0, &linkmodel.Uplink{}, &path, random); isLost {
			continue
		}
		uplinkDelay := time.Duration(binary.BigEndian.Uint32(buffer[10:])) * time.Microsecond
		next := datagram{bytes.Clone(buffer[prefixBytes:size]), sender}
		time.AfterFunc(uplinkDelay+path.DrawLatency(random), func() {
			select {
			case s.arrivals <- next:
			default: // The queue is full, as a socket's buffer can be.
			}
		})
	}
}
