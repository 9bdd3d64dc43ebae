package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const maxReplicaCandidates = 16

// replica is a neighbor that the root chose as a holder.
type replica struct {
	link *link
	// sent is the last version whose content it was sent.
	sent *Record
}

func (p *Peer) isReplicaLink(l *link) bool {
	return slices.ContainsFunc(p.feeds.entries, func(entry feedEntry) bool {
		root := entry.feed.root
		return root != nil && (root.replicas[0].link == l || root.replicas[1].link == l)
	})
}

// selectReplicas chooses the neighbors closest to the feed, each on another
// device. It reports whether the choice changed.
func (p *Peer) selectReplicas(f *feed) bool {
	root := f.root
	previous := root.replicas
	root.replicas = [replicaCount]replica{}
	if p.isBuyingAlone(f) {
		return false
	}
	devices := []uint32{p.options.Device}
	for _, r := range p.listClosest(uint64(f.id), maxReplicaCandidates) {
		if len(devices) == HolderCount {
			break
		}
		if (r.link.device != 0 && slices.Contains(devices, r.link.device)) || p.now < r.link.distrustedUntil {
			continue
		}
		chosen := replica{link: r.link}
		if index := slices.IndexFunc(previous[:], func(old replica) bool { return old.link == r.link }); index >= 0 {
			chosen = previous[index]
		}
		root.replicas[len(devices)-1] = chosen
		devices = append(devices, r.link.device)
	}
	return root.replicas != previous
}

// encodeState writes what another holder needs to take over as the root.
func (p *Peer) encodeState(w *wire.Writer, f *feed) {
	h := f.holding
	putDescriptor(w, f.descriptor)
	h.schedule.encode(w, p.now)
	w.PutDuration(max(p.now-h.sampledAt, 0) % record.MaxContractDuration)
	w.PutByte(h.callLevel)
	w.PutUint32(h.observationIDs[0])
	members := h.members
	if f.root != nil {
		members = f.root.members
	}
	w.PutByte(byte(len(members)))
	for _, m := range members {
		w.PutUint64(uint64(m.Peer))
		w.PutUint64(uint64(m.Gateway))
	}
}

// replicate sends the root's latest version and state to the replicas.
func (p *Peer) replicate(f *feed) {
	h := f.holding
	if h == nil || h.proof == nil {
		return
	}
	if f.root.replicas[0].link == nil {
		p.notifyPublisher(f)
		return
	}
	w := wire.Writer{Bytes: make([]byte, 0, 256)}
	w.PutUint64(uint64(f.id))
	w.PutUint32(toStamp(p.now))
	p.encodeState(&w, f)
	latest := h.getLatest()
	for index := range f.root.replicas {
		r := &f.root.replicas[index]
		if r.link == nil {
			continue
		}
		encoded := h.proof.Announcement
		if r.sent != latest {
			encoded, r.sent = encodeWithContent(h.proof, latest), latest
		}
		if encoded = p.rewriteRecord(f.id, encoded); encoded != nil {
			p.send(r.link, message{kind: msgStore, head: w.Bytes, record: encoded})
		}
	}
}

// handOver sends the state of a former root to the new one.
func (p *Peer) handOver(f *feed) {
	if h := f.holding; h != nil && h.proof != nil && !f.isPrivate {
		payload, record := p.encodeHandover(f)
		p.sendToRoot(f, msgHandover, payload, record)
		h.inventoryAt, h.maintainAt, h.urgentCount = 0, p.now+holderWatchInterval/3, 2
	}
}

func (p *Peer) encodeHandover(f *feed) (payload, record []byte) {
	w := wire.Writer{Bytes: make([]byte, 0, 256)}
	p.encodeState(&w, f)
	return w.Bytes, encodeWithContent(f.holding.proof, f.holding.getLatest())
}

func (p *Peer) handleStore(l *link, r *wire.Reader) {
	id, stamp := FeedID(r.GetUint64()), min(p.fromStamp(r.GetUint32(), l.clockOffset), p.now)
	if p.role == roleRouter {
		p.adoptState(id, r, stamp, nil, l)
	}
}

