package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// After a restart of all peers, the first member may have an empty or old disk. So each peer reports the ledger that it has restored.
// That of an unbatched feed goes to the root, which passes it to the members and the other holders. The requests of a batched
// feed go to the root with its subscriptions, whose enrollment brings them to the group before the first request.
// A peer that comes later reports them once an update shows that the mesh lacks them.

const (
	// maxReporterBits limits the watchers that report after one update to about 1<<maxReporterBits.
	maxReporterBits = 5
	// maxReportCount updates that lack a peer's requests are answered, because a mesh that is forming loses messages and replaces its groups.
	maxReportCount = 8
)

// ReportRestoredLedger sends the restored ledger of an unbatched feed to its root, if that has at least minRequestCount requests.
func (p *Protocol) ReportRestoredLedger(f *Feed, minRequestCount int) {
	if stored := p.findRestoredLedger(f.ID); stored != nil && stored.CountRequests(p.Now) >= minRequestCount {
		p.reportLedger(f, &stored.Ledger)
	}
}

func (p *Protocol) reportLedger(f *Feed, reported *ledger.Ledger) {
	if reported.GetVersion() == 0 || f.Descriptor.IsBatched() || p.feeds.IsFetchedLocally(f.AsFeed()) || f.hasReplaced(reported.GetVersion()) {
		return
	}
	p.OpenElection(f)
	w := wire.Writer{Bytes: claim{kind: claimRestored}.encode()}
	reported.Encode(&w, p.Now)
	p.network.SendToRoot(f.AsFeed(), wire.MsgClaim, p.BuildEnvelope(f, Envelope{IsForHolder: true}, w.Bytes), nil)
}

// handleLedgerReport takes in the rest of a claimRestored, and reports whether it had requests that this peer lacked.
func (p *Protocol) handleLedgerReport(f *Feed, m *network.Routed, r *wire.Reader) bool {
	var received ledger.Ledger
	if received.Decode(r, m.GetUnbiasedStamp()); r.HasFailed || f.IsGroup() || f.Descriptor.IsBatched() {
		return false
	}
	e := f.Election
	if e.Record != nil {
		return received.GetVersion() == e.Ledger.GetVersion() && e.Ledger.MergeRequests(&received, p.Now)
	}
	before := e.Ledger
	if p.mergeLedger(f, &received); !e.Ledger.HasRequestBesides(&before) {
		return false
	}
	// No update may come before the next restart, in which the sender can lose its disk.
	p.storeLedger(f)
	return true
}

// reportMissingRequests follows an update with the version of stored. It reports the stored requests if the update lacks some.
func (p *Protocol) reportMissingRequests(f *Feed, stored *storedLedger) {
	if stored.reportCount >= maxReportCount || (f.Membership != nil && !stored.isRestored) {
		return
	}
	known := f.Notice.Requests.BuildLedger(stored.GetVersion(), p.Now)
	if known.IsEmpty() || !known.MergeRequests(&stored.Ledger, p.Now) {
		return
	}
	stored.reportCount++
	if f.Popularity > maxReporterBits && f.Membership == nil && p.Random.Uint64()>>(64+maxReporterBits-f.Popularity) != 0 {
		return
	}
	if !f.Descriptor.IsBatched() {
		p.reportLedger(f, &stored.Ledger)
	} else if level := f.Notice.Group.Level; level != 0 {
		// An enrollment without a root carries only the requests.
		var w wire.Writer
		w.PutUint64(0)
		w.PutByte(0)
		stored.BuildKeyedSet(p.Now).Encode(&w, p.Now)
		p.SendEnrollment(f.Descriptor, f.ID, level, w.Bytes)
	}
}

// GetRestoredRequests returns the requests of earlier runs that this peer or its subtree has for a batched feed. An update replaces them.
func (p *Protocol) GetRestoredRequests(f *Feed) ledger.KeyedSet {
	if f.Announcement != nil || !f.Descriptor.IsBatched() {
		return ledger.KeyedSet{}
	}
	stored := p.findRestoredLedger(f.ID)
	if stored == nil {
		return f.RestoredRequests
	}
	merged := stored.Ledger
	merged.AddKeyedSet(f.RestoredRequests, p.Now)
	return merged.BuildKeyedSet(p.Now)
}

// RecordRestoredRequests passes a child's requests on toward f's group.
func (p *Protocol) RecordRestoredRequests(f *Feed, requests ledger.KeyedSet) {
	if requests.IsEmpty() || f.Announcement != nil || !f.Descriptor.IsBatched() {
		return
	}
	var merged ledger.Ledger
	if merged.AddKeyedSet(p.GetRestoredRequests(f), p.Now); !merged.AddKeyedSet(requests, p.Now) {
		return
	}
	if f.SetRestoredRequests(merged.BuildKeyedSet(p.Now)); f.Parent != nil {
		p.delivery.SendSubscribe(f.AsDelivery(), f.Parent)
	} else if f.Root != nil && f.Calls.hasEnrolled {
		p.enroll(f, f.Record, &f.Notice)
	}
}

// restoreItem applies the requests of this peer's earlier runs to an item that has had no answer.
func (p *Protocol) restoreItem(group *Feed, item *batch.Item) {
	stored := p.findRestoredLedger(item.Feed)
	if stored == nil || item.HasKnownVersion() || group.IsPrivate {
		return
	}
	if item.Restore(stored.BuildKeyedSet(p.Now), p.Now); group.Election.Ledger.HasExcess() {
		// Each run would start the search for the phase again.
		item.Postpone(stored.GetReplacedTime(&item.Contract))
	}
}
