package ledger

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxSetBytes bounds the encoding of maxRequestCount requests.
	maxSetBytes = maxRequestCount * 12
	// unlistedSpan is how long before a Set's first request an unanswered one that its fetcher had not heard of is taken to be for its version.
	unlistedSpan = 5 * time.Second
)

// Set is the requests that count toward one version, without the balance. It travels down the feed's tree with each update, so it
// outlasts every ledger, and follows a batched feed to another group. It stays encoded, because few watchers read it. The zero value is empty.
type Set struct {
	// encoded has the times relative to stamp.
	encoded        string
	stamp          wire.Time
	hasMergedSides bool
}

// BuildSet returns the requests that count toward the current version at now. Its encoding is shortest for stamp.
func (l *Ledger) BuildSet(now, stamp wire.Time) Set {
	w := wire.Writer{Bytes: make([]byte, 0, 64)}
	for _, r := range l.listRequests() {
		if l.version != 0 && l.isCountedToward(l.version, &r) && now-r.at < requestLifetime {
			r.encode(&w, stamp, l.version)
		}
	}
	return Set{string(w.Bytes), stamp, l.hasMergedSides}
}

// IsEmpty reports whether s has no request.
func (s Set) IsEmpty() bool { return s.encoded == "" }

// Count returns the number of requests in s.
func (s Set) Count() (count int) {
	for r := (wire.Reader{Bytes: []byte(s.encoded)}); len(r.Bytes) > 0 && count < maxRequestCount; count++ {
		decodeRequest(&r, 0, 0)
	}
	return count
}

// Encode writes s with its times relative to stamp.
func (s Set) Encode(w *wire.Writer, stamp wire.Time) {
	offset, header := stamp-s.stamp, uint64(len(s.encoded))<<2
	if s.hasMergedSides {
		header |= 2
	}
	if s.IsEmpty() || offset.Milliseconds() == 0 {
		w.PutUvarint(header)
	} else {
		w.PutUvarint(header | 1)
		w.PutDuration(offset)
	}
	w.Bytes = append(w.Bytes, s.encoded...)
}

// DecodeSet reads what Set.Encode wrote. stamp is the same instant on the reader's clock.
func DecodeSet(r *wire.Reader, stamp wire.Time) Set {
	header := r.GetCount(maxSetBytes<<2 | 3)
	if header&1 != 0 {
		stamp -= r.GetDuration()
	}
	if header < 4 {
		return Set{}
	}
	return Set{string(r.GetRaw(header >> 2)), stamp, header&2 != 0}
}

// BuildLedger returns the ledger of a peer that knows only s, which is about version. It is empty if s is.
func (s Set) BuildLedger(version Key, now wire.Time) (l Ledger) {
	var listed Ledger
	firstAt, foundAt := wire.Never, wire.Never
	for r := (wire.Reader{Bytes: []byte(s.encoded)}); len(r.Bytes) > 0 && listed.requestCount < maxRequestCount; {
		decoded := decodeRequest(&r, s.stamp, version)
		if decoded.at = min(decoded.at, now); r.HasFailed || version == 0 || now-decoded.at >= requestLifetime || (decoded.hasAnswer() && decoded.version != version) {
			continue
		}
		if firstAt = min(firstAt, decoded.at); decoded.hasAnswer() {
			foundAt = min(foundAt, decoded.at)
		}
		listed.requests[listed.requestCount] = decoded
		listed.requestCount++
	}
	if listed.requestCount == 0 {
		return l
	}
	if foundAt == wire.Never {
		foundAt = firstAt
	}
	l.Follow(version, foundAt, firstAt-unlistedSpan)
	l.MergeRequests(&listed, now)
	// The pause that ends the version must not become the mean interval.
	l.recentCount, l.sampleCount, l.hasMergedSides = max(l.recentCount-1, 0), maxIntervalSamples, s.hasMergedSides
	return l
}

// KeyedSet is a Set that travels without a record, as a watcher's from an earlier run does. The zero value is empty.
type KeyedSet struct {
	Set
	Version Key
}

// BuildKeyedSet is BuildSet with the current version.
func (l *Ledger) BuildKeyedSet(now wire.Time) KeyedSet {
	return KeyedSet{l.BuildSet(now, now), l.version}
}

// Encode writes s with its times relative to stamp.
func (s KeyedSet) Encode(w *wire.Writer, stamp wire.Time) {
	if s.Set.Encode(w, stamp); !s.IsEmpty() {
		w.PutUvarint(uint64(s.Version))
	}
}

// DecodeKeyedSet reads what KeyedSet.Encode wrote. stamp is the same instant on the reader's clock.
func DecodeKeyedSet(r *wire.Reader, stamp wire.Time) (s KeyedSet) {
	if s.Set = DecodeSet(r, stamp); !s.IsEmpty() {
		s.Version = Key(r.GetUvarint())
	}
	return s
}

// AddKeyedSet is MergeLatest for s. It reports whether the count of the current version has gained a request.
func (l *Ledger) AddKeyedSet(s KeyedSet, now wire.Time) bool {
	before, other := *l, s.BuildLedger(s.Version, now)
	l.MergeLatest(&other, now)
	return l.HasRequestBesides(&before)
}

// FollowSet makes the version of s the current one, and adds the requests of s. The provider last served that version at checkedAt.
func (l *Ledger) FollowSet(s KeyedSet, checkedAt, now wire.Time) {
	other, isNew := s.BuildLedger(s.Version, now), s.Version != l.version
	if other.IsEmpty() {
		l.Follow(s.Version, checkedAt, checkedAt-unlistedSpan)
		return
	}
	l.Follow(other.version, other.foundAt, other.publishedAfter)
	if l.MergeRequests(&other, now); isNew {
		l.recentCount = other.recentCount
	}
}