// adoptState stores a version and the state that came with it, from the root
// over the link source, or from a former root. The record is encoded, or else follows the state.
func (p *Peer) adoptState(id FeedID, r *wire.Reader, stamp Time, encoded []byte, source *link) {
	descriptor := r.GetBytes()
	var s schedule
	s.decode(r, stamp)
	sampledAt, callLevel, observationID := stamp-r.GetDuration(), r.GetByte(), r.GetUint32()
	members := make([]member, min(int(r.GetByte()), maxShortlistSize))
	for index := range members {
		members[index] = member{address: address{Peer: PeerID(r.GetUint64()), Gateway: PeerID(r.GetUint64())}, isRanked: true}
	}
	var sender PeerID
	if source != nil {
		encoded, sender = r.Bytes, source.peer
	}
	if r.HasFailed {
		return
	}
	f := p.openFeed(id, descriptor, false)
	if f == nil {
		return
	}
	record := p.verifyRecord(f, encoded, sender)
	if record == nil {
		return
	}
	isFirst := source != nil && (f.holding == nil || f.holding.source != source)
	h := p.openHolding(f)
	isAhead := record.Compare(h.proof) > 0
	if record.HasContent {
		p.storeRecord(f, record, p.now)
	}
	if record.Compare(h.getLatest()) == 0 {
		// A root keeps its own schedule, unless it missed a failed request while it was paused or cut off.
		hasLaterBackoff := s.failure != StatusLive && s.dueAt > max(h.schedule.dueAt, p.now)+confirmationSpacing
		isCurrent := s.checkedAt >= h.schedule.checkedAt-confirmationSpacing
		if s.checkedAt != 0 && (isAhead || h.schedule.checkedAt == 0 || (isCurrent && (f.root == nil || hasLaterBackoff))) {
			h.proof, h.schedule, h.sampledAt, h.callLevel = record, s, sampledAt, callLevel
			if f.root != nil && f.root.isRunning && s.dueAt > f.root.dueAt+reissueCutoff {
				f.root.isRunning, f.root.actAt = false, p.now
			}
			if !slices.Contains(h.observationIDs[:], observationID) {
				h.rememberObservation(observationID)
			}
			if source == nil || p.options.Config.Delivery == DeliveryStandingPull {
				p.announceHolding(f)
			}
		}
		h.schedule.requestCount = max(h.schedule.requestCount, s.requestCount)
		if source != nil && record.HasContent {
			w := wire.Writer{}
			w.PutUint64(uint64(id))
			w.PutUvarint(record.Version)
			p.send(source, message{kind: msgStoreAck, head: w.Bytes})
		}
	}
	h.members = members
	if isFirst {
		h.source = source
		h.startUrgentInventories(p.now)
	}
	if source == nil {
		p.reviewFeed(f)
		if f.root != nil && len(f.root.members) == 0 {
			p.inheritMembers(f)
			p.startRound(f)
		}
	}
	p.scheduleFeed(f)
}

func (p *Peer) handleStoreAck(l *link, r *wire.Reader) {
	f, version := p.feeds.getPublic(FeedID(r.GetUint64())), r.GetUvarint()
	if r.HasFailed || f == nil || f.root == nil || f.holding == nil {
		return
	}
	if index, isFound := f.holding.search(version); isFound {
		p.noteAcknowledgement(f, index, l.peer)
	}
}

// noteAcknowledgement records that a replica holds the version at index, and reports it saved at the third holder.
func (p *Peer) noteAcknowledgement(f *feed, index int, peer PeerID) {
	v, replicas := &f.holding.history[index], &f.root.replicas
	isReplica := func(peer PeerID) bool {
		return slices.ContainsFunc(replicas[:], func(r replica) bool { return r.link != nil && r.link.peer == peer })
	}
	if v.acknowledgers[1] != 0 || v.acknowledgers[0] == peer || !isReplica(peer) {
		return
	}
	if !isReplica(v.acknowledgers[0]) {
		v.acknowledgers[0] = peer
	} else if v.acknowledgers[1] = peer; p.now-v.storedAt < savedReportWindow {
		p.host.ReportEvent(Event{Kind: EventSaved, Feed: f.id, Version: v.record.Version, Holders: [...]PeerID{p.id, v.acknowledgers[0], peer}})
	}
	if index == len(f.holding.history)-1 && (v.acknowledgers[1] != 0 || replicas[1].link == nil) {
		p.notifyPublisher(f)
	}
}

// notifyPublisher tells the fetcher of the latest version that every available holder has it.
func (p *Peer) notifyPublisher(f *feed) {
	if publisher := f.root.publisher; publisher.Peer != 0 {
		f.root.publisher = address{}
		w := wire.Writer{}
		w.PutUvarint(f.holding.proof.Version)
		p.sendToPeer(publisher, msgStored, f.id, w.Bytes, nil)
	}
}
