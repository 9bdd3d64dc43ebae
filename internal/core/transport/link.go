package transport

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

type linkState uint8

const (
	stateClosed linkState = iota
	stateOpening
	stateReady
)

// Health grades how long a neighbor has left packets unacknowledged while other links worked.
type Health uint8

// The grades, from best to worst.
const (
	HealthGood Health = iota
	// HealthSuspect links should be used only where no other link makes progress.
	HealthSuspect
	// HealthUnresponsive links should not be used. They time out unless they recover.
	HealthUnresponsive
)

// Link is the transport state of one connection.
type Link struct {
	// Owner is the handler's own value for the link.
	Owner any

	state                  linkState
	hasClock, isUnverified bool
	envelopeBytes          uint8
	// isRemoteLoaded means that the neighbor has asked for packets whose acknowledgements may wait.
	isRemoteLoaded   bool
	deferredAckCount uint8
	nextSequence     uint16
	// newestSequence and received are the window that removes duplicates.
	newestSequence uint16
	received       uint64
	linkHealth

	roundTrip, variation time.Duration
	// minTimeout is the least retry timeout.
	minTimeout       time.Duration
	sampledSentAt    wire.Time // When the packet of the last sample was sent.
	clock            clockBounds
	clockStop        linkClockStop
	clockUncertainty time.Duration
	clockOffset      uint32 // Includes clockUncertainty.

	// lossRate is the recent fraction of attempts that were not acknowledged.
	lossRate float32
	// remoteDelay is the uplink delay in the neighbor's last acknowledgement.
	remoteDelay time.Duration
	// inFlightBytes is the link's part of Transport.inFlightBytes, and queueDelay the last wait in the link's own send buffer.
	inFlightBytes int
	queueDelay    time.Duration

	burst        burstSample
	updateSentAt wire.Time

	bulkAckedAt              wire.Time
	bulkFeed                 wire.FeedID // The feed of the last update sent as fragments.
	bulkInFlight, bulkWindow uint16
	assemblies               []*Assembly

	// proofs is nil unless the link has lately carried one.
	proofs *linkProofs
}

// MarkReady lets l carry all messages, and starts its failure detection.
func (l *Link) MarkReady() { l.state = stateReady }

// RemoveEnvelope notes that the handler no longer adds bytes to the packets of l.
func (l *Link) RemoveEnvelope() { l.envelopeBytes = 0 }

// RequireVerification makes l time out as soon as it is unresponsive, unless it first acknowledges a new message.
// After a long pause, what the neighbor sent before it closed the link may still be in the driver's buffer.
func (l *Link) RequireVerification() { l.isUnverified = true }

// IsUnverified reports whether l has acknowledged no message since RequireVerification.
func (l *Link) IsUnverified() bool { return l.isUnverified }

// GetHealth returns the link's grade.
func (l *Link) GetHealth() Health { return l.health }

// IsSilent reports whether l has missed two timeouts since its last acknowledgement, whoever is to blame.
func (l *Link) IsSilent() bool { return l.isSilent }

// IsOverdue reports whether l has been silent for long enough to be unresponsive, whoever is to blame.
func (l *Link) IsOverdue(now wire.Time) bool {
	return l.isSilent && now-l.waitingSince >= l.getUnresponsiveTimeout()
}

// IsSlow reports whether l answers much later than the other links.
func (l *Link) IsSlow() bool { return l.isSlow }

// GetWaitStart returns when the first packet since the last acknowledgement left, or zero if none has.
func (l *Link) GetWaitStart() wire.Time { return l.waitingSince }

// GetHeardTime returns when the last packet arrived.
func (l *Link) GetHeardTime() wire.Time { return l.heardAt }

// GetAckTime returns when the last acknowledgement arrived.
func (l *Link) GetAckTime() wire.Time { return l.ackedAt }

// GetRoundTrip returns the smoothed round trip.
func (l *Link) GetRoundTrip() time.Duration { return l.roundTrip }

// GetInFlightBytes returns the link's part of the window.
func (l *Link) GetInFlightBytes() int { return l.inFlightBytes }

// HasClock reports whether the round trip and the clock offset have been measured.
func (l *Link) HasClock() bool { return l.hasClock }

// GetClockOffset returns the neighbor's clock minus this peer's, in wrapping milliseconds.
// A time converted with it errs early by up to GetClockUncertainty, and not late.
func (l *Link) GetClockOffset() uint32 { return l.clockOffset }

// GetClockUncertainty returns what must be added to a converted time to make it unbiased.
// It is zero unless the link is slower than the typical one of either end.
func (l *Link) GetClockUncertainty() time.Duration { return l.clockUncertainty }
