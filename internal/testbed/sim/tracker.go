package sim

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// Sizes of the JSON of the WebTorrent tracker protocol, without payloads.
const (
	signalingMessageBytes = 200
	signalBytes           = 100
)

// getSignalingBytes returns the size of a message with signals, whose payloads are in Base64.
func getSignalingBytes(signals []driver.Signal) int {
	size := signalingMessageBytes
	for _, signal := range signals {
		size += signalBytes + len(signal.Payload)*4/3
	}
	return size
}

type trackerConnection struct {
	key    connectionKey
	stream linkmodel.Stream
	// peer is zero until the first announce.
	peer core.PeerID
	// memberIndex is the connection's index in tracker.members, if peer is set.
	memberIndex int
}

// tracker is a WebTorrent tracker with one swarm. It forwards the offers of an
// announce to distinct random members, as bittorrent-tracker does.
type tracker struct {
	service
	simulation  *simulation
	random      rand.PCG
	connections map[connectionKey]*trackerConnection
	members     []*trackerConnection
	byPeer      map[core.PeerID]*trackerConnection
	outages     []*workload.Event
	// maxConnectionCount is the maximum during the window.
	maxConnectionCount int
}

func (k *tracker) scheduleOutages() {
	events := k.simulation.workload.Events
	for index := range events {
		if outage := &events[index]; outage.Type == scenario.EventSignalingOutage {
			k.outages = append(k.outages, outage)
			k.pending.push(*k.stamp(event{time: outage.Start, kind: eventOutage}))
		}
	}
}

func (k *tracker) handleEvent(e *event) {
	if e.kind == eventOutage {
		k.closeAllConnections()
		return
	}
	key := connectionKey{e.detail.source, e.id}
	switch connection := k.connections[key]; {
	case e.kind == eventConnect:
		k.acceptConnection(&trackerConnection{key: key})
	case connection == nil:
	case e.kind == eventDisconnect:
		k.removeConnection(connection)
	case e.kind == eventAnnounce:
		k.handleAnnounce(connection, e.detail)
	case e.kind == eventAnswer:
		if recipient := k.byPeer[e.detail.signals[0].Peer]; recipient != nil {
			k.forwardSignal(recipient, eventTrackerAnswer, e.detail.signals[0], e.detail.peer)
		}
	}
}

func (k *tracker) acceptConnection(connection *trackerConnection) {
	if slices.ContainsFunc(k.outages, func(outage *workload.Event) bool { return outage.IsActive(k.now) }) {
		k.refuseConnection(connection)
		return
	}
	k.connections[connection.key] = connection
	k.maxConnectionCount = max(k.maxConnectionCount, len(k.connections))
	k.sendToTab(connection, eventTrackerOpen, &detail{})
}

func (k *tracker) refuseConnection(connection *trackerConnection) {
	k.worker.recorder.EventCounts[scenario.EventSignalingOutage]++
	k.sendToTab(connection, eventTrackerClosed, &detail{})
}

func (k *tracker) closeAllConnections() {
	for _, key := range slices.SortedFunc(maps.Keys(k.connections), compareKeys) {
		connection := k.connections[key]
		k.removeConnection(connection)
		k.refuseConnection(connection)
	}
}

func (k *tracker) removeConnection(connection *trackerConnection) {
	delete(k.connections, connection.key)
	k.removeMember(connection)
}

func (k *tracker) removeMember(connection *trackerConnection) {
	if connection != nil && connection.peer != 0 {
		k.swapMembers(connection.memberIndex, len(k.members)-1)
		k.members = k.members[:len(k.members)-1]
		delete(k.byPeer, connection.peer)
		connection.peer = 0
	}
}

func (k *tracker) swapMembers(i, j int) {
	k.members[i], k.members[j] = k.members[j], k.members[i]
	k.members[i].memberIndex, k.members[j].memberIndex = i, j
}

func (k *tracker) handleAnnounce(connection *trackerConnection, announce *detail) {
	if connection.peer == 0 {
		k.removeMember(k.byPeer[announce.peer])
		connection.peer, connection.memberIndex = announce.peer, len(k.members)
		k.members, k.byPeer[announce.peer] = append(k.members, connection), connection
	}
	k.sendToTab(connection, eventTrackerCount, &detail{count: len(k.members)})
	// A partial shuffle after the sender selects distinct recipients.
	k.swapMembers(connection.memberIndex, 0)
	for index := 1; index <= len(announce.signals) && index < len(k.members); index++ {
		k.swapMembers(index, index+int(k.random.Uint64()%uint64(len(k.members)-index)))
		k.forwardSignal(k.members[index], eventTrackerOffer, announce.signals[index-1], announce.peer)
	}
}

func (k *tracker) forwardSignal(recipient *trackerConnection, kind eventKind, signal driver.Signal, sender core.PeerID) {
	signal.Peer = sender
	k.sendToTab(recipient, kind, &detail{signals: []driver.Signal{signal}})
}

func (k *tracker) sendToTab(connection *trackerConnection, kind eventKind, fields *detail) {
	path := k.simulation.network.GetServerPath(k.now, int(connection.key.tab.slot))
	arrival := connection.stream.DrawArrival(k.now, getSignalingBytes(fields.signals), &path, &k.random)
	k.worker.send(k.stamp(event{time: arrival, target: connection.key.tab, kind: kind, id: connection.key.id, detail: fields}))
}
