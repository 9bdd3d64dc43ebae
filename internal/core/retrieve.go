package core

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// GetTimeout is the time after which a Get completes without a record.
const GetTimeout = 30 * time.Second

// An attempt travels toward the feed's id. Its cost is bounded: the root passes it to at most 2*maxAskedHolders peers and
// routes it once more around itself, the root and the caller ask sweepCount neighbors each, and no other peer multiplies it.
const (
	// getRetryInterval grows by a quarter with each attempt, up to maxGetRetryInterval.
	getRetryInterval    = 700 * time.Millisecond
	maxGetRetryInterval = 4 * time.Second
	maxAskedHolders     = 2
	// From attempt sweepAttempt on, the caller and the root also ask each of their neighbors once, sweepCount at a time.
	sweepAttempt   = 2
	sweepCount     = 6
	maxPendingGets = 256
	// maxRecentAnswers bounds the answers of several packets that a holder remembers.
	maxRecentAnswers = 32
)

// ErrClosed is returned by a Peer after Close.
var ErrClosed = errors.New("the peer is closed")

type pendingGet struct {
	id           RequestID
	feed         FeedID
	descriptor   *Descriptor
	version      uint64
	attemptCount uint8
	retryDelay   time.Duration
	retryAt      Time
	startedAt    Time
}

// recentAnswer is an answer of several packets that may still be on its way until expiresAt.
type recentAnswer struct {
	requester PeerID
	record    *Record
	expiresAt Time
}

// Get asks the holders of a public feed for one version, in the latest epoch that has it, and never pays.
// Host.CompleteGet is called once, by a later call.
func (p *Peer) Get(now Time, descriptor *Descriptor, version uint64) (RequestID, error) {
	if err := descriptor.Validate(); err != nil {
		return 0, err
	}
	if len(p.gets) >= maxPendingGets {
		return 0, errors.New("the peer already has its limit of " + strconv.Itoa(maxPendingGets) + " pending gets")
	}
	if !p.beginCall(now) {
		return 0, ErrClosed
	}
	p.finishCall()
	p.lastRequestID++
	get := &pendingGet{
		id: p.lastRequestID, feed: descriptor.ComputeID(p.options.Namespace), descriptor: descriptor,
		version: version, retryDelay: getRetryInterval, startedAt: p.now,
	}
	p.gets = append(p.gets, get)
	p.getAt, p.deadline = p.now, p.now
	return get.id, nil
}

// retryGets completes what the peer can answer itself, and sends each due attempt.
func (p *Peer) retryGets() {
	p.getAt = never
	p.gets = slices.DeleteFunc(p.gets, func(get *pendingGet) bool {
		f, expiresAt := p.feeds.get(get.feed), get.startedAt+GetTimeout
		own := f.findVersion(get.version)
		if (own != nil && (p.isUpToDate(f) || p.now-get.startedAt >= 2*getRetryInterval)) || p.now >= expiresAt {
			p.host.CompleteGet(get.id, own)
			return true
		}
		if p.now >= get.retryAt {
			get.retryAt = p.now + getRetryInterval/2
			if (f == nil || !f.isPrivate) && p.join.joinedAt != 0 && (get.attemptCount == 0 || p.takeRepairToken()) {
				p.sendGet(get)
				get.attemptCount++
				get.retryAt, get.retryDelay = p.now+get.retryDelay, min(get.retryDelay*5/4, maxGetRetryInterval)
			}
		}
		p.getAt = min(p.getAt, get.retryAt, expiresAt)
		return false
	})
}

// sendGet sends one attempt. Those after the first take random routes, in both directions.
func (p *Peer) sendGet(get *pendingGet) {
	w := wire.Writer{}
	w.PutUvarint(get.version)
	w.PutByte(get.attemptCount)
	m := p.newRouted(msgGet, get.feed, w.Bytes)
	if m.isScattered = get.attemptCount > 0; m.isScattered && p.role != roleRouter {
		m.origin = p.getAddress(p.random.Uint64())
	}
	p.forwardRouted(m)
	p.sweepNeighbors(m, int(get.attemptCount))
}

// sweepNeighbors passes an attempt to its part of the neighbors. In a small mesh whose routes are broken, a holder is probably one of them.
func (p *Peer) sweepNeighbors(m *routed, attemptCount int) {
	start, links := (attemptCount-sweepAttempt)*sweepCount, p.links.all
	for index := start; start >= 0 && index < min(start+sweepCount, len(links)) && !p.isCongested(); index++ {
		if l := links[index]; l.isUsable() {
			p.forwardGet(m, address{Peer: l.peer, Gateway: l.peer})
		}
	}
}

// findVersion returns the latest stored or relayed record of version, or nil. f may be nil.
func (f *feed) findVersion(version uint64) (found *Record) {
	if f != nil && f.holding != nil {
		found = f.holding.history.Find(version)
	}
	if f != nil && f.record != nil && f.record.Version == version && f.record.Compare(found) > 0 {
		found = f.record
	}
	return found
}

