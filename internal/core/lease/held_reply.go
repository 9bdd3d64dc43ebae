package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// minHeartbeatGap is the silence that a long poll may have before its heartbeats have shown a longer one.
const minHeartbeatGap = 2 * time.Second

// heartbeats is what the replies to long polls have shown of the connection.
type heartbeats struct {
	// heardAt is when the last reply arrived, and stallEndedAt the last one after too long a silence.
	heardAt, stallEndedAt wire.Time
	// heartbeatGap is the usual silence before an unchanged reply, and lastGap the last one. Both are zero before the first.
	heartbeatGap, lastGap time.Duration
	// mayHaveBacklog means that the last reply had a new version and was not held, so the provider may be sending missed versions in order.
	mayHaveBacklog bool
}

// NeedsCurrentVersion reports whether the next request must not name the known version, because its reply could be outdated too.
func (e *Evidence) NeedsCurrentVersion(now wire.Time) bool {
	return e.mayHaveBacklog && now-e.LeaseAt > FreshnessBound/2
}

// isAnsweredAtOnce reports whether the reply to a long poll took no longer than one that is not held.
func (e *Evidence) isAnsweredAtOnce(o *Observation) bool {
	return o.ReceivedAt-o.ValidationTime-o.SentAt <= e.roundTrip*3/2+resolution/4
}

// observeHeldReply returns a time until which fetched, a reply to a long poll, was current or did not exist yet.
func (e *Evidence) observeHeldReply(contract *record.Contract, known, fetched *record.Record, o *Observation) wire.Time {
	receivedAt := o.ReceivedAt - o.ValidationTime
	silence := receivedAt - max(o.SentAt, e.heardAt)
	isUnchanged := known != nil && known.Hash == fetched.Hash && (contract.IsUnversioned || known.Version == fetched.Version)
	isHeartbeatMissing := (isUnchanged || e.heartbeatGap != 0) && silence > max(e.heartbeatGap, minHeartbeatGap)+resolution
	isOverdue := !isUnchanged && e.heartbeatGap == 0 && contract.MaxInterval != 0 && receivedAt > e.publishedBefore+contract.MaxInterval+contract.Jitter+resolution
	if e.heardAt = receivedAt; isHeartbeatMissing || isOverdue {
		e.stallEndedAt = receivedAt
	}
	if isUnchanged && silence > resolution/4 {
		if e.heartbeatGap == 0 || (silence-e.lastGap).Abs() < resolution/2 {
			e.heartbeatGap = silence
		}
		e.lastGap = silence
	}
	// On a working connection the reply took no longer than a whole request, or than the retransmission of a segment.
	sentAt := receivedAt - max(e.roundTrip, time.Second)
	// The replies that a stalled connection has buffered arrive together.
	if receivedAt-e.stallEndedAt < resolution {
		sentAt = min(sentAt, e.CheckedAt)
	}
	// Without times or frequent heartbeats, a late publication and a delayed reply look the same.
	// The version was published after the last check, and lasts for the shortest interval.
	if max(fetched.AsOf, fetched.PublishedAt) == 0 && !isUnchanged && (e.heartbeatGap == 0 || silence > minHeartbeatGap+resolution) {
		sentAt = min(sentAt, e.CheckedAt+max(getMinInterval(contract, e.maxDelay)-e.getAdvance(), 0))
	}
	sentAt, e.mayHaveBacklog = max(o.SentAt, sentAt), !isUnchanged && e.isAnsweredAtOnce(o)
	switch {
	case fetched.AsOf != 0 || known == nil || e.confirmedAt == 0:
	case fetched.IsPublishedAfter(known):
		// The reply shows only that the version was current when it was published.
		sentAt = min(sentAt, e.publishedBefore+toDuration(fetched.PublishedAt-known.PublishedAt))
	case e.mayHaveBacklog:
		sentAt = min(sentAt, e.CheckedAt)
	}
	return sentAt
}
