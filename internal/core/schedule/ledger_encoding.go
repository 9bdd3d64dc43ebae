package schedule

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// encodedTaggedKind is the wire form of AnswerSame with a tag, which follows it.
	encodedTaggedKind = AnswerFailed + 1 + iota
	// encodedSlowKind is that of an entry with isSlow.
	encodedSlowKind
	// encodedFailedKind is that of an entry with hasFailed.
	encodedFailedKind
)

// Encode writes l with its times relative to stamp.
func (l *Ledger) Encode(w *wire.Writer, stamp wire.Time) {
	if l.window.encode(w, stamp); l.window.usedCount > 0 {
		l.encodeEntries(w, stamp)
		if w.PutFlags(l.hasResumedRequest, l.heartbeatAt != 0, l.extraRequestsPaidAt != 0); l.heartbeatAt != 0 {
			w.PutDuration(stamp - l.heartbeatAt)
		}
		if l.extraRequestsPaidAt != 0 {
			w.PutDuration(l.extraRequestsPaidAt - stamp)
		}
	}
}

func (l *Ledger) encodeEntries(w *wire.Writer, stamp wire.Time) {
	for _, duration := range [...]time.Duration{stamp - l.foundAt, stamp - l.removedAt, l.meanInterval} {
		w.PutDuration(duration)
	}
	w.PutRaw([]byte{byte(l.recentCount), byte(l.previousCount), byte(l.sampleCount), byte(l.entryCount)})
	for _, e := range l.entries[:l.entryCount] {
		w.PutUint32(e.id)
		w.PutDuration(stamp - e.at)
		if e.heldTag != 0 {
			e.kind = encodedTaggedKind
		} else if e.isSlow {
			e.kind = encodedSlowKind
		} else if e.hasFailed {
			e.kind = encodedFailedKind
		}
		if w.PutUvarint(uint64(e.cost-requestCost)<<3 | uint64(e.kind)); e.heldTag != 0 {
			w.PutByte(byte(e.heldTag))
		}
	}
}

// Decode reads what Encode wrote. stamp is the same instant on the reader's clock.
func (l *Ledger) Decode(r *wire.Reader, stamp wire.Time) {
	*l = Ledger{}
	if l.window.decode(r, stamp); l.window.usedCount > 0 {
		l.decodeEntries(r, stamp)
		var hasHeartbeat, hasExtraRequests bool
		if r.GetFlags(&l.hasResumedRequest, &hasHeartbeat, &hasExtraRequests); hasHeartbeat {
			l.heartbeatAt = getPastTime(r, stamp)
		}
		if hasExtraRequests {
			l.extraRequestsPaidAt = stamp + min(r.GetDuration(), maxExtraRequestDelay)
		}
	}
}

func (l *Ledger) decodeEntries(r *wire.Reader, stamp wire.Time) {
	l.foundAt, l.removedAt, l.meanInterval = getPastTime(r, stamp), getPastTime(r, stamp), min(max(r.GetDuration(), 0), record.MaxContractDuration)
	l.recentCount = r.GetCount(maxRecentCount)
	l.previousCount, l.sampleCount, l.entryCount = r.GetCount(maxEntryCount), r.GetCount(maxIntervalSamples), r.GetCount(maxEntryCount)
	for index := range l.entryCount {
		id, at, packed := r.GetUint32(), getPastTime(r, stamp), r.GetCount(int(MaxRequestsPerVersion*requestCost)<<3)
		l.entries[index] = entry{at: at, id: id, cost: requestCost + cost(packed>>3), kind: min(AnswerKind(packed&7), AnswerFailed)}
		if AnswerKind(packed&7) == encodedTaggedKind {
			l.entries[index].kind, l.entries[index].heldTag = AnswerSame, VersionTag(r.GetByte())
		} else if AnswerKind(packed&7) == encodedSlowKind {
			l.entries[index].kind, l.entries[index].isSlow = unsettled, true
		} else if AnswerKind(packed&7) == encodedFailedKind {
			l.entries[index].kind, l.entries[index].hasFailed = AnswerSame, true
		}
	}
}
