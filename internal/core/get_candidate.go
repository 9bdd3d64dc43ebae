package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// getCandidate is what the answers to one Get have shown so far. Any holder may have missed a replacement,
// so the call returns once a root and its replicas have confirmed its content, or else at settleAt with the latest record of all answers.
type getCandidate struct {
	// latest is the record or announcement that the provider served last, and content is a record with that content. Either may be nil.
	latest, content *Record
	// confirmedDigest is that of the last confirmation, or zero.
	confirmedDigest uint64
	hasOwnRecord    bool
	settleAt        Time
	receiptState
}

// getDigest returns the value of getQuery.knownDigest.
func (c *getCandidate) getDigest() uint64 {
	if c.content == nil {
		return 0
	}
	return store.GetID(c.content).GetDigest()
}

// addRecord takes in one holder's answer.
func (c *getCandidate) addRecord(answer *Record) {
	c.noteDigest(store.GetID(answer).GetDigest())
	// A later revision of the same content outranks more of the other contents.
	if answer.IsServedAfter(c.latest) || (answer.Hash == c.latest.Hash && answer.Revision > c.latest.Revision) {
		c.latest = answer
	}
	if answer.HasContent && (c.content == nil || answer == c.latest || (answer.Hash == c.latest.Hash && c.content.Hash != answer.Hash)) {
		c.content = answer
	}
}

func (p *Peer) hasWorkingLink() bool {
	return slices.ContainsFunc(p.network.Links.All, func(l *network.Link) bool { return l.IsUsable() && !l.IsSilent() })
}

// noteCutOff records that the peer has lately had a link, and none answers now.
func (p *Peer) noteCutOff() {
	if p.hasWorkingLink() {
		p.linkedAt = p.env.Now
	} else if p.env.Now-p.linkedAt < tableRepairTime {
		p.cutOffAt = p.env.Now
	}
}

// expectsLinks reports whether get waits for holders that the peer is about to reach: it has not joined yet, or it was cut off
// a moment ago and may have nothing but its own record. A peer that is offline does not wait, nor one that no other router answers through the tracker.
func (p *Peer) expectsLinks(get *pendingGet) bool {
	switch j := &p.network.Join; {
	case j.Tracker.IsUnreachable():
		return false
	case !p.network.Share.WasJoined:
		return j.JoinFailureCount == 0
	default:
		return get.hasOwnRecord && p.env.Now-p.cutOffAt < settleTime && j.RouterSeenAt > min(p.linkedAt, p.cutOffAt-driver.TickInterval)
	}
}

// extendSettleTime gives the holders delay to answer, if the time limit of get allows.
func (p *Peer) extendSettleTime(get *pendingGet, delay time.Duration) {
	get.settleAt = max(get.settleAt, min(p.env.Now+delay, get.startedAt+getTimeLimit-getRetryInterval/2))
}

func (p *Peer) addOwnCandidate(get *pendingGet) {
	f := feedOf(p.feeds.GetPublic(get.feed))
	own := f.findVersion(get.version)
	if own != nil && get.descriptor.Proof != nil {
		// Its signers may have been removed since it was stored.
		own, _ = p.env.Options.VerifyRecord(get.feed, get.descriptor, own.Encoded)
	}
	if own != nil {
		get.hasOwnRecord = true
		get.addRecord(own)
	}
}

// completeGet reports whether get has ended. It never returns a record that it knows to be replaced.
func (p *Peer) completeGet(get *pendingGet) bool {
	hasTimedOut := p.env.Now-get.startedAt >= GetTimeout
	isConfirmed := get.confirmedDigest == get.getDigest()
	if !hasTimedOut && (get.content == nil || (!isConfirmed && p.env.Now < get.settleAt)) {
		return false
	}
	var found *Record
	switch {
	case get.content == nil || get.content.Hash != get.latest.Hash || (!isConfirmed && p.awaitsReceipt(get)):
		if !hasTimedOut {
			return false
		}
	case get.latest.Compare(get.content) == 0:
		found = get.content
	default:
		found, _ = p.env.Options.VerifyRecord(get.feed, get.descriptor, feed.EncodeWithContent(get.latest, get.content))
	}
	p.env.Host.CompleteGet(get.id, found)
	return true
}

// handleGot verifies an answer once, and only if a call waits for its version.
func (p *Peer) handleGot(m *network.Routed) {
	q, isValid := decodeGetQuery(m)
	isWaiting := func(get *pendingGet) bool { return get.feed == m.Feed && get.version == q.version }
	index := slices.IndexFunc(p.gets, isWaiting)
	if !isValid || index < 0 {
		return
	}
	if q.confirmation != nil {
		p.gets = slices.DeleteFunc(p.gets, func(get *pendingGet) bool {
			// A confirmation says nothing about a replacement between its attempt and a later call.
			if !isWaiting(get) || get.id > q.lastCall {
				return false
			}
			if q.confirmation.isWitnessed {
				get.confirmedDigest = q.confirmation.digest
			} else {
				get.hasReceipt, get.rootDigest = true, q.confirmation.digest
			}
			p.addOwnCandidate(get)
			return p.completeGet(get)
		})
		return
	}
	answer, err := p.env.Options.VerifyRecord(m.Feed, p.gets[index].descriptor, m.Record)
	if err != nil || answer.Version != q.version {
		return
	}
	if answered := p.gets[index]; answered.content == nil && len(m.Record) > network.MaxBodyBytes {
		p.postponeRetries(answered)
	}
	p.gets = slices.DeleteFunc(p.gets, func(get *pendingGet) bool {
		if !isWaiting(get) {
			return false
		}
		if get.latest == nil {
			// Other holders may answer the same attempt.
			if p.extendSettleTime(get, getRetryInterval); p.env.Now > get.startedAt+getTimeLimit {
				// The call is late in any case, and the first holder to answer may be outdated.
				get.settleAt = min(p.env.Now+slowGetRetryInterval+getRetryInterval, get.startedAt+GetTimeout-getRetryInterval/2)
			}
			p.getAt = min(p.getAt, max(get.settleAt, p.env.Now))
		}
		get.addRecord(answer)
		p.addOwnCandidate(get)
		return p.completeGet(get)
	})
}

// postponeRetries follows the first answer of several packets to a call. The answers to the calls that began with it
// are probably queued behind that one, and a retry would add copies to the same queue. Three retries fit in the rest of the time limit.
func (p *Peer) postponeRetries(answered *pendingGet) {
	for _, get := range p.gets {
		if get != answered && get.content == nil && get.attemptCount == 1 && (get.startedAt-answered.startedAt).Abs() < getRetryInterval/2 {
			get.retryAt = max(get.retryAt, min(p.env.Now+getRetryInterval/2, get.startedAt+getTimeLimit-3*getRetryInterval))
		}
	}
}
