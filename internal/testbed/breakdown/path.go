package breakdown

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// punctualRequestMargin is how long after the declared jitter a request may arrive and still count as sent at the due time.
const punctualRequestMargin = 100 * time.Millisecond

// earlyRequestWindow is how long before a publication a request counts as an attempt at that version.
const earlyRequestWindow = time.Second

// acquisition is how a tab first got the content of a version. Its timeline starts at the publication.
type acquisition struct {
	feed    wire.FeedID
	version uint64
	// timeline is shared by the copies of the log, of which the packets in flight keep several.
	*timeline
	// isInherited marks the entry of a predecessor, whose content the tab may have in its storage.
	isInherited bool
	// isOutOfOrder means that an earlier entry has a later version.
	isOutOfOrder bool
}

// findAcquisition returns the entry of version in log, or nil. hasLater reports that the search passed a later version of feed.
func findAcquisition(log []acquisition, feed wire.FeedID, version uint64) (found *acquisition, hasLater bool) {
	for index := len(log) - 1; index >= 0; index-- {
		switch entry := &log[index]; {
		case entry.feed != feed:
		case entry.version == version:
			return entry, hasLater
		case entry.version < version:
			if !entry.isOutOfOrder {
				return nil, hasLater
			}
		default:
			hasLater = true
		}
	}
	return nil, hasLater
}

// contentRequest is a neighbor's subscription or pull.
type contentRequest struct {
	feed       wire.FeedID
	receivedAt time.Duration
	link       uint32
	// phase is hopRepair or hopPull.
	phase int32
}

// Response is a provider's response with the content of one feed.
type Response struct {
	Feed    wire.FeedID
	Version uint64
	// IsScheduled is false if the source declares no due time.
	IsScheduled bool
	// Jitter is how late the feed may publish, and Latency and MaxLatency are the mean and the maximum one way.
	Jitter, Latency, MaxLatency time.Duration
	// PreviousRequestAt is when the feed's request before this one arrived at the provider.
	PublishedAt, PreviousRequestAt time.Duration
	// The tab called Host.Fetch at RequestedAt, its uplink could send the request by DequeuedAt, and the connection was open too at DepartedAt.
	RequestedAt, DequeuedAt, DepartedAt time.Duration
	// ArrivedAt and AnsweredAt are at the provider.
	ArrivedAt, AnsweredAt time.Duration
}

// traceFetch returns the timeline of r up to now, when it has arrived. A fetcher sends its request one latency
// early, so the wait ends when the request would have arrived over an open connection without a loss.
func (r *Response) traceFetch(now time.Duration) timeline {
	getTransit := func(elapsed time.Duration) time.Duration {
		if elapsed > r.MaxLatency {
			return r.Latency
		}
		return elapsed
	}
	t, transit := timeline{end: r.PublishedAt}, getTransit(r.ArrivedAt-r.DepartedAt)
	waitEnd, waitPhase := r.RequestedAt+transit, phaseDueTime
	if r.IsScheduled {
		if waitPhase = phaseFallback; r.PreviousRequestAt > r.PublishedAt-earlyRequestWindow {
			waitPhase = phaseRetry
		}
	}
	t.extend(phaseDueTime, min(waitEnd, r.PublishedAt+r.Jitter+punctualRequestMargin))
	t.extend(waitPhase, waitEnd)
	t.extend(phaseRequestUplink, r.DequeuedAt+transit)
	t.extend(phaseConnection, r.DepartedAt+transit)
	t.extend(phaseRequestLoss, r.ArrivedAt)
	t.extend(phaseProvider, r.AnsweredAt)
	t.extend(phaseResponse, r.AnsweredAt+getTransit(now-r.AnsweredAt))
	t.extend(phaseResponseLoss, now)
	return t
}

// Packet is the history of one packet. It travels beside the payload, and is immutable once it has left the uplink.
type Packet struct {
	firstAttempt
	// acquisitions and requests are the sender's logs as of sentAt.
	acquisitions []acquisition
	requests     []contentRequest
	// The sender called Host.Send at sentAt. The packet then left the link's congestion window, and the uplink's queue.
	sentAt, releasedAt, dequeuedAt time.Duration
	departedAt, arrivesAt          time.Duration
}

// firstAttempt is what the retransmissions of a packet have in common.
type firstAttempt struct {
	firstSentAt time.Duration
	// upstream has the packets whose messages this one passes on unverified.
	upstream []*Packet
	link     uint32
	sequence uint16
	// depth is the length of the longest chain of upstream packets.
	depth uint8
	// wasQueued means that the packet waited for the peer's window, if it waited at all.
	wasQueued bool
}

// tracePath returns the timeline of a version that p has delivered. isTraced is false if its sender's source is unknown.
func (p *Packet) tracePath(feed wire.FeedID, version uint64) (t timeline, isTraced bool) {
	for _, upstream := range p.upstream {
		if t, isTraced = upstream.tracePath(feed, version); isTraced {
			break
		}
	}
	if !isTraced {
		source, _ := findAcquisition(p.acquisitions, feed, version)
		if source == nil {
			return t, false
		}
		t = *source.timeline
	}
	t.hopCount++
	hop, waitPhase := t.getHopPhase(), hopTimer
	if p.wasQueued {
		waitPhase = hopSendWindow
	}
	if request := p.findRequest(feed, t.end); request != nil {
		t.extend(hop+int(request.phase), request.receivedAt)
		waitPhase = hopSendWindow
	}
	t.extend(hop+waitPhase, p.firstSentAt)
	t.extend(hop+hopRetransmission, p.sentAt)
	t.extend(hop+hopSendWindow, p.releasedAt)
	t.extend(hop+hopUplinkQueue, p.dequeuedAt)
	t.extend(hop+hopSending, p.departedAt)
	t.extend(hop+hopPropagation, p.arrivesAt)
	return t, true
}

// findRequest returns the receiver's last request for feed between after and the first attempt, or nil.
func (p *Packet) findRequest(feed wire.FeedID, after time.Duration) *contentRequest {
	if after >= p.firstSentAt {
		return nil
	}
	for index, request := range slices.Backward(p.requests) {
		if request.receivedAt <= after {
			break
		}
		if request.feed == feed && request.link == p.link && request.receivedAt <= p.firstSentAt {
			return &p.requests[index]
		}
	}
	return nil
}
