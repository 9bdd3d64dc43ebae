package core

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// GetTimeout is the time after which a Get completes without a record.
const GetTimeout = 30 * time.Second

// An attempt travels toward the feed's id, and its cost is bounded: the root passes it to at most 2*maxAskedHolders peers and
// routes it once more around itself, the root and the caller ask sweepCount neighbors each, and no other peer multiplies it.
//
// After a mass failure a route can end short of its key, in either direction. So every second attempt
// starts with a random walk, which needs only a connected graph, and its answer returns along the same path.
const (
	// getRetryInterval applies for getTimeLimit, which is the promised time, unless the peer is congested.
	getRetryInterval     = time.Second
	getTimeLimit         = 10 * time.Second
	slowGetRetryInterval = 3 * time.Second
	// getPollInterval applies to an attempt that waits for a link or a repair token.
	getPollInterval = 200 * time.Millisecond
	maxAskedHolders = 2
	// A walk ends after maxWalkHops, or at a peer whose table is complete: under damagedLossCount of its links failed in tableRepairTime.
	damagedLossCount = 3
	tableRepairTime  = time.Minute
	maxWalkHops      = 8
	// From attempt sweepAttempt on, neighbors are asked sweepCount at a time. Only a peer with a damaged table asks them again, after minSweepPeriod attempts.
	sweepAttempt   = 2
	sweepCount     = 6
	minSweepPeriod = 8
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
		version: version, startedAt: p.now,
	}
	p.gets = append(p.gets, get)
	p.getAt, p.deadline = p.now, p.now
	return get.id, nil
}

// retryGets completes what the peer can answer itself, and sends the due attempts, the longest overdue first.
func (p *Peer) retryGets() {
	p.getAt = never
	slices.SortStableFunc(p.gets, func(a, b *pendingGet) int { return cmp.Compare(a.retryAt, b.retryAt) })
	p.gets = slices.DeleteFunc(p.gets, func(get *pendingGet) bool {
		f := p.feeds.get(get.feed)
		own, age := f.findVersion(get.version), p.now-get.startedAt
		isComplete := (own != nil && (p.isUpToDate(f) || age >= getRetryInterval)) || age >= GetTimeout
		if isComplete {
			p.host.CompleteGet(get.id, own)
		}
		return isComplete
	})
	isCutOff := p.isGetCutOff()
	for _, get := range p.gets {
		switch f := p.feeds.get(get.feed); {
		case isCutOff || (f != nil && f.isPrivate):
			// The attempts so far may have reached nobody, so the next one is a first attempt again.
			get.attemptCount, get.retryAt = 0, 0
		case p.now >= get.retryAt && (get.attemptCount == 0 || p.takeGetToken()):
			p.sendGet(get)
			p.scheduleRetry(get)
		}
		p.getAt = min(p.getAt, max(get.retryAt, p.now+getPollInterval), get.startedAt+GetTimeout)
	}
}

// isGetCutOff reports whether a Get waits while no link answers. The peer keeps those links, in case the
// fault is its own, but the time limit of a Get does not let it wait for them before it asks the tracker for others.
func (p *Peer) isGetCutOff() bool {
	return len(p.gets) > 0 && !slices.ContainsFunc(p.links.all, func(l *link) bool { return l.isUsable() && !l.IsSilent() })
}

// scheduleRetry follows an attempt, which serves every pending Get of its version.
func (p *Peer) scheduleRetry(sent *pendingGet) {
	sent.attemptCount++
	for _, get := range p.gets {
		if get.feed != sent.feed || get.version != sent.version {
			continue
		}
		get.attemptCount, get.retryAt = sent.attemptCount, p.now+getRetryInterval
		if get.retryAt >= get.startedAt+getTimeLimit || p.isCongested() {
			get.retryAt = p.now + slowGetRetryInterval
		}
	}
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
	if m.isScattered && get.attemptCount%2 == 0 {
		m.path = []PeerID{p.id}
	}
	if !p.walkGet(m) {
		p.forwardRouted(m)
	}
	p.sweepNeighbors(m, int(get.attemptCount))
}

// sweepNeighbors passes an attempt to its part of the neighbors. In a small mesh whose routes are broken, a holder is probably one of them.
func (p *Peer) sweepNeighbors(m *routed, attemptCount int) {
	isRepeated := attemptCount >= sweepAttempt+minSweepPeriod
	if attemptCount < sweepAttempt || p.isCongested() || (isRepeated && p.hasCompleteTable()) {
		return
	}
	links := slices.DeleteFunc(slices.Clone(p.links.all), func(l *link) bool { return !l.isUsable() })
	start := (attemptCount - sweepAttempt) % max((len(links)+sweepCount-1)/sweepCount, minSweepPeriod) * sweepCount
	for _, l := range links[min(start, len(links)):min(start+sweepCount, len(links))] {
		p.forwardGet(m, address{Peer: l.peer, Gateway: l.peer})
	}
}

