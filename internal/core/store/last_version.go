package store

import "slices"

// ClearSuperseded undoes MarkSuperseded, because the newer version may be lost.
func (h *History) ClearSuperseded() { h.supersededAt = 0 }

// HasAddedSince reports whether h has a record that was added after the inventory with sequence was built.
func (h *History) HasAddedSince(sequence uint64) bool {
	return slices.ContainsFunc(h.versions, func(v Version) bool { return v.sequence > sequence })
}

// SetLastServed makes the held version of id the one that is kept as the latest, because the caller refuses the records after it.
func (h *History) SetLastServed(id ID) {
	v := h.GetAnyRevision(id)
	if previous := h.GetLastServed(); previous != nil {
		previous.isLastServed = false
	}
	h.lastServed, v.isLastServed = id, true
}
