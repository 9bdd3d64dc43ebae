package transport

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	testStep = time.Millisecond
	// testType is the first type that is opaque to the transport.
	testType = wire.MsgBundle + 1
)

// testNetwork connects transports in virtual time.
type testNetwork struct {
	now       wire.Time
	random    *rand.Rand
	nodes     []*testNode
	inTransit map[wire.Time][]testPacket
	loss      float64
}

type testPacket struct {
	to    *testEnd
	bytes []byte
}

type testNode struct {
	Transport
	network *testNetwork
	// clockOffset is the node's clock minus the network's.
	clockOffset time.Duration
	ends        []*testEnd
	// bytesPerSecond is the uplink, which is unlimited if it is zero.
	bytesPerSecond float64
	busyUntil      wire.Time
	isThrottled    bool
	// onMessage and onFirstFragment may be nil.
	onMessage       func(from *testEnd)
	onFirstFragment func(a *Assembly)
}

// testEnd is one side of a link, and the path that starts there.
type testEnd struct {
	Link
	node            *testNode
	remote          *testEnd
	latency, jitter time.Duration
	isCut           bool
	received        [][]byte
	sentCounts      [testType + 1]int
	sentBytes       int
	eventTimes      [EventTimedOut + 1][]wire.Time
}

func newTestNetwork() *testNetwork {
	return &testNetwork{random: rand.New(rand.NewPCG(1, 2)), inTransit: map[wire.Time][]testPacket{}}
}

// newStar returns a hub with linkCount measured links, each to a node of its own.
func newStar(linkCount int, latency time.Duration) (*testNetwork, *testNode) {
	n := newTestNetwork()
	hub := n.addNode()
	for range linkCount {
		n.connect(hub, n.addNode(), latency, latency)
	}
	n.run(2*time.Second + 4*latency)
	return n, hub
}

func (n *testNetwork) addNode() *testNode {
	node := &testNode{network: n, clockOffset: time.Hour + time.Duration(n.random.Int64N(int64(2000*time.Hour)))}
	node.Init(node, n.now+node.clockOffset)
	n.nodes = append(n.nodes, node)
	return node
}

// connect opens a link, and returns its end at from.
func (n *testNetwork) connect(from, to *testNode, forwardLatency, returnLatency time.Duration) *testEnd {
	near, far := &testEnd{node: from, latency: forwardLatency}, &testEnd{node: to, latency: returnLatency}
	near.remote, far.remote = far, near
	for _, end := range []*testEnd{near, far} {
		end.Owner = end
		end.node.ends = append(end.node.ends, end)
		end.node.AddLink(&end.Link, uint16(n.random.Uint32()), 0)
		end.node.OpenLink(&end.Link)
		end.MarkReady()
		end.node.SendNow(&end.Link, Message{Type: wire.MsgHello})
	}
	return near
}

func (n *testNetwork) run(duration time.Duration) {
	for end := n.now + duration; n.now < end; {
		n.now += testStep
		for _, node := range n.nodes {
			node.SetTime(n.now + node.clockOffset)
		}
		for _, packet := range n.inTransit[n.now] {
			if packet.to.state != stateClosed {
				packet.to.node.Receive(&packet.to.Link, packet.bytes)
			}
		}
		delete(n.inTransit, n.now)
		for _, node := range n.nodes {
			node.RunTimers()
			if n.now%time.Second == 0 {
				node.Tick()
			}
			node.Flush()
		}
	}
}

// runWithTraffic sends a small message from each of ends twice a second.
func (n *testNetwork) runWithTraffic(duration time.Duration, ends ...*testEnd) {
	const interval = 500 * time.Millisecond
	for range duration / interval {
		for _, end := range ends {
			end.send([]byte("traffic"), ClassControl)
		}
		n.run(interval)
	}
}

func (end *testEnd) send(body []byte, class Class) {
	end.node.Send(&end.Link, Message{Type: testType, Body: body}, class)
}

func (end *testEnd) setCut(isCut bool) { end.isCut, end.remote.isCut = isCut, isCut }

func (node *testNode) SendPacket(l *Link, packet []byte) {
	n, end := node.network, l.Owner.(*testEnd)
	end.sentBytes += len(packet)
	if end.sentCounts[packet[0]]++; end.isCut || n.random.Float64() < n.loss {
		return
	}
	delay := end.latency + time.Duration((2*n.random.Float64()-1)*float64(end.jitter))
	if node.bytesPerSecond > 0 {
		node.busyUntil = max(node.busyUntil, n.now) + time.Duration(float64(len(packet)+packetOverheadBytes)/node.bytesPerSecond*float64(time.Second))
		delay += node.busyUntil - n.now
	}
	arrivalAt := n.now + max(delay.Round(testStep), testStep)
	n.inTransit[arrivalAt] = append(n.inTransit[arrivalAt], testPacket{end.remote, slices.Clone(packet)})
}

func (node *testNode) HandleMessage(l *Link, kind wire.MessageType, body []byte) {
	if end := l.Owner.(*testEnd); kind == testType {
		if end.received = append(end.received, slices.Clone(body)); node.onMessage != nil {
			node.onMessage(end)
		}
	}
}

func (node *testNode) HasThrottledTimers() bool { return node.isThrottled }

func (node *testNode) HandleRawPacket(*Link, []byte) {}

func (node *testNode) HandleFirstFragment(_ *Link, _ wire.MessageType, a *Assembly) {
	if node.onFirstFragment != nil {
		node.onFirstFragment(a)
	}
}

func (node *testNode) HandleLinkEvent(l *Link, event Event) {
	end := l.Owner.(*testEnd)
	if end.eventTimes[event] = append(end.eventTimes[event], node.network.now); event == EventTimedOut {
		node.RemoveLink(l)
	}
}
