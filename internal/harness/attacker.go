package harness

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/scenario"
)

// attacker rewrites the records that one misbehaving tab sends.
type attacker struct {
	behavior scenario.Behavior
	harness  *Harness
	key      ed25519.PrivateKey
	feeds    map[core.FeedID]*attackedFeed
}

type attackedFeed struct {
	// oldest is the first record of the feed that the attacker had.
	oldest *core.Record
	// input and output are the last rewritten encoding and its replacement.
	input, output []byte
}

func (s *Slot) newAttacker(behavior scenario.Behavior) *attacker {
	seed := sha256.Sum256(s.tab.Seed[:])
	a := &attacker{behavior: behavior, harness: s.harness, key: ed25519.NewKeyFromSeed(seed[:]), feeds: map[core.FeedID]*attackedFeed{}}
	for _, entry := range s.subscriptions {
		a.feeds[entry.id] = &attackedFeed{oldest: entry.stored}
	}
	return a
}

// rewriteRecord is a value for core.Faults.RewriteRecord.
func (a *attacker) rewriteRecord(id core.FeedID, encoded []byte) []byte {
	if a.behavior == scenario.BehaviorWithhold {
		return nil
	}
	if a.feeds[id] == nil {
		a.feeds[id] = &attackedFeed{}
	}
	feed := a.feeds[id]
	if bytes.Equal(feed.input, encoded) {
		return feed.output
	}
	record, err := core.DecodeRecord(encoded)
	if err != nil {
		return encoded
	}
	rewritten := *record
	switch a.behavior {
	case scenario.BehaviorCorrupt:
		rewritten.Content = flipBytes(record.Content)
	case scenario.BehaviorForge:
		a.forgeRecord(id, &rewritten)
	case scenario.BehaviorReplay:
		if feed.oldest == nil || (record.HasContent && !feed.oldest.HasContent) {
			feed.oldest = record
		}
		rewritten = *feed.oldest
		rewritten.HasContent = record.HasContent
	}
	feed.input, feed.output = record.Encoded, rewritten.Encode()
	return feed.output
}

// forgeRecord makes record the next version, with another content, its hash and the attacker's signature.
func (a *attacker) forgeRecord(id core.FeedID, record *core.Record) {
	record.Version++
	record.Content = flipBytes(record.Content)
	record.Hash = sha256.Sum256(record.Content)
	buildStatement := func(name string) []byte {
		return core.AppendStatement(nil, name, record.Version, record.Hash, record.PublishedAt, record.AsOf, record.NextAt)
	}
	if len(record.Signer) == 0 {
		index, _ := a.harness.GetFeedIndex(id)
		record.Signature = ed25519.Sign(a.key, buildStatement(a.harness.Workload.Feeds[index].Descriptor.Name))
		return
	}
	statement := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buildStatement(""), uint64(id)), record.Revision)
	record.Signer, record.Signature = a.key.Public().(ed25519.PublicKey), ed25519.Sign(a.key, statement)
}

func flipBytes(content []byte) []byte {
	flipped := make([]byte, len(content))
	for index, value := range content {
		flipped[index] = ^value
	}
	return flipped
}
