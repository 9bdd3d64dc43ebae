package fetch

import (
	"math"
	"math/bits"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A router is the closest to a key exactly if no router is in any bucket whose bit is set in its distance to that key. So one lookup,
// for a key that differs from the router's id in the bits of all its empty buckets, tests it as the root of all its feeds.
//
// Invariant: the lookups that a router sends do not grow with the number of its feeds.

const (
	// rootProbeCount lookups through distant neighbors must find no closer router before a root calls for volunteers.
	rootProbeCount     = 2
	rootProbeRetry     = 600 * time.Millisecond
	burstProbeInterval = 2500 * time.Millisecond
	rootProbeInterval  = 20 * time.Second
)

// rootProbes is what a router's lookups have shown of its buckets. A set of buckets is a distance that has their bits.
type rootProbes struct {
	// emptyOnce and emptyTwice are the buckets in which that many consecutive lookups have found no router, the last at confirmedAt.
	emptyOnce, emptyTwice uint64
	confirmedAt           wire.Time
	probeAt, probedAt     wire.Time
	// attemptCount counts the probes since all feeds were confirmed.
	attemptCount uint8
}

func (s *rootProbes) forgetBuckets(buckets uint64) {
	s.emptyOnce &^= buckets
	s.emptyTwice &^= buckets
}

func getBucketBit(distance uint64) uint64 { return 1 << 63 >> bits.LeadingZeros64(distance) }

func (p *Protocol) getDistance(f *Feed) uint64 { return uint64(p.ID) ^ uint64(f.ID) }

// needsProbes reports whether this peer is f's root, and may have to call for volunteers.
func (f *Feed) needsProbes() bool {
	return f.Root != nil && (f.SumWeights() > 0 || f.hasWatchedItems())
}

// listLinkedBuckets returns the buckets in which the table has a router.
func (p *Protocol) listLinkedBuckets() (buckets uint64) {
	for _, r := range p.network.Table.ListRouters() {
		buckets |= getBucketBit(uint64(p.ID ^ r.Peer))
	}
	return buckets
}

// listNeededBuckets returns the buckets that must be empty for those of this root's feeds that need none outside allowed.
func (p *Protocol) listNeededBuckets(allowed uint64) (buckets uint64) {
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); f.needsProbes() && p.getDistance(f)&^allowed == 0 {
			buckets |= p.getDistance(f)
		}
	}
	return buckets
}

// getRootProbeInterval is short in a fast-growing mesh, when a closer router appears every few seconds.
func (p *Protocol) getRootProbeInterval() time.Duration {
	if p.network.IsMeshGrowing() {
		return burstProbeInterval
	}
	return rootProbeInterval
}

// runRootProbes confirms f if recent lookups cover it, and sends those that are due. It returns when to look again.
func (p *Protocol) runRootProbes(f *Feed) wire.Time {
	s, calls, linked := &p.rootProbes, f.Calls, p.listLinkedBuckets()
	// A bucket whose router is lost later must be looked up again.
	if s.forgetBuckets(linked); s.confirmedAt < p.network.Roles.ChangedAt || p.Now-s.confirmedAt > 2*p.getRootProbeInterval() {
		s.emptyOnce, s.emptyTwice, s.confirmedAt = 0, 0, p.Now
	}
	switch isCovered := p.getDistance(f)&^s.emptyTwice == 0 || p.network.IsClosestFounder(uint64(f.ID)); {
	case isCovered && !calls.isConfirmed:
		calls.isConfirmed = true
		p.readFromOtherHolders(f)
	case !isCovered && p.network.IsNeighborhoodGrowing():
		// The lookups that would have found a closer router may have been lost in full queues.
		calls.isConfirmed = false
	}
	if !calls.isConfirmed {
		// A feed that has been unconfirmed for long does not end the backoff.
		retryDelay := min(rootProbeRetry*time.Duration(2+s.attemptCount/2), maxCallInterval)
		if f.Root.StartedAt > s.probedAt {
			retryDelay = rootProbeRetry
		}
		s.probeAt = min(s.probeAt, s.probedAt+retryDelay)
	}
	if p.Now >= s.probeAt {
		// The buckets up to the farthest of the nearest routers are included for feeds that have no watcher yet.
		buckets := (p.listNeededBuckets(math.MaxUint64) | (2*getBucketBit(p.network.Table.GetNearDistance()) - 1)) &^ linked
		s.forgetBuckets(^buckets)
		s.probeAt, s.probedAt = p.Now+p.AddJitter(p.getRootProbeInterval()), p.Now
		if p.sendRootProbe(buckets); buckets&^s.emptyTwice == 0 {
			s.attemptCount = 0
		} else if s.attemptCount = min(s.attemptCount+1, 100); buckets&^s.emptyOnce != 0 {
			p.sendRootProbe(buckets)
		}
		if s.attemptCount > rootProbeCount && !p.network.IsUnderLoad() {
			// The routes from all distant neighbors can end at one router whose only link toward the key is to this peer.
			for _, r := range p.network.Table.ListClosest(uint64(p.ID)^buckets, rootProbeCount) {
				p.network.SendFind(r.Link, uint64(p.ID)^buckets, network.PrefixExact, wire.FeedID(uint64(p.ID)^buckets))
			}
		}
		return p.runRootProbes(f)
	}
	return s.probeAt
}

