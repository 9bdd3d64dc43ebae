// Package group presents a deployment's trackers as a peer's one connection. It has no I/O, and is part of the WebAssembly build.
//
// A newcomer uses one tracker, chosen by its id, so the trackers divide the joins. Routers are on all of them.
// A further tracker is dialed for each one that fails or is slow, and for each repeated attempt to join.
//
// Invariant: a count of 1 is reported only after every tracker has replied, failed or timed out.
// One that has just restarted would otherwise tell a newcomer that it is alone, and the newcomer would pay.
package group

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	corewire "github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
)

const (
	// slowTimeout is how much longer than this peer's first dial a dial or a reply may take before it is no longer awaited.
	slowTimeout             = time.Second
	minRedialDelay          = time.Second
	maxRedialDelay          = 10 * time.Second
	maxRememberedOfferCount = 1024
)

// Sockets is the driver's side of a Group: one WebSocket per tracker. Its methods must not call the Group.
type Sockets interface {
	// Dial opens the socket to the tracker with index. The driver calls HandleOpen or HandleClosed within a timeout of its own.
	Dial(index int)
	// Send sends a text message on an open socket.
	Send(index int, message []byte)
}

type socketState uint8

const (
	stateUnused socketState = iota
	// stateDialing is the first dial, and stateRedialing any later one.
	stateDialing
	stateOpen
	stateFailed
	stateRedialing
)

type socket struct {
	state socketState
	// slowAt is the deadline of the first dial or of the reply to an announce. It is zero if neither is awaited.
	slowAt core.Time
	// isSlow means that this deadline has passed, and no reply has come since.
	isSlow bool
	// offers are those of the announce that has had no reply yet, or that waits for the dial.
	offers    []driver.Signal
	peerCount int
	// failureCount counts the connections that have failed or ended since the last reply.
	failureCount int
	redialAt     core.Time
}

func (s *socket) isAlive() bool { return s.state == stateDialing || s.state == stateOpen }

func (s *socket) isResponsive() bool { return s.isAlive() && !s.isSlow }

// Group is one connection of a peer, from driver.Host.ConnectTracker until it disconnects or gets wire.KindClosed.
// Each Handle method returns the event for the peer, which may be wire.KindIgnored.
type Group struct {
	codec   wire.Codec
	host    Sockets
	sockets []socket
	// firstIndex is the tracker that is dialed first, and nextIndex the last one that got an offer.
	firstIndex, nextIndex int
	// requiredCount is the number of responsive sockets to keep, and attemptCount counts the announces with offers.
	requiredCount, attemptCount int
	startedAt                   core.Time
	firstDialTime               time.Duration

	isOpen, hasAnnounced, hasNewCount bool
	// offerOrigins routes an answer through the tracker that delivered its offer.
	offerOrigins map[[2]uint64]int
}

// Connect dials the first of trackerCount trackers, which is at least 1.
func Connect(now core.Time, codec wire.Codec, trackerCount int, host Sockets) *Group {
	g := &Group{
		codec: codec, host: host, sockets: make([]socket, trackerCount), offerOrigins: map[[2]uint64]int{},
		firstIndex: selectFirstTracker(codec.GetPeer(), trackerCount), requiredCount: 1, startedAt: now,
	}
	g.dialMissing(now)
	return g
}

// selectFirstTracker ignores the lowest bit of peer, which is 1 in every id.
func selectFirstTracker(peer core.PeerID, trackerCount int) int {
	return int(uint64(peer>>1) % uint64(trackerCount))
}

// Announce implements driver.Host.AnnounceToTracker. It divides offers among the trackers: an offer can be answered only once.
func (g *Group) Announce(now core.Time, offers []driver.Signal, isRouter bool) {
	if g.hasAnnounced = true; len(offers) > 0 {
		g.attemptCount++
	}
	if g.requiredCount = max(g.requiredCount, g.attemptCount); isRouter {
		g.requiredCount = len(g.sockets)
	}
	g.dialMissing(now)
	for index, share := range g.divideOffers(offers) {
		g.announceOn(now, index, share)
	}
}

// Answer implements driver.Host.AnswerThroughTracker.
func (g *Group) Answer(answer driver.Signal) {
	origin, hasOrigin := g.offerOrigins[[2]uint64{uint64(answer.Peer), answer.OfferID}]
	for index, s := range g.sockets {
		if s.state == stateOpen && (!hasOrigin || index == origin) {
			g.host.Send(index, g.codec.EncodeAnswer(answer))
		}
	}
}

// HandleOpen takes in that the socket with index has opened.
func (g *Group) HandleOpen(now core.Time, index int) wire.Message {
	s, isFirst := &g.sockets[index], !g.isOpen
	if s.state, s.slowAt, s.isSlow, g.isOpen = stateOpen, 0, false, true; isFirst {
		g.firstDialTime = now - g.startedAt
	}
	if g.hasAnnounced {
		g.announceOn(now, index, s.offers)
	}
	if isFirst {
		return wire.Message{Kind: wire.KindOpen}
	}
	return wire.Message{}
}

// HandleClosed takes in that a dial has failed, or that an open socket has closed.
func (g *Group) HandleClosed(now core.Time, index int) wire.Message {
	s := &g.sockets[index]
	offers, failureCount := s.offers, s.failureCount+1
	*s = socket{state: stateFailed, failureCount: failureCount, redialAt: now + g.getRedialDelay(failureCount)}
	if g.replaceSocket(now, offers); !slices.ContainsFunc(g.sockets, func(s socket) bool { return s.isAlive() }) {
		return wire.Message{Kind: wire.KindClosed}
	}
	return g.takeCount(now)
}

