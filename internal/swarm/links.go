package swarm

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/scenario"
)

var natKinds = [...]scenario.NAT{scenario.NATOpen, scenario.NATCone, scenario.NATSymmetric, scenario.NATBlocked}

// endpoint names one side of a link.
type endpoint struct {
	Tab  int64
	Link core.LinkID
}

// description is an offer or an answer. Its encoding is padded to linkmodel.DescriptionBytes.
type description struct {
	// Offerer is zero in an offer.
	Author, Offerer endpoint
	NATKind         uint8
}

// link is this tab's side of a connection.
type link struct {
	id         core.LinkID
	isOpen     bool
	remote     endpoint
	remoteSlot int
	model      linkmodel.Link
	// next belongs to linkTable.
	next *link
}

func parseDescription(encoded []byte) (d description, isValid bool) {
	_, err := binary.Decode(encoded, binary.LittleEndian, &d)
	return d, err == nil && len(encoded) == linkmodel.DescriptionBytes && d.Author.Link != 0 && d.Author.Tab >= 0 && int(d.NATKind) < len(natKinds)
}

func (t *tab) setRemote(l *link, remote endpoint) {
	l.remote = remote
	l.remoteSlot, _ = t.worker.host.harness.SplitTabID(int(remote.Tab))
}

func (t *tab) getPath(l *link) linkmodel.Path {
	return t.worker.host.network.GetPath(t.Now, t.Index, l.remoteSlot)
}

func (t *tab) sendToRemote(l *link, kind messageKind, arrival time.Duration, payload []byte) {
	t.worker.host.transport.sendToTab(message{time: arrival, target: int(l.remote.Tab), id: uint32(l.remote.Link), kind: kind, payload: payload})
}

// scheduleWhileOpening runs action at time at, if l has neither opened nor closed by then.
func (t *tab) scheduleWhileOpening(at time.Duration, l *link, action func(*link)) {
	t.schedule(at, modeDeferred, func() {
		if t.links.get(l.id) == l && !l.isOpen {
			action(l)
		}
	})
}

func (t *tab) addLink(id core.LinkID) *link {
	if id == 0 || t.links.get(id) != nil {
		panic(fmt.Errorf("the peer started link %d, expected a new id over 0", id))
	}
	l := &link{id: id}
	t.links.add(l)
	return l
}

func (t *tab) passDescription(l *link) {
	encoded := make([]byte, linkmodel.DescriptionBytes)
	d := description{Author: endpoint{int64(t.id), l.id}, Offerer: l.remote, NATKind: uint8(slices.Index(natKinds[:], t.GetClass().NAT))}
	_, _ = binary.Encode(encoded, binary.LittleEndian, &d) // The buffer is large enough.
	t.Peer.HandleDescription(t.GetPeerTime(), l.id, encoded)
}

// CreateOffer implements core.Host.
func (t *tab) CreateOffer(id core.LinkID) {
	if t.IsAlive() {
		t.traffic.LinkAttemptCount++
		t.scheduleWhileOpening(t.Now+linkmodel.DescriptionDelay, t.addLink(id), t.passDescription)
	}
}

// AcceptOffer implements core.Host.
func (t *tab) AcceptOffer(id core.LinkID, encoded []byte) {
	if !t.IsAlive() {
		return
	}
	l := t.addLink(id)
	offer, isValid := parseDescription(encoded)
	if !isValid || offer.Offerer.Link != 0 {
		t.scheduleWhileOpening(t.Now, l, t.failLink)
		return
	}
	t.setRemote(l, offer.Author)
	t.scheduleWhileOpening(t.Now+linkmodel.DescriptionDelay, l, t.passDescription)
	t.scheduleWhileOpening(t.Now+linkmodel.FailureTimeout, l, t.failLink)
}

// AcceptAnswer implements core.Host. A pair that cannot link learns so only by timeout.
func (t *tab) AcceptAnswer(id core.LinkID, encoded []byte) {
	l := t.links.get(id)
	if l == nil || l.remote.Link != 0 || !t.IsAlive() {
		return
	}
	answer, isValid := parseDescription(encoded)
	if !isValid {
		t.scheduleWhileOpening(t.Now, l, t.failLink)
		return
	}
	t.setRemote(l, answer.Author)
	t.scheduleWhileOpening(t.Now+linkmodel.FailureTimeout, l, t.failLink)
	path, departure := t.getPath(l), t.uplink.Enqueue(t.Now, linkmodel.HandshakeBytes)
	local, remote := linkmodel.Endpoint{Tab: t.id, NAT: t.GetClass().NAT}, linkmodel.Endpoint{Tab: int(answer.Author.Tab), NAT: natKinds[answer.NATKind]}
	if answer.Offerer == (endpoint{int64(t.id), id}) && !path.IsCut && t.worker.host.network.CanLink(local, remote) {
		t.sendToRemote(l, messageHandshake, departure+path.DrawFlights(linkmodel.HandshakeFlightCount-1, &t.random), nil)
	}
}

