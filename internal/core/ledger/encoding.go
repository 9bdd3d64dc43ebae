package ledger

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A request's state, the flag of a version other than the current one, and its cost share one number: a byte at the usual cost.
// In a request of stateSlow, that flag means hasTimedOut.
const (
	stateBits        = 3
	otherVersionFlag = 1 << stateBits
	costShift        = stateBits + 1
	maxRequestCost   = MaxRequestsPerVersion * requestCost
)

// encode writes r with its time relative to stamp, and its version relative to current.
func (r *request) encode(w *wire.Writer, stamp wire.Time, current Key) {
	w.PutUint32(r.id)
	w.PutDuration(stamp - r.at)
	packed, hasOtherVersion := uint64(r.state), r.hasAnswer() && r.version != current
	if hasOtherVersion || (r.state == stateSlow && r.hasTimedOut) {
		packed |= otherVersionFlag
	}
	if r.cost == 0 {
		packed |= 1 << costShift
	} else if r.cost > requestCost {
		packed |= uint64(r.cost-requestCost+1) << costShift
	}
	if w.PutUvarint(packed); hasOtherVersion {
		w.PutVarint(int64(r.version - current))
	}
}

// decodeRequest reads what request.encode wrote.
func decodeRequest(source *wire.Reader, stamp wire.Time, current Key) request {
	r := request{id: source.GetUint32(), at: stamp - source.GetDuration(), cost: requestCost}
	packed := source.GetCount(int(maxRequestCost-requestCost+2)<<costShift - 1)
	if r.state = state(packed % otherVersionFlag); r.hasAnswer() {
		r.version = current
	}
	if hasFlag := packed&otherVersionFlag != 0; hasFlag && r.hasAnswer() {
		r.version += Key(source.GetVarint())
	} else {
		r.hasTimedOut = hasFlag && r.state == stateSlow
	}
	if code := cost(packed >> costShift); code == 1 {
		r.cost = 0
	} else if code > 1 {
		r.cost += code - 1
	}
	return r
}

// Encode writes l with its times relative to stamp. Messages and storage have the same format.
func (l *Ledger) Encode(w *wire.Writer, stamp wire.Time) {
	if l.window.encode(w, stamp); !l.IsEmpty() {
		l.encodeRequests(w, stamp)
	}
}

// Decode reads what Encode wrote. stamp is the same instant on the reader's clock.
func (l *Ledger) Decode(r *wire.Reader, stamp wire.Time) {
	*l = Ledger{}
	if l.window.decode(r, stamp); !l.IsEmpty() {
		l.decodeRequests(r, stamp)
	}
}

// EncodeItem is Encode without the balance, for a feed whose group has it.
func (l *Ledger) EncodeItem(w *wire.Writer, stamp wire.Time) {
	if w.PutFlags(!l.IsEmpty()); !l.IsEmpty() {
		l.encodeRequests(w, stamp)
	}
}

// DecodeItem reads what EncodeItem wrote.
func (l *Ledger) DecodeItem(r *wire.Reader, stamp wire.Time) {
	if *l = (Ledger{}); r.GetByte() != 0 {
		l.window.advance(stamp)
		l.decodeRequests(r, stamp)
	}
}

func (l *Ledger) encodeRequests(w *wire.Writer, stamp wire.Time) {
	w.PutFlags(l.hasResumedRequest, l.hasMergedSides, l.lacksHistory, l.extraRequestsPaidAt != 0, l.splitAt != 0)
	w.PutRaw([]byte{l.previousTag, byte(l.recentCount), byte(l.previousCount), byte(l.sampleCount), byte(l.requestCount)})
	for _, duration := range [...]time.Duration{stamp - l.foundAt, l.foundAt - l.publishedAfter, stamp - l.removedAt, l.meanInterval} {
		w.PutDuration(duration)
	}
	w.PutUvarint(uint64(l.version))
	for _, r := range l.listRequests() {
		r.encode(w, stamp, l.version)
	}
	if l.extraRequestsPaidAt != 0 {
		w.PutDuration(l.extraRequestsPaidAt - stamp)
	}
	if l.splitAt != 0 {
		w.PutDuration(stamp - l.splitAt)
	}
}

func (l *Ledger) decodeRequests(r *wire.Reader, stamp wire.Time) {
	var hasExtraRequests, hasSplit bool
	r.GetFlags(&l.hasResumedRequest, &l.hasMergedSides, &l.lacksHistory, &hasExtraRequests, &hasSplit)
	l.previousTag, l.recentCount, l.previousCount = r.GetByte(), r.GetCount(maxRecentCount), r.GetCount(maxRequestCount)
	l.sampleCount, l.requestCount = r.GetCount(maxIntervalSamples), r.GetCount(maxRequestCount)
	l.foundAt = getPastTime(r, stamp)
	l.publishedAfter, l.removedAt = getPastTime(r, l.foundAt), getPastTime(r, stamp)
	l.meanInterval, l.version = min(max(r.GetDuration(), 0), record.MaxContractDuration), Key(r.GetUvarint())
	for index := range l.requestCount {
		l.requests[index] = decodeRequest(r, stamp, l.version)
		l.requests[index].at = min(l.requests[index].at, stamp)
	}
	if hasExtraRequests {
		l.extraRequestsPaidAt = stamp + min(r.GetDuration(), maxExtraRequestDelay)
	}
	if hasSplit {
		l.splitAt = getPastTime(r, stamp)
	}
}
