package feed

import (
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// PrepareVerifier reports whether the peer can verify f's records, and otherwise starts to load what it lacks.
// Until then it drops them, which is not their sender's fault.
func (t *Table) PrepareVerifier(f *Feed) bool {
	return f.Descriptor.Proof == nil || t.Options.Proofs.Prepare(f.Descriptor.Proof.Scheme)
}

// VerifyRecord returns the record in encoded, or reports it and returns nil if its hash or signature is wrong.
// A delta whose base the peer lacks yields a record without content.
func (t *Table) VerifyRecord(f *Feed, encoded []byte, sender wire.PeerID) *record.Record {
	return t.verifyOrReport(f, encoded, sender, t.Options.VerifyRecord)
}

// VerifyCopy is VerifyRecord with Options.VerifyStoredRecord, for a record that one holder sends another.
func (t *Table) VerifyCopy(f *Feed, encoded []byte, sender wire.PeerID) *record.Record {
	return t.verifyOrReport(f, encoded, sender, t.Options.VerifyStoredRecord)
}

// verifyOrReport returns the record that verify accepts, or reports sender and returns nil.
func (t *Table) verifyOrReport(f *Feed, encoded []byte, sender wire.PeerID, verify func(wire.FeedID, *record.Descriptor, []byte) (*record.Record, error)) *record.Record {
	if f.IsGroup() {
		// A group has no versions.
		return nil
	}
	received, err := verify(f.ID, f.Descriptor, encoded)
	if err == nil && received.HasDelta() {
		received, err = t.resolveDelta(f, received)
	}
	if err != nil && t.PrepareVerifier(f) {
		if f.Descriptor.Proof != nil && sender != t.ID {
			f.RejectedAt = t.Now
		}
		t.Host.ReportEvent(driver.Event{Kind: driver.EventRejected, Feed: f.ID, Peer: sender})
	}
	return received
}

// SignRecord signs unsigned as the fetcher, for a source that trusts peers.
func (t *Table) SignRecord(f *Feed, unsigned *record.Record) {
	if t.signingKey == nil {
		seed := sha256.Sum256(append([]byte("fetchmesh signer"), t.Options.Seed[:]...))
		t.signingKey = ed25519.NewKeyFromSeed(seed[:])
	}
	unsigned.Signer = t.signingKey[ed25519.SeedSize:]
	unsigned.Signature = ed25519.Sign(t.signingKey, unsigned.BuildPeerStatement(f.ID))
}