// isUpToDate reports whether the peer would know of a later epoch or revision than those that findVersion returns.
// A former or restarted holder would not, so it answers only after the current holders have had time to.
func (p *Peer) isUpToDate(f *feed) bool {
	return f != nil && (f.holding == nil || p.isCurrentHolder(f.holding))
}

// answerGet reports whether the peer has the version that m asks for.
func (p *Peer) answerGet(m *routed) bool {
	r := wire.Reader{Bytes: m.payload}
	found := p.feeds.getPublic(m.feed).findVersion(r.GetUvarint())
	if r.HasFailed || found == nil {
		return false
	}
	if m.origin.Peer == p.id {
		return true // retryGets decides when the peer's own copy is the answer.
	}
	if len(found.Encoded) > maxBodyBytes {
		if slices.ContainsFunc(p.recentAnswers, func(a recentAnswer) bool {
			return a.requester == m.origin.Peer && a.record == found && p.now < a.expiresAt
		}) {
			return true
		}
		answer := recentAnswer{m.origin.Peer, found, p.now + 2*getRetryInterval + estimateTransferTime(found)}
		p.recentAnswers = appendBounded(p.recentAnswers, answer, maxRecentAnswers)
	}
	reply := p.newReply(m, msgGot, nil)
	reply.record, reply.isScattered = found.Encoded, m.isScattered
	p.forwardRouted(reply)
	return true
}

// answerFirstGet lets a peer on the route answer, and reports whether m ends here. A retry travels on, in case that answer was withheld.
func (p *Peer) answerFirstGet(m *routed) bool {
	if p.selectNextHop(m.key, m.excluded) == nil || !(m.isScattered || p.isUpToDate(p.feeds.getPublic(m.feed))) {
		return false
	}
	return p.answerGet(m) && !m.isScattered
}

func (p *Peer) handleGet(m *routed, r *wire.Reader) {
	isAnswered, version, attemptCount := p.answerGet(m), r.GetUvarint(), int(r.GetByte())
	if r.HasFailed || m.mode != routeToKey || (isAnswered && !m.isScattered) {
		return
	}
	// An answered retry is passed on too, because the answer may be lost on this peer's links.
	askedCount, routerCount := maxAskedHolders, nearCount
	if isAnswered || m.excluded != 0 || p.isCongested() {
		askedCount, routerCount = 1, replicaCount
	} else if !m.isLocal {
		p.sweepNeighbors(m, attemptCount)
	}
	var asked []address
	for _, candidates := range [...][]address{p.listKnownHolders(m.feed, version), p.listNearRouters(m.feed, routerCount)} {
		for index := range min(askedCount, len(candidates)) {
			holder := candidates[(attemptCount*askedCount+index)%len(candidates)]
			if holder.Peer != m.origin.Peer && !slices.Contains(asked, holder) {
				asked = append(asked, holder)
				p.forwardGet(m, holder)
			}
		}
	}
	// A router that cannot link to the feed's holders takes itself for the root.
	if !isAnswered && m.isScattered && m.excluded == 0 && (m.isLocal || attemptCount%2 == 1) {
		p.routeAroundSelf(*m)
	}
}

// listKnownHolders returns the holders whose last inventory covers version, the most recently heard first.
func (p *Peer) listKnownHolders(id FeedID, version uint64) (holders []address) {
	if f := p.feeds.getPublic(id); f != nil && f.holding != nil {
		for _, k := range slices.Backward(f.holding.knownHolders) {
			if k.first <= version && version <= k.last && p.now-k.seenAt <= knownHolderLifetime {
				holders = append(holders, k.address)
			}
		}
	}
	return holders
}

// listNearRouters returns the likely holders among the neighbors of a root that has not heard from them yet.
func (p *Peer) listNearRouters(id FeedID, count int) (routers []address) {
	for _, r := range p.listClosest(uint64(id), count) {
		routers = append(routers, address{Peer: r.peer, Gateway: r.peer})
	}
	return routers
}

// routeAroundSelf routes m toward its key from a random neighbor, on a route that does not pass this router.
func (p *Peer) routeAroundSelf(m routed) {
	if firstHop := p.selectRandomRouter(); firstHop != nil {
		m.excluded = p.id
		p.sendRoutedOver(firstHop, &m)
	}
}

func (p *Peer) forwardGet(m *routed, holder address) {
	forwarded := *m
	p.forwardRouted(forwarded.addressTo(holder))
}

func (p *Peer) handleGot(m *routed, _ *wire.Reader) {
	p.gets = slices.DeleteFunc(p.gets, func(get *pendingGet) bool {
		if get.feed != m.feed {
			return false
		}
		record, err := p.options.VerifyRecord(get.feed, get.descriptor, m.record)
		isFound := err == nil && record.HasContent && record.Version == get.version
		if isFound {
			if own := p.feeds.get(get.feed).findVersion(get.version); own.Compare(record) > 0 {
				record = own
			}
			p.host.CompleteGet(get.id, record)
		}
		return isFound
	})
}
