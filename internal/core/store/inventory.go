package store

import (
	"math"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Inventory describes the versions of a history that are not about to expire.
type Inventory struct {
	// MinVersion and MaxVersion bound their version numbers and those of the surplus, over all epochs.
	MinVersion, MaxVersion uint64
	// MinUnsupersededVersion is at most the number of any of them that may be the feed's latest.
	MinUnsupersededVersion uint64
	// Last is the highest of their ids, and NewestAt the latest of their Times.StoredAt.
	Last     ID
	NewestAt wire.Time
	// Added has the ascending ids of those that were added since an earlier inventory: the last MaxVersionCount, if a restore has exceeded that.
	Added []ID
	// Sequence identifies this state of the history for a later BuildInventory.
	Sequence uint64
}

// BuildInventory describes the versions that expire after until, and reports whether there is one.
// sinceSequence is the Sequence of an earlier inventory, or zero to list all of them.
func (h *History) BuildInventory(until wire.Time, sinceSequence uint64) (inventory Inventory, hasVersion bool) {
	inventory = Inventory{MinVersion: math.MaxUint64, MinUnsupersededVersion: math.MaxUint64, Sequence: h.store.sequence}
	for index := range h.versions {
		v := &h.versions[index]
		number, isExpiring := v.ID.GetVersion(), h.GetExpiry(index) <= until
		if !isExpiring || h.isLocalSurplus(v) {
			inventory.MinVersion, inventory.MaxVersion = min(inventory.MinVersion, number), max(inventory.MaxVersion, number)
		}
		if isExpiring {
			continue
		}
		inventory.Last, inventory.NewestAt, hasVersion = v.ID, max(inventory.NewestAt, v.StoredAt), true
		if v.SupersededAt == 0 || v.mayBeLatest {
			inventory.MinUnsupersededVersion = min(inventory.MinUnsupersededVersion, number)
		}
		if v.sequence > sinceSequence {
			inventory.Added = append(inventory.Added, v.ID)
		}
	}
	inventory.Added = inventory.Added[max(len(inventory.Added)-MaxVersionCount, 0):]
	inventory.MinUnsupersededVersion = min(inventory.MinUnsupersededVersion, inventory.Last.GetVersion())
	return inventory, hasVersion
}

// HasAddedSince reports whether h has a record that was added after the inventory with sequence was built.
func (h *History) HasAddedSince(sequence uint64) bool {
	return slices.ContainsFunc(h.versions, func(v Version) bool { return v.sequence > sequence })
}

// Encode writes i with its time relative to now.
func (i *Inventory) Encode(w *wire.Writer, now wire.Time) {
	for _, value := range [...]uint64{i.Sequence, i.MinVersion, i.MaxVersion - i.MinVersion, i.MaxVersion - i.MinUnsupersededVersion} {
		w.PutUvarint(value)
	}
	w.PutDuration(now - i.NewestAt)
	putID(w, i.Last, ID{})
	PutIDs(w, i.Added)
}

// DecodeInventory reads what Inventory.Encode wrote at sentAt.
func DecodeInventory(r *wire.Reader, sentAt wire.Time) (i Inventory) {
	i.Sequence, i.MinVersion = r.GetUvarint(), r.GetUvarint()
	i.MaxVersion = i.MinVersion + r.GetUvarint()
	i.MinUnsupersededVersion, i.NewestAt = i.MaxVersion-r.GetUvarint(), sentAt-max(r.GetDuration(), 0)
	i.Last, i.Added = readID(r, ID{}), ReadIDs(r, MaxVersionCount)
	return i
}