func (p *Peer) hasCompleteTable() bool {
	return len(p.table.ListRouters()) >= overlay.NearCount && p.now-p.table.lostAt[damagedLossCount-1] >= tableRepairTime
}

// walkGet sends m to a random router that it has not passed, and reports false if its walk has ended.
func (p *Peer) walkGet(m *routed) bool {
	r := wire.Reader{Bytes: m.payload}
	r.GetUvarint()
	if len(m.path) == 0 || m.excluded != 0 || p.hasCompleteTable() || int(m.hopCount) >= min(int(r.GetByte())-2, maxWalkHops) {
		return false
	}
	routers := slices.DeleteFunc(slices.Clone(p.table.ListRouters()), func(r router) bool { return r.IsAvoided || slices.Contains(m.path, r.Peer) })
	if len(routers) > 0 {
		p.sendRoutedOver(routers[p.drawIndex(len(routers))].Link, m)
	}
	return len(routers) > 0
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

// interceptGet lets a peer on the route answer, and reports whether m needs no further routing.
// A retry travels on, in case that answer was withheld.
func (p *Peer) interceptGet(m *routed) bool {
	isWalking := p.walkGet(m)
	if !isWalking && p.selectNextHop(m.key, m.excluded) == nil {
		return false // handleGet answers.
	}
	if m.isScattered {
		p.answerGet(m)
		return isWalking
	}
	return p.isUpToDate(p.feeds.getPublic(m.feed)) && p.answerGet(m)
}

func (p *Peer) handleGet(m *routed, r *wire.Reader) {
	isAnswered, version, attemptCount := p.answerGet(m), r.GetUvarint(), int(r.GetByte())
	if r.HasFailed || m.mode != routeToKey || (isAnswered && !m.isScattered) {
		return
	}
	// An answered retry is passed on too, because the answer may be lost on this peer's links.
	askedCount := 1
	if !isAnswered && m.excluded == 0 && !p.isCongested() {
		askedCount = maxAskedHolders
		if !m.isLocal {
			p.sweepNeighbors(m, attemptCount)
		}
	}
	asked := selectRoundRobin(p.listKnownHolders(m.feed, version), attemptCount, askedCount)
	// A new root has not heard from the holders yet. They are most likely its closest neighbors.
	if attemptCount >= sweepAttempt {
		askedCount = 1
	}
	for _, r := range selectRoundRobin(p.table.ListClosest(uint64(m.feed), replicaCount*askedCount), attemptCount, askedCount) {
		if holder := (address{Peer: r.Peer, Gateway: r.Peer}); !slices.Contains(asked, holder) {
			asked = append(asked, holder)
		}
	}
	for _, holder := range asked {
		p.forwardGet(m, holder)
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

// selectRoundRobin returns up to count candidates, and the next ones for the next attempt.
func selectRoundRobin[T any](candidates []T, attemptCount, count int) (selected []T) {
	for index := range min(count, len(candidates)) {
		selected = append(selected, candidates[(attemptCount*count+index)%len(candidates)])
	}
	return selected
}

// routeAroundSelf routes m toward its key from a random neighbor, on a route that does not pass this router.
func (p *Peer) routeAroundSelf(m routed) {
	if firstHop := p.selectRandomRouter(); firstHop != nil {
		m.excluded = p.id
		p.sendRoutedOver(firstHop, &m)
	}
}

func (p *Peer) forwardGet(m *routed, holder address) {
	if forwarded := *m; holder.Peer != m.origin.Peer {
		p.forwardRouted(forwarded.addressTo(holder))
	}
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

// takeGetToken pays for one retry. One per getPollInterval may overdraw the bucket, so that neither other repairs nor
// calls that cannot succeed stop all retries. The others leave half of the tokens to the links and trees that they need.
func (p *Peer) takeGetToken() bool {
	if p.transport.TakeRepairTokens(1, transport.UrgencyLow) {
		return true
	}
	if p.now < p.getOverdraftAt || !p.transport.TakeRepairTokens(1, transport.UrgencyDeadline) {
		return false
	}
	p.getOverdraftAt = p.now + getPollInterval
	return true
}
