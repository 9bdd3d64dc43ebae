package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Members that do not hear each other, and the groups between which a feed moves, all publish to the feed's root. So that root counts their
// connections, and a connection names a feed only with its permit. A member that cannot reach the root could not have delivered the feed.

// minCorrectionGap separates the replies with which a root tells a publisher of other connections.
const minCorrectionGap = time.Second

// streamRegistry is the part of rootCalls that only streamed feeds have.
type streamRegistry struct {
	streaming.Registry
	correctedAt wire.Time
	// provisionalPeer has had the one permit that an unconfirmed root grants for provisionalVersion, or is zero.
	provisionalPeer    wire.PeerID
	provisionalVersion ledger.Key
}

// permitMessage is the request for a permit, or a root's reply to that or to a publication.
type permitMessage struct {
	level     uint8
	requestID uint32
	// isReport marks the messages about a connection that has named the feed, which counts whatever the limit.
	isReport bool
	// isGranted lets the connection name the feed or, after a report, delegate its permit. isWithdrawn means that the feed has no watcher, or belongs to another group.
	isGranted, isWithdrawn bool
	// rival is another peer that publishes the feed, or zero.
	rival wire.Address
	// requests are those that the sender counts toward the feed's version.
	requests ledger.KeyedSet
}

func (m *permitMessage) encode(now wire.Time) []byte {
	w := network.NewWriter()
	w.PutByte(m.level)
	w.PutUint32(m.requestID)
	w.PutFlags(m.isReport, m.isGranted, m.isWithdrawn)
	w.PutUvarint(uint64(m.rival.Peer))
	w.PutUvarint(uint64(m.rival.Gateway))
	m.requests.Encode(&w, now)
	return w.Bytes
}

func decodePermitMessage(r *wire.Reader, stamp wire.Time) permitMessage {
	m := permitMessage{level: r.GetByte(), requestID: r.GetUint32()}
	r.GetFlags(&m.isReport, &m.isGranted, &m.isWithdrawn)
	m.rival, m.requests = wire.Address{Peer: wire.PeerID(r.GetUvarint()), Gateway: wire.PeerID(r.GetUvarint())}, ledger.DecodeKeyedSet(r, stamp)
	if m.level < batch.TopLevel || m.level > batch.MaxLevel {
		r.Fail()
	}
	return m
}

func (p *Protocol) sendPermitRequest(group *Feed, id wire.FeedID, requestID uint32, isReport bool) {
	sent := permitMessage{level: group.Descriptor.Batch.GroupLevel, requestID: requestID, isReport: isReport}
	if item := group.GetTable().Find(id); item != nil {
		sent.requests = item.Ledger.BuildKeyedSet(p.Now)
	}
	p.network.ForwardRouted(p.network.NewRouted(wire.MsgPermit, id, sent.encode(p.Now)))
}

// collectPermits asks for the permits that the connection with ledgerID needs for selected. It returns the part of selected that has them, or nil
// until all roots have answered or the first grant has waited for the others, and when to look again.
func (p *Protocol) collectPermits(group *Feed, s *streamState, selected *batchRequest, ledgerID uint32, wait time.Duration) (*batchRequest, wire.Time) {
	if group.IsLocalGroup() {
		return selected, p.Now
	}
	granted, actAt, readyAt, isAnswered := &batchRequest{source: selected.source, share: selected.share}, wire.Never, wire.Never, true
	for index, item := range selected.items {
		permit := s.permits.Open(item.Feed, s.own.getRequestID(ledgerID, item.Feed), p.Now)
		if permit.GrantedAt == 0 && permit.StartAttempt(p.getStep(), p.Now) {
			p.sendPermitRequest(group, item.Feed, permit.RequestID, false)
		}
		if permit.GrantedAt == 0 {
			actAt, isAnswered = min(actAt, permit.RequestAt), isAnswered && permit.IsAnswered
			continue
		}
		granted.items, granted.descriptors = append(granted.items, item), append(granted.descriptors, selected.descriptors[index])
		readyAt = min(readyAt, permit.GrantedAt+wait)
	}
	if len(granted.items) == 0 || (!isAnswered && p.Now < readyAt) {
		return nil, min(actAt, readyAt)
	}
	return granted, min(actAt, p.Now+admissionInterval)
}

