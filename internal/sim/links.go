package sim

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/scenario"
)

var natKinds = [...]scenario.NAT{scenario.NATOpen, scenario.NATCone, scenario.NATSymmetric, scenario.NATBlocked}

// description is an offer or an answer. Its encoding is padded to linkmodel.DescriptionBytes.
type description struct {
	author  address
	linkID  uint32
	natKind uint32
	// offerer and offerLinkID are set in an answer.
	offerer     address
	offerLinkID uint32
}

func (d *description) listFields() [7]*uint32 {
	return [...]*uint32{&d.author.slot, &d.author.generation, &d.linkID, &d.natKind, &d.offerer.slot, &d.offerer.generation, &d.offerLinkID}
}

func (t *tab) parseDescription(encoded []byte) (d description, isValid bool) {
	if len(encoded) != linkmodel.DescriptionBytes {
		return d, false
	}
	for index, field := range d.listFields() {
		*field = binary.LittleEndian.Uint32(encoded[4*index:])
	}
	return d, d.linkID != 0 && int(d.author.slot) < t.worker.simulation.slotCount && int(d.natKind) < len(natKinds)
}

func (t *tab) passDescription(l *link) {
	d := description{
		author: t.address, linkID: l.id, natKind: uint32(slices.Index(natKinds[:], t.GetClass().NAT)),
		offerer: l.remote, offerLinkID: l.remoteID,
	}
	encoded := t.worker.description[:]
	for index, field := range d.listFields() {
		binary.LittleEndian.PutUint32(encoded[4*index:], *field)
	}
	t.Peer.HandleDescription(t.GetPeerTime(), core.LinkID(l.id), encoded)
}

func (t *tab) addLink(l link) {
	if l.id == 0 || t.links.get(l.id) != nil {
		panic(fmt.Errorf("the peer started link %d, expected a new id over 0", l.id))
	}
	t.links.add(l)
	t.schedule(event{time: t.Now + linkmodel.DescriptionDelay, kind: eventDescription, id: l.id})
}

// CreateOffer implements core.Host.
func (t *tab) CreateOffer(id core.LinkID) {
	if t.IsAlive() {
		t.traffic.LinkAttemptCount++
		t.addLink(link{id: uint32(id)})
	}
}

// AcceptOffer implements core.Host.
func (t *tab) AcceptOffer(id core.LinkID, encoded []byte) {
	if !t.IsAlive() {
		return
	}
	offer, isValid := t.parseDescription(encoded)
	if !isValid || offer.offerLinkID != 0 {
		t.schedule(event{time: t.Now, kind: eventLinkClose, id: uint32(id)})
	}
	t.addLink(link{id: uint32(id), remote: offer.author, remoteID: offer.linkID})
	t.schedule(event{time: t.Now + linkmodel.FailureTimeout, kind: eventSetupTimeout, id: uint32(id)})
}

// AcceptAnswer implements core.Host. A pair that cannot link learns so only by timeout.
func (t *tab) AcceptAnswer(id core.LinkID, encoded []byte) {
	l := t.links.get(uint32(id))
	if l == nil || l.remoteID != 0 || !t.IsAlive() {
		return
	}
	answer, isValid := t.parseDescription(encoded)
	if !isValid {
		t.schedule(event{time: t.Now, kind: eventLinkClose, id: l.id})
		return
	}
	t.schedule(event{time: t.Now + linkmodel.FailureTimeout, kind: eventSetupTimeout, id: l.id})
	s, path := t.worker.simulation, t.getPath(answer.author)
	departure := t.uplink.Enqueue(t.Now, linkmodel.HandshakeBytes)
	remote := linkmodel.Endpoint{Tab: s.getTabID(answer.author), NAT: natKinds[answer.natKind]}
	if answer.offerer != t.address || answer.offerLinkID != l.id || path.IsCut ||
		!s.network.CanLink(linkmodel.Endpoint{Tab: t.GetTabID(), NAT: t.GetClass().NAT}, remote) {
		return
	}
	l.remote, l.remoteID = answer.author, answer.linkID
	arrival := departure + path.DrawFlights(linkmodel.HandshakeFlightCount-1, &t.random)
	t.post(event{time: arrival, target: l.remote, kind: eventHandshake, id: l.remoteID})
}

// CloseLink implements core.Host. The notice is one packet, which follows the earlier ones and may be lost.
func (t *tab) CloseLink(id core.LinkID) {
	l := t.links.get(uint32(id))
	if l == nil || !t.IsAlive() {
		return
	}
	if l.isOpen {
		path := t.getPath(l.remote)
		_, isLost := l.model.Admit(t.Now, 0, &t.uplink, &path, &t.random)
		if departure := t.uplink.Enqueue(t.Now, linkmodel.PacketOverheadBytes); !isLost {
			t.post(event{time: departure + path.GetMaxLatency(), target: l.remote, kind: eventLinkClose, id: l.remoteID})
		}
	}
	t.removeLink(l)
}

