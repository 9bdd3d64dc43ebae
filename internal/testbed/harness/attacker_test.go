package harness

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

func TestRecordRewriters(t *testing.T) {
	source := scenario.NewDefault()
	source.Tabs.Count = 1
	w := workload.New(source)
	feed := &w.Feeds[0]
	buildRecord := func(version uint64, signer []byte) []byte {
		signed := core.Record{Version: version, HasContent: true, Content: []byte{1}, Hash: sha256.Sum256([]byte{1}), Signer: signer}
		signed.Signature = ed25519.Sign(w.ProviderKey, record.AppendStatement(nil, feed.Descriptor.Source, feed.Descriptor.Name, version, signed.Hash, 0, 0, 0))
		return signed.Encode()
	}
	for behavior, expected := range map[scenario.Behavior]error{
		scenario.BehaviorCorrupt: record.ErrHashMismatch, scenario.BehaviorForge: record.ErrInvalidSignature,
		scenario.BehaviorReplay: nil, scenario.BehaviorWithhold: record.ErrMalformedRecord,
	} {
		rewrite := NewRecordRewriter(w, behavior, [32]byte{}, nil)
		rewrite(feed.ID, buildRecord(4, nil))
		signed, err := record.Verify(feed.ID, feed.Descriptor, rewrite(feed.ID, buildRecord(5, nil)))
		if !errors.Is(err, expected) || (err == nil && signed.Version != 4) {
			t.Errorf("%s: got record %+v and error %v, expected error %v or version 4", behavior, signed, err, expected)
		}
	}

	forged := NewRecordRewriter(w, scenario.BehaviorForge, [32]byte{}, nil)(feed.ID, buildRecord(5, make([]byte, ed25519.PublicKeySize)))
	if signed, err := record.Verify(feed.ID, &core.Descriptor{}, forged); err != nil || signed.Version != 6 {
		t.Errorf("forge under trustPeers: got record %+v and error %v, expected a valid version 6", signed, err)
	}
}
