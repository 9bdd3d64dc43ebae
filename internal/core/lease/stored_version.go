package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// storedLagMemory is how long a stored version has no lease after the responses have been behind it for FreshnessBound.
const storedLagMemory = time.Minute

// storedVersion is a watcher's restored record. The fetchers have not seen it, so only that watcher can compare their responses with it.
type storedVersion struct {
	version     uint64
	hash        [32]byte
	publishedAt int64
	// The record existed at storedAt, which is zero if unknown, and was read at restoredAt.
	storedAt, restoredAt wire.Time
	// behindAt is the last time, from FreshnessBound after restoredAt, at which a response lacked it, or zero.
	behindAt wire.Time
	// isFloor means that no record has reached it, and no epoch has withdrawn it.
	isFloor bool
}

// Restore begins with the record that storage has had since storedAt, which is zero if unknown.
func (w *Watch) Restore(stored *record.Record, storedAt, now wire.Time) {
	w.stored = &storedVersion{version: stored.Version, hash: stored.Hash, publishedAt: stored.PublishedAt, storedAt: storedAt, restoredAt: now, isFloor: true}
}

// ClearFloor takes in that the restored record, if there is one, has been reached or withdrawn.
func (w *Watch) ClearFloor() {
	if w.stored != nil {
		w.stored.isFloor = false
	}
}

// isIdentifiedByContent reports whether two responses with one content are one publication, whatever their versions.
func isIdentifiedByContent(contract *record.Contract) bool {
	return contract.IsUnversioned || contract.Proxied.HasSampleVersions
}

// observe takes in current, which the provider has served at checkedAt or later.
func (s *storedVersion) observe(contract *record.Contract, current *record.Record, checkedAt wire.Time) {
	isBehind := current.Version < s.version
	if isIdentifiedByContent(contract) {
		isBehind = current.PublishedAt != 0 && current.PublishedAt < s.publishedAt
		if !s.isFloor && current.Hash != s.hash {
			// Content without versions can return to the stored one.
			s.storedAt = 0
		}
	}
	if s.isFloor && isBehind && checkedAt-s.restoredAt >= FreshnessBound {
		s.behindAt = checkedAt
	}
}

// limitLease returns leaseAt, which rests on requests, or an earlier time if current is the stored version and a lagging
// replica has only just reached it, or the contract has required a newer version since it was stored.
func (s *storedVersion) limitLease(contract *record.Contract, current *record.Record, leaseAt, checkedAt wire.Time) wire.Time {
	if byContent := isIdentifiedByContent(contract); (byContent && current.Hash != s.hash) || (!byContent && current.Version != s.version) {
		return leaseAt
	}
	maxInterval, _ := getMaxInterval(contract, current)
	if maxInterval != 0 && s.storedAt != 0 && current.Hash == s.hash && (!contract.IsUnversioned || current.PublishedAt == s.publishedAt) {
		leaseAt = min(leaseAt, s.storedAt+maxInterval)
	}
	if s.behindAt != 0 && checkedAt-s.behindAt < storedLagMemory {
		leaseAt = min(leaseAt, checkedAt-(s.behindAt-s.restoredAt))
	}
	return leaseAt
}
