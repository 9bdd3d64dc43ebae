package store

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A holder cannot tell a real feed or content from an invented one. So no version gives way to another within its retention, and a
// full store refuses instead, which leaves the new one unsaved. Only an idle history gives way: one that has had no version for that long.
//
// The limits apply only to admission. The peers of a browser share one storage, so a restore can exceed them, and the store is then full.
//
// The last part of the capacity is kept for feeds that change, which a feed shows with its second version.
const (
	// MaxContentCount bounds the contents of one version, MaxVersionCount the contents of one feed, and MaxBytes the entries of all feeds.
	MaxContentCount = 16
	MaxVersionCount = 8192
	MaxBytes        = 96 << 20
	// Idle histories give way from MaxIdleFeedCount histories on. MaxFeedCount bounds all.
	MaxIdleFeedCount = 8192
	MaxFeedCount     = 12288
	// A first version is refused beyond firstVersionFeedCount histories or firstVersionBytes.
	firstVersionFeedCount = 11264
	firstVersionBytes     = 90 << 20
	// A history of over largeHistoryBytes grows only while the store has under sharedBytes. So does an idle one.
	largeHistoryBytes = 6 << 20
	sharedBytes       = 84 << 20
)

// usage is what the limits need to know of a history.
type usage struct {
	// newestAt is the highest StoredAt so far. usedAt is that, or the last time of MarkUsed if it is later.
	newestAt, usedAt wire.Time
	// refused is the first version that the empty history has refused, or zero.
	refused ID
}

func (u *usage) recordVersion(v *Version) {
	u.newestAt, u.usedAt = max(u.newestAt, v.StoredAt), max(u.usedAt, v.StoredAt)
}

// MarkUsed makes h the last idle history to give way, because its feed is watched.
func (h *History) MarkUsed(now wire.Time) { h.usedAt = now }

// IsIdle reports whether h has had no version within the retention.
func (h *History) IsIdle(now wire.Time) bool { return now-h.newestAt >= h.store.retention }

// IsVersionFull reports whether h has MaxContentCount contents of id's version.
func (h *History) IsVersionFull(id ID) bool {
	id[digestIndex] = 0
	first, _ := h.search(id)
	last := first + MaxContentCount - 1
	return last < len(h.versions) && h.versions[last].ID.CompareVersion(id) == 0
}

// admit makes room for v, which h lacks, and reports whether the store has enough. It removes nothing from h.
func (h *History) admit(v *Version, now wire.Time) bool {
	if !h.IsVersionFull(v.ID) && h.store.admitSize(h, len(v.Record.Encoded)+h.entryOverhead, now-v.StoredAt, h.refused != (ID{}) && h.refused != v.ID, now) {
		return true
	}
	h.refused = cmp.Or(h.refused, v.ID)
	return false
}

// MakeRoom reports whether h, which may be nil, would admit any record from another holder's history, of which isIdle is IsIdle.
// A peer asks for no copy otherwise, because it would be sent again and again.
func (s *Store) MakeRoom(h *History, isIdle bool, now wire.Time) bool {
	if h == nil {
		h = &History{store: s}
	}
	var age time.Duration
	if isIdle {
		age = s.retention
	}
	return s.admitSize(h, record.MaxContentBytes+maxAnnouncementBytes, age, false, now)
}

// maxAnnouncementBytes allows for the part of an entry that is not its content.
const maxAnnouncementBytes = 16 << 10

func (s *Store) admitSize(h *History, size int, age time.Duration, hasChanged bool, now wire.Time) bool {
	isEmpty := len(h.versions) == 0
	maxBytes, maxCount := MaxBytes, MaxFeedCount
	switch {
	case len(h.versions) >= MaxVersionCount:
		return false
	case age >= s.retention && (isEmpty || h.IsIdle(now)):
		// Holders whose idle histories displaced each other would copy them without end.
		return s.size+size <= sharedBytes && (!isEmpty || s.feedCount < MaxIdleFeedCount)
	case h.size+size > largeHistoryBytes:
		maxBytes = sharedBytes
	case isEmpty && !hasChanged:
		maxBytes, maxCount = firstVersionBytes, firstVersionFeedCount
	}
	s.makeRoom(h, size, maxBytes, now)
	return s.size+size <= maxBytes && (!isEmpty || s.feedCount < maxCount)
}

// makeRoom empties idle histories other than h, the least recently used first, until size more bytes are within maxBytes
// and an empty h is within MaxIdleFeedCount, or none is left.
func (s *Store) makeRoom(h *History, size, maxBytes int, now wire.Time) {
	for {
		lacksBytes, lacksEntry := s.size+size > maxBytes, len(h.versions) == 0 && s.feedCount >= MaxIdleFeedCount
		if (!lacksBytes && !lacksEntry) || now < s.firstIdleAt {
			return
		}
		var idle *History
		idleBytes := 0
		s.firstIdleAt = wire.Never
		for _, other := range s.histories {
			if len(other.versions) == 0 {
				continue
			}
			if s.firstIdleAt = min(s.firstIdleAt, other.newestAt+s.retention); other != h && other.IsIdle(now) {
				idle, idleBytes = selectLeastUsed(idle, other), idleBytes+other.size
			}
		}
		if idle == nil {
			return
		}
		if s.size-idleBytes-h.size > MaxBytes {
			// Only expiry ends this excess, so the idle histories would be lost for nothing.
			s.firstIdleAt = now + time.Second
			return
		}
		idle.dropOldest(len(idle.versions))
	}
}

// selectLeastUsed returns other if least is nil.
func selectLeastUsed(least, other *History) *History {
	if least == nil || other.usedAt < least.usedAt {
		return other
	}
	return least
}
