package core

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
)

// ticketSeed is what all peers of one round hash with their ids.
type ticketSeed struct {
	version uint64
	// hash is the start of the last content hash.
	hash uint64
	// attempt separates the rounds of one version.
	attempt uint32
}

func newTicketSeed(record *Record, attempt uint32) ticketSeed {
	if record == nil {
		return ticketSeed{attempt: attempt}
	}
	return ticketSeed{record.Version, binary.BigEndian.Uint64(record.Hash[:]), attempt}
}

// drawTicket returns a peer's ticket, uniform in [0, 1). Anyone can recompute it.
func drawTicket(peer PeerID, feed FeedID, seed ticketSeed) float64 {
	var input [40]byte
	for index, value := range [...]uint64{uint64(peer), uint64(feed), seed.version, seed.hash, uint64(seed.attempt)} {
		binary.BigEndian.PutUint64(input[8*index:], value)
	}
	sum := sha256.Sum256(input[:])
	return float64(binary.BigEndian.Uint64(sum[:])>>11) / (1 << 53)
}

// rankPeers sorts peers by their tickets, lowest first.
func rankPeers(peers []PeerID, feed FeedID, seed ticketSeed) {
	slices.SortFunc(peers, func(a, b PeerID) int { return cmp.Compare(drawTicket(a, feed, seed), drawTicket(b, feed, seed)) })
}

// A call level encodes a ticket threshold in quarter powers of two, from 16 downward.
const (
	levelsPerDoubling = 4
	maxThreshold      = 16
)

func encodeThreshold(threshold float64) uint8 {
	return uint8(min(max(1+math.Round(levelsPerDoubling*math.Log2(maxThreshold/threshold)), 1), math.MaxUint8))
}

func decodeThreshold(level uint8) float64 {
	return maxThreshold * math.Exp2(-float64(level-1)/levelsPerDoubling)
}
