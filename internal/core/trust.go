package core

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	signerBanInterval = 10 * time.Minute
	maxBannedSigners  = 32
	// versionSlack is added to the elapsed time that bounds a version's growth.
	versionSlack = 2 * time.Second
)

// bannedSigner signed content that a later fetch contradicted.
type bannedSigner struct {
	key   [ed25519.PublicKeySize]byte
	until Time
}

// verifyRecord returns the record in encoded, or reports it and returns nil if
// its hash, signature, signer or version is not acceptable for f.
func (p *Peer) verifyRecord(f *feed, encoded []byte, sender PeerID) *Record {
	received, err := p.options.VerifyRecord(f.id, f.descriptor, encoded)
	if err == nil && (f.descriptor.IsSigned() || (!p.isBanned(received.Signer) && p.isPlausible(f, received))) {
		p.banContradictedSigner(f, received)
		return received
	}
	p.host.ReportEvent(Event{Kind: EventRejected, Feed: f.id, Peer: sender})
	return nil
}

// isPlausible reports whether the time since f's version was current allows record's version.
func (p *Peer) isPlausible(f *feed, received *Record) bool {
	contract := &f.descriptor.Contract
	rate := contract.MaxVersionsPerSecond
	if contract.IsUnversioned || rate == 0 || f.proof == nil || received.Version <= f.record.Version {
		return true
	}
	// A lagging replica can confirm a version that is already one interval old.
	elapsed := p.now - f.notice.checkedAt + contract.MaxInterval + versionSlack
	if f.proof.PublishedAt != 0 && received.PublishedAt > f.proof.PublishedAt && rate > 100 {
		// Timestamp versions grow while a feed does not change.
		elapsed = max(elapsed, min(time.Duration(received.PublishedAt-f.proof.PublishedAt)*time.Millisecond, record.MaxContractDuration))
	}
	return float64(received.Version-f.record.Version) <= float64(rate)*elapsed.Seconds()
}

// banContradictedSigner drops the signer of f's version when record replaces its
// content, in a feed that has one content per version.
func (p *Peer) banContradictedSigner(f *feed, received *Record) {
	old, contract := f.record, &f.descriptor.Contract
	if old == nil || len(old.Signer) == 0 || contract.HasReorgs || contract.IsUnversioned || !received.HasContent ||
		received.Version != old.Version || received.Revision <= old.Revision || received.Hash == old.Hash ||
		bytes.Equal(received.Signer, old.Signer) || p.isBanned(old.Signer) {
		return
	}
	if len(p.bannedSigners) == maxBannedSigners {
		p.bannedSigners = slices.Delete(p.bannedSigners, 0, 1)
	}
	p.bannedSigners = append(p.bannedSigners, bannedSigner{[ed25519.PublicKeySize]byte(old.Signer), p.now + signerBanInterval})
}

func (p *Peer) isBanned(signer []byte) bool {
	return slices.ContainsFunc(p.bannedSigners, func(b bannedSigner) bool { return p.now < b.until && bytes.Equal(b.key[:], signer) })
}

// signRecord signs record as the fetcher, for a source that trusts peers.
func (p *Peer) signRecord(f *feed, received *Record) {
	if p.signingKey == nil {
		seed := sha256.Sum256(append([]byte("fetchmesh signer"), p.options.Seed[:]...))
		p.signingKey = ed25519.NewKeyFromSeed(seed[:])
	}
	received.Signer = p.signingKey[ed25519.SeedSize:]
	received.Signature = ed25519.Sign(p.signingKey, received.BuildPeerStatement(f.id))
}
