package replication

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// getCandidate is what the answers to one Get have shown so far. Any holder may have missed a replacement,
// so the call returns once a root and its replicas have confirmed its content, or else at settleAt with the latest record of all answers.
type getCandidate struct {
	// latest is the record or announcement that the provider served last, and content is a record with that content. Either may be nil.
	latest, Content *record.Record
	// confirmedDigest is that of the last confirmation, or zero.
	confirmedDigest uint64
	hasOwnRecord    bool
	settleAt        wire.Time
	receiptState
}

// getDigest returns the value of GetQuery.knownDigest.
func (c *getCandidate) getDigest() uint64 {
	if c.Content == nil {
		return 0
	}
	return store.GetID(c.Content).GetDigest()
}

// AddRecord takes in one holder's answer.
func (c *getCandidate) AddRecord(answer *record.Record) {
	c.noteDigest(store.GetID(answer).GetDigest())
	// A later revision of the same content outranks more of the other contents.
	if answer.IsServedAfter(c.latest) || (answer.Hash == c.latest.Hash && answer.Revision > c.latest.Revision) {
		c.latest = answer
	}
	if answer.HasContent && (c.Content == nil || answer == c.latest || (answer.Hash == c.latest.Hash && c.Content.Hash != answer.Hash)) {
		c.Content = answer
	}
}

func (p *Protocol) hasWorkingLink() bool {
	return slices.ContainsFunc(p.network.Links.All, func(l *network.Link) bool { return l.IsUsable() && !l.IsSilent() })
}

// NoteCutOff records that the peer has lately had a link, and none answers now.
func (p *Protocol) NoteCutOff() {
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
		return get.hasOwnRecord && p.Now-p.cutOffAt < SettleTime && j.RouterSeenAt > min(p.linkedAt, p.cutOffAt-driver.TickInterval)
	}
}

// extendSettleTime gives the holders delay to answer, if the time limit of get allows.
func (p *Protocol) extendSettleTime(get *pendingGet, delay time.Duration) {
	get.settleAt = max(get.settleAt, min(p.Now+delay, get.startedAt+GetTimeLimit-GetRetryInterval/2))
}

func (p *Protocol) addOwnCandidate(get *pendingGet) {
	f := FeedOf(p.feeds.GetPublic(get.feed))
	own := f.FindVersion(get.version)
	if own != nil && get.descriptor.Proof != nil {
		// Its signers may have been removed since it was stored.
		own, _ = p.Options.VerifyRecord(get.feed, get.descriptor, own.Encoded)
	}
	if own != nil {
		get.hasOwnRecord = true
		get.AddRecord(own)
	}
}

// completeGet reports whether get has ended. It never returns a record that it knows to be replaced.
func (p *Protocol) completeGet(get *pendingGet) bool {
	hasTimedOut := p.Now-get.startedAt >= GetTimeout
	isConfirmed := get.confirmedDigest == get.getDigest()
	if !hasTimedOut && (get.Content == nil || (!isConfirmed && p.Now < get.settleAt)) {
		return false
	}
	var found *record.Record
	switch {
	case get.Content == nil || get.Content.Hash != get.latest.Hash || (!isConfirmed && p.awaitsReceipt(get)):
		if !hasTimedOut {
			return false
		}
	case get.latest.Compare(get.Content) == 0:
		found = get.Content
	default:
		found, _ = p.Options.VerifyRecord(get.feed, get.descriptor, feed.EncodeWithContent(get.latest, get.Content))
	}
	p.Host.CompleteGet(get.id, found)
	return true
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
	answer, err := p.Options.VerifyRecord(m.Feed, p.Gets[index].descriptor, m.Record)
	if err != nil || answer.Version != q.Version {
		return
	}
	if answered := p.Gets[index]; answered.Content == nil && len(m.Record) > network.MaxBodyBytes {
		p.postponeRetries(answered)
	}
	p.Gets = slices.DeleteFunc(p.Gets, func(get *pendingGet) bool {
		if !isWaiting(get) {
			return false
		}
		if get.latest == nil {
			// Other holders may answer the same attempt.
			if p.extendSettleTime(get, GetRetryInterval); p.Now > get.startedAt+GetTimeLimit {
				// The call is late in any case, and the first holder to answer may be outdated.
				get.settleAt = min(p.Now+slowGetRetryInterval+GetRetryInterval, get.startedAt+GetTimeout-GetRetryInterval/2)
			}
			p.GetAt = min(p.GetAt, max(get.settleAt, p.Now))
		}
		get.AddRecord(answer)
		p.addOwnCandidate(get)
		return p.completeGet(get)
	})
}

// postponeRetries follows the first answer of several packets to a call. The answers to the calls that began with it
// are probably queued behind that one, and a retry would add copies to the same queue. Three retries fit in the rest of the time limit.
func (p *Protocol) postponeRetries(answered *pendingGet) {
	for _, get := range p.Gets {
		if get != answered && get.Content == nil && get.AttemptCount == 1 && (get.startedAt-answered.startedAt).Abs() < GetRetryInterval/2 {
			get.retryAt = max(get.retryAt, min(p.Now+GetRetryInterval/2, get.startedAt+GetTimeLimit-3*GetRetryInterval))
		}
	}
}