func (t *tab) removeLink(l *link) {
	if l.isOpen {
		t.uplink.AddLinks(t.Now, -1)
	} else {
		t.cancelSetupTimeout(l.id)
	}
	t.links.remove(l.id)
}

// Send implements core.Host.
func (t *tab) Send(id core.LinkID, packet []byte) {
	if len(packet) > core.MaxPacketBytes {
		panic(fmt.Errorf("the peer sent a packet of %d bytes, expected at most %d", len(packet), core.MaxPacketBytes))
	}
	l := t.links.get(uint32(id))
	if l == nil || !l.isOpen || !t.IsAlive() {
		return
	}
	path := t.getPath(l.remote)
	switch releaseAt, isLost := l.model.Admit(t.Now, len(packet), &t.uplink, &path, &t.random); {
	case releaseAt == t.Now:
		t.transmit(l, packet, isLost, &path)
	case releaseAt-t.Now < linkmodel.MaxQueueDelay:
		t.schedule(event{time: releaseAt, kind: eventRelease, id: l.id, isLost: isLost, payload: append(packetBuffers.Get().(*packetBuffer)[:0], packet...)})
	}
}

func (t *tab) transmit(l *link, packet []byte, isLost bool, path *linkmodel.Path) {
	delay := t.uplink.GetQueueDelay(t.Now)
	t.Recorder.Shard.AddQueueDelay(&t.Observed, t.Now, delay)
	if delay >= linkmodel.MaxQueueDelay {
		return
	}
	if departure := t.uplink.Enqueue(t.Now, len(packet)+linkmodel.PacketOverheadBytes); !isLost && !path.IsCut {
		t.post(event{time: departure + path.DrawLatency(&t.random), target: l.remote, kind: eventPacket, id: l.remoteID, payload: packet})
	}
}

func (t *tab) receivePacket(e *event) {
	l := t.links.get(e.id)
	if l != nil && !l.isOpen {
		// The remote side is open, so this side's last handshake flight has only been overtaken.
		t.openLink(l)
		l = t.links.get(e.id)
	}
	if l != nil && t.IsAlive() {
		l.model.Acknowledge(t.Now, &t.uplink)
		t.Peer.HandlePacket(t.GetPeerTime(), core.LinkID(e.id), e.payload)
	}
}

func (t *tab) openLink(l *link) {
	l.isOpen = true
	t.cancelSetupTimeout(l.id)
	t.traffic.MaxLinkCount = max(t.traffic.MaxLinkCount, t.uplink.AddLinks(t.Now, 1))
	t.Peer.HandleLinkOpen(t.GetPeerTime(), core.LinkID(l.id))
}

// cancelSetupTimeout keeps the local events empty for most of a tab's life.
func (t *tab) cancelSetupTimeout(id uint32) {
	t.local = slices.DeleteFunc(t.local, func(e event) bool { return e.kind == eventSetupTimeout && e.id == id })
	slices.SortFunc(t.local, func(a, b event) int { return compareEvents(&a, &b) }) // A sorted slice is a heap.
}

func (t *tab) failLink(l *link) {
	id := core.LinkID(l.id)
	t.removeLink(l)
	t.Peer.HandleLinkClosed(t.GetPeerTime(), id)
}

func (t *tab) handleLinkEvent(e *event) {
	if e.kind == eventPartitionTimeout {
		t.failCutLinks()
		return
	}
	switch l := t.links.get(e.id); {
	case l == nil:
	case e.kind == eventRelease:
		path := t.getPath(l.remote)
		t.transmit(l, e.payload, e.isLost, &path)
		packetBuffers.Put((*packetBuffer)(e.payload[:core.MaxPacketBytes]))
	case e.kind == eventLinkClose:
		t.failLink(l)
	case l.isOpen:
	case e.kind == eventDescription:
		t.passDescription(l)
	case e.kind == eventHandshake:
		t.completeHandshake(l)
	case e.kind == eventLinkOpen:
		t.openLink(l)
	case e.kind == eventSetupTimeout:
		t.failLink(l)
	}
}

// completeHandshake opens both sides after the last flight. The answering side's
// bytes overlap the earlier flights, so only its queue delays that one.
func (t *tab) completeHandshake(l *link) {
	path := t.getPath(l.remote)
	if path.IsCut {
		return
	}
	openAt := t.Now + t.uplink.GetQueueDelay(t.Now) + path.DrawFlights(1, &t.random)
	t.uplink.Enqueue(t.Now, linkmodel.HandshakeBytes)
	t.schedule(event{time: openAt, kind: eventLinkOpen, id: l.id})
	t.post(event{time: openAt, target: l.remote, kind: eventLinkOpen, id: l.remoteID})
}

func (t *tab) failCutLinks() {
	for _, l := range t.links.entries {
		if l.isOpen && t.getPath(l.remote).IsCut {
			t.schedule(event{time: t.Now, kind: eventLinkClose, id: l.id})
		}
	}
}
