package display

import (
	"math"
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
	case previous != nil && (next.Version < previous.Version || (next.Version == previous.Version && next.Hash != previous.Hash)):
		f.maxReusedVersion = max(f.maxReusedVersion, previous.Version)
	case next.Epoch > 0 && (previous == nil || f.Floor != nil || (next.Epoch > previous.Epoch && next.Version > previous.Version)):
		// The watcher has missed the end of the earlier numbering.
		f.maxReusedVersion = math.MaxUint64
	}
	leaseAt := f.GetLeaseStart()
	if mayHideReplacement(contract) {
		leaseAt = 0
	}
	switch {
	case previous == nil || f.Floor != nil || f.IsPrivate || contract.HasReorgs:
		f.sequence = nil
	case next.Version > previous.Version && lease.IsDirectSuccessor(contract, previous, next, leaseAt, f.Notice.CheckedAt+f.Notice.CheckSpan):
		f.sequence = driver.AppendBounded(f.sequence, computeFingerprint(previous), maxSequenceLength)
	default:
		f.sequence = nil
	}
}

// mayHideReplacement reports whether a lease may outlast the content. A long poll's provider compares only numbers, so its heartbeats go on if it uses the current one again.
func mayHideReplacement(contract *record.Contract) bool {
	return contract.Timing == record.TimingLongPoll
}

// GetLeaseStart returns a time until which the displayed record was the provider's latest, or zero if it is not live.
func (s *State) GetLeaseStart() wire.Time {
	if s.Status != driver.StatusLive {
		return 0
	}
	return s.StaleAt - lease.FreshnessBound
}

// IsInSequence reports whether f is live, and the provider had published no other content under the number of found until GetLeaseStart, in any numbering that f knows of.
func (f *Feed) IsInSequence(found *record.Record) bool {
	if !f.IsWatched || f.Status != driver.StatusLive || f.Descriptor.Contract.HasReorgs || (f.maxReusedVersion != 0 && found.Version <= f.maxReusedVersion) {
		return false
	}
	if found.Version >= f.Displayed.Version {
		return found.Version == f.Displayed.Version && found.Hash == f.Displayed.Hash && !mayHideReplacement(&f.Descriptor.Contract)
	}
	return slices.Contains(f.sequence, computeFingerprint(found))
}
