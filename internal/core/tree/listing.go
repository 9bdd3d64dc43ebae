package tree

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// MaxListingCount bounds the entries of a feed list, so that it fits in three packets.
const MaxListingCount = 400

// Listing is one entry of the list in which a peer tells its neighbors which feeds it carries.
type Listing struct {
	// Prefix is GetPrefix of the feed's id. A collision costs one refused request.
	Prefix uint32
	slot   uint16
	// Branch identifies the first-hop relay or holder from which the peer's copies descend.
	Branch uint8
	// OffersSlot means that the peer takes placed children, and OffersStandby that it has the uplink for another second copy.
	OffersSlot, OffersStandby bool
	// IsQueried means that the receiver of the list has asked for the slot. It does not travel.
	IsQueried bool
}

// GetPrefix returns the part of a feed's id that a Listing holds.
func GetPrefix(id wire.FeedID) uint32 { return uint32(id >> 32) }

// GetSlot returns when a copy that follows those of the peer's children would arrive.
func (l *Listing) GetSlot() time.Duration { return time.Duration(l.slot) * timeUnit }

// SetSlot sets the result of GetSlot.
func (l *Listing) SetSlot(slot time.Duration) { l.slot = uint16(min(max(slot, 0), NoSlot) / timeUnit) }

// Encode writes l.
func (l *Listing) Encode(w *wire.Writer) {
	w.PutUint32(l.Prefix)
	PutTime(w, l.GetSlot())
	w.PutByte(l.Branch)
	w.PutFlags(l.OffersSlot, l.OffersStandby)
}

// Listings is one neighbor's feed list, in the order of prefixes.
type Listings []Listing

// DecodeListings reads entries up to the end of r. It returns nil if one is malformed or there are more than MaxListingCount.
func DecodeListings(r *wire.Reader) Listings {
	var buffer [MaxListingCount]Listing
	count := 0
	for ; len(r.Bytes) > 0 && !r.HasFailed && count < len(buffer); count++ {
		l := &buffer[count]
		l.Prefix = r.GetUint32()
		l.SetSlot(GetTime(r))
		l.Branch = r.GetByte()
		r.GetFlags(&l.OffersSlot, &l.OffersStandby)
	}
	if r.HasFailed || len(r.Bytes) > 0 {
		return nil
	}
	return Listings(nil).Merge(buffer[:count])
}

// Merge returns s with the entries of added, which replace those of the same prefix. It keeps s if the result would exceed MaxListingCount.
func (s Listings) Merge(added Listings) Listings {
	merged := slices.Concat(added, s)
	slices.SortStableFunc(merged, func(a, b Listing) int { return cmp.Compare(a.Prefix, b.Prefix) })
	if merged = slices.CompactFunc(merged, func(a, b Listing) bool { return a.Prefix == b.Prefix }); len(merged) > MaxListingCount {
		return s
	}
	return merged
}

// Find returns the entry of the feed with id, or nil.
func (s Listings) Find(id wire.FeedID) *Listing {
	if index, isFound := slices.BinarySearchFunc(s, GetPrefix(id), func(l Listing, prefix uint32) int { return cmp.Compare(l.Prefix, prefix) }); isFound {
		return &s[index]
	}
	return nil
}
