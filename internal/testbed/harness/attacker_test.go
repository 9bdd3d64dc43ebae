package harness

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

func TestRecordRewriters(t *testing.T) {
	source := scenario.NewDefault()
	source.Tabs.Count = 1
	w := workload.New(source)
	feed := &w.Feeds[0]
	buildRecord := func(version uint64, signer []byte) []byte {
		record := core.Record{Version: version, HasContent: true, Content: []byte{1}, Hash: sha256.Sum256([]byte{1}), Signer: signer}
		record.Signature = ed25519.Sign(w.ProviderKey, core.AppendStatement(nil, feed.Descriptor.Name, version, record.Hash, 0, 0, 0))
		return record.Encode()
	}
	for behavior, expected := range map[scenario.Behavior]error{
		scenario.BehaviorCorrupt: core.ErrHashMismatch, scenario.BehaviorForge: core.ErrInvalidSignature,
		scenario.BehaviorReplay: nil, scenario.BehaviorWithhold: core.ErrMalformedRecord,
	} {
		rewrite := NewRecordRewriter(w, behavior, [32]byte{}, nil)
		rewrite(feed.ID, buildRecord(4, nil))
		record, err := core.VerifyRecord(feed.ID, feed.Descriptor, rewrite(feed.ID, buildRecord(5, nil)))
		if !errors.Is(err, expected) || (err == nil && record.Version != 4) {
			t.Errorf("%s: got record %+v and error %v, expected error %v or version 4", behavior, record, err, expected)
		}
	}

	forged := NewRecordRewriter(w, scenario.BehaviorForge, [32]byte{}, nil)(feed.ID, buildRecord(5, make([]byte, ed25519.PublicKeySize)))
	if record, err := core.VerifyRecord(feed.ID, &core.Descriptor{}, forged); err != nil || record.Version != 6 {
		t.Errorf("forge under trustPeers: got record %+v and error %v, expected a valid version 6", record, err)
	}
}
