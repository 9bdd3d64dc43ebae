package ledger

import (
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A connection can receive many versions a second, so the Ledger of a streamed group lists no requests. It has only their balance.

// splitRunCount requests per feed are what a connection must be able to lose on a side of a split before it is opened, so that its cost is not mostly that of opening.
const splitRunCount = 2

// StreamQuery describes the next requests of a streamed group.
type StreamQuery struct {
	Now   wire.Time
	Share float64
	// FeedCount is the number of feeds that the connection will have. NewFeedCount of them have had no version.
	FeedCount, NewFeedCount int
	// RequestCount is the number of requests that opening or extending it takes, with the current versions. It is zero for keeping it open.
	RequestCount int
	// OverdueCount is the number of versions that the feeds should have had since their last known ones.
	OverdueCount int
}

// ChargeStream counts requestCount requests of a connection, which have brought updateCount updates.
func (l *Ledger) ChargeStream(at wire.Time, share float64, requestCount, updateCount int) {
	l.start(at)
	l.window.add(at, bucket{spending: limitCost(int64(requestCount) * int64(computeCost(share))), earnedCredit: cost(min(max(updateCount, 0), maxUpdateCount)) * creditPerUpdate})
}

// AdmitStream is Admit for a streamed group. A refusal holds for a moment only, because overdue versions add to the allowance.
//
// With a share of about 0.7 or more each version pays for itself, and only new connections can overdraw: by 8 for a new feed, and for
// any other by the credit of its overdue versions. With a lower share each version is a loss, so the connection is open part of the time.
func (l *Ledger) AdmitStream(q StreamQuery) Decision {
	if ComputeVersionLimit(q.Share) < 1 {
		return Decision{wire.Never, ReasonNoShare}
	}
	limit, overdueCredit := limitCost(int64(q.FeedCount)*int64(MaxRequestsPerVersion*requestCost)), limitCost(int64(q.OverdueCount)*int64(creditPerUpdate))
	allowance, price := limit, limitCost(int64(q.RequestCount)*int64(computeCost(q.Share)))
	if !l.window.hasStart(q.Now) {
		allowance = limitCost(int64(q.NewFeedCount) * int64(MaxRequestsPerVersion*requestCost))
	}
	switch {
	case IsPaidByUpdate(q.Share) && overdueCredit >= price:
		// If the overdue versions do not exist, the limits of the current ones bound the loss.
		return Decision{At: q.Now}
	case IsPaidByUpdate(q.Share):
		allowance = min(allowance+overdueCredit, limit)
	case q.RequestCount == 0:
		allowance /= 2
	case !l.IsEmpty():
		allowance, price = allowance/2+overdueCredit, price+cost(q.FeedCount)*splitRunCount*requestCost
	}
	if l.window.getBalance(q.Now, 0)+allowance < price {
		return Decision{q.Now + searchStep, ReasonBalance}
	}
	return Decision{At: q.Now}
}

// HasStreamSurplus reports whether the updates so far have paid for requestCount further requests.
func (l *Ledger) HasStreamSurplus(now wire.Time, share float64, requestCount int) bool {
	return l.window.getBalance(now, 0) >= limitCost(int64(requestCount)*int64(computeCost(share)))
}

// EncodeBalance writes what MergeBalance needs.
func (l *Ledger) EncodeBalance(w *wire.Writer, stamp wire.Time) { l.window.encode(w, stamp) }

// DecodeBalance reads what EncodeBalance wrote.
func (l *Ledger) DecodeBalance(r *wire.Reader, stamp wire.Time) { l.window.decode(r, stamp) }

// MergeBalance takes in the balance of a connection's holder. Only holders count, one after the other, so each minute gets the higher of the two credits and spendings.
func (l *Ledger) MergeBalance(other *Ledger, now wire.Time) {
	if other.IsEmpty() {
		return
	}
	l.start(other.window.newestAt)
	own, received := &l.window, other.window
	own.advance(now)
	received.advance(now)
	// Converted times drift, so the minutes are the holder's. One of two has already started the next if they differ by about a minute.
	switch lead := own.newestAt - received.newestAt; {
	case lead > bucketLength/2:
		received.advance(received.newestAt + bucketLength)
	case lead < -bucketLength/2:
		own.advance(own.newestAt + bucketLength)
	}
	own.newestAt = received.newestAt
	for index, b := range received.buckets {
		own.buckets[index] = bucket{earnedCredit: max(own.buckets[index].earnedCredit, b.earnedCredit), spending: max(own.buckets[index].spending, b.spending)}
	}
	own.usedCount, own.isStartRemoved = max(own.usedCount, received.usedCount), own.isStartRemoved || received.isStartRemoved
}
