// Package transport carries opaque messages over lossy, unordered links. It retransmits,
// shares one window among the links, fragments, omits repeated proofs, detects failures and measures clock offsets.
//
// Invariant: a message that is sent reliably is retransmitted until it is acknowledged,
// its link is removed or its lifetime ends. Queues and buffers are bounded. A link is
// blamed for its silence only if another link works or the self-suspicion has run out,
// and everything sent to find that out is drawn from a token bucket.
package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Handler receives the effects of a Transport. Its methods may call the Transport.
type Handler interface {
	// SendPacket passes a packet, which is valid only during the call, to the network.
	SendPacket(l *Link, packet []byte)
	// HandleMessage receives a complete message, which is valid only during the call.
	HandleMessage(l *Link, kind wire.MessageType, body []byte)
	// HandleRawPacket receives what was sent with SendRaw.
	HandleRawPacket(l *Link, packet []byte)
	// HandleFirstFragment offers a long message for Stream.
	HandleFirstFragment(l *Link, kind wire.MessageType, a *Assembly)
	// HandleLinkEvent reports a change of l.
	HandleLinkEvent(l *Link, event Event)
	// HasThrottledTimers reports whether GetDeadline may be missed by up to a second.
	HasThrottledTimers() bool
}

// Event is a change of a link.
type Event uint8

// The events of a link.
const (
	// EventAcknowledged follows every acknowledgement.
	EventAcknowledged Event = iota
	// EventVerified ends the effect of Link.RequireVerification.
	EventVerified
	// EventSilent means that Link.IsSilent has become true.
	EventSilent
	// EventDegraded and EventRecovered report a change of Link.GetHealth.
	EventDegraded
	EventRecovered
	// EventSpeedChanged reports a change of Link.IsSlow.
	EventSpeedChanged
	// EventTimedOut asks the handler to remove the link.
	EventTimedOut
)

// Message is a type and a body in two immutable parts, so that the copies sent to several links share one Body.
type Message struct {
	Type       wire.MessageType
	Head, Body []byte
}

// Size returns the number of bytes in both parts.
func (m Message) Size() int { return len(m.Head) + len(m.Body) }

// idleInterval is the time after which a measurement of a link's or the uplink's load is outdated.
const idleInterval = time.Second

// Transport is the state that all links of one peer share. Its zero value must be passed to Init.
type Transport struct {
	handler Handler
	now     wire.Time
	links   []*Link // In creation order.
	detector
	clockStop                             ClockStop
	deadline                              wire.Time // The earliest retransmission.
	unacknowledged                        []unacknowledged
	deferredAcks                          []deferredAck // In the order of arrival.
	uplinkFreeAt                          wire.Time
	pumpAt                                wire.Time // When the uplink has room for the fragments that wait.
	idleAt                                wire.Time // When it has room for the messages in idle.
	uplink                                uplink
	buffer                                []byte
	bulk                                  []*bulkTransfer
	queues                                [ClassInteractive][]queuedMessage
	wasFull                               bool // The window has ended the last Flush. Otherwise a queued message waits only for its own link.
	flushTurn                             int  // The position in the current round of Flush.
	idle                                  []queuedMessage
	inFlightBytes                         int
	window                                float64
	intervalStart                         wire.Time
	intervalBytes                         int           // Acknowledged since intervalStart.
	lowestDelay                           time.Duration // Negative in the first interval of a burst.
	unmodelledDelay                       time.Duration // The smoothed Link.queueDelay of all links.
	congestedAt                           wire.Time
	completed                             *Assembly // The message being handled, if it came in fragments.
	assemblyBytes                         int
	repairDeficitUntil, probeDeficitUntil wire.Time
	gatherUntil                           wire.Time
	watchedFeedCount                      int
	isSendingBackground                   bool
	wasInteractive                        bool // The last fragment was of an interactive transfer.
}

// Init prepares t. All times passed to it are later than a minute, so that zero means "unset".
func (t *Transport) Init(handler Handler, now wire.Time) {
	t.handler, t.now, t.window, t.pumpAt, t.idleAt = handler, now, initialWindow, wire.Never, wire.Never
}

