package core

import (
	"slices"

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

// replicate sends the root's latest version to the replicas that lack it.
func (p *Peer) replicate(f *feed) {
	latest := f.holding.getLatest()
	if latest == nil {
		return
	}
	if f.root.replicas[0].link == nil {
		p.notifyPublisher(f)
		return
	}
	w := wire.Writer{Bytes: make([]byte, 0, 128)}
	w.PutUint64(uint64(f.id))
	putDescriptor(&w, f.descriptor)
	for index := range f.root.replicas {
		if r := &f.root.replicas[index]; r.link != nil && r.sent != latest {
			r.sent = latest
			if encoded := p.rewriteRecord(f.id, latest.Encoded); encoded != nil {
				p.send(r.link, message{kind: msgStore, head: w.Bytes, record: encoded})
			}
		}
	}
}

// handOver makes a former root report its versions to the new one.
func (p *Peer) handOver(f *feed) {
	if h := f.holding; h != nil {
		h.startUrgentInventories(p.now)
	}
}

func (p *Peer) handleStore(l *link, r *wire.Reader) {
	id, descriptor := FeedID(r.GetUint64()), r.GetBytes()
	if r.HasFailed || p.role != roleRouter {
		return
	}
	f := p.openFeed(id, descriptor, false)
	if f == nil {
		return
	}
	record := p.verifyRecord(f, r.Bytes, l.peer)
	if record == nil || !record.HasContent {
		return
	}
	h := p.openHolding(f)
	p.storeRecord(f, record, p.now)
	if record.Compare(h.getLatest()) == 0 {
		w := wire.Writer{}
		w.PutUint64(uint64(id))
		w.PutUvarint(record.Version)
		p.send(l, message{kind: msgStoreAck, head: w.Bytes})
	}
	if h.source != l {
		h.source = l
		h.startUrgentInventories(p.now)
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
		w.PutUvarint(f.holding.getLatest().Version)
		p.sendToPeer(publisher, msgStored, f.id, w.Bytes, nil)
	}
}
