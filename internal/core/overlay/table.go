package overlay

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A router keeps a link in each bucket of XOR distance (the position of its leading bit), and links to its nearest
// routers. A slot is a bucket and the bit after it, so a link fills the same slot at both ends. A link in the
// second slot of a bucket makes a hop correct three bits on average and not two, and is kept only from spare capacity.
const (
	SlotsPerBucket = 2
	SlotCount      = 64 * SlotsPerBucket
	// NearCount is the number of nearest routers.
	NearCount = 5
	// A bucket more than ImplausibleBuckets above that of the last near router holds 20 or more on average.
	ImplausibleBuckets = 2
	// MaxDistance is the size of the id space.
	MaxDistance = math.MaxUint64
)

// GetBucket returns the bucket of a distance. The farthest half of the id space is bucket 0.
func GetBucket(distance uint64) int { return min(bits.LeadingZeros64(distance), 62) }

// GetSlot returns the slot of a distance.
func GetSlot(distance uint64) int {
	bucket := GetBucket(distance)
	return bucket*SlotsPerBucket + int(distance>>(62-bucket)&1)
}

// GetSlotKey returns the key in self's slot that entropy selects, and the length of the prefix that all its keys share.
func GetSlotKey(self wire.PeerID, slot int, entropy uint64) (key uint64, prefixBits int) {
	prefixBits = slot/SlotsPerBucket + 2
	return uint64(self) ^ uint64(2|slot&1)<<(64-prefixBits) ^ entropy>>prefixBits, prefixBits
}

// IsInRegion reports whether peer shares prefixBits with key.
func IsInRegion(peer wire.PeerID, key uint64, prefixBits int) bool {
	return bits.LeadingZeros64(uint64(peer)^key) >= prefixBits
}

// Router is an entry of a Table: a ready, responsive link to a router.
type Router[L comparable] struct {
	Peer wire.PeerID
	Link L
	// IsAvoided marks a suspect or distrusted link.
	IsAvoided bool
	// PenaltyBits is the progress, in bits of the distance to a key, that a route gives up to go around this router.
	PenaltyBits uint8
}

// Table holds the routers to which a peer has links. The zero value is empty.
type Table[L comparable] struct {
	self    wire.PeerID
	routers []Router[L] // Nearest first.
	// RootDistance is the distance to a key within which a router is likely to be its root.
	RootDistance uint64
}

// Rebuild replaces the entries by those of links that getEntry accepts.
func (t *Table[L]) Rebuild(self wire.PeerID, links []L, getEntry func(L) (Router[L], bool)) {
	clear(t.routers)
	t.self, t.routers = self, t.routers[:0]
	for _, l := range links {
		if entry, isRouter := getEntry(l); isRouter {
			t.routers = append(t.routers, entry)
		}
	}
	slices.SortFunc(t.routers, func(a, b Router[L]) int { return cmp.Compare(a.Peer^self, b.Peer^self) })
}

// ListRouters returns the entries, nearest first. They are valid until the next Rebuild.
func (t *Table[L]) ListRouters() []Router[L] { return t.routers }

// GetNearDistance returns the distance of the last of the NearCount nearest routers, or MaxDistance if there are fewer.
func (t *Table[L]) GetNearDistance() uint64 {
	if len(t.routers) < NearCount {
		return MaxDistance
	}
	return uint64(t.self ^ t.routers[NearCount-1].Peer)
}

// SelectNextHop returns the link closest to key among those under the distance limit, preferring those that are not avoided, or the zero L.
// A router's penalty applies unless it is so close to key that the route may end there.
func (t *Table[L]) SelectNextHop(key, limit uint64, excluded wire.PeerID) L {
	var best, bestAvoided L
	distance, avoidedDistance := math.Inf(1), limit
	for _, r := range t.routers {
		switch d := uint64(r.Peer) ^ key; {
		case r.Peer == excluded || d >= limit:
		case !r.IsAvoided:
			weighted := float64(d)
			if d > t.RootDistance {
				weighted *= float64(uint64(1) << r.PenaltyBits)
			}
			if weighted < distance {
				best, distance = r.Link, weighted
			}
		case d < avoidedDistance:
			bestAvoided, avoidedDistance = r.Link, d
		}
	}
	return cmp.Or(best, bestAvoided)
}

// ListClosest returns up to count routers, closest to key first, whether or not they make progress.
func (t *Table[L]) ListClosest(key uint64, count int) []Router[L] {
	closest := make([]Router[L], 0, min(count, len(t.routers))+1)
	for _, r := range t.routers {
		index := len(closest)
		for index > 0 && uint64(r.Peer)^key < uint64(closest[index-1].Peer)^key {
			index--
		}
		if index < count {
			closest = slices.Insert(closest, index, r)[:min(count, len(closest)+1)]
		}
	}
	return closest
}

// ExpectsRouterNear reports whether key lies in a bucket so much larger than the neighborhood that it is unlikely to be empty.
func (t *Table[L]) ExpectsRouterNear(key uint64) bool {
	return len(t.routers) >= NearCount && GetBucket(uint64(t.self)^key)+ImplausibleBuckets < GetBucket(t.GetNearDistance())
}

// EmptyBuckets is the set of buckets in which two consecutive lookups found no router. One lookup may have ended at a gap.
type EmptyBuckets struct{ once, twice uint64 }

// RecordLookup takes in the distances of a lookup's key and of the closest router in its answer.
// An answer from a farther bucket has not reached the neighborhood, and changes nothing.
func (e *EmptyBuckets) RecordLookup(keyDistance, routerDistance uint64) {
	e.Remove(routerDistance)
	if bucket := GetBucket(keyDistance); GetBucket(routerDistance) > bucket {
		e.twice |= e.once & (1 << bucket)
		e.once |= 1 << bucket
	}
}

// Remove forgets the lookups in the bucket of distance.
func (e *EmptyBuckets) Remove(distance uint64) {
	e.once &^= 1 << GetBucket(distance)
	e.twice &= e.once
}

// Contains reports whether the bucket of distance is in the set.
func (e EmptyBuckets) Contains(distance uint64) bool { return e.twice&(1<<GetBucket(distance)) != 0 }
