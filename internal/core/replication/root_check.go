package replication

import (
	"math/bits"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Any router without a link to a closer one takes itself for the root, and the holders of two roots need not have a peer in common.
// So a root first floods a root check over the routers near the feed, whatever their routes are: see root_check_flood.go.
//
// Invariant: a root reports no version saved before a check of its own has ended. It confirms a content only if its last check found no other
// root, the holders that it found have reported, and no other check has arrived since. Of two roots, the later one's check reaches
// the earlier, so while one can save, the other does not confirm. journal/two-roots.md has the argument.
const (
	// A zone is expected to have from minZoneRouterCount routers to twice as many.
	minZoneRouterCount = 12
	// maxZoneGrowthBits bounds how much wider it is made for a root with few neighbors in it.
	maxZoneGrowthBits = 1
	// checkInterval lets the feeds that change their root together share a check.
	checkInterval = time.Second
	// minCheckDelay is the first delay before a root repeats a check that has failed. It doubles up to maxCheckDelay.
	minCheckDelay = 2 * time.Second
	maxCheckDelay = 8 * time.Second
	// checkTimeout bounds how long a router that does not answer delays the saves. Confirmations wait for a complete check.
	checkTimeout = SettleTime
	// foundHolderTimeout is the time after which a root checks whether a holder that has not reported still runs.
	foundHolderTimeout = SettleTime
)

// checkState is the progress of a root's checks.
type checkState struct {
	// checkID is that of the check in progress, or zero. needsCheck means that a save or a confirmation waits for the next one.
	checkID    uint64
	needsCheck bool
	// nextCheckAt is the earliest time of that check.
	nextCheckAt wire.Time
	checkDelay  time.Duration
	// maySave allows the reports of saved versions.
	maySave bool
	// announcedAt is the start of the last check that has ended.
	announcedAt wire.Time
	// unannounced has the replaced versions for the next check, or is nil.
	unannounced *replacedRange
	// wasSplit means that a check is due once the share is back.
	wasSplit bool
	// isChecked allows confirmations. Only a check that starts after invalidatedAt sets it.
	isChecked     bool
	invalidatedAt wire.Time
	// isOutranked means that a closer router is running, whose checks may not reach this one.
	isOutranked bool
	// checkedAt is the start of the last complete check, and foundHolders are the holders whose reports it has shown to be missing.
	checkedAt       wire.Time
	foundHolders    []wire.PeerID
	checkedZoneBits int
}

// hasOneContentPerVersion is true for an oracle, which signs no second content. A signing proxy signs each fork.
func hasOneContentPerVersion(descriptor *record.Descriptor) bool {
	return descriptor.Proof != nil && !descriptor.Proof.IsProxy()
}

func isCloser(peer, other wire.PeerID, id wire.FeedID) bool {
	return uint64(peer)^uint64(id) < uint64(other)^uint64(id)
}

// suspendConfirmations follows a time in which another root may have saved a content.
func (s *checkState) suspendConfirmations(now wire.Time) { s.isChecked, s.invalidatedAt = false, now }

// suspendSaves follows a sign that another root may confirm contents. It also suspends the confirmations.
func (s *checkState) suspendSaves() { s.maySave, s.isChecked, s.checkID = false, false, 0 }

// postponeCheck follows a check that has failed.
func (s *checkState) postponeCheck(now wire.Time) {
	s.checkDelay = min(max(2*s.checkDelay, minCheckDelay), maxCheckDelay)
	s.nextCheckAt = now + s.checkDelay
}

// admitSaves reports whether f's root may report versions saved, and otherwise requests a check.
func (p *Protocol) admitSaves(f *Feed) bool {
	if f.Root.maySave || hasOneContentPerVersion(f.Descriptor) {
		return true
	}
	p.requestCheck(f)
	return false
}

// followShare makes a root check again when its side of a split has merged with the others, whose links no check has crossed.
func (p *Protocol) followShare(f *Feed) {
	if r := f.Root; p.network.GetRecordedShare() < batch.SplitShare {
		r.wasSplit = true
		r.suspendConfirmations(p.Now)
	} else if r.wasSplit && r.checkID == 0 {
		r.wasSplit = false
		p.requestCheck(f)
	}
}

// admitConfirmation reports whether f's root has had the reports of all holders that a valid check has found, and otherwise requests a check.
func (p *Protocol) admitConfirmation(f *Feed) bool {
	r := f.Root
	zoneBits, hasHolders := p.computeZoneBits(f)
	if !hasHolders {
		// The checks of other roots may not reach this one.
		return false
	}
	// A confirmation visits the replicas.
	isAwaited := r.isChecked && slices.ContainsFunc(r.foundHolders, func(holder wire.PeerID) bool { return r.findReplica(holder) == nil })
	if (isAwaited && p.Now-r.checkedAt >= foundHolderTimeout) || (zoneBits == 0 && r.checkedZoneBits > 0 && p.hasAbsentRouters()) {
		r.isChecked = false
	}
	if !r.isChecked && !p.mayBeOnSmallSide() {
		p.requestCheck(f)
	}
	return r.isChecked && !isAwaited
}

func (p *Protocol) requestCheck(f *Feed) {
	if r := f.Root; r.checkID == 0 {
		r.needsCheck = true
		p.startChecksAt = min(p.startChecksAt, max(r.nextCheckAt, p.checksStartedAt+checkInterval))
	}
}

// estimateZoneBits returns the length of the prefix that minZoneRouterCount routers are expected to share.
func (p *Protocol) estimateZoneBits() int {
	return max(bits.Len64(uint64(p.network.EstimateRouterCount()/minZoneRouterCount))-1, 0)
}

// isInInnerZone reports whether the checks of every root of id reach this peer, although the estimates of the mesh's size differ.
func (p *Protocol) isInInnerZone(id wire.FeedID) bool {
	return p.network.EstimateRouterCount() < minZoneRouterCount || overlay.IsInRegion(p.ID, uint64(id), p.estimateZoneBits()+1)
}

// computeZoneBits widens the zone of f's root to include that and its replicas, and reports whether it does.
func (p *Protocol) computeZoneBits(f *Feed) (zoneBits int, hasHolders bool) {
	distances := uint64(p.ID) ^ uint64(f.ID)
	for _, r := range f.Root.Replicas {
		if r.Link != nil {
			distances |= uint64(r.Link.Peer) ^ uint64(f.ID)
		}
	}
	estimatedBits, sharedBits := p.estimateZoneBits(), bits.LeadingZeros64(distances)
	zoneBits = max(min(estimatedBits, sharedBits), estimatedBits-maxZoneGrowthBits)
	return zoneBits, zoneBits <= sharedBits
}

// startDueChecks starts a check for each zone that has a due feed. It also covers the zone's other feeds that will need one.
func (p *Protocol) startDueChecks() {
	var due, others []*Feed
	p.startChecksAt = wire.Never
	for _, entry := range p.feeds.Entries {
		switch f := FeedOf(entry.Feed); {
		case f.Root == nil || (f.Root.isChecked && !f.Root.needsCheck) || f.Root.checkID != 0 || f.IsPrivate || hasOneContentPerVersion(f.Descriptor):
		case f.Root.needsCheck && p.Now >= f.Root.nextCheckAt:
			due = append(due, f)
		default:
			others = append(others, f)
		}
	}
	var queries []*checkQuery
	for position, f := range slices.Concat(due, others) {
		zoneBits, _ := p.computeZoneBits(f)
		index := slices.IndexFunc(queries, func(q *checkQuery) bool {
			return q.zoneBits == zoneBits && q.isInZone(wire.PeerID(f.ID)) && len(q.feeds) < maxCheckFeedCount
		})
		if index < 0 && position < len(due) {
			p.lastCheckID, p.checksStartedAt = p.lastCheckID+1, p.Now
			index, queries = len(queries), append(queries, &checkQuery{root: p.ID, id: p.lastCheckID, startedAt: p.Now, zoneBits: zoneBits})
		}
		if r := f.Root; index >= 0 {
			queries[index].feeds = append(queries[index].feeds, f.ID)
			if r.unannounced != nil {
				queries[index].replaced = append(queries[index].replaced, *r.unannounced)
			}
			r.needsCheck, r.checkID, r.unannounced = false, queries[index].id, nil
		} else if r.needsCheck {
			p.requestCheck(f)
		}
	}
	for _, q := range queries {
		p.startFloodOfCheck(q)
	}
}

// finishOwnCheck applies the result of c to the feeds whose root has waited for it.
func (p *Protocol) finishOwnCheck(c *rootCheck, isTimeout bool) {
	for index, id := range c.feeds {
		f := FeedOf(p.feeds.GetPublic(id))
		if f == nil || f.Root == nil || f.Root.checkID != c.id {
			continue
		}
		r := f.Root
		r.checkID, r.maySave, r.announcedAt, r.isChecked, r.isOutranked = 0, true, c.startedAt, false, false
		if c.outranked>>index&1 != 0 && !p.isInInnerZone(id) {
			p.recordCloserRouter(f)
		} else if isTimeout || c.hasUnlistedHolders || (c.outranked|c.contested)>>index&1 != 0 {
			r.postponeCheck(p.Now)
		} else if c.startedAt > r.invalidatedAt {
			r.isChecked, r.checkDelay, r.checkedAt, r.checkedZoneBits = true, 0, c.startedAt, c.zoneBits
			r.foundHolders = slices.DeleteFunc(c.listHolders(index), func(holder wire.PeerID) bool {
				return slices.ContainsFunc(p.KnownHolders, func(k KnownHolder) bool { return k.Feed == id && k.Peer == holder && k.seenAt >= c.startedAt })
			})
		}
		if f.Holding != nil {
			p.reportSaved(f)
		}
	}
}

// recordCloserRouter makes a root that is far from f leave the reports to a closer one, which gets the versions through its inventories.
func (p *Protocol) recordCloserRouter(f *Feed) {
	f.Root.isOutranked = true
	f.Root.suspendSaves()
	f.Root.postponeCheck(p.Now)
	f.Holding.RequestInventory(p.Now)
	p.feeds.Schedule(f.AsFeed())
}

// recordCheck follows the start or the first copy of c.
func (p *Protocol) recordCheck(c *rootCheck) {
	for _, named := range c.replaced {
		p.recordReplaced(named)
	}
	for _, id := range c.feeds {
		f := FeedOf(p.feeds.GetPublic(id))
		if f == nil {
			continue
		}
		switch {
		case f.Root == nil || c.root == p.ID:
		case isCloser(c.root, p.ID, id) && !p.isInInnerZone(id):
			p.recordCloserRouter(f)
		case c.isLate:
			// That check may have ended without this root's answer.
			f.Root.suspendSaves()
			p.requestCheck(f)
		default:
			f.Root.suspendConfirmations(p.Now)
		}
	}
}

// addOwnResult adds to c's result what this router knows once it has tested its links.
func (p *Protocol) addOwnResult(c *rootCheck) {
	var unreported uint64
	for index, id := range c.feeds {
		f, next := FeedOf(p.feeds.GetPublic(id)), p.network.SelectNextHop(uint64(id), 0)
		if (f != nil && f.Root != nil && isCloser(p.ID, c.root, id)) || (next != nil && !next.IsSilent() && isCloser(next.Peer, c.root, id)) {
			c.outranked |= 1 << index
		} else if f != nil && f.Root != nil {
			c.contested |= 1 << index
		} else if f != nil && f.Holding != nil && p.hasUnreportedVersions(f.Holding, c.root) {
			if unreported |= 1 << index; f.Holding.ConfirmedRoot != 0 {
				f.Holding.RequestInventory(p.Now)
				p.feeds.Schedule(f.AsFeed())
			}
		}
	}
	c.addHolder(foundHolder{p.ID, unreported})
}

// hasUnreportedVersions reports whether h has a version that root has not confirmed having.
func (p *Protocol) hasUnreportedVersions(h *Holding, root wire.PeerID) bool {
	listed, hasVersion := h.History.BuildInventory(p.Now+inventoryCutoff, h.confirmedSequence)
	return hasVersion && (h.ConfirmedRoot != root || len(listed.Added) > 0)
}
