package swarm

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

const (
	// datagramHeaderBytes covers the run id, the sender's index and a sequence number.
	datagramHeaderBytes = 8 + 2 + 4
	// socketBufferBytes is a request: the kernel limits it to net.core.rmem_max and wmem_max.
	socketBufferBytes = 32 << 20
	// keepaliveInterval is the longest time without a datagram from one host to another.
	keepaliveInterval = time.Second
	// outageThreshold is the time without a datagram after which a host counts as unreachable.
	outageThreshold = 3 * keepaliveInterval
)

// outage is an interval in which one host received nothing from Host.
type outage struct {
	Host        int
	From, Until time.Duration
}

// remoteHost is the state of the exchange with one other host.
type remoteHost struct {
	address netip.AddrPort

	sendMutex sync.Mutex
	// pending is the next datagram, including space for its header.
	pending                         []byte
	sentCount, sentBytes, failCount int64
	sentAt                          time.Duration

	receiveMutex                   sync.Mutex
	receivedCount, highestSequence int64
	receivedAt                     time.Duration
	outages                        []outage
	// hasOpenOutage means that a checkpoint has an outage without an end.
	hasOpenOutage bool
}

// transport batches the messages for each host into UDP datagrams. It never retransmits.
type transport struct {
	host    *host
	socket  *net.UDPConn
	remotes []remoteHost
}

func newTransport(h *host) (*transport, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(h.options.Hosts[h.options.HostIndex]))
	if err != nil {
		return nil, fmt.Errorf("open the socket of host %d: %w", h.options.HostIndex, err)
	}
	context.AfterFunc(h.ctx, func() { socket.Close() })
	// A smaller buffer shows in the report as lost datagrams.
	_, _ = socket.SetReadBuffer(socketBufferBytes), socket.SetWriteBuffer(socketBufferBytes)
	t := &transport{host: h, socket: socket, remotes: make([]remoteHost, len(h.options.Hosts))}
	for index, address := range h.options.Hosts {
		t.remotes[index].address, t.remotes[index].pending = address, make([]byte, datagramHeaderBytes)
	}
	h.clock.isSynchronized.Store(h.options.HostIndex == 0)
	return t, nil
}

// sendToTab sends m to the host of m.target.
func (t *transport) sendToTab(m message) {
	slot, _ := t.host.harness.SplitTabID(m.target)
	t.sendToHost(t.host.options.findHost(slot), m)
}

// sendToHost copies m.payload. Clock messages leave at once.
func (t *transport) sendToHost(index int, m message) {
	if index == t.host.options.HostIndex {
		m.payload = bytes.Clone(m.payload)
		t.dispatchMessage(index, m)
		return
	}
	remote := &t.remotes[index]
	remote.sendMutex.Lock()
	defer remote.sendMutex.Unlock()
	if len(remote.pending)+maxMessageHeaderBytes+len(m.payload) > t.host.options.DatagramBytes {
		t.writeDatagram(remote)
	}
	if remote.pending = m.appendTo(remote.pending); m.kind >= messageClockRequest {
		t.writeDatagram(remote)
	}
}

// writeDatagram needs remote.sendMutex.
func (t *transport) writeDatagram(remote *remoteHost) {
	// Datagrams before the run are not numbered, because the recipient may not have started.
	if remote.sentAt = t.host.clock.getTime(); remote.sentAt >= 0 {
		remote.sentCount++
		remote.sentBytes += int64(len(remote.pending))
	}
	binary.BigEndian.PutUint64(remote.pending, t.host.runID)
	binary.BigEndian.PutUint16(remote.pending[8:], uint16(t.host.options.HostIndex))
	binary.BigEndian.PutUint32(remote.pending[10:], uint32(remote.sentCount))
	if _, err := t.socket.WriteToUDPAddrPort(remote.pending, remote.address); err != nil {
		remote.failCount++
	}
	remote.pending = remote.pending[:datagramHeaderBytes]
}

