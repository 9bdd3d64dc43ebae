package store

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// HasSeenContent reports whether the history holds the content of fork under its version number, or has replaced or refused it in this run.
func (h *History) HasSeenContent(fork *record.Record) bool {
	digest := GetID(fork).GetDigest()
	return slices.ContainsFunc(h.versions, func(v Version) bool {
		return v.Record.Version == fork.Version &&
			(v.Record.Hash == fork.Hash || slices.ContainsFunc(v.outranked, func(id ID) bool { return id.GetDigest() == digest }))
	})
}
