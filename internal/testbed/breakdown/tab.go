package breakdown

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// logRetention exceeds the time for which a peer retransmits a packet.
	logRetention = 12 * time.Second
	// minLogRoom is the least number of free elements in a new array of a log.
	minLogRoom = 8
	// suffixBytes is how much of its end identifies a routed message, whose record no router changes.
	suffixBytes = 8
)

// Tab traces one tab, from its opening to its end. Only the goroutine that runs the tab may call it.
type Tab struct {
	// No element of a log changes, so a packet refers to the log's current slice, and its receiver reads that without a lock.
	acquisitions []acquisition
	requests     []contentRequest

	attempts []firstAttempt
	// routed has the received messages that the tab may pass on without verifying them.
	routed    []receivedMessage
	fragments []receivedMessage
	// received is the packet that the peer is handling, or nil.
	received     *Packet
	receivedLink uint32
	// isHandlingGet marks the answer to a Get, whose record is neither displayed nor forwarded.
	isHandlingAck, isHandlingGet bool

	join joinTimes
}

// receivedMessage is a message or a fragment, with the packet that carried it.
type receivedMessage struct {
	suffix [suffixBytes]byte
	link   uint32
	packet *Packet
}

func getSuffix(body []byte) (suffix [suffixBytes]byte) {
	copy(suffix[:], body[max(len(body)-suffixBytes, 0):])
	return suffix
}

// appendMessage appends added to messages, and removes those older than logRetention.
func appendMessage(messages []receivedMessage, added receivedMessage) []receivedMessage {
	// Each message keeps its sender's logs in memory, so the expired ones go at once.
	for len(messages) > 0 && added.packet.arrivesAt-messages[0].packet.arrivesAt > logRetention {
		messages[0], messages = receivedMessage{}, messages[1:]
	}
	return append(messages, added)
}

// appendToLog appends entry. If log is full, it first copies the elements that are not expired to a new array.
func appendToLog[T any](log []T, entry T, isExpired func(index int) bool) []T {
	if len(log) < cap(log) {
		return append(log, entry)
	}
	var kept []T
	for index := range log {
		if !isExpired(index) {
			kept = append(kept, log[index])
		}
	}
	return append(append(make([]T, 0, len(kept)*3/2+minLogRoom), kept...), entry)
}

// isTraced is false for the packets that carry no message.
func isTraced(info *transport.PacketInfo) bool {
	return info.Type != wire.MsgAck && info.Type != wire.MsgPing
}

// isRoutedRecord reports whether routers pass on messages of kind, which may end with a record, without verifying them.
func isRoutedRecord(kind wire.MessageType) bool {
	return kind == wire.MsgPublish || kind == wire.MsgRound || kind == wire.MsgCopy
}

// getRequestedFeed returns the feed of a subscription, a standby request or a pull, or zero.
func getRequestedFeed(kind wire.MessageType, body []byte) wire.FeedID {
	if kind != wire.MsgSubscribe && kind != wire.MsgPull && kind != wire.MsgStandby {
		return 0
	}
	return wire.FeedID((&wire.Reader{Bytes: body}).GetUint64())
}

// Send returns the history of a packet that the peer passes to Host.Send, or nil if it needs none.
func (t *Tab) Send(now time.Duration, link uint32, payload []byte) *Packet {
	t.join.reach(joinFirstLink, now)
	info, isValid := transport.InspectPacket(payload)
	if !isValid || !isTraced(&info) {
		return nil
	}
	p := &Packet{acquisitions: t.acquisitions, requests: t.requests, sentAt: now}
	if info.IsRetransmission && !info.IsRelayed {
		for _, attempt := range slices.Backward(t.attempts) {
			if attempt.link == link && attempt.sequence == info.Sequence {
				p.firstAttempt = attempt
				return p
			}
		}
	}
	p.firstAttempt = firstAttempt{
		firstSentAt: now, link: link, sequence: info.Sequence,
		wasQueued: t.isHandlingAck || (info.IsUnacknowledged && info.Type == wire.MsgUpdate) || info.Type == wire.MsgBundle || info.Type == wire.MsgFragment,
	}
	if info.IsRelayed {
		p.addUpstream(t.received)
		return p
	}
	info.ForEachMessage(func(kind wire.MessageType, body []byte) {
		switch {
		case kind == wire.MsgSubscribe:
			t.join.reachForFeed(getRequestedFeed(kind, body), joinSubscription, now)
		case isRoutedRecord(kind):
			p.addUpstream(t.findRouted(getSuffix(body), now))
		}
	})
	t.attempts = appendToLog(t.attempts, p.firstAttempt, func(index int) bool { return now-t.attempts[index].firstSentAt > logRetention })
	return p
}

func (p *Packet) addUpstream(upstream *Packet) {
	if upstream != nil && upstream.depth < network.MaxHops {
		p.upstream, p.depth = append(p.upstream, upstream), max(p.depth, upstream.depth+1)
	}
}

func (t *Tab) findRouted(suffix [suffixBytes]byte, now time.Duration) *Packet {
	for _, received := range slices.Backward(t.routed) {
		if received.suffix == suffix && now-received.packet.arrivesAt <= logRetention {
			return received.packet
		}
	}
	return nil
}

// Transmit notes that p joined the uplink's queue at now, waited there for queueDelay, and has left by departedAt.
func (p *Packet) Transmit(now, queueDelay, departedAt, arrivesAt time.Duration) {
	p.releasedAt, p.dequeuedAt, p.departedAt, p.arrivesAt = now, now+queueDelay, departedAt, arrivesAt
}