func (t *transport) flushPeriodically() error {
	h := t.host
	ticker := time.NewTicker(max(min(h.options.BatchInterval, h.network.GetMinLatency()/4), time.Millisecond))
	defer ticker.Stop()
	for sampleAt := h.clock.getLocalTime(); h.ctx.Err() == nil; <-ticker.C {
		if local := h.clock.getLocalTime(); local >= sampleAt && h.options.HostIndex != 0 {
			sampleAt = local + clockSampleInterval
			t.sendToHost(0, message{kind: messageClockRequest, payload: encodeInteger(int64(local))})
		}
		now := h.clock.getTime()
		for index := range t.remotes {
			remote := &t.remotes[index]
			remote.sendMutex.Lock()
			if len(remote.pending) > datagramHeaderBytes || (now-remote.sentAt >= keepaliveInterval && index != h.options.HostIndex) {
				t.writeDatagram(remote)
			}
			remote.sendMutex.Unlock()
		}
	}
	return nil
}

// receiveDatagrams ignores datagrams of other runs, and the rest of a malformed one.
func (t *transport) receiveDatagrams() error {
	buffer := make([]byte, MaxDatagramBytes)
	for {
		size, err := t.socket.Read(buffer)
		if err != nil {
			return err
		}
		sender := int(binary.BigEndian.Uint16(buffer[8:]))
		if size < datagramHeaderBytes || binary.BigEndian.Uint64(buffer) != t.host.runID || sender >= len(t.remotes) {
			continue
		}
		t.countDatagram(sender, int64(binary.BigEndian.Uint32(buffer[10:])))
		for rest := bytes.Clone(buffer[datagramHeaderBytes:size]); len(rest) > 0; {
			m, next, isValid := parseMessage(rest)
			if rest = next; isValid {
				t.dispatchMessage(sender, m)
			}
		}
	}
}

func (t *transport) countDatagram(sender int, sequence int64) {
	remote, now := &t.remotes[sender], t.host.clock.getTime()
	remote.receiveMutex.Lock()
	defer remote.receiveMutex.Unlock()
	if sequence > 0 {
		remote.receivedCount, remote.highestSequence = remote.receivedCount+1, max(remote.highestSequence, sequence)
	}
	if now-remote.receivedAt > outageThreshold || remote.hasOpenOutage {
		remote.outages = append(remote.outages, outage{sender, remote.receivedAt, now})
	}
	remote.receivedAt, remote.hasOpenOutage = max(now, 0), false
}

func (t *transport) dispatchMessage(sender int, m message) {
	switch h := t.host; m.kind {
	case messageClockRequest:
		t.sendToHost(sender, message{kind: messageClockReply, time: h.clock.getTime(), payload: m.payload})
	case messageClockReply:
		h.clock.addSample(time.Duration(m.getInteger()), h.clock.getLocalTime(), m.time)
	case messageHeld, messageSaved:
		if h.controller != nil && int(m.id) < len(h.workload.Feeds) {
			h.controller.addObservation(m)
		}
	default:
		slot, _ := h.harness.SplitTabID(m.target)
		if w, tabIndex := h.findWorker(slot); w != nil {
			w.inbox.add(event{message: m, tabIndex: tabIndex})
		}
	}
}

// collectStatistics sets the transport's fields of c: the counters since the start, the
// outages that have ended since the previous call, and those that continue.
func (t *transport) collectStatistics(c *checkpoint) {
	for index := range t.remotes {
		remote := &t.remotes[index]
		remote.sendMutex.Lock()
		c.Datagrams.add(Datagrams{Sent: remote.sentCount, SentBytes: remote.sentBytes, SendErrors: remote.failCount})
		remote.sendMutex.Unlock()
		remote.receiveMutex.Lock()
		c.Datagrams.add(Datagrams{Received: remote.receivedCount, Lost: max(remote.highestSequence-remote.receivedCount, 0)})
		c.Outages, remote.outages = append(c.Outages, remote.outages...), nil
		if c.Time-remote.receivedAt > outageThreshold && index != t.host.options.HostIndex {
			c.Outages = append(c.Outages, outage{index, remote.receivedAt, workload.Never})
			remote.hasOpenOutage = true
		}
		remote.receiveMutex.Unlock()
	}
}
