package gossipsub

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
)

const (
	// retransmissionMargin plus a round trip is the first retransmission timeout, which then
	// doubles. At 80 ms and 2% loss, that reproduces Chromium's p99 of 490 ms and maximum of 1,306 ms.
	retransmissionMargin = 240 * time.Millisecond
	// maxRetransmissionTimeout bounds the doubling.
	maxRetransmissionTimeout = time.Minute
	// bundlingDelay lets the writes of one instant share packets.
	bundlingDelay = time.Microsecond
)

type packet struct {
	payload    []byte
	hasArrived bool
}

// channel is one direction of a reliable, ordered data channel. world.mutex guards its fields.
type channel struct {
	world    *world
	from, to *node
	reverse  *channel
	link     linkmodel.Link
	// unsent waits for bundlingDelay, inFlight for its arrival in order, and received for Read.
	unsent   []byte
	inFlight []*packet
	received bytes.Buffer
	readable *sync.Cond
}

func newChannel(w *world, from, to *node) *channel {
	return &channel{world: w, from: from, to: to, readable: sync.NewCond(&w.mutex)}
}

// isFree reports whether the channel belongs to an ideal publisher, so that neither side pays for it.
func (c *channel) isFree() bool { return c.from.isIdealPublisher || c.to.isIdealPublisher }

// Write never blocks, so gossipsub drops no message for a full outbound queue.
func (c *channel) Write(data []byte) (int, error) {
	c.world.mutex.Lock()
	defer c.world.mutex.Unlock()
	if len(c.unsent) == 0 {
		c.world.schedule(c.world.getTime()+bundlingDelay, c.flush)
	}
	c.unsent = append(c.unsent, data...)
	return len(data), nil
}

// Read blocks until bytes have arrived, and returns io.EOF after the run.
func (c *channel) Read(buffer []byte) (int, error) {
	c.world.mutex.Lock()
	defer c.world.mutex.Unlock()
	for c.received.Len() == 0 {
		if c.world.isStopped {
			return 0, io.EOF
		}
		c.readable.Wait()
	}
	return c.received.Read(buffer)
}

func (c *channel) flush() {
	for payload := range slices.Chunk(c.unsent, driver.MaxPacketBytes) {
		p := &packet{payload: payload}
		c.inFlight = append(c.inFlight, p)
		c.transmit(p, c.world.path.GetRoundTrip()+retransmissionMargin)
	}
	c.unsent = nil
}

// transmit sends p through the congestion window and the uplink, and again after timeout if it is lost.
func (c *channel) transmit(p *packet, timeout time.Duration) {
	w := c.world
	releaseAt, isLost := c.link.Admit(w.getTime(), len(p.payload), &c.from.uplink, &w.path, w.random)
	release := func() {
		departure := releaseAt
		if !c.isFree() {
			w.shard.AddQueueDelay(&c.from.tab, releaseAt, c.from.uplink.GetQueueDelay(releaseAt))
			departure = c.from.uplink.Enqueue(releaseAt, len(p.payload)+linkmodel.PacketOverheadBytes)
		}
		if isLost {
			w.schedule(departure+timeout, func() { c.transmit(p, min(2*timeout, maxRetransmissionTimeout)) })
		} else {
			w.schedule(departure+w.path.DrawLatency(w.random), func() { c.receive(p) })
		}
	}
	if releaseAt > w.getTime() {
		w.schedule(releaseAt, release)
	} else {
		release()
	}
}

func (c *channel) receive(p *packet) {
	if !c.isFree() {
		c.reverse.link.Acknowledge(c.world.getTime(), &c.to.uplink)
	}
	p.hasArrived = true
	for len(c.inFlight) > 0 && c.inFlight[0].hasArrived {
		c.received.Write(c.inFlight[0].payload)
		c.inFlight[0], c.inFlight = nil, c.inFlight[1:]
		c.readable.Signal()
	}
}
