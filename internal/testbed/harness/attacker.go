package harness

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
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

// NewRecordRewriter returns the driver.Faults.RewriteRecord of one misbehaving tab, whose driver.Options.Seed is tabSeed:
//
//   - corrupt inverts the content and keeps the hash;
//   - forge invents the next version, with a matching hash and the attacker's signature;
//   - replay repeats the feed's record in stored, or else the first that the tab sent;
//   - withhold sends nothing.
func NewRecordRewriter(source *workload.Workload, behavior scenario.Behavior, tabSeed [32]byte, stored map[core.FeedID]*core.Record) func(core.FeedID, []byte) []byte {
	seed := sha256.Sum256(tabSeed[:])
	a := &attacker{behavior: behavior, workload: source, key: ed25519.NewKeyFromSeed(seed[:]), feeds: map[core.FeedID]*attackedFeed{}}
	for id, original := range stored {
		a.feeds[id] = &attackedFeed{oldest: original}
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
	original, err := record.Decode(encoded)
	if err != nil {
		return encoded
	}
	rewritten := *original
	switch a.behavior {
	case scenario.BehaviorCorrupt:
		rewritten.Content = flipBytes(original.Content)
	case scenario.BehaviorForge:
		a.forgeRecord(id, &rewritten)
	case scenario.BehaviorReplay:
		if feed.oldest == nil || (original.HasContent && !feed.oldest.HasContent) {
			feed.oldest = original
		}
		rewritten = *feed.oldest
		rewritten.HasContent = original.HasContent
	}
	feed.input, feed.output = original.Encoded, rewritten.Encode()
	return feed.output
}

// forgeRecord makes record the next version, with another content, its hash and the attacker's signature.
func (a *attacker) forgeRecord(id core.FeedID, original *core.Record) {
	original.Version++
	original.Content = flipBytes(original.Content)
	original.Hash = sha256.Sum256(original.Content)
	if len(original.Signer) == 0 {
		if index := slices.IndexFunc(a.workload.Feeds, func(feed workload.Feed) bool { return feed.ID == id }); index >= 0 {
			original.Signature = ed25519.Sign(a.key, original.BuildProviderStatement(a.workload.Feeds[index].Descriptor))
		}
		return
	}
	original.Signer, original.Signature = a.key.Public().(ed25519.PublicKey), ed25519.Sign(a.key, original.BuildPeerStatement(id))
}

func flipBytes(content []byte) []byte {
	flipped := make([]byte, len(content))
	for index, value := range content {
		flipped[index] = ^value
	}
	return flipped
}