// StartReceiving precedes Peer.HandlePacket. p is the result of the sender's Send.
func (t *Tab) StartReceiving(now time.Duration, link uint32, payload []byte, p *Packet) {
	info, _ := transport.InspectPacket(payload)
	t.received, t.receivedLink, t.isHandlingAck = p, link, info.Type == wire.MsgAck
	if p == nil {
		return
	}
	info.ForEachMessage(func(kind wire.MessageType, body []byte) {
		if feed := getRequestedFeed(kind, body); feed != 0 {
			request := contentRequest{feed: feed, receivedAt: now, link: link, phase: hopRepair}
			if kind == wire.MsgPull {
				request.phase = hopPull
			}
			t.requests = appendToLog(t.requests, request, func(index int) bool { return now-t.requests[index].receivedAt > logRetention })
		}
		message := receivedMessage{getSuffix(body), link, p}
		if isRoutedRecord(kind) {
			first := t.findRouted(message.suffix, now)
			if isDuplicate := first != nil && first.link == p.link && first.sequence == p.sequence; !isDuplicate {
				t.routed = appendMessage(t.routed, message)
			}
		}
		if t.isHandlingGet = kind == wire.MsgGot && info.Type != wire.MsgBundle; info.Type == wire.MsgFragment {
			t.fragments = appendMessage(t.fragments, message)
		}
	})
}

// EndReceiving follows Peer.HandlePacket.
func (t *Tab) EndReceiving() { t.received, t.isHandlingAck, t.isHandlingGet = nil, false, false }

// AddRecord notes that the peer has verified a record. getPublishTime is called only if the record's path is unknown.
func (t *Tab) AddRecord(now time.Duration, feed wire.FeedID, verified *record.Record, getPublishTime func() time.Duration) {
	if t.isHandlingGet {
		return
	}
	if t.received == nil {
		t.addDelayedRecord(now, feed, verified)
		return
	}
	t.join.reachForFeed(feed, joinFirstUpdate, now)
	if (!verified.HasContent && !verified.HasDelta()) || t.hasVersion(feed, verified.Version) {
		return
	}
	path, isTraced := t.traceReceived(feed, verified.Version)
	if !isTraced {
		path = timeline{end: min(getPublishTime(), now), hopCount: 1}
		path.extend(phaseUntraced, now)
	}
	t.addAcquisition(acquisition{feed: feed, version: verified.Version, timeline: &path})
}

// addDelayedRecord handles a record that the peer verifies on a timer. A router does that when the next hop
// of a message has failed, and the route now ends at itself. Any other such record is one that the tab has already.
func (t *Tab) addDelayedRecord(now time.Duration, feed wire.FeedID, verified *record.Record) {
	if !verified.HasContent || t.hasVersion(feed, verified.Version) {
		return
	}
	if source := t.findRouted(getSuffix(verified.Encoded), now); source != nil {
		if path, isTraced := source.tracePath(feed, verified.Version); isTraced {
			path.extend(path.getHopPhase()+hopTimer, now)
			t.addAcquisition(acquisition{feed: feed, version: verified.Version, timeline: &path})
		}
	}
}

// traceReceived returns the timeline of a version that the current packet has completed. If that is a fragment, its
// source may show only in the message's last one: the others can leave before their sender has the whole version.
func (t *Tab) traceReceived(feed wire.FeedID, version uint64) (path timeline, isTraced bool) {
	path, isTraced = t.received.tracePath(feed, version)
	for index := len(t.fragments) - 1; index >= 0 && !isTraced; index-- {
		if other := t.fragments[index]; other.link == t.receivedLink {
			merged := *t.received
			merged.upstream, merged.acquisitions = other.packet.upstream, other.packet.acquisitions
			path, isTraced = merged.tracePath(feed, version)
		}
	}
	return path, isTraced
}

// AddResponse precedes Peer.HandleFetchResult.
func (t *Tab) AddResponse(now time.Duration, response *Response) {
	t.join.reachForFeed(response.Feed, joinFirstUpdate, now)
	if !t.hasVersion(response.Feed, response.Version) {
		path := response.traceFetch(now)
		t.addAcquisition(acquisition{feed: response.Feed, version: response.Version, timeline: &path})
	}
}

// InheritStorage makes the versions of the tab before a reload the source of those that t sends from its storage.
func (t *Tab) InheritStorage(previous *Tab) {
	t.acquisitions = slices.Clone(previous.acquisitions)
	for index := range t.acquisitions {
		t.acquisitions[index].isInherited = true
	}
}

// hasVersion reports whether the tab itself has acquired version.
func (t *Tab) hasVersion(feed wire.FeedID, version uint64) bool {
	found, _ := findAcquisition(t.acquisitions, feed, version)
	return found != nil && !found.isInherited
}

// addAcquisition keeps each feed's latest version, and the others for logRetention.
func (t *Tab) addAcquisition(added acquisition) {
	log := t.acquisitions
	_, added.isOutOfOrder = findAcquisition(log, added.feed, added.version)
	t.acquisitions = appendToLog(log, added, func(index int) bool {
		if added.end-log[index].end <= logRetention {
			return false
		}
		// The search starts at the end, where a later version usually is.
		for other := len(log) - 1; other >= 0; other-- {
			if log[other].feed == log[index].feed && log[other].version > log[index].version {
				return true
			}
		}
		return false
	})
}
