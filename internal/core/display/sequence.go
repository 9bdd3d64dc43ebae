package display

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Any provider can restart its numbering, and a watcher can miss that. So it knows that a number still names a content only
// if it has displayed that content and every publication since, each with a higher number. That is its sequence.

// maxSequenceLength bounds the records of a sequence before the displayed one.
const maxSequenceLength = 128

func computeFingerprint(r *record.Record) uint32 { return uint32(r.GetDigest() ^ r.Version) }

// extendSequence precedes the display of next, which is f.Record.
func (f *Feed) extendSequence(next *record.Record) {
	previous, contract := f.Displayed, &f.Descriptor.Contract
	switch {
	case previous == nil || f.Floor != nil || f.IsPrivate || contract.HasReorgs:
		f.sequence = nil
	case next.Version > previous.Version && lease.IsDirectSuccessor(contract, previous, next, f.GetLeaseStart(), f.Notice.CheckedAt+f.Notice.CheckSpan):
		f.sequence = driver.AppendBounded(f.sequence, computeFingerprint(previous), maxSequenceLength)
	default:
		f.sequence = nil
	}
}

// GetLeaseStart returns a time until which the displayed record was the provider's latest, or zero if it is not live.
func (s *State) GetLeaseStart() wire.Time {
	if s.Status != driver.StatusLive {
		return 0
	}
	return s.StaleAt - lease.FreshnessBound
}

// IsInSequence reports whether f is live, and the provider had published no other content under the number of found from then until GetLeaseStart.
func (f *Feed) IsInSequence(found *record.Record) bool {
	if !f.IsWatched || f.Status != driver.StatusLive || f.Descriptor.Contract.HasReorgs {
		return false
	}
	if found.Version >= f.Displayed.Version {
		return found.Version == f.Displayed.Version && found.Hash == f.Displayed.Hash
	}
	return slices.Contains(f.sequence, computeFingerprint(found))
}