// acceptDelegatedPermits takes the permits that the last holder has left to this member for the connection with ledgerID.
func (p *Protocol) acceptDelegatedPermits(group *Feed, s *streamState, ledgerID uint32) {
	tags := s.ListDelegated(p.Now)
	for _, item := range group.GetTable().ListItems() {
		if slices.Contains(tags, batch.GetTag(item.Feed)) {
			s.permits.Open(item.Feed, ledgerID, p.Now).GrantedAt = p.Now
		}
	}
}

// reportStreamItems tells the roots of the feeds that the connection has named, until they let it delegate its permits. It returns when to look again.
func (p *Protocol) reportStreamItems(group *Feed, s *streamState) wire.Time {
	actAt := wire.Never
	for _, streamed := range s.own.Items {
		if report := streamed.Report; report != nil && !report.IsDelegable && streamed.IsWatched && (!report.NeedsVersion || streamed.HasVersion()) {
			if report.StartAttempt(p.getStep(), p.Now) {
				p.sendPermitRequest(group, streamed.Feed, report.RequestID, true)
			}
			actAt = min(actAt, report.RequestAt)
		}
	}
	return actAt
}

// listDelegatedTags returns the feeds that the first successors may name without waiting for their roots.
func (p *Protocol) listDelegatedTags(group *Feed, s *streamState) (tags []batch.Tag) {
	for _, streamed := range s.own.Items {
		item := group.GetTable().Find(streamed.Feed)
		if item != nil && s.State == streaming.StateHolding && streamed.MayDelegate(p.Now) && streaming.MayDelegate(p.countRemainingItemRequests(group, item)) {
			tags = append(tags, batch.GetTag(streamed.Feed))
		}
	}
	return tags
}

// HandlePermit handles the request for a permit at a feed's root, and the reply at a member.
func (p *Protocol) HandlePermit(m *network.Routed, r *wire.Reader) {
	received, f := decodePermitMessage(r, m.Stamp), FeedOf(p.feeds.GetPublic(m.Feed))
	switch {
	case r.HasFailed:
	case m.Mode != network.RouteToKey:
		for _, group := range p.streamedGroups {
			if item := group.GetTable().Find(m.Feed); item != nil && group.Descriptor.Batch.GroupLevel == received.level {
				p.applyPermitReply(group, item, &received)
			}
		}
	case (f == nil || f.Root == nil) && received.isReport:
		// The connection's publications will make this router the root.
	case f == nil || f.Root == nil:
		p.network.SendToPeer(m.Origin, wire.MsgPermit, m.Feed, (&permitMessage{level: received.level, isWithdrawn: true}).encode(p.Now), nil)
	case f.Descriptor.IsBatched() && f.Descriptor.IsStreamed():
		p.answerPermitRequest(f, m.Origin, &received)
	}
}

func (p *Protocol) openRegistry(f *Feed) *streamRegistry {
	if f.Calls.registry == nil {
		f.Calls.registry = &streamRegistry{}
		if f.Record != nil {
			// The tree has what the last publisher had heard from the former root.
			f.Calls.registry.RecordPublication(wire.Address{}, f.getTreeRequests(), &f.Descriptor.Contract, p.getElectionShare(f), f.Notice.CheckedAt, f.Notice.CheckedAt)
		}
	}
	return f.Calls.registry
}

// takeProvisionalPermit reports whether peer may have the one permit per version of a root that is not confirmed.
func (p *Protocol) takeProvisionalPermit(f *Feed, peer wire.PeerID) bool {
	r, version := f.Calls.registry, f.computeKey(f.Record)
	if f.SumWeights() > 0 && (r.provisionalPeer == 0 || version != r.provisionalVersion) {
		r.provisionalPeer, r.provisionalVersion = peer, version
	}
	return peer == r.provisionalPeer
}