func (p *Protocol) sendRootProbe(buckets uint64) {
	key := uint64(p.ID) ^ buckets
	p.network.SendFind(p.network.SelectRandomRouter(), key, network.PrefixExact, wire.FeedID(key))
}

// hastenRootProbe makes a lookup due, unless there has just been one.
func (p *Protocol) hastenRootProbe() {
	s := &p.rootProbes
	s.probeAt = min(s.probeAt, s.probedAt+maxCallInterval)
}

// HandleRootProbe takes in the answer to a lookup of key that avoided this peer, and left over firstHop, which may be nil.
// closest is the router closest to key, among this peer and those of the answer.
func (p *Protocol) HandleRootProbe(key uint64, closest wire.PeerID, isFromNeighbor bool, firstHop *network.Link) {
	s, buckets := &p.rootProbes, uint64(p.ID)^key
	var occupied uint64
	switch {
	case p.Now-s.probedAt > 2*maxCallInterval:
		return
	case closest != p.ID:
		occupied = getBucketBit(uint64(p.ID ^ closest))
		if s.forgetBuckets(occupied); p.listNeededBuckets(buckets&^occupied)&^s.emptyTwice != 0 {
			// The other feeds must not wait for a link to that router.
			p.sendRootProbe(buckets &^ occupied)
		}
	case !isFromNeighbor && s.attemptCount <= rootProbeCount:
		// The answer shows a gap in this peer's table, which the next dials usually close.
		return
	default:
		buckets &^= p.listLinkedBuckets()
		s.emptyTwice |= s.emptyOnce & buckets
		s.emptyOnce, s.confirmedAt = s.emptyOnce|buckets, p.Now
	}
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if f.Root == nil || (f.Calls.isConfirmed && p.getDistance(f)&occupied == 0) {
			continue
		}
		if p.getDistance(f)&occupied != 0 {
			f.Calls.isConfirmed = false
			// A link to a closer router can take several failed dials. Until then the neighbor that has a route delivers.
			if firstHop != nil && f.Backup == nil && f.SumWeights() > 0 && p.network.TakeRepairToken() {
				p.delivery.SetBackup(f.AsDelivery(), firstHop, p.Now+delivery.BackupInterval)
			}
		}
		f.Calls.actAt = p.Now
		p.feeds.Schedule(f.AsFeed())
	}
}

// refutesRoot reports whether this holder has a working link to a router that is closer to f than the root that has just relayed a message.
// That root has a gap in its table which its lookups have missed, and its volunteers would form a second shortlist.
func (p *Protocol) refutesRoot(f *Feed) bool {
	holders := f.Election.holders
	if len(holders) == 0 {
		return false
	}
	closer := p.network.Table.SelectNextHop(uint64(f.ID), uint64(holders[0])^uint64(f.ID), 0)
	if closer == nil || closer.IsAvoided(p.Now) {
		return false
	}
	// It may be a former root whose crash this peer has not noticed.
	p.network.ProbeLink(closer)
	return true
}
