package replication

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// getCandidate is what the answers to one Get have shown so far. Any holder may lack a content, so a call that
// needs a confirmation ends once it has all that a root and its replicas have listed, or else at settleAt.
type getCandidate struct {
	// Contents has one record for each content, and at most store.MaxContentCount.
	Contents []*record.Record
	// listedDigests are those that confirmations and holders have named.
	listedDigests []uint64
	// isAnswered means that a holder or the root has answered, and isConfirmed that the root has no reason to expect other contents.
	isAnswered, isConfirmed bool
	hasOwnRecord            bool
	settleAt                wire.Time
}

// appendContent appends added unless contents has its hash, or store.MaxContentCount elements.
func appendContent(contents []*record.Record, added *record.Record) []*record.Record {
	if len(contents) == store.MaxContentCount || slices.ContainsFunc(contents, func(known *record.Record) bool { return known.Hash == added.Hash }) {
		return contents
	}
	return append(contents, added)
}

// mergeDigests returns digests and those of contents, up to store.MaxContentCount. It does not modify digests.
func mergeDigests(digests []uint64, contents []*record.Record) []uint64 {
	for _, content := range contents {
		if digest := store.GetDigest(content.Hash); len(digests) < store.MaxContentCount && !slices.Contains(digests, digest) {
			digests = append(slices.Clip(digests), digest)
		}
	}
	return digests
}

func (get *pendingGet) AddRecord(answer *record.Record) {
	if get.hash == nil || answer.Hash == *get.hash {
		get.Contents = appendContent(get.Contents, answer)
	}
}

// hasOneContentPerVersion is true if no provider can assign a number twice: an oracle's version is its signed time,
// and the mesh numbers a source without versions by the times of its requests.
func hasOneContentPerVersion(descriptor *record.Descriptor) bool {
	return descriptor.Contract.IsUnversioned || (descriptor.Proof != nil && !descriptor.Proof.IsProxy())
}

// needsConfirmation is false if the arguments of get name one content, so that the first holder's answer ends it.
func (get *pendingGet) needsConfirmation() bool {
	return get.hash == nil && !hasOneContentPerVersion(get.descriptor)
}

// getDigest returns the value of GetQuery.digest.
func (get *pendingGet) getDigest() uint64 {
	if get.hash == nil {
		return 0
	}
	return store.GetDigest(*get.hash)
}

// sharesAttempts reports whether get and other ask for the same.
func (get *pendingGet) sharesAttempts(other *pendingGet) bool {
	return get.feed == other.feed && get.version == other.version && get.getDigest() == other.getDigest()
}

func (p *Protocol) hasWorkingLink() bool {
	return slices.ContainsFunc(p.network.Links.All, func(l *network.Link) bool { return l.IsUsable() && !l.IsSilent() })
}

// RecordCutOff records that the peer has lately had a link, and none answers now.
func (p *Protocol) RecordCutOff() {
	if p.linkedAt <= p.cutOffAt {
		p.otherMeshSeenAt = p.network.Join.RouterSeenAt
	}
	if p.hasWorkingLink() {
		p.linkedAt = p.Now
	} else if p.Now-p.linkedAt < tableRepairTime {
		p.cutOffAt = p.Now
	}
}

// expectsLinks reports whether get waits for holders that the peer is about to reach: it has not joined yet, or it was cut off
// a moment ago and may have nothing but its own record. A peer that is offline does not wait, nor one that no other router answers through the tracker.
func (p *Protocol) expectsLinks(get *pendingGet) bool {
	switch j := &p.network.Join; {
	case j.Tracker.IsUnreachable():
		return false
	case !p.network.Share.WasJoined:
		return j.JoinFailureCount == 0
	default:
		// A content that this holder lacks was saved by three other peers. Once it has a link again, a mesh of that size may include itself.
		seenAt := p.otherMeshSeenAt
		if p.linkedAt <= p.cutOffAt {
			seenAt = j.RouterSeenAt
		}
		return get.hasOwnRecord && p.Now-p.cutOffAt < SettleTime && !p.hasRejoined() && seenAt > min(p.linkedAt, p.cutOffAt-driver.TickInterval)
	}
}

// hasRejoined reports whether the peer is linked to a mesh that is large enough to save. Its attempts then reach that mesh's holders.
func (p *Protocol) hasRejoined() bool {
	workingCount := 0
	for _, r := range p.network.Table.ListRouters() {
		workingCount += driver.CompareBools(!r.Link.IsSilent(), false)
	}
	return workingCount >= driver.HolderCount
}

// extendSettleTime gives the holders delay to answer, if the time limit of get allows.
func (p *Protocol) extendSettleTime(get *pendingGet, delay time.Duration) {
	get.settleAt = max(get.settleAt, min(p.Now+delay, get.startedAt+GetTimeLimit-GetRetryInterval/2))
}

func (p *Protocol) addOwnCandidate(get *pendingGet) {
	contents, _ := FeedOf(p.feeds.GetPublic(get.feed)).ListContents(get.version, get.getDigest())
	for _, own := range contents {
		if get.descriptor.Proof != nil {
			// Its signers may have been removed since it was stored.
			own, _ = p.Options.VerifyStoredRecord(get.feed, get.descriptor, own.Encoded)
		}
		if own != nil {
			get.hasOwnRecord = true
			get.AddRecord(own)
		}
	}
}

// lacksListedContent reports whether a holder has named a content that has not arrived.
func (get *pendingGet) lacksListedContent() bool {
	return len(mergeDigests(get.listedDigests, get.Contents)) > len(get.Contents)
}

