package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// getCandidate is what the answers to one Get have shown so far. Any holder may have missed a replacement,
// so the call returns once a caught-up root has answered, or else at settleAt with the latest record of all answers.
type getCandidate struct {
	// latest is the record or announcement that the provider served last, and content is a record with that content. Either may be nil.
	latest, content *Record
	isConfirmed     bool
	settleAt        Time
}

// getDigest returns the value of getQuery.knownDigest.
func (c *getCandidate) getDigest() uint64 {
	if c.content == nil {
		return 0
	}
	return store.GetID(c.content).GetDigest()
}

func (c *getCandidate) addRecord(answer *Record) {
	// A later revision of the same content outranks more of the other contents.
	if answer.IsServedAfter(c.latest) || (answer.Hash == c.latest.Hash && answer.Revision > c.latest.Revision) {
		c.latest = answer
	}
	if answer.HasContent && (c.content == nil || answer == c.latest || (answer.Hash == c.latest.Hash && c.content.Hash != answer.Hash)) {
		c.content = answer
	}
}

// isJoining reports whether the peer has not reached the mesh, and has no reason yet to think that it cannot.
func (p *Peer) isJoining() bool {
	return (p.join.joinedAt == 0 || !p.share.wasJoined) && !p.join.tracker.IsUnreachable() && p.join.joinFailureCount == 0
}

func (p *Peer) addOwnCandidate(get *pendingGet) {
	f := p.feeds.getPublic(get.feed)
	own := f.findVersion(get.version)
	if own != nil && get.descriptor.Proof != nil {
		// Its signers may have been removed since it was stored.
		own, _ = p.options.VerifyRecord(get.feed, get.descriptor, own.Encoded)
	}
	if own != nil {
		get.addRecord(own)
		get.isConfirmed = get.isConfirmed || p.isCaughtUp(f, get.version)
	}
}

// completeGet reports whether get has ended. It never returns a record that it knows to be replaced.
func (p *Peer) completeGet(get *pendingGet) bool {
	hasTimedOut := p.now-get.startedAt >= GetTimeout
	if !hasTimedOut && (get.content == nil || (!get.isConfirmed && p.now < get.settleAt)) {
		return false
	}
	var found *Record
	switch {
	case get.content == nil || get.content.Hash != get.latest.Hash:
		if !hasTimedOut {
			return false
		}
	case get.latest.Compare(get.content) == 0:
		found = get.content
	default:
		found, _ = p.options.VerifyRecord(get.feed, get.descriptor, encodeWithContent(get.latest, get.content))
	}
	p.host.CompleteGet(get.id, found)
	return true
}

// handleGot verifies an answer once, and only if a call waits for its version.
func (p *Peer) handleGot(m *routed) {
	q, isValid := decodeGetQuery(m)
	isWaiting := func(get *pendingGet) bool { return get.feed == m.feed && get.version == q.version }
	index := slices.IndexFunc(p.gets, isWaiting)
	if !isValid || index < 0 {
		return
	}
	answer, err := p.options.VerifyRecord(m.feed, p.gets[index].descriptor, m.record)
	if err != nil || answer.Version != q.version {
		return
	}
	p.gets = slices.DeleteFunc(p.gets, func(get *pendingGet) bool {
		if !isWaiting(get) {
			return false
		}
		if get.latest == nil {
			// Other holders may answer the same attempt, and get until shortly before the time limit.
			get.settleAt = max(get.settleAt, min(p.now+getRetryInterval, get.startedAt+getTimeLimit-getRetryInterval/2))
			p.getAt = min(p.getAt, max(get.settleAt, p.now))
		}
		get.addRecord(answer)
		p.addOwnCandidate(get)
		// A confirmation says nothing about a replacement between the attempt and a later call.
		get.isConfirmed = get.isConfirmed || (q.isConfirmed && get.id <= q.lastCall)
		return p.completeGet(get)
	})
}
