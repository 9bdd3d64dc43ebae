package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Invariant: a version's retention starts only with a publication that is known to be later: one with a higher id, which the provider
// served after that version had been stored. Ids alone do not show that, because disks can have the numberings of several meshes.
// Nor do the times in records, because any wall clock can be wrong. The order is known only on the monotonic clocks of one
// run, or of peers that have been linked since. Even such a record can be a replica's earlier state: see latest_candidates.go.

// minHoldTime keeps a copy that has already expired until the next inventory of its sender is confirmed, which ends the requests for it.
const minHoldTime = 10 * time.Second

// Times places a version in time, on the monotonic clock of one run.
type Times struct {
	// StoredAt is no earlier than the time at which the first holder received the version.
	StoredAt wire.Time
	// CurrentAt is no later than a time at which the provider served the version, or zero if no such time is known.
	CurrentAt wire.Time
	// SupersededAt is the StoredAt of a publication that is known to be later, or zero.
	SupersededAt wire.Time
}

// EncodeTimes writes t relative to now.
func EncodeTimes(w *wire.Writer, t Times, now wire.Time) {
	w.PutFlags(t.CurrentAt != 0, t.SupersededAt != 0)
	for _, at := range [...]wire.Time{t.StoredAt, t.CurrentAt, t.SupersededAt} {
		if at != 0 {
			w.PutDuration(now - at)
		}
	}
}

// DecodeTimes reads what EncodeTimes wrote between earliest and latest. Each field gets the bound that keeps it true.
func DecodeTimes(r *wire.Reader, earliest, latest wire.Time) (t Times) {
	var hasCurrentTime, isSuperseded bool
	r.GetFlags(&hasCurrentTime, &isSuperseded)
	// A time that precedes the start of the clock becomes 1, because zero means none.
	t.StoredAt = max(latest-max(r.GetDuration(), 0), 1)
	if hasCurrentTime {
		t.CurrentAt = max(earliest-max(r.GetDuration(), 0), 0)
	}
	if isSuperseded {
		t.SupersededAt = max(latest-max(r.GetDuration(), 0), 1)
	}
	return t
}

// measureLead returns how long after the storing of v the provider served later, which is negative if it is not known to have done so.
func measureLead(later, v *Version) time.Duration {
	switch {
	case later.CurrentAt != 0:
		return later.CurrentAt - v.StoredAt
	case later.IsRestored && v.IsRestored && later.written.run == v.written.run && later.written.currentAt != 0:
		return later.written.currentAt - v.written.storedAt
	}
	return -1
}

// isLater reports whether later is a publication that is known to follow v.
func (h *History) isLater(later, v *Version) bool {
	lead := measureLead(later, v)
	switch {
	case lead < 0 || later.ID.CompareVersion(v.ID) <= 0:
		return false
	case later.ID.GetVersion() == v.ID.GetVersion():
		// Either of two contents can be the orphan, unless the provider has signed their order.
		return later.Record.Hash == v.Record.Hash || later.ID[signedTimeIndex] > v.ID[signedTimeIndex]
	}
	// Each side of a split counts its own epochs. If the provider's times or numbers contradict the ids, later may be from a lagging replica.
	return cmp.Or(later.Record.CompareProviderTimes(v.Record), cmp.Compare(later.ID.GetVersion(), v.ID.GetVersion())) > 0 || lead >= h.store.retention
}

func (h *History) setSuperseded(v *Version, at wire.Time) {
	v.SupersededAt = at
	h.unsupersededCount--
}

// supersedeEarlier starts the retention of the versions that later follows. index is that of later, or the one that it would have.
func (h *History) supersedeEarlier(later *Version, index int, at wire.Time) {
	if later.CurrentAt == 0 && later.written.currentAt == 0 {
		return
	}
	for remainingCount, earlier := h.unsupersededCount, len(h.versions)-1; remainingCount > 0; earlier-- {
		if v := &h.versions[earlier]; v.SupersededAt == 0 {
			if remainingCount--; earlier < index && h.isLater(later, v) {
				h.setSuperseded(v, at)
				v.hasUnwrittenSupersession = v.IsRestored && later.CurrentAt != 0
			}
		}
	}
}

// findSuccessor starts the retention of the version at index if a held publication follows it.
func (h *History) findSuccessor(index int) {
	v := &h.versions[index]
	for later := index + 1; later < len(h.versions) && v.SupersededAt == 0; later++ {
		if successor := &h.versions[later]; h.isLater(successor, v) {
			h.setSuperseded(v, max(successor.StoredAt, successor.CurrentAt))
		}
	}
}