func (p *Protocol) answerPermitRequest(f *Feed, origin wire.Address, request *permitMessage) {
	registry, reply := p.openRegistry(f), permitMessage{level: request.level, requestID: request.requestID, isReport: request.isReport}
	if version := registry.Ledger.GetVersion(); version == 0 || version == request.requests.Version {
		registry.Ledger.AddKeyedSet(request.requests, p.Now)
	}
	q, isConfirmed := &streaming.Request{Peer: origin.Peer, ID: request.requestID, Contract: &f.Descriptor.Contract, Share: p.getElectionShare(f)}, p.isConfirmedRoot(f)
	switch reply.isWithdrawn = !p.recordGroup(f, request.level); {
	case request.isReport:
		reply.isGranted = registry.RecordOpened(q, p.Now) && isConfirmed
	case reply.isWithdrawn:
	case isConfirmed:
		reply.isGranted = registry.Grant(q, 0, p.Now)
	case p.takeProvisionalPermit(f, origin.Peer):
		// Other roots may be counting too, and have the other half of the limit.
		reply.isGranted = registry.Grant(q, ledger.ComputeVersionLimit(q.Share)/2, p.Now)
	default:
		// The member asks again.
		return
	}
	if reply.isGranted && !request.isReport {
		p.recordGroupAnswer(f, p.Now)
	}
	reply.requests = registry.Ledger.BuildKeyedSet(p.Now)
	p.network.SendToPeer(origin, wire.MsgPermit, f.ID, reply.encode(p.Now), nil)
	p.feeds.Schedule(f.AsFeed())
}

// recordStreamPublication follows recordItemPublication. It tells a publisher what it lacks, because the group's root may not know that peer.
func (p *Protocol) recordStreamPublication(f *Feed, publisher wire.Address, published *record.Record, n *feed.Notice) {
	if f.Root == nil || n.Group.Level == 0 || !f.Descriptor.IsBatched() || !f.Descriptor.IsStreamed() {
		return
	}
	registry, reply := p.openRegistry(f), permitMessage{level: n.Group.Level, isWithdrawn: n.Group.Level != f.Calls.level}
	isLatest := published.Compare(f.Record) >= 0
	if isLatest {
		reply.rival = registry.RecordPublication(publisher, ledger.KeyedSet{Set: n.Requests, Version: f.computeKey(published)}, &f.Descriptor.Contract, p.getElectionShare(f), n.CheckedAt, p.Now)
	}
	lacksRequests := isLatest && f.computeKey(published) != 0 && registry.Ledger.CountRequests(p.Now) > n.Requests.Count()
	if reply.isWithdrawn || ((reply.rival.Peer != 0 || lacksRequests) && p.Now >= registry.correctedAt+minCorrectionGap) {
		registry.correctedAt, reply.requests = p.Now, registry.Ledger.BuildKeyedSet(p.Now)
		p.network.SendToPeer(publisher, wire.MsgPermit, f.ID, reply.encode(p.Now), nil)
	}
}

func (p *Protocol) applyPermitReply(group *Feed, item *batch.Item, reply *permitMessage) {
	s := p.getStream(group)
	defer p.ReconcileElection(group)
	if streamed := s.own.Find(item.Feed); streamed == nil || reply.requests.Version == item.Ledger.GetVersion() {
		item.Ledger.AddKeyedSet(reply.requests, p.Now)
	}
	if reply.isWithdrawn {
		group.GetTable().Withdraw(item.Feed, p.Now)
		return
	}
	if streamed := s.own.Find(item.Feed); reply.isReport && reply.isGranted && streamed != nil && streamed.Report.RequestID == reply.requestID {
		// The next heartbeat delegates it.
		streamed.Report.IsDelegable, s.own.heartbeatAt = true, min(s.own.heartbeatAt, p.Now+p.getStep()/2)
	} else if permit := s.permits.Find(item.Feed); !reply.isReport && permit != nil && permit.RequestID == reply.requestID {
		if permit.IsAnswered = true; reply.isGranted && permit.GrantedAt == 0 {
			permit.GrantedAt = p.Now
		}
	}
	if reply.rival.Peer != 0 && reply.rival.Peer != p.ID && s.State == streaming.StateHolding {
		// The one that is outranked closes, at once or on the answer.
		s.Trust(reply.rival.Peer)
		p.sendShortHeartbeat(group, s, reply.rival, heartbeatInterval)
	}
}
