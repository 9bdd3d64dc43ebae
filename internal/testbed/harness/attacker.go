package harness

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// attacker rewrites the records that one misbehaving tab sends.
type attacker struct {
	behavior scenario.Behavior
	workload *workload.Workload
	key      ed25519.PrivateKey
	feeds    map[core.FeedID]*attackedFeed
}

type attackedFeed struct {
	// oldest is the first record of the feed that the attacker had.
	oldest *core.Record
	// input and output are the last rewritten encoding and its replacement.
	input, output []byte
}

// NewRecordRewriter returns the core.Faults.RewriteRecord of one misbehaving tab, whose core.Options.Seed is tabSeed:
//
//   - corrupt inverts the content and keeps the hash;
//   - forge invents the next version, with a matching hash and the attacker's signature;
//   - replay repeats the feed's record in stored, or else the first that the tab sent;
//   - withhold sends nothing.
func NewRecordRewriter(source *workload.Workload, behavior scenario.Behavior, tabSeed [32]byte, stored map[core.FeedID]*core.Record) func(core.FeedID, []byte) []byte {
	seed := sha256.Sum256(tabSeed[:])
	a := &attacker{behavior: behavior, workload: source, key: ed25519.NewKeyFromSeed(seed[:]), feeds: map[core.FeedID]*attackedFeed{}}
	for id, record := range stored {
		a.feeds[id] = &attackedFeed{oldest: record}
	}
	return a.rewriteRecord
}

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
		if index := slices.IndexFunc(a.workload.Feeds, func(feed workload.Feed) bool { return feed.ID == id }); index >= 0 {
			record.Signature = ed25519.Sign(a.key, buildStatement(a.workload.Feeds[index].Descriptor.Name))
		}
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