// markForks marks added and the other contents of its number, unless one of a pair was served after the other had been superseded.
func (h *History) markForks(added *Version) {
	isOrdered := func(later, v *Version) bool {
		return h.isLater(later, v) || (v.SupersededAt != 0 && later.CurrentAt >= v.SupersededAt && later.ID.CompareVersion(v.ID) > 0)
	}
	for v := range h.listNumber(added.ID.GetVersion()) {
		if v.Record.Hash != added.Record.Hash && !isOrdered(added, v) && !isOrdered(v, added) {
			v.isFork, added.isFork = true, true
		}
	}
}

// alignForks makes the forks of each number expire together. The one that remained would be taken for the only content.
func (h *History) alignForks() {
	expiries := map[uint64]wire.Time{}
	for index := range h.versions {
		if v := &h.versions[index]; v.isFork {
			expiry := h.getOwnExpiry(index)
			if expiry == wire.Never && v.SupersededAt != 0 && !h.retainsForks(v) {
				// Its successor was refused, and the forks may be what has filled the history.
				expiry = v.SupersededAt + h.store.retention
			}
			expiries[v.ID.GetVersion()] = max(expiries[v.ID.GetVersion()], expiry)
		}
	}
	for index := 0; index < len(h.versions) && len(expiries) > 0; index++ {
		if v := &h.versions[index]; v.isFork {
			v.forkExpiry = expiries[v.ID.GetVersion()]
		}
	}
}

// RecordSleep follows a time for which the monotonic clock has stood still. A version that was current
// before it would seem later than one that another holder has stored since.
func (s *Store) RecordSleep(now wire.Time) {
	s.resumedAt = now
	for _, h := range s.histories {
		for index := range h.versions {
			h.versions[index].CurrentAt = 0
		}
	}
}

// SetLastValid keeps the version of id as the latest, because the caller refuses the records after it.
func (h *History) SetLastValid(id ID) { h.lastValid = id }

// MarkSuperseded starts the retention of all versions, because another holder has a later publication.
func (h *History) MarkSuperseded(now wire.Time) { h.supersededAt = cmp.Or(h.supersededAt, now) }

// ClearSuperseded undoes MarkSuperseded, because that publication may be lost.
func (h *History) ClearSuperseded() { h.supersededAt = 0 }

// IsSuperseded reports whether MarkSuperseded is in effect.
func (h *History) IsSuperseded() bool { return h.supersededAt != 0 }

// Supersedes reports whether h has a publication that is known to follow all versions of other.
func (h *History) Supersedes(other *Inventory) bool {
	for index := len(h.versions) - 1; index >= 0 && h.versions[index].ID.CompareVersion(other.Last) > 0; index-- {
		v := &h.versions[index]
		number, lead := v.ID.GetVersion(), v.CurrentAt-other.NewestAt
		isValid := h.lastValid == (ID{}) || v.ID.Compare(h.lastValid) <= 0
		if isValid && lead >= 0 && (number > other.MaxVersion || (number != other.Last.GetVersion() && lead >= h.store.retention)) {
			return true
		}
	}
	return false
}

// GetExpiry returns when the version at index may be dropped.
func (h *History) GetExpiry(index int) wire.Time {
	return max(h.getOwnExpiry(index), h.versions[index].forkExpiry)
}

// getOwnExpiry requires a held version with a higher id, so no claim in a copy's Times deletes the last one.
func (h *History) getOwnExpiry(index int) wire.Time {
	v, supersededAt, next := &h.versions[index], h.supersededAt, index+1
	for next < len(h.versions) && h.versions[next].ID.CompareVersion(v.ID) == 0 {
		next++
	}
	if v.SupersededAt != 0 && next < len(h.versions) && v.ID != h.lastValid && !v.mayBeLatest && v.surplus != surplusCopied {
		supersededAt = max(v.SupersededAt, h.versions[next].StoredAt)
	} else if supersededAt == 0 {
		return wire.Never
	}
	return max(max(supersededAt, v.StoredAt)+h.store.retention, v.addedAt+minHoldTime)
}

// DropExpired drops the versions whose retention has ended.
func (h *History) DropExpired(now wire.Time) {
	h.markLatestCandidates()
	h.limitSurplus()
	h.alignForks()
	isDropped := false
	for index := range h.versions {
		if v := &h.versions[index]; now >= h.GetExpiry(index) && !h.isLocalSurplus(v) {
			if v.ID.Compare(h.lastExpired) > 0 {
				h.lastExpired = v.ID
			}
			h.releaseVersion(v)
			v.Record, isDropped = nil, true
		}
	}
	if isDropped {
		h.versions = slices.DeleteFunc(h.versions, func(v Version) bool { return v.Record == nil })
	}
}

// HasExpired reports whether id is at or below a version that h has dropped, by id and by number. That is no
// proof that its retention has ended, so it may only save a copy.
func (h *History) HasExpired(id ID) bool {
	return h.lastExpired != (ID{}) && id.CompareVersion(h.lastExpired) <= 0 && id.GetVersion() <= h.lastExpired.GetVersion()
}
