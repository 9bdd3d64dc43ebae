package linkhost

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

type packetBuffer = [driver.MaxPacketBytes]byte

// packetBuffers hold the packets that wait for the congestion window.
var packetBuffers = sync.Pool{New: func() any { return new(packetBuffer) }}

var natKinds = [...]scenario.NAT{scenario.NATOpen, scenario.NATCone, scenario.NATSymmetric, scenario.NATBlocked}

// description is an offer or an answer. Its encoding is padded to linkmodel.DescriptionBytes.
type description struct {
	author  Address
	linkID  uint32
	natKind uint32
	// offerer and offerLinkID are set in an answer.
	offerer     Address
	offerLinkID uint32
}

func (d *description) listFields() [7]*uint32 {
	return [...]*uint32{&d.author.Slot, &d.author.Generation, &d.linkID, &d.natKind, &d.offerer.Slot, &d.offerer.Generation, &d.offerLinkID}
}

func (h *Host) parseDescription(encoded []byte) (d description, isValid bool) {
	if len(encoded) != linkmodel.DescriptionBytes {
		return d, false
	}
	for index, field := range d.listFields() {
		*field = binary.LittleEndian.Uint32(encoded[4*index:])
	}
	return d, d.linkID != 0 && int(d.author.Slot) < len(h.harness.Workload.Slots) && int(d.natKind) < len(natKinds)
}

func (h *Host) passDescription(l *link) {
	d := description{
		author: h.address, linkID: l.id, natKind: uint32(slices.Index(natKinds[:], h.slot.GetClass().NAT)),
		offerer: l.remote, offerLinkID: l.remoteID,
	}
	encoded := make([]byte, linkmodel.DescriptionBytes)
	for index, field := range d.listFields() {
		binary.LittleEndian.PutUint32(encoded[4*index:], *field)
	}
	h.slot.Peer.HandleDescription(h.slot.GetPeerTime(), driver.LinkID(l.id), encoded)
}

func (h *Host) addLink(l link) {
	if l.id == 0 || h.links.get(l.id) != nil {
		panic(fmt.Errorf("the peer started link %d, expected a new id over 0", l.id))
	}
	h.links.add(l)
	path := h.getSetupPath()
	gatheredAt := h.Uplink.Enqueue(h.slot.Now, linkmodel.STUNRequestBytes) + linkmodel.DescriptionDelay + path.DrawFlights(2, &h.Random)
	h.scheduler.ScheduleLinkEvent(Event{Time: gatheredAt, Kind: KindDescription, LinkID: l.id})
}

// CreateOffer implements driver.Host.
func (h *Host) CreateOffer(id driver.LinkID) {
	if h.slot.IsAlive() {
		h.Traffic.LinkAttemptCount++
		h.addLink(link{id: uint32(id)})
	}
}

// AcceptOffer implements driver.Host.
func (h *Host) AcceptOffer(id driver.LinkID, encoded []byte) {
	if !h.slot.IsAlive() {
		return
	}
	offer, isValid := h.parseDescription(encoded)
	if !isValid || offer.offerLinkID != 0 {
		h.scheduler.ScheduleLinkEvent(Event{Time: h.slot.Now, Kind: KindClose, LinkID: uint32(id)})
	}
	h.addLink(link{id: uint32(id), remote: offer.author, remoteID: offer.linkID})
	h.scheduler.ScheduleLinkEvent(Event{Time: h.slot.Now + linkmodel.FailureTimeout, Kind: KindSetupTimeout, LinkID: uint32(id)})
}

// AcceptAnswer implements driver.Host. A pair that cannot link learns so only by timeout.
func (h *Host) AcceptAnswer(id driver.LinkID, encoded []byte) {
	l := h.links.get(uint32(id))
	if l == nil || l.remoteID != 0 || !h.slot.IsAlive() {
		return
	}
	answer, isValid := h.parseDescription(encoded)
	if !isValid {
		h.scheduler.ScheduleLinkEvent(Event{Time: h.slot.Now, Kind: KindClose, LinkID: l.id})
		return
	}
	h.scheduler.ScheduleLinkEvent(Event{Time: h.slot.Now + linkmodel.FailureTimeout, Kind: KindSetupTimeout, LinkID: l.id})
	path := h.getPath(answer.author)
	departure := h.Uplink.Enqueue(h.slot.Now, linkmodel.HandshakeBytes)
	remote := linkmodel.Endpoint{Tab: h.harness.GetTabID(int(answer.author.Slot), int(answer.author.Generation)), NAT: natKinds[answer.natKind]}
	if answer.offerer != h.address || answer.offerLinkID != l.id || path.IsCut ||
		!h.network.CanLink(linkmodel.Endpoint{Tab: h.slot.GetTabID(), NAT: h.slot.GetClass().NAT}, remote) {
		return
	}
	l.remote, l.remoteID = answer.author, answer.linkID
	// The two sides send the flights before the last one alternately.
	path.Latency += (h.getSendDelay() + h.network.GetSendDelay(h.slot.Now, int(l.remote.Slot))) / 2
	arrival := departure + path.DrawFlights(linkmodel.HandshakeFlightCount-1, &h.Random)
	h.scheduler.SendLinkEvent(l.remote, Event{Time: arrival, Kind: KindHandshake, LinkID: l.remoteID})
}

