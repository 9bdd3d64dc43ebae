package replication

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Any queue can drop a copy or an acknowledgement. So while a replica has not acknowledged a version, the root
// asks it whether it has that version, and sends it again only if it has not, and the background queue has room.
const (
	// The delay after a query starts at minQueryDelay, and doubles until the replica has acknowledged the queried versions.
	minQueryDelay = time.Second
	maxQueryDelay = 32 * time.Second
	// stalledQueryDelay is the delay from which a spare gets the older versions too.
	stalledQueryDelay = 16 * time.Second
	// copyPollInterval is the time after which a feed that has sent copies sends its next ones.
	copyPollInterval = 250 * time.Millisecond
)

// replicaRepair is the progress of one replica toward having every version of the root.
type replicaRepair struct {
	// missing has the ascending ids that the replica lacks, and that wait for room in the background queue.
	missing []store.ID
	// oldestQueried is the last version of the last query to be sent.
	oldestQueried store.ID
	queryAt       wire.Time
	queryDelay    time.Duration
	// isQueried means that the last query has had no answer with missing versions.
	isQueried bool
}

// isOverdue reports whether v's first copies have had time to be acknowledged.
func (p *Protocol) isOverdue(v *store.Version) bool {
	return v.IsRestored || p.Now >= v.StoredAt+saveTimeout+EstimateTransferTime(v.Record)
}

// listOverdue returns the ascending ids of the last maxCopyCount overdue versions that match, and are not about to expire.
func (p *Protocol) listOverdue(h *Holding, isMatch func(v *store.Version) bool) (ids []store.ID) {
	versions := h.History.Versions()
	for index := len(versions) - 1; index >= 0 && len(ids) < maxCopyCount; index-- {
		if v := &versions[index]; isMatch(v) && p.isOverdue(v) && h.History.GetExpiry(index) > p.Now+3*inventoryCutoff/2 {
			ids = append(ids, v.ID)
		}
	}
	slices.Reverse(ids)
	return ids
}

// repairReplica sends r the versions that it lacks, or else a query if one is due. A spare gets only what lacks a holder.
func (p *Protocol) repairReplica(f *Feed, r *Replica, replicas []*Replica, isSpare bool) {
	if len(r.missing) > 0 {
		p.sendMissing(f, r, isSpare)
		return
	}
	if p.Now < r.queryAt || p.network.IsCongested() {
		return
	}
	isStalled := isSpare && (p.isStalled(f, replicas) || p.LacksHolder(f))
	ids := p.listOverdue(f.Holding, func(v *store.Version) bool {
		return !r.hasAcknowledged(v) && (!isSpare || p.needsSpare(v, replicas, isStalled))
	})
	needsInventory := !isSpare && !r.hasReported && p.Now-r.selectedAt >= holderWatchInterval
	if len(ids) == 0 && !needsInventory {
		r.queryDelay = 0
		return
	}
	// A query that overtook a copy would cause another.
	if p.network.Transport.HasTransfer(&r.Link.Link, 0) && p.Now < max(r.queryAt, r.selectedAt)+maxQueryDelay {
		return
	}
	if len(ids) > 0 {
		r.oldestQueried = ids[0]
	}
	r.queryDelay = min(max(2*r.queryDelay, minQueryDelay), maxQueryDelay)
	r.queryAt = p.Now + r.queryDelay
	p.sendQuery(f, r, ids, needsInventory)
}

func (p *Protocol) sendQuery(f *Feed, r *Replica, ids []store.ID, needsInventory bool) {
	r.isQueried = true
	w := network.NewWriter()
	w.PutUint64(uint64(f.ID))
	w.PutFlags(needsInventory, f.Holding.History.IsIdle(p.Now))
	store.PutIDs(&w, ids)
	p.network.Send(r.Link, network.Message{Kind: wire.MsgStoreQuery, Head: w.Bytes})
}

// sendMissing sends r.missing, newest first, while the background queue has room. A new version does not wait for that, if it cannot be saved without r.
func (p *Protocol) sendMissing(f *Feed, r *Replica, isSpare bool) {
	h := f.Holding
	r.missing = slices.DeleteFunc(r.missing, func(id store.ID) bool { return h.History.Get(id) == nil || r.hasAcknowledged(h.History.Get(id)) })
	for len(r.missing) > 0 {
		batch, rest := takeBatch(h, r.missing)
		v, class := batch[0], transport.ClassBackground
		// A version is new for as long as reportSaved can report it, because the updates may starve the background queue.
		isNew := !v.IsSaved && !v.IsRestored && isSlowToCopy(v) && v.StoredAt > max(f.Root.StartedAt-SavedReportWindow, p.Now-RetentionSlack)
		isUrgent := isNew && !r.Link.IsVolatile && !r.hasFailedWrite && (!isSpare || p.LacksHolder(f)) && !p.network.Transport.HasTransfer(&r.Link.Link, 0)
		switch {
		case isUrgent && !p.isOverdue(v):
			class = transport.ClassControl
		case isUrgent:
			// The updates have filled the uplink. A watcher can skip a version, and a holder cannot.
			class = transport.ClassInteractive
		case !p.network.Transport.HasBackgroundRoom():
			return
		}
		p.sendStore(f, r, class, batch...)
		r.missing, r.queryAt = rest, max(r.queryAt, p.Now+minQueryDelay+EstimateTransferTime(v.Record))
		h.MaintainAt = min(h.MaintainAt, p.Now+copyPollInterval)
	}
}

// hasOutlived reports whether h has expired id or a later version, and has stored a still later one since. A holder that was stopped offers such versions as young.
func (h *Holding) hasOutlived(id store.ID) bool {
	return h.History.HasExpired(id) && id.Compare(h.newest) < 0
}

// HandleStoreQuery answers with the versions that are durable and those that are missing. The others await their write.
func (p *Protocol) HandleStoreQuery(l *network.Link, r *wire.Reader) {
	var needsInventory, isIdle bool
	id := wire.FeedID(r.GetUint64())
	r.GetFlags(&needsInventory, &isIdle)
	queried := store.ReadIDs(r, maxCopyCount)
	if r.HasFailed || p.network.Role != network.RoleRouter {
		return
	}
	var stored, missing []store.ID
	f := FeedOf(p.feeds.GetPublic(id))
	isDelivered := f != nil && f.Record != nil && slices.Contains(queried, store.GetID(f.Record))
	if !isDelivered && (f == nil || f.Holding == nil) {
		if p.mayRequestCopies(f, isIdle) {
			p.sendStoreAck(l, id, nil, queried)
		}
		return
	}
	h := p.activateHolding(f)
	if h.source = l; needsInventory {
		h.RequestInventory(p.Now)
	}
	if isDelivered {
		p.StoreRecord(f, f.Record, store.Times{StoredAt: p.Now, CurrentAt: f.Notice.CheckedAt})
	}
	for _, queriedID := range queried {
		if v := h.History.Get(queriedID); v == nil && !h.History.IsVersionFull(queriedID) && !h.hasOutlived(queriedID) {
			missing = append(missing, queriedID)
		} else if v != nil && v.IsDurable() {
			stored = append(stored, v.ID)
		}
	}
	if len(missing) > 0 && !p.mayRequestCopies(f, isIdle) {
		missing = nil
	}
	p.reportRestored(f)
	p.sendStoreAck(l, id, stored, missing)
	p.feeds.Schedule(f.AsFeed())
}
