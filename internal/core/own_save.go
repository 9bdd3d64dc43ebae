package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A root that lacks an oracle's new signers can neither hold a version nor count its holders. It tells the fetcher, which then
// sends the version to its own neighbors until enough of them have acknowledged it. The root still hears from those holders, and passes a Get to them.
// That is safe without a root's confirmation only because an oracle never replaces the content of a version.

// maxOwnSaveCount bounds the versions of one feed that a fetcher replicates at a time.
const maxOwnSaveCount = 16

// ownSave is the progress of one such version.
type ownSave struct {
	id           store.ID
	attemptCount int
	retryAt      Time
}

// ownSaveState is a holder's state while the root refuses its records.
type ownSaveState struct {
	// ownSaves are the versions that this peer replicates as their fetcher.
	ownSaves []ownSave
	// unverifiedBy is the last root that could not verify a record of this peer, and unverifiedAt is when it said so.
	unverifiedBy PeerID
	unverifiedAt Time
}

// reportUnverified follows a publication or a copy m, whose record this peer has refused.
func (p *Peer) reportUnverified(f *feedState, m *network.Routed) {
	if f.Descriptor.Proof != nil && (m.Mode == network.RouteToKey || m.Kind == wire.MsgCopy) && p.feeds.PrepareVerifier(f.AsFeed()) && !p.network.IsCongested() {
		p.network.SendToPeer(m.Origin, wire.MsgUnverified, f.ID, nil, nil)
	}
}

// handleUnverified records that the sender of m could not verify a record of this peer.
func (p *Peer) handleUnverified(m *network.Routed) {
	if f := feedOf(p.feeds.GetPublic(m.Feed)); f != nil && f.holding != nil && f.Descriptor.Proof != nil {
		f.holding.unverifiedBy, f.holding.unverifiedAt = m.Origin.Peer, p.env.Now
	}
}

// limitCopies returns one of requested if root has just refused a record, because it requests the same versions after every inventory.
// That one is random, so that a single refused record cannot hold back the others.
func (p *Peer) limitCopies(h *holding, root PeerID, requested []store.ID) []store.ID {
	if len(requested) == 0 || root != h.unverifiedBy || p.env.Now-h.unverifiedAt >= awaitedLifetime {
		return requested
	}
	return requested[p.env.DrawIndex(len(requested)):][:1]
}

// startOwnSave makes this peer find holders for a version that it has fetched.
func (p *Peer) startOwnSave(f *feedState, fetched *Record) {
	f.holding.ownSaves = driver.AppendBounded(f.holding.ownSaves, ownSave{id: store.GetID(fetched)}, maxOwnSaveCount)
	p.reviewOwnSaves(f)
}

func (p *Peer) countOwnSaveAcks(f *feedState, from *network.Link, stored []store.ID) {
	if f.holding == nil || len(f.holding.ownSaves) == 0 {
		return
	}
	for _, id := range stored {
		if v := f.holding.history.GetAnyRevision(id); v != nil && id.Covers(store.GetID(v.Record)) && !slices.Contains(v.Holders, from.Peer) {
			v.Holders = driver.AppendBounded(v.Holders, from.Peer, replicaCount+maxSpareCount)
		}
	}
	p.reviewOwnSaves(f)
}

// reviewOwnSaves reports the versions that have become saved, and sends the due copies of the others.
func (p *Peer) reviewOwnSaves(f *feedState) {
	h := f.holding
	if len(h.ownSaves) == 0 {
		return
	}
	links, pending := p.listReplicaCandidates(f, maxReplicaCandidates, false), h.ownSaves[:0]
	for _, save := range h.ownSaves {
		v := h.history.Get(save.id)
		if v == nil || v.IsSaved || f.root != nil || p.env.Now-v.StoredAt >= savedReportWindow {
			continue
		}
		var holders []PeerID
		var others []*network.Link
		if v.IsDurable() && !p.env.IsVolatile {
			holders = append(holders, p.env.ID)
		}
		for _, l := range links {
			if slices.Contains(v.Holders, l.Peer) {
				holders = append(holders, l.Peer)
			} else {
				others = append(others, l)
			}
		}
		if v.IsSaved = len(holders) >= driver.HolderCount; v.IsSaved {
			p.env.Host.ReportEvent(driver.Event{Kind: driver.EventSaved, Feed: f.ID, Version: v.Record.Version, Hash: v.Record.Hash, Holders: [driver.HolderCount]PeerID(holders)})
			continue
		}
		if p.env.Now >= save.retryAt && !p.network.IsCongested() {
			for _, l := range selectRoundRobin(h.sortByAcknowledgement(others), save.attemptCount, replicaCount) {
				p.sendStore(f, &replica{link: l}, v, transport.ClassControl)
			}
			save.attemptCount, save.retryAt = save.attemptCount+1, p.env.Now+saveTimeout
		}
		pending = append(pending, save)
	}
	h.ownSaves = pending
}

// sortByAcknowledgement puts the links first that have acknowledged one of the last versions, and so have the signers.
func (h *holding) sortByAcknowledgement(links []*network.Link) []*network.Link {
	versions := h.history.Versions()
	hasAcknowledged := func(l *network.Link) bool {
		return slices.ContainsFunc(versions[max(len(versions)-maxOwnSaveCount, 0):], func(v store.Version) bool { return slices.Contains(v.Holders, l.Peer) })
	}
	slices.SortStableFunc(links, func(a, b *network.Link) int { return driver.CompareBools(hasAcknowledged(b), hasAcknowledged(a)) })
	return links
}
