package election

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Seed is what all peers of one round hash with their ids. It has nothing that a peer could choose.
type Seed struct {
	Feed    wire.FeedID
	Version uint64
	Hash    [sha256.Size]byte
}

// NewSeed returns the seed of the rounds that follow last, which is nil before the first version.
func NewSeed(feed wire.FeedID, last *record.Record) Seed {
	if last == nil {
		return Seed{Feed: feed}
	}
	return Seed{Feed: feed, Version: last.Version, Hash: last.Hash}
}

// DrawTicket returns the ticket that ranks peer, uniform in [0, 1). Anyone can recompute it.
func (s Seed) DrawTicket(peer wire.PeerID) float64 {
	var input [24 + sha256.Size]byte
	for index, value := range [...]uint64{uint64(peer), uint64(s.Feed), s.Version} {
		binary.BigEndian.PutUint64(input[8*index:], value)
	}
	copy(input[24:], s.Hash[:])
	sum := sha256.Sum256(input[:])
	return float64(binary.BigEndian.Uint64(sum[:])>>11) / (1 << 53)
}

// CallLevel encodes the ticket threshold under which watchers volunteer, in
// quarter powers of two from maxThreshold downward. Zero means no vacancy.
type CallLevel uint8

const (
	levelsPerDoubling = 4
	// maxThreshold is over every ticket, also one with a penalty.
	maxThreshold = 16
	// volunteersPerVacancy allows for the variance of the number of tickets under a threshold.
	volunteersPerVacancy = 1.5
)

// CallEveryone is the level at which every watcher volunteers.
const CallEveryone CallLevel = 1

// ComputeCallLevel returns the threshold at which the expected number of volunteers
// fills a shortlist of memberCount. Each unanswered call widens it fourfold.
func ComputeCallLevel(watcherCount float64, memberCount, unansweredCount int) CallLevel {
	vacancyCount := min(ShortlistSize, math.Ceil(watcherCount)) - float64(memberCount)
	switch {
	case memberCount >= ShortlistSize:
		return 0
	case watcherCount <= ShortlistSize:
		// A count that is too low must not keep a watcher out.
		return CallEveryone
	}
	threshold := volunteersPerVacancy * vacancyCount / watcherCount * math.Exp2(float64(2*min(unansweredCount, 20)))
	return CallLevel(min(max(1+math.Round(levelsPerDoubling*math.Log2(maxThreshold/threshold)), 1), math.MaxUint8))
}

// GetThreshold returns the ticket under which a watcher volunteers.
func (l CallLevel) GetThreshold() float64 {
	if l == 0 {
		return 0
	}
	return maxThreshold * math.Exp2(-float64(l-1)/levelsPerDoubling)
}
