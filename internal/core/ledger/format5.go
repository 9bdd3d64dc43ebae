package ledger

import (
	"cmp"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// format5States maps the kinds of release 0.3.0: unsettled, new, same, older, failed, held, slow, and a failure of a stopped version.
var format5States = [...]state{stateOpen, stateFinding, stateAnswered, stateAnswered, stateFailed, stateHeld, stateSlow, stateFailed}

// DecodeFormat5 reads the ledger that release 0.3.0 stored at stamp. Its entries name no version, so an older or a held one gets a key of its own.
func (l *Ledger) DecodeFormat5(r *wire.Reader, stamp wire.Time) {
	const olderKind = 3
	*l = Ledger{version: Key(r.GetUint64())}
	r.GetDuration() // The plan's due time, which Query.HasNoPlan replaces.
	if l.window.decode(r, stamp); l.IsEmpty() {
		l.version = 0
		return
	}
	l.foundAt, l.removedAt, l.meanInterval = getPastTime(r, stamp), getPastTime(r, stamp), min(max(r.GetDuration(), 0), record.MaxContractDuration)
	l.recentCount, l.previousCount = r.GetCount(maxRecentCount), r.GetCount(maxRequestCount)
	l.sampleCount, l.requestCount, l.publishedAfter = r.GetCount(maxIntervalSamples), r.GetCount(maxRequestCount), l.foundAt
	for index := range l.requestCount {
		_, at, packed := r.GetUint32(), getPastTime(r, stamp), r.GetCount(int(maxRequestCost)<<stateBits)
		decoded := request{at: at, cost: min(requestCost+cost(packed>>stateBits), maxRequestCost), state: format5States[packed%len(format5States)]}
		switch {
		case decoded.state == stateHeld:
			decoded.version = l.version + Key(r.GetByte())
		case packed%len(format5States) == olderKind:
			decoded.version = l.version - 1
		case decoded.hasAnswer():
			decoded.version = l.version
		default:
			l.publishedAfter = min(l.publishedAfter, at)
		}
		l.requests[index] = decoded
	}
	// A watcher stored an estimate with the ids 1, 2 and so on. The same numbering for every ledger makes their union count each request once.
	slices.SortStableFunc(l.listRequests(), func(a, b request) int { return cmp.Compare(a.at, b.at) })
	for index := range l.listRequests() {
		l.requests[index].id = uint32(index + 1)
	}
	var hasHeartbeat, hasExtraRequests bool
	if r.GetFlags(&l.hasResumedRequest, &hasHeartbeat, &hasExtraRequests); hasHeartbeat {
		r.GetDuration()
	}
	if hasExtraRequests {
		l.extraRequestsPaidAt = stamp + min(r.GetDuration(), maxExtraRequestDelay)
	}
}
