package tracker

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"unicode/utf8"

	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
)

const (
	idLength                = 20
	maxOfferCount           = 20
	maxSwarmsPerConnection  = 8
	maxIdlePingCount        = 6
	announceIntervalSeconds = 120
)

// connection is one client of the server. Server.mutex guards members and idlePingCount.
type connection struct {
	address       netip.Addr
	sender        *sender
	members       []*member
	idlePingCount int
}

// member is one peer id in one swarm.
type member struct {
	connection *connection
	swarm      *swarm
	peerID     string
	index      int // In swarm.members.
	isComplete bool
}

type swarm struct {
	infoHash      string
	members       []*member
	byPeerID      map[string]*member
	completeCount int
}

type offer struct {
	OfferID string          `json:"offer_id,omitempty"`
	Offer   json.RawMessage `json:"offer,omitempty"`
}

type request struct {
	Action   string          `json:"action"`
	InfoHash string          `json:"info_hash"`
	PeerID   string          `json:"peer_id"`
	Event    string          `json:"event"`
	Left     *float64        `json:"left"`
	Offers   []offer         `json:"offers"`
	ToPeerID string          `json:"to_peer_id"`
	OfferID  string          `json:"offer_id"`
	Answer   json.RawMessage `json:"answer"`
}

// reply is any message that the server sends.
type reply struct {
	Action        string `json:"action"`
	InfoHash      string `json:"info_hash,omitempty"`
	FailureReason string `json:"failure reason,omitempty"`
	Interval      int    `json:"interval,omitempty"`
	Complete      *int   `json:"complete,omitempty"`
	Incomplete    *int   `json:"incomplete,omitempty"`
	PeerID        string `json:"peer_id,omitempty"`
	offer
	Answer json.RawMessage `json:"answer,omitempty"`
}

// delivery is a reply that is encoded and sent after Server.mutex is released.
type delivery struct {
	recipient *connection
	reply     reply
}

// handleRequest processes message or, if err is not nil, refuses it.
func (s *Server) handleRequest(client *connection, message *request, err error) {
	var deliveries []delivery
	s.mutex.Lock()
	if err == nil {
		deliveries, err = s.processAnnounce(client, message)
	}
	if err != nil {
		s.stats.RefusedCount++
		deliveries = []delivery{{client, reply{FailureReason: err.Error()}}}
	}
	s.stats.ReceivedCount++
	s.stats.SentCount += uint64(len(deliveries))
	s.mutex.Unlock()
	for _, d := range deliveries {
		d.reply.Action = "announce"
		if utf8.RuneCountInString(message.InfoHash) == idLength {
			d.reply.InfoHash = message.InfoHash
		}
		encoded, _ := json.Marshal(d.reply) // The raw fields were validated when message was decoded.
		// Escaping can enlarge a forwarded field, and the recipient would close its connection.
		if len(encoded) <= wire.MaxMessageBytes {
			d.recipient.sender.send(encoded)
		}
	}
}

func (s *Server) processAnnounce(client *connection, message *request) ([]delivery, error) {
	switch {
	case message.Action != "announce":
		return nil, fmt.Errorf(`action is %.20q, expected "announce"`, message.Action)
	case utf8.RuneCountInString(message.InfoHash) != idLength || utf8.RuneCountInString(message.PeerID) != idLength:
		return nil, errors.New("info_hash and peer_id must have 20 characters")
	}
	var own *member
	for _, candidate := range client.members {
		if candidate.swarm.infoHash == message.InfoHash {
			own = candidate
		}
	}
	switch {
	case own != nil && own.peerID != message.PeerID:
		return nil, errors.New("connection has another peer_id in this swarm")
	case message.Event == "stopped":
		if own != nil {
			s.removeMember(own)
		}
		return nil, nil
	case own == nil && len(client.members) >= maxSwarmsPerConnection:
		return nil, fmt.Errorf("connection has reached its limit of %d swarms", maxSwarmsPerConnection)
	case own == nil:
		own = s.addMember(client, message.InfoHash, message.PeerID)
	}
	group := own.swarm
	if message.Answer != nil {
		// A recipient that has left is normal under churn, and not the sender's error.
		if recipient := group.byPeerID[message.ToPeerID]; recipient != nil {
			return []delivery{{recipient.connection, reply{PeerID: own.peerID, offer: offer{OfferID: message.OfferID}, Answer: message.Answer}}}, nil
		}
		return nil, nil
	}
	if !own.isComplete && (message.Event == "completed" || message.Left != nil && *message.Left == 0) {
		own.isComplete = true
		group.completeCount++
	}
	deliveries := []delivery{{client, reply{
		Interval: announceIntervalSeconds, Complete: new(group.completeCount), Incomplete: new(len(group.members) - group.completeCount),
	}}}
	for index, recipient := range group.sampleMembers(min(len(message.Offers), maxOfferCount), own) {
		deliveries = append(deliveries, delivery{recipient.connection, reply{PeerID: own.peerID, offer: message.Offers[index]}})
	}
	return deliveries, nil
}

// addMember replaces a member with the same id, whose connection may be dead but not yet timed out.
func (s *Server) addMember(client *connection, infoHash, peerID string) *member {
	if group := s.swarms[infoHash]; group != nil && group.byPeerID[peerID] != nil {
		s.removeMember(group.byPeerID[peerID])
	}
	group := s.swarms[infoHash]
	if group == nil {
		group = &swarm{infoHash: infoHash, byPeerID: map[string]*member{}}
		s.swarms[infoHash] = group
	}
	added := &member{connection: client, swarm: group, peerID: peerID, index: len(group.members)}
	group.members, group.byPeerID[peerID] = append(group.members, added), added
	client.members = append(client.members, added)
	return added
}

func (s *Server) removeMember(removed *member) {
	group := removed.swarm
	last := len(group.members) - 1
	group.swapMembers(removed.index, last)
	group.members = slices.Delete(group.members, last, last+1)
	delete(group.byPeerID, removed.peerID)
	if removed.isComplete {
		group.completeCount--
	}
	if last == 0 {
		delete(s.swarms, group.infoHash)
	}
	removed.connection.members = slices.DeleteFunc(removed.connection.members, func(m *member) bool { return m == removed })
}

func (g *swarm) swapMembers(first, second int) {
	g.members[first], g.members[second] = g.members[second], g.members[first]
	g.members[first].index, g.members[second].index = first, second
}

// sampleMembers returns up to count distinct random members other than excluded,
// by a partial Fisher-Yates shuffle. The result is valid until g changes.
func (g *swarm) sampleMembers(count int, excluded *member) []*member {
	candidateCount := len(g.members) - 1
	g.swapMembers(excluded.index, candidateCount)
	count = min(count, candidateCount)
	for index := range count {
		g.swapMembers(index, index+rand.IntN(candidateCount-index))
	}
	return g.members[:count]
}
