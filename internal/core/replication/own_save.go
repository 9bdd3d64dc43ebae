package replication

import (
	"math"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A root that lacks an oracle's new signers can neither hold a version nor count its holders. It tells the fetcher, which then
// sends the version to its own neighbors until enough of them have acknowledged it. The root still hears from those holders, and passes a Get to them.

// maxOwnSaveCount bounds the versions of one feed that a fetcher replicates at a time.
const maxOwnSaveCount = 16

// ownSave is the progress of one such version.
type ownSave struct {
	id           store.ID
	attemptCount int
	retryAt      wire.Time
}

// ownSaveState is a holder's state while the root refuses its records.
type ownSaveState struct {
	// ownSaves are the versions that this peer replicates as their fetcher.
	ownSaves []ownSave
	// unverifiedBy is the last root that could not verify a record of this peer, and unverifiedAt is when it said so.
	unverifiedBy wire.PeerID
	unverifiedAt wire.Time
}

// ReportUnverified follows a publication or a copy m, whose record this peer has refused.
func (p *Protocol) ReportUnverified(f *Feed, m *network.Routed) {
	if f.Descriptor.Proof != nil && (m.Mode == network.RouteToKey || m.Kind == wire.MsgCopy) && p.feeds.PrepareVerifier(f.AsFeed()) && !p.network.IsCongested() {
		if h := f.Holding; h != nil && !hasOneContentPerVersion(f.Descriptor) {
			// The sender then saves the record without this root, and its inventory may arrive later.
			p.awaitVersions(h, awaitedRange{last: math.MaxUint64, expiresAt: p.Now + awaitedLifetime})
		}
		p.network.SendToPeer(m.Origin, wire.MsgUnverified, f.ID, nil, nil)
	}
}

// HandleUnverified records that the sender of m could not verify a record of this peer.
func (p *Protocol) HandleUnverified(m *network.Routed) {
	if f := FeedOf(p.feeds.GetPublic(m.Feed)); f != nil && f.Holding != nil && f.Descriptor.Proof != nil {
		f.Holding.unverifiedBy, f.Holding.unverifiedAt = m.Origin.Peer, p.Now
	}
}

// limitCopies returns one of requested if root has just refused a record, because it requests the same versions after every inventory.
// That one is random, so that a single refused record cannot hold back the others.
func (p *Protocol) limitCopies(h *Holding, root wire.PeerID, requested []store.ID) []store.ID {
	if len(requested) == 0 || root != h.unverifiedBy || p.Now-h.unverifiedAt >= awaitedLifetime {
		return requested
	}
	return requested[p.DrawIndex(len(requested)):][:1]
}

// StartOwnSave makes this peer find holders for a version that it has fetched.
func (p *Protocol) StartOwnSave(f *Feed, fetched *record.Record) {
	f.Holding.ownSaves = driver.AppendBounded(f.Holding.ownSaves, ownSave{id: store.GetID(fetched)}, maxOwnSaveCount)
	p.updateOwnSaves(f)
}

func (p *Protocol) countOwnSaveAcks(f *Feed, from *network.Link, stored []store.ID) {
	if f.Holding == nil || len(f.Holding.ownSaves) == 0 {
		return
	}
	for _, id := range stored {
		if v := f.Holding.History.Get(id); v != nil && !slices.Contains(v.Holders, from.Peer) {
			v.Holders = driver.AppendBounded(v.Holders, from.Peer, ReplicaCount+maxSpareCount)
		}
	}
	p.updateOwnSaves(f)
}

// updateOwnSaves reports the versions that have become saved, and sends the due copies of the others.
func (p *Protocol) updateOwnSaves(f *Feed) {
	h := f.Holding
	if len(h.ownSaves) == 0 {
		return
	}
	links, pending := p.listReplicaCandidates(f, maxReplicaCandidates, false), h.ownSaves[:0]
	for _, save := range h.ownSaves {
		v := h.History.Get(save.id)
		if v == nil || v.IsSaved || f.Root != nil || p.Now-v.StoredAt >= SavedReportWindow {
			continue
		}
		var holders []wire.PeerID
		var others []*network.Link
		if v.IsDurable() && !p.IsVolatile {
			holders = append(holders, p.ID)
		}
		for _, l := range links {
			if slices.Contains(v.Holders, l.Peer) {
				holders = append(holders, l.Peer)
			} else {
				others = append(others, l)
			}
		}
		if v.IsSaved = len(holders) >= driver.HolderCount; v.IsSaved {
			p.Host.ReportEvent(driver.Event{Kind: driver.EventSaved, Feed: f.ID, Version: v.Record.Version, Hash: v.Record.Hash, Holders: [driver.HolderCount]wire.PeerID(holders)})
			continue
		}
		if p.Now >= save.retryAt && !p.network.IsCongested() {
			for _, l := range selectRoundRobin(h.sortByAcknowledgement(others), save.attemptCount, ReplicaCount) {
				p.sendStore(f, &Replica{Link: l}, transport.ClassControl, v)
			}
			save.attemptCount, save.retryAt = save.attemptCount+1, p.Now+saveTimeout
		}
		pending = append(pending, save)
	}
	h.ownSaves = pending
}

// sortByAcknowledgement puts the links first that have acknowledged one of the last versions, and so have the signers.
func (h *Holding) sortByAcknowledgement(links []*network.Link) []*network.Link {
	versions := h.History.Versions()
	hasAcknowledged := func(l *network.Link) bool {
		return slices.ContainsFunc(versions[max(len(versions)-maxOwnSaveCount, 0):], func(v store.Version) bool { return slices.Contains(v.Holders, l.Peer) })
	}
	slices.SortStableFunc(links, func(a, b *network.Link) int { return driver.CompareBools(hasAcknowledged(b), hasAcknowledged(a)) })
	return links
}