// SetTime advances the clock. It precedes the other calls of one event.
func (t *Transport) SetTime(now wire.Time) { t.now = now }

// GetDeadline returns the time at which RunTimers and Flush are due.
func (t *Transport) GetDeadline() wire.Time {
	return min(t.deadline, t.checkAt, t.pumpAt, t.idleAt, t.getAckDeadline())
}

// RunTimers retransmits, probes and grades what is due.
func (t *Transport) RunTimers() {
	if t.now >= t.deadline {
		t.retransmitDue()
	}
	if t.now >= t.checkAt {
		t.checkDueLinks()
	}
}

// Tick is called about once a second.
func (t *Transport) Tick() {
	t.checkLinks()
	// A peer with thousands of feeds would measure its processor.
	if t.uplink.updateLoad(t.now); t.uplink.rate == 0 && t.IsCongested() && t.getBudgetFactor() == 1 {
		t.MeasureUplink()
	}
	t.expireAllAssemblies(maxAssembliesPerLink)
	for _, l := range t.links {
		if l.proofs != nil && !l.proofs.expire(t.now) {
			l.proofs = nil
		}
	}
}

// AddLink registers a link that carries no packets yet. firstSequence is random, and
// envelopeBytes is what the handler adds to each packet of a relayed link.
func (t *Transport) AddLink(l *Link, firstSequence uint16, envelopeBytes uint8) {
	l.state, l.nextSequence, l.envelopeBytes = stateOpening, firstSequence, envelopeBytes
	l.roundTrip = cmp.Or(t.typicalRoundTrip, InitialRoundTrip)
	l.variation, l.minTimeout = l.roundTrip/8, t.getMinTimeout()
	t.links = append(t.links, l)
}

// OpenLink notes that l can carry packets. Until Link.MarkReady it accepts only hellos and acknowledgements.
func (t *Transport) OpenLink(l *Link) { l.heardAt = t.now }

// RemoveLink forgets l and what waits for it.
func (t *Transport) RemoveLink(l *Link) {
	l.state = stateClosed
	t.links = slices.DeleteFunc(t.links, func(other *Link) bool { return other == l })
	t.discardLink(l)
}

func (t *Transport) discardLink(l *Link) {
	for _, a := range l.assemblies {
		t.assemblyBytes -= a.size
		t.cancelStream(a)
	}
	l.assemblies, l.proofs = nil, nil
	t.discardAcks(l)
	for index := len(t.unacknowledged) - 1; index >= 0; index-- {
		if t.unacknowledged[index].link == l {
			t.release(index)
		}
	}
	t.bulk = slices.DeleteFunc(t.bulk, func(b *bulkTransfer) bool { return b.link == l })
}

// DiscardQueued drops all messages, which a pause has made obsolete. No link is blamed for the pause.
func (t *Transport) DiscardQueued() {
	for _, l := range t.links {
		t.discardLink(l)
		l.waitingSince, l.checkAt, l.timeoutCount, l.isSilent = 0, 0, 0, false
	}
	clear(t.queues[:])
	t.idle = nil
	t.updateDeadline()
}

// ForgetClocks drops the clock offsets, because this peer's clock may have stopped.
// Each link then accepts only hellos and acknowledgements until its offset has been measured again.
func (t *Transport) ForgetClocks() {
	for _, l := range t.links {
		l.hasClock, l.clock, l.clockStop = false, clockBounds{}, linkClockStop{}
	}
}

func (t *Transport) countReadyLinks() (count int) {
	for _, l := range t.links {
		if l.state == stateReady {
			count++
		}
	}
	return count
}

// Usage is what a Transport buffers.
type Usage struct{ InFlightBytes, AssemblyBytes, TransferCount int }

// GetUsage returns the current use of the buffers.
func (t *Transport) GetUsage() Usage { return Usage{t.inFlightBytes, t.assemblyBytes, len(t.bulk)} }
