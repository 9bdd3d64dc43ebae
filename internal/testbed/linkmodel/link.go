package linkmodel

import (
	"math/rand/v2"
	"time"
)

// Costs of a WebRTC data channel, in bytes.
const (
	PacketOverheadBytes  = 78
	AcknowledgementBytes = 78
	DescriptionBytes     = 150
	// HandshakeBytes is what each side sends for ICE, DTLS and SCTP. It is an estimate.
	HandshakeBytes = 2500
	// STUNRequestBytes is a binding request without attributes, with its UDP and IPv4 headers.
	STUNRequestBytes = 48
)

// Times of a WebRTC connection.
const (
	// DescriptionDelay is the time to create an offer or an answer with host candidates.
	// The server-reflexive candidate takes a round trip to a STUN server more.
	DescriptionDelay = 10 * time.Millisecond
	// FailureTimeout is when a connection that never opens, or that a partition cuts, fails.
	FailureTimeout = 30 * time.Second
	// HandshakeFlightCount is the number of one-way trips from the applied answer to the open channel.
	HandshakeFlightCount = 7
)

const (
	// initialWindowBytes reproduces the measured 3 round trips for 16 KB and 5 for 64 KB.
	initialWindowBytes = 4380
	maxWindowBytes     = 1 << 22
	// idleTimeout is the time with no packet after which the window is initialWindowBytes again.
	idleTimeout = time.Second
	// acknowledgementDelay is how long a receiver waits for a second packet to acknowledge.
	acknowledgementDelay = 200 * time.Millisecond
)

// Link is one side of a data channel. Its zero value is a new link.
//
// The congestion window admits windowBytes per round trip. It doubles after
// a round that filled it, and halves after a round with a loss.
type Link struct {
	roundEnd                time.Duration
	windowBytes, roundBytes uint32
	// acknowledgedAt is when the pending acknowledgement was charged, in wrapping milliseconds.
	acknowledgedAt uint32

	hasPendingAcknowledgement, hasRoundLoss, isInLossBurst bool
}

// Admit takes a packet of payloadBytes at now. It returns when the congestion window
// releases the packet to the uplink, and whether the network then loses it.
func (l *Link) Admit(now time.Duration, payloadBytes int, uplink *Uplink, path *Path, random *rand.PCG) (releaseAt time.Duration, isLost bool) {
	wireBytes, roundTrip := uint32(payloadBytes+PacketOverheadBytes), path.GetRoundTrip()
	if isFull := l.roundBytes+wireBytes > l.windowBytes; isFull || now >= l.roundEnd {
		switch {
		case now >= l.roundEnd+idleTimeout:
			l.windowBytes = 0
		case l.hasRoundLoss:
			l.windowBytes /= 2
		case isFull:
			l.windowBytes *= 2
		}
		l.windowBytes = min(max(l.windowBytes, initialWindowBytes), maxWindowBytes)
		l.roundBytes, l.hasRoundLoss = 0, false
		releaseAt = max(now, l.roundEnd)
		l.roundEnd = max(releaseAt, uplink.busyUntil) + roundTrip
	} else if roundStart := l.roundEnd - roundTrip; roundStart > max(now, uplink.busyUntil) {
		releaseAt = roundStart
	} else {
		releaseAt = now
	}
	l.roundBytes += wireBytes
	isLost = l.drawLoss(path, random)
	l.hasRoundLoss = l.hasRoundLoss || isLost
	return releaseAt, isLost
}

// drawLoss is a two-state Markov chain whose stationary loss rate is path.Loss. Its
// mean run of losses is path.LossBurst, or that of independent losses if that is longer.
func (l *Link) drawLoss(path *Path, random *rand.PCG) bool {
	probability := path.Loss
	if continuation := 1 - 1/path.LossBurst; continuation > path.Loss {
		probability = continuation
		if !l.isInLossBurst {
			probability = path.Loss * (1 - continuation) / (1 - path.Loss)
		}
	}
	l.isInLossBurst = drawUniform(random) < probability
	return l.isInLossBurst || path.IsCut
}

// Acknowledge charges the receiver's uplink for a packet that arrives at now. One
// acknowledgement covers two packets that arrive within acknowledgementDelay.
func (l *Link) Acknowledge(now time.Duration, uplink *Uplink) {
	milliseconds := uint32(now / time.Millisecond)
	if l.hasPendingAcknowledgement && milliseconds-l.acknowledgedAt < uint32(acknowledgementDelay/time.Millisecond) {
		l.hasPendingAcknowledgement = false
		return
	}
	l.hasPendingAcknowledgement, l.acknowledgedAt = true, milliseconds
	if uplink.GetQueueDelay(now) < MaxQueueDelay {
		uplink.Enqueue(now, AcknowledgementBytes)
	}
}
