package core

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"time"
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
	record, err := p.options.VerifyRecord(f.id, f.descriptor, encoded)
	if err == nil && (f.descriptor.isSigned() || (!p.isBanned(record.Signer) && p.isPlausible(f, record))) {
		p.banContradictedSigner(f, record)
		return record
	}
	p.host.ReportEvent(Event{Kind: EventRejected, Feed: f.id, Peer: sender})
	return nil
}

// isPlausible reports whether the time since f's version was current allows record's version.
func (p *Peer) isPlausible(f *feed, record *Record) bool {
	contract := &f.descriptor.Contract
	rate := contract.MaxVersionsPerSecond
	if contract.IsUnversioned || rate == 0 || f.proof == nil || record.Version <= f.record.Version {
		return true
	}
	// A lagging replica can confirm a version that is already one interval old.
	elapsed := p.now - f.notice.checkedAt + contract.MaxInterval + versionSlack
	if f.proof.PublishedAt != 0 && record.PublishedAt > f.proof.PublishedAt && rate > 100 {
		// Timestamp versions grow while a feed does not change.
		elapsed = max(elapsed, min(time.Duration(record.PublishedAt-f.proof.PublishedAt)*time.Millisecond, maxContractDuration))
	}
	return float64(record.Version-f.record.Version) <= float64(rate)*elapsed.Seconds()
}

// banContradictedSigner drops the signer of f's version when record replaces its
// content, in a feed that has one content per version.
func (p *Peer) banContradictedSigner(f *feed, record *Record) {
	old, contract := f.record, &f.descriptor.Contract
	if old == nil || len(old.Signer) == 0 || contract.HasReorgs || contract.IsUnversioned || !record.HasContent ||
		record.Version != old.Version || record.Revision <= old.Revision || record.Hash == old.Hash ||
		bytes.Equal(record.Signer, old.Signer) || p.isBanned(old.Signer) {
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
func (p *Peer) signRecord(f *feed, record *Record) {
	if p.signingKey == nil {
		seed := sha256.Sum256(append([]byte("fetchmesh signer"), p.options.Seed[:]...))
		p.signingKey = ed25519.NewKeyFromSeed(seed[:])
	}
	record.Signer = p.signingKey[ed25519.SeedSize:]
	record.Signature = ed25519.Sign(p.signingKey, record.buildPeerStatement(f.id))
}
