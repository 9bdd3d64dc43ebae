// Package wire maps driver.Signal to and from the JSON messages of the WebTorrent
// tracker protocol. It is part of the WebAssembly build.
//
// The protocol's 20-byte identifiers are ASCII here, so that no tracker's
// handling of binary strings matters. The field offer.sdp, which trackers
// forward unread, carries the signal's payload in base64.
package wire

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// MaxMessageBytes is the size limit of a message, in either direction.
const MaxMessageBytes = 64 << 10

const idPrefix = "-FM-"

// Codec encodes and decodes the messages of one peer.
type Codec struct {
	infoHash string
	peer     core.PeerID
}

// NewCodec returns the codec of peer in the swarm of namespace.
func NewCodec(namespace string, peer core.PeerID) Codec {
	// Peers that cannot link must not share a swarm: the smaller release would count as the small side of a split and never pay.
	sum := sha256.Sum256([]byte("fetchmesh swarm " + strconv.Itoa(network.ProtocolVersion) + "\x00" + namespace))
	return Codec{infoHash: formatID(binary.BigEndian.Uint64(sum[:])), peer: peer}
}

// GetPeer returns the id of the peer whose messages c encodes.
func (c Codec) GetPeer() core.PeerID { return c.peer }

// EncodeAnnounce returns the text message for driver.Host.AnnounceToTracker.
func (c Codec) EncodeAnnounce(offers []driver.Signal) []byte {
	encoded := make([]string, len(offers))
	for index, offer := range offers {
		encoded[index] = "{" + encodeSignal("offer", offer) + "}"
	}
	// A tracker sends no offers between two peers that have nothing left to download.
	return c.encodeMessage(`"uploaded":0,"downloaded":0,"left":1,"numwant":` + strconv.Itoa(len(offers)) +
		`,"offers":[` + strings.Join(encoded, ",") + `]`)
}

// EncodeAnswer returns the text message for driver.Host.AnswerThroughTracker.
func (c Codec) EncodeAnswer(answer driver.Signal) []byte {
	return c.encodeMessage(`"to_peer_id":"` + formatID(uint64(answer.Peer)) + `",` + encodeSignal("answer", answer))
}

func (c Codec) encodeMessage(members string) []byte {
	return []byte(`{"action":"announce","info_hash":"` + c.infoHash + `","peer_id":"` + formatID(uint64(c.peer)) + `",` + members + `}`)
}

func encodeSignal(kind string, signal driver.Signal) string {
	return `"offer_id":"` + formatID(signal.OfferID) + `","` + kind + `":{"type":"` + kind + `","sdp":"` +
		base64.StdEncoding.EncodeToString(signal.Payload) + `"}`
}

// Kind classifies a message from a tracker.
type Kind uint8

// The kinds of message, with the field of Message that each one sets.
const (
	// KindIgnored is malformed, or belongs to another swarm or application.
	KindIgnored Kind = iota
	// KindCount is the reply to an announce. PeerCount.
	KindCount
	// KindOffer is another peer's offer. Signal.
	KindOffer
	// KindAnswer is the answer to an offer of this peer. Signal.
	KindAnswer
	// KindFailure is the tracker's refusal of a message. Reason.
	KindFailure
	// KindOpen and KindClosed are the start and the end of the connection. No tracker sends them.
	KindOpen
	KindClosed
)

// Message is a decoded message from a tracker. It shares no memory with the encoding.
type Message struct {
	Kind      Kind
	PeerCount int
	Signal    driver.Signal
	Reason    string
}

// Decode parses a message from a tracker.
func (c Codec) Decode(encoded []byte) Message {
	if len(encoded) > MaxMessageBytes {
		return Message{}
	}
	// jsonparser.GetString and GetInt would link fmt into the WebAssembly build.
	getRaw := func(expected jsonparser.ValueType, path ...string) []byte {
		if raw, kind, _, err := jsonparser.Get(encoded, path...); err == nil && kind == expected {
			return raw
		}
		return nil
	}
	getString := func(path ...string) string {
		text, _ := jsonparser.ParseString(getRaw(jsonparser.String, path...)) // A missing or invalid value is "".
		return text
	}
	if reason := getString("failure reason"); reason != "" {
		return Message{Kind: KindFailure, Reason: reason}
	}
	if getString("action") != "announce" || getString("info_hash") != c.infoHash {
		return Message{}
	}
	kind, text := KindOffer, getString("offer", "sdp")
	if text == "" {
		kind, text = KindAnswer, getString("answer", "sdp")
	}
	if text == "" {
		complete, completeErr := jsonparser.ParseInt(getRaw(jsonparser.Number, "complete"))
		incomplete, incompleteErr := jsonparser.ParseInt(getRaw(jsonparser.Number, "incomplete"))
		if completeErr != nil || incompleteErr != nil || min(complete, incomplete) < 0 || max(complete, incomplete) >= 1<<30 {
			return Message{}
		}
		return Message{Kind: KindCount, PeerCount: int(complete + incomplete)}
	}
	peer, hasPeer := parseID(getString("peer_id"))
	offerID, hasOfferID := parseID(getString("offer_id"))
	payload, err := base64.StdEncoding.DecodeString(text)
	if !hasPeer || !hasOfferID || err != nil || peer == 0 || core.PeerID(peer) == c.peer || len(payload) == 0 || len(payload) > 1+driver.MaxDescriptionBytes {
		return Message{}
	}
	return Message{Kind: kind, Signal: driver.Signal{Peer: core.PeerID(peer), OfferID: offerID, Payload: payload}}
}

// Deliver passes m to peer, unless it is KindIgnored or KindFailure.
func (m Message) Deliver(now core.Time, peer *core.Peer) {
	switch m.Kind {
	case KindOpen:
		peer.HandleTrackerOpen(now)
	case KindClosed:
		peer.HandleTrackerClosed(now)
	case KindCount:
		peer.HandleTrackerCount(now, m.PeerCount)
	case KindOffer:
		peer.HandleTrackerOffer(now, m.Signal)
	case KindAnswer:
		peer.HandleTrackerAnswer(now, m.Signal)
	}
}

func formatID(id uint64) string {
	digits := strconv.FormatUint(id, 16)
	return idPrefix + strings.Repeat("0", 16-len(digits)) + digits
}

func parseID(text string) (uint64, bool) {
	digits, hasPrefix := strings.CutPrefix(text, idPrefix)
	id, err := strconv.ParseUint(digits, 16, 64)
	return id, hasPrefix && len(digits) == 16 && err == nil
}