// CloseLink implements core.Host. The notice is one packet, which follows the earlier ones and may be lost.
func (t *tab) CloseLink(id core.LinkID) {
	l := t.links.get(id)
	if l == nil || !t.IsAlive() {
		return
	}
	if l.isOpen {
		path := t.getPath(l)
		_, isLost := l.model.Admit(t.Now, 0, &t.uplink, &path, &t.random)
		if departure := t.uplink.Enqueue(t.Now, linkmodel.PacketOverheadBytes); !isLost {
			t.sendToRemote(l, messageLinkClose, departure+path.GetMaxLatency(), nil)
		}
	}
	t.removeLink(l)
}

// Send implements core.Host.
func (t *tab) Send(id core.LinkID, packet []byte) {
	if len(packet) > core.MaxPacketBytes {
		panic(fmt.Errorf("the peer sent a packet of %d bytes, expected at most %d", len(packet), core.MaxPacketBytes))
	}
	l := t.links.get(id)
	if l == nil || !l.isOpen || !t.IsAlive() {
		return
	}
	path := t.getPath(l)
	switch releaseAt, isLost := l.model.Admit(t.Now, len(packet), &t.uplink, &path, &t.random); {
	case releaseAt == t.Now:
		t.transmitPacket(l, packet, isLost)
	case releaseAt-t.Now < linkmodel.MaxQueueDelay:
		held := bytes.Clone(packet)
		t.schedule(releaseAt, modeDropped, func() {
			if t.links.get(id) == l {
				t.transmitPacket(l, held, isLost)
			}
		})
	}
}

func (t *tab) transmitPacket(l *link, packet []byte, isLost bool) {
	delay, path := t.uplink.GetQueueDelay(t.Now), t.getPath(l)
	t.Recorder.Shard.AddQueueDelay(&t.Observed, t.Now, delay)
	if delay >= linkmodel.MaxQueueDelay {
		return
	}
	if departure := t.uplink.Enqueue(t.Now, len(packet)+linkmodel.PacketOverheadBytes); !isLost && !path.IsCut {
		t.sendToRemote(l, messagePacket, departure+path.DrawLatency(&t.random), packet)
	}
}

func (t *tab) handleLinkMessage(m *message) {
	l := t.links.get(core.LinkID(m.id))
	switch {
	case l == nil:
	case m.kind == messageLinkClose:
		t.failLink(l)
	case m.kind == messageHandshake:
		t.completeHandshake(l)
	case !l.isOpen:
		// A packet also shows that the remote side is open: it has overtaken the last handshake flight.
		t.openLink(l)
	}
	if m.kind == messagePacket && l != nil && t.links.get(l.id) == l && t.IsAlive() {
		l.model.Acknowledge(t.Now, &t.uplink)
		t.Peer.HandlePacket(t.GetPeerTime(), l.id, m.payload)
	}
}

// completeHandshake opens both sides after the last flight.
func (t *tab) completeHandshake(l *link) {
	if path := t.getPath(l); !l.isOpen && !path.IsCut {
		openAt := t.Now + t.uplink.GetQueueDelay(t.Now) + path.DrawFlights(1, &t.random)
		t.uplink.Enqueue(t.Now, linkmodel.HandshakeBytes)
		t.scheduleWhileOpening(openAt, l, t.openLink)
		t.sendToRemote(l, messageLinkOpen, openAt, nil)
	}
}

func (t *tab) openLink(l *link) {
	l.isOpen = true
	t.traffic.MaxLinkCount = max(t.traffic.MaxLinkCount, t.uplink.AddLinks(t.Now, 1))
	t.Peer.HandleLinkOpen(t.GetPeerTime(), l.id)
}

func (t *tab) removeLink(l *link) {
	if l.isOpen {
		t.uplink.AddLinks(t.Now, -1)
	}
	t.links.remove(l)
}

func (t *tab) failLink(l *link) {
	t.removeLink(l)
	t.Peer.HandleLinkClosed(t.GetPeerTime(), l.id)
}

func (t *tab) failCutLinks() {
	for _, l := range t.links.listAll() {
		if t.links.get(l.id) == l && l.isOpen && t.getPath(l).IsCut && t.IsAlive() {
			t.failLink(l)
		}
	}
}