// CloseLink implements driver.Host. The notice is one packet, which follows the earlier ones and may be lost.
func (h *Host) CloseLink(id driver.LinkID) {
	l := h.links.get(uint32(id))
	if l == nil || !h.slot.IsAlive() {
		return
	}
	if l.isOpen {
		path := h.getPath(l.remote)
		_, isLost := l.model.Admit(h.slot.Now, 0, &h.Uplink, &path, &h.Random)
		if departure := h.Uplink.Enqueue(h.slot.Now, linkmodel.PacketOverheadBytes); !isLost {
			h.scheduler.SendLinkEvent(l.remote, Event{Time: departure + h.getSendDelay() + path.GetMaxLatency(), Kind: KindClose, LinkID: l.remoteID})
		}
	}
	h.removeLink(l)
}

func (h *Host) removeLink(l *link) {
	if l.isOpen {
		h.Uplink.AddLinks(h.slot.Now, -1)
	} else {
		h.scheduler.CancelSetupTimeout(l.id)
	}
	h.links.remove(l.id)
}

// Send implements driver.Host.
func (h *Host) Send(id driver.LinkID, packet []byte) {
	if len(packet) > driver.MaxPacketBytes {
		panic(fmt.Errorf("the peer sent a packet of %d bytes, expected at most %d", len(packet), driver.MaxPacketBytes))
	}
	l := h.links.get(uint32(id))
	if l == nil || !l.isOpen || !h.slot.IsAlive() {
		return
	}
	path := h.getPath(l.remote)
	switch releaseAt, isLost := l.model.Admit(h.slot.Now, len(packet), &h.Uplink, &path, &h.Random); {
	case releaseAt == h.slot.Now:
		h.transmit(l, packet, isLost, &path)
	case releaseAt-h.slot.Now < linkmodel.MaxQueueDelay:
		h.scheduler.ScheduleLinkEvent(Event{Time: releaseAt, Kind: KindRelease, LinkID: l.id, IsLost: isLost, Payload: append(packetBuffers.Get().(*packetBuffer)[:0], packet...)})
	}
}

func (h *Host) transmit(l *link, packet []byte, isLost bool, path *linkmodel.Path) {
	delay := h.Uplink.GetQueueDelay(h.slot.Now)
	h.slot.Recorder.Shard.AddQueueDelay(&h.slot.Observed, h.slot.Now, delay)
	if delay >= linkmodel.MaxQueueDelay {
		return
	}
	if departure := h.Uplink.Enqueue(h.slot.Now, len(packet)+linkmodel.PacketOverheadBytes); !isLost && !path.IsCut {
		h.scheduler.SendLinkEvent(l.remote, Event{Time: departure + h.getSendDelay() + path.DrawLatency(&h.Random), Kind: KindPacket, LinkID: l.remoteID, Payload: packet})
	}
}

func (h *Host) receivePacket(l *link, e *Event) {
	if !l.isOpen {
		// The remote side is open, so this side's last handshake flight has only been overtaken.
		h.openLink(l)
		l = h.links.get(e.LinkID)
	}
	if l != nil && h.slot.IsAlive() {
		l.model.Acknowledge(h.slot.Now, &h.Uplink)
		h.slot.Peer.HandlePacket(h.slot.GetPeerTime(), driver.LinkID(e.LinkID), e.Payload)
	}
}

func (h *Host) openLink(l *link) {
	l.isOpen = true
	h.scheduler.CancelSetupTimeout(l.id)
	h.Traffic.MaxLinkCount = max(h.Traffic.MaxLinkCount, h.Uplink.AddLinks(h.slot.Now, 1))
	h.slot.Peer.HandleLinkOpen(h.slot.GetPeerTime(), driver.LinkID(l.id))
}

func (h *Host) failLink(l *link) {
	id := driver.LinkID(l.id)
	h.removeLink(l)
	h.slot.Peer.HandleLinkClosed(h.slot.GetPeerTime(), id)
}

// HandleLinkEvent runs an event of the Scheduler at the slot's current time.
func (h *Host) HandleLinkEvent(e *Event) {
	switch l := h.links.get(e.LinkID); {
	case e.Kind == KindPartitionTimeout:
		h.failCutLinks()
	case l == nil:
	case e.Kind == KindPacket:
		h.receivePacket(l, e)
	case e.Kind == KindRelease:
		path := h.getPath(l.remote)
		h.transmit(l, e.Payload, e.IsLost, &path)
		packetBuffers.Put((*packetBuffer)(e.Payload[:driver.MaxPacketBytes]))
	case e.Kind == KindClose:
		h.failLink(l)
	case l.isOpen:
	case e.Kind == KindDescription:
		h.passDescription(l)
	case e.Kind == KindHandshake:
		h.completeHandshake(l)
	case e.Kind == KindOpen:
		h.openLink(l)
	case e.Kind == KindSetupTimeout:
		h.failLink(l)
	}
}

// completeHandshake opens both sides after the last flight. The answering side's
// bytes overlap the earlier flights, so only its queue delays that one.
func (h *Host) completeHandshake(l *link) {
	path := h.getPath(l.remote)
	if path.IsCut {
		return
	}
	openAt := h.slot.Now + h.Uplink.GetQueueDelay(h.slot.Now) + h.getSendDelay() + path.DrawFlights(1, &h.Random)
	h.Uplink.Enqueue(h.slot.Now, linkmodel.HandshakeBytes)
	h.scheduler.ScheduleLinkEvent(Event{Time: openAt, Kind: KindOpen, LinkID: l.id})
	h.scheduler.SendLinkEvent(l.remote, Event{Time: openAt, Kind: KindOpen, LinkID: l.remoteID})
}

func (h *Host) failCutLinks() {
	for _, l := range h.links.entries {
		if l.isOpen && h.getPath(l.remote).IsCut {
			h.scheduler.ScheduleLinkEvent(Event{Time: h.slot.Now, Kind: KindClose, LinkID: l.id})
		}
	}
}