// HandleMessage takes in a message from the open socket with index.
func (g *Group) HandleMessage(now core.Time, index int, encoded []byte) wire.Message {
	message := g.codec.Decode(encoded)
	switch message.Kind {
	case wire.KindCount:
		g.sockets[index], g.hasNewCount = socket{state: stateOpen, peerCount: message.PeerCount}, true
		return g.takeCount(now)
	case wire.KindOffer:
		if len(g.offerOrigins) >= maxRememberedOfferCount {
			clear(g.offerOrigins)
		}
		g.offerOrigins[[2]uint64{uint64(message.Signal.Peer), message.Signal.OfferID}] = index
	}
	return message
}

// GetDeadline returns the time at which HandleTimer is due.
func (g *Group) GetDeadline() core.Time {
	deadline, isIncomplete := corewire.Never, g.isIncomplete()
	for _, s := range g.sockets {
		if s.slowAt != 0 {
			deadline = min(deadline, s.slowAt)
		} else if s.state == stateFailed && isIncomplete {
			deadline = min(deadline, s.redialAt)
		}
	}
	return deadline
}

// HandleTimer replaces the slow trackers, and dials the failed ones again.
func (g *Group) HandleTimer(now core.Time) wire.Message {
	var offers []driver.Signal
	for index := range g.sockets {
		if s := &g.sockets[index]; s.slowAt != 0 && now >= s.slowAt {
			if s.slowAt, s.isSlow = 0, true; g.hasReplacement() {
				offers, s.offers = append(offers, s.offers...), nil
			}
		}
	}
	g.replaceSocket(now, offers)
	return g.takeCount(now)
}

func (g *Group) hasReplacement() bool {
	return slices.ContainsFunc(g.sockets, func(s socket) bool { return s.isResponsive() || s.state == stateUnused })
}

// replaceSocket dials a tracker in place of one that has failed or is slow, and passes on the offers that it had.
func (g *Group) replaceSocket(now core.Time, offers []driver.Signal) {
	g.dialMissing(now)
	for index, share := range g.divideOffers(offers) {
		if len(share) > 0 {
			g.announceOn(now, index, share)
		}
	}
}

func (g *Group) isIncomplete() bool {
	responsiveCount := 0
	for _, s := range g.sockets {
		responsiveCount += driver.CompareBools(s.isResponsive(), false)
	}
	return responsiveCount < g.requiredCount
}

// dialMissing also returns to a failed tracker: a newcomer that reaches only that one would otherwise found a second mesh.
func (g *Group) dialMissing(now core.Time) {
	for offset := 0; offset < len(g.sockets) && g.isIncomplete(); offset++ {
		index := (g.firstIndex + offset) % len(g.sockets)
		switch s := &g.sockets[index]; {
		case s.state == stateUnused:
			s.state, s.slowAt = stateDialing, now+g.firstDialTime+slowTimeout
			g.host.Dial(index)
		case s.state == stateFailed && now >= s.redialAt:
			s.state = stateRedialing
			g.host.Dial(index)
		}
	}
}

// getRedialDelay varies by peer, so that a restarted tracker does not get all of its clients at once.
func (g *Group) getRedialDelay(failureCount int) time.Duration {
	longest := min(minRedialDelay<<min(failureCount, 8), maxRedialDelay)
	return longest/2 + time.Duration(uint64(g.codec.GetPeer())%1024)*longest/2048
}

// divideOffers returns each socket's part of offers. Slow sockets get a part only if all are slow.
func (g *Group) divideOffers(offers []driver.Signal) [][]driver.Signal {
	shares := make([][]driver.Signal, len(g.sockets))
	for _, isEligible := range []func(*socket) bool{(*socket).isResponsive, (*socket).isAlive} {
		for skippedCount := 0; len(offers) > 0 && skippedCount < len(g.sockets); skippedCount++ {
			if g.nextIndex = (g.nextIndex + 1) % len(g.sockets); isEligible(&g.sockets[g.nextIndex]) {
				shares[g.nextIndex], offers, skippedCount = append(shares[g.nextIndex], offers[0]), offers[1:], -1
			}
		}
	}
	return shares
}

// announceOn sends an announce on the socket with index, or keeps its offers until the first dial has a result.
func (g *Group) announceOn(now core.Time, index int, offers []driver.Signal) {
	switch s := &g.sockets[index]; s.state {
	case stateDialing:
		s.offers = append(s.offers, offers...)
	case stateOpen:
		if s.offers = slices.Clone(offers); s.slowAt == 0 && !s.isSlow {
			s.slowAt = now + g.firstDialTime + slowTimeout
		}
		g.host.Send(index, g.codec.EncodeAnnounce(offers))
	}
}

// takeCount returns the highest count among the trackers, once no reply is awaited.
func (g *Group) takeCount(now core.Time) wire.Message {
	peerCount := 0
	for _, s := range g.sockets {
		peerCount = max(peerCount, s.peerCount)
	}
	if g.hasNewCount && peerCount <= 1 {
		g.requiredCount = len(g.sockets)
		g.dialMissing(now)
	}
	if !g.hasNewCount || slices.ContainsFunc(g.sockets, func(s socket) bool { return s.slowAt != 0 }) {
		return wire.Message{}
	}
	// The tracker that has replied may have closed since.
	if g.hasNewCount = false; peerCount == 0 {
		return wire.Message{}
	}
	return wire.Message{Kind: wire.KindCount, PeerCount: peerCount}
}