// getSequenceEnd returns the time until which the peer's own display shows that get's version names its only content, or zero.
func (p *Protocol) getSequenceEnd(get *pendingGet) wire.Time {
	if f := FeedOf(p.feeds.GetPublic(get.feed)); f != nil && len(get.Contents) == 1 && !get.lacksListedContent() && f.IsInSequence(get.Contents[0]) {
		return f.GetLeaseStart()
	}
	return 0
}

// completeGet reports whether get has ended. Its result is a value only if its arguments or the peer's own display name one content.
// No answer can show that, because the holders of another content may be crashed or cut off.
func (p *Protocol) completeGet(get *pendingGet) bool {
	isComplete := len(get.Contents) > 0 && !get.lacksListedContent() && (get.isConfirmed || !get.needsConfirmation())
	sequenceEnd := p.getSequenceEnd(get)
	switch {
	case (isComplete && len(get.Contents) == 1 && !get.needsConfirmation()) || sequenceEnd >= get.startedAt:
		p.Host.CompleteGet(get.id, driver.GetResult{Record: get.Contents[0]})
	case sequenceEnd != 0 && p.Now < get.settleAt:
		// Within the freshness bound the lease is renewed or expires.
		p.getAt = min(p.getAt, p.Now+getPollInterval)
		return false
	case isComplete || (len(get.Contents) > 0 && p.Now >= get.settleAt) || p.Now-get.startedAt >= GetTimeout:
		p.Host.CompleteGet(get.id, driver.GetResult{Unconfirmed: get.Contents})
	default:
		return false
	}
	return true
}

// awaitListedContents follows an answer that names digests. An error without one of them would hide a content that is known to exist.
func (p *Protocol) awaitListedContents(get *pendingGet, digests []uint64) {
	for _, digest := range digests {
		if get.hash == nil && len(get.listedDigests) < store.MaxContentCount && !slices.Contains(get.listedDigests, digest) {
			get.listedDigests = append(get.listedDigests, digest)
		}
	}
	if len(digests) > 0 && get.lacksListedContent() {
		p.extendSettleTime(get, GetTimeLimit)
		get.settleAt = max(get.settleAt, p.Now+slowGetRetryInterval+GetRetryInterval)
	}
}

// HandleGot verifies an answer once, and only if a call waits for its version.
func (p *Protocol) HandleGot(m *network.Routed) {
	q, isValid := decodeGetQuery(m)
	isWaiting := func(get *pendingGet) bool { return get.feed == m.Feed && get.version == q.Version }
	index := slices.IndexFunc(p.Gets, isWaiting)
	if !isValid || index < 0 {
		return
	}
	if q.confirmation != nil {
		p.Gets = slices.DeleteFunc(p.Gets, func(get *pendingGet) bool {
			// A confirmation says nothing about a content that was saved between its attempt and a later call.
			if !isWaiting(get) || !get.needsConfirmation() || get.id > q.lastCall {
				return false
			}
			get.isAnswered, get.isConfirmed = true, get.isConfirmed || (q.confirmation.isWitnessed && len(q.confirmation.digests) > 0)
			p.addOwnCandidate(get)
			p.awaitListedContents(get, q.confirmation.digests)
			return p.completeGet(get)
		})
		return
	}
	answer, err := p.Options.VerifyStoredRecord(m.Feed, p.Gets[index].descriptor, m.Record)
	if err != nil || !answer.HasContent {
		return
	}
	if answered := p.Gets[index]; len(answered.Contents) == 0 && answer.Version == q.Version && len(m.Record) > network.MaxBodyBytes {
		p.postponeRetries(answered)
	}
	p.Gets = slices.DeleteFunc(p.Gets, func(get *pendingGet) bool {
		if !isWaiting(get) || (answer.Version != get.version && !isNamedByHash(get.descriptor, get.getDigest())) {
			return false
		}
		if len(get.Contents) == 0 {
			// Other holders may answer the same attempt.
			if p.extendSettleTime(get, GetRetryInterval); p.Now > get.startedAt+GetTimeLimit {
				// The call is late in any case, and the next attempt may be confirmed.
				get.settleAt = min(p.Now+slowGetRetryInterval+GetRetryInterval, get.startedAt+GetTimeout-GetRetryInterval/2)
			}
			p.getAt = min(p.getAt, max(get.settleAt, p.Now))
		}
		if limitAt := get.startedAt + GetTimeLimit - GetRetryInterval/4; !get.isAnswered && p.Now < limitAt {
			// A call that has waited for the join can still end in time.
			get.settleAt = min(get.settleAt, limitAt)
			p.getAt = min(p.getAt, get.settleAt)
		}
		get.isAnswered = true
		get.AddRecord(answer)
		p.addOwnCandidate(get)
		p.awaitListedContents(get, q.knownDigests)
		return p.completeGet(get)
	})
}

// postponeRetries follows the first answer of several packets to a call. The answers to the calls that began with it
// are probably queued behind that one, and a retry would add copies to the same queue. Three retries fit in the rest of the time limit.
func (p *Protocol) postponeRetries(answered *pendingGet) {
	for _, get := range p.Gets {
		if get != answered && len(get.Contents) == 0 && get.AttemptCount == 1 && (get.startedAt-answered.startedAt).Abs() < GetRetryInterval/2 {
			get.retryAt = max(get.retryAt, min(p.Now+GetRetryInterval/2, get.startedAt+GetTimeLimit-3*GetRetryInterval))
		}
	}
}
