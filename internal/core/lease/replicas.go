package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// lagMemory is how long an endpoint counts as having lagging replicas after one was seen.
	lagMemory = 10 * time.Minute
	// verifyingAnswerCount answers without a sign of lag verify an endpoint. If 1 in 50 of its answers
	// reveals lag, the probability of such a run is under 1%. See journal/leases.md.
	verifyingAnswerCount = 256
	// minAnswerSpacing exceeds the difference between two peers' times for one answer, so that it counts once.
	minAnswerSpacing = 50 * time.Millisecond
	// lagAgingPerHop keeps the errors of link offsets from renewing a report of lag that circles the mesh.
	lagAgingPerHop = time.Second
)

// Replicas is what all feeds of one endpoint have shown of its replicas. Peers gossip it. Its zero value has no evidence.
//
// No single answer without a time shows that it is current: only the next publish time can refute it, when its lease has
// already been used. So an endpoint is presumed to lag until a long run of answers has given no sign of that.
type Replicas struct {
	// lagSeenAt is when some feed last met a lagging replica that reports no time, or zero.
	lagSeenAt wire.Time
	// answerCount distinct answers were generated after that lag was forgotten, and until countedAt.
	answerCount int
	countedAt   wire.Time
}

// isRefutable reports whether the next publish time is what would expose a lagging answer with fetched.
func isRefutable(contract *record.Contract, fetched *record.Record) bool {
	return contract.Timing == record.TimingNone && fetched.PublishedAt != 0 && fetched.AsOf == 0
}

func isRecentLag(seenAt, now wire.Time) bool { return seenAt != 0 && now-seenAt < lagMemory }

// HasLag reports whether a lagging replica has been seen recently.
func (r *Replicas) HasLag(now wire.Time) bool { return isRecentLag(r.lagSeenAt, now) }

// IsVerified reports whether enough answers have given no sign of lag.
func (r *Replicas) IsVerified() bool { return r.answerCount >= verifyingAnswerCount }

// IsEmpty reports whether r has nothing to tell another peer.
func (r *Replicas) IsEmpty(now wire.Time) bool { return r.answerCount == 0 && !r.HasLag(now) }

// AddLag notes that a lagging replica was seen at seenAt, which may be zero.
func (r *Replicas) AddLag(seenAt, now wire.Time) {
	if r.lagSeenAt = max(r.lagSeenAt, min(seenAt, now)); r.HasLag(now) {
		r.answerCount = 0
	}
}

// AddAnswer counts an accepted answer that was generated at checkedAt or later.
func (r *Replicas) AddAnswer(contract *record.Contract, fetched *record.Record, checkedAt, now wire.Time) {
	if isRefutable(contract, fetched) && checkedAt > r.countedAt+minAnswerSpacing {
		r.raiseCount(r.answerCount+1, checkedAt, now)
	}
}

func (r *Replicas) raiseCount(count int, countedAt, now wire.Time) {
	if count = min(count, verifyingAnswerCount); count > r.answerCount && !r.HasLag(now) {
		r.answerCount, r.countedAt = count, min(countedAt, now)
	}
}

// Merge takes in a neighbor's evidence. Their counts may include the same answers, so the higher one replaces the other.
func (r *Replicas) Merge(other Replicas, now wire.Time) {
	if other.lagSeenAt != 0 {
		r.AddLag(min(other.lagSeenAt, now)-lagAgingPerHop, now)
	}
	r.raiseCount(other.answerCount, other.countedAt, now)
}

// Encode writes r with its time relative to now. It requires that r is not empty.
func (r *Replicas) Encode(w *wire.Writer, now wire.Time) {
	if w.PutUvarint(uint64(r.answerCount)); r.answerCount == 0 {
		w.PutDuration(now - r.lagSeenAt)
	} else {
		w.PutDuration(now - r.countedAt)
	}
}

// DecodeReplicas reads what Replicas.Encode wrote. stamp is the same instant in the reader's clock.
func DecodeReplicas(r *wire.Reader, stamp wire.Time) Replicas {
	count, at := r.GetCount(verifyingAnswerCount), stamp-r.GetDuration()
	if count == 0 {
		return Replicas{lagSeenAt: at}
	}
	return Replicas{answerCount: count, countedAt: at}
}
