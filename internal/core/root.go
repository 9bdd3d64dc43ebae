package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// rootProbeCount lookups through distant neighbors must find no closer router before a root starts rounds.
	rootProbeCount    = 2
	rootProbeRetry    = 600 * time.Millisecond
	rushProbeInterval = 2500 * time.Millisecond
	rootProbeInterval = 20 * time.Second
	// callInterval is the time after which an unanswered call widens its threshold.
	callInterval    = 900 * time.Millisecond
	maxCallInterval = 5 * time.Second
)

// rootState is kept by the router closest to a feed. The root holds the feed,
// roots its tree and echoes its shortlist.
type rootState struct {
	actAt Time
	// confirmationCount counts the consecutive probes that found no closer router.
	confirmationCount int
	probeAt           Time
	probeCount        uint8
	replicas          [replicaCount]replica
	holders           []knownHolder
	// publisher waits to hear that its version is stored.
	publisher address
	// callAt is the time of the next separate call; callCount counts the calls since the last registration.
	callAt    Time
	callCount int
	shortlist
}

// updateRootRole makes the peer f's root or ends that, and otherwise reacts to a changed table.
func (p *Peer) updateRootRole(f *feed, isRoot bool) {
	switch {
	case !isRoot && f.root != nil:
		p.handOver(f)
		f.root, p.feeds.hasIdle = nil, true
	case isRoot && f.root == nil:
		f.root = &rootState{}
		f.root.roundID = uint32(p.random.Uint64())
		p.inheritMembers(f)
		fallthrough
	case isRoot:
		if p.selectReplicas(f) {
			p.replicate(f)
		}
		p.removeFailedMembers(f)
		f.root.actAt = p.now
	}
}

// inheritRecord lets a new root continue from what it received as a subscriber.
func (p *Peer) inheritRecord(f *feed) {
	if f.proof == nil {
		return
	}
	if f.holding == nil || f.record.Compare(f.holding.proof) > 0 {
		p.openHolding(f)
		p.storeRecord(f, f.record, p.now)
	}
	if s := &f.holding.schedule; s.checkedAt == 0 && s.failureCount == 0 {
		s.dueAt = f.notice.dueAt
	}
}

func (p *Peer) isConfirmedRoot(f *feed) bool {
	return p.isBuyingAlone(f) || (p.mayPay() && !p.isIsland() && (len(p.table.routers) == 0 || (f.root.confirmationCount >= rootProbeCount && !p.mayHaveRival(f))))
}

// mayHaveRival reports whether a root of a merging or rushed mesh, in which many tables
// have gaps, has a reason of its own to expect a closer router.
func (p *Peer) mayHaveRival(f *feed) bool {
	if f.getHeldVersion() == 0 && p.mayBeMerging() {
		return true
	}
	key := uint64(f.id)
	return p.isFrugal() && (p.lacksRouteTo(key) || getBucket(uint64(p.id)^key) < getBucket(p.table.nearDistance) || len(p.table.routers) < 2*nearCount || slices.ContainsFunc(p.links.all, func(l *link) bool {
		return l.setup != nil && l.isOfferer && l.peer != 0 && uint64(l.peer)^key < uint64(p.id)^key
	}))
}

// handleRootProbe counts the answer to a lookup of the feed that avoided this peer.
// A root that holds an older version than the responder waits for its state.
func (p *Peer) handleRootProbe(id FeedID, isClosest bool, heldVersion uint64) {
	f := p.feeds.getPublic(id)
	if f == nil || f.root == nil {
		return
	}
	root := f.root
	if !isClosest {
		root.confirmationCount = 0
		root.probeAt = min(root.probeAt, p.now+rootProbeRetry)
	} else if heldVersion > f.getHeldVersion() && root.confirmationCount < rootProbeCount && root.probeCount <= 3 {
		root.probeAt = min(root.probeAt, p.now+rootProbeRetry)
	} else if root.confirmationCount++; root.confirmationCount == rootProbeCount {
		root.probeAt, root.probeCount = p.now+p.addJitter(p.getRootProbeInterval()), 0
	}
	root.actAt = p.now
	p.scheduleFeed(f)
}

// getHeldVersion returns the latest version that is stored with its schedule, or zero. f may be nil.
func (f *feed) getHeldVersion() uint64 {
	if f == nil || f.holding == nil || f.holding.proof == nil || f.holding.schedule.checkedAt == 0 {
		return 0
	}
	return f.holding.proof.Version
}

// updateProbingRoot sends this holder's state to a root that is behind, and returns the held version.
func (p *Peer) updateProbingRoot(probe *routed) uint64 {
	f, r := p.feeds.getPublic(probe.feed), wire.Reader{Bytes: probe.payload[2:]}
	version := f.getHeldVersion()
	if version > r.GetUvarint() && uint64(probe.origin.Peer)^probe.key < uint64(p.id)^probe.key {
		reply := p.newReply(probe, msgHandover, nil)
		reply.payload, reply.record = p.encodeHandover(f)
		p.forwardRouted(reply)
	}
	return version
}

// getRootProbeInterval is short in a rush, when a closer router appears every few seconds.
func (p *Peer) getRootProbeInterval() time.Duration {
	if p.isFrugal() {
		return rushProbeInterval
	}
	return rootProbeInterval
}

func (p *Peer) runRootTimer(f *feed) {
	root := f.root
	root.actAt = never
	if f.sumWeights() == 0 && len(root.members) == 0 {
		return
	}
	if p.now >= root.probeAt && !p.isBuyingAlone(f) {
		root.probeAt = p.now + p.addJitter(p.getRootProbeInterval())
		for range max(1, rootProbeCount-root.confirmationCount) {
			p.sendFind(p.selectRandomRouter(), uint64(f.id), prefixExact, f.id)
		}
		if root.confirmationCount < rootProbeCount {
			root.probeAt = p.now + min(rootProbeRetry*time.Duration(2+root.probeCount/2), maxCallInterval)
			root.probeCount = min(root.probeCount+1, 100)
		}
	}
	if !p.isBuyingAlone(f) {
		root.actAt = root.probeAt
	}
	if !p.isConfirmedRoot(f) {
		root.actAt = min(root.actAt, p.now+tickInterval)
		return
	}
	p.inheritRecord(f)
	p.runShortlist(f)
	if p.needsCall(f) {
		if p.now >= root.callAt {
			level := p.computeCallLevel(f)
			root.callAt = p.now + min(callInterval*time.Duration(1+root.callCount/4), maxCallInterval)
			p.spreadCall(f, level, p.getFailure(f))
		}
		root.actAt = min(root.actAt, root.callAt)
	}
}

func (p *Peer) getFailure(f *feed) Status {
	if f.holding == nil {
		return StatusLive
	}
	return f.holding.schedule.failure
}

// needsCall reports whether no update will carry the call for volunteers.
func (p *Peer) needsCall(f *feed) bool {
	if f.sumWeights() == 0 {
		return false
	}
	if p.options.Config.Election != ElectionOpen {
		return len(f.root.members) == 0
	}
	// Watchers of an open election run their own timers once they have a version, unless they lost them in a pause.
	if h := f.holding; h != nil && h.schedule.checkedAt != 0 {
		f.root.callAt = max(f.root.callAt, h.schedule.dueAt+FreshnessBound)
	} else if h != nil {
		f.root.callAt = max(f.root.callAt, h.schedule.dueAt)
	}
	return true
}

// computeCallLevel returns the threshold at which the expected number of
// volunteers fills the vacancies. Each unanswered call widens it fourfold.
func (p *Peer) computeCallLevel(f *feed) uint8 {
	root, weight := f.root, f.sumWeights()
	watcherCount := p.distortEstimate(float64(max(weight, 1)))
	if p.options.Config.Election == ElectionOpen {
		return encodeThreshold(openWinnerCount / watcherCount)
	}
	vacancyCount := min(maxShortlistSize, int(weight)) - len(root.members)
	if p.options.Config.Election == ElectionClaims {
		vacancyCount = maxShortlistSize - 2
	}
	if vacancyCount <= 0 {
		return 0
	}
	threshold := 1.5 * float64(vacancyCount) / watcherCount * float64(uint64(1)<<min(2*root.callCount, 40))
	if weight <= maxShortlistSize {
		// Every watcher is needed, reluctant ones too.
		threshold = maxThreshold
	}
	root.callCount++
	return encodeThreshold(threshold)
}

// spreadCall sends a call for volunteers down the tree, separately from any update.
func (p *Peer) spreadCall(f *feed, level uint8, failure Status) {
	w := wire.Writer{}
	w.PutUint64(uint64(f.id))
	w.PutRaw([]byte{level, byte(failure)})
	for _, c := range f.children {
		if c.weight > 0 && c.link.isUsable() {
			p.send(c.link, message{kind: msgCall, head: w.Bytes})
		}
	}
	if f.record == nil && f.notice.failure != failure {
		f.notice.failure = failure
		p.updateStatus(f)
	}
	if level != 0 {
		p.considerVolunteering(f, level, p.now)
	}
}

func (p *Peer) handleCall(l *link, r *wire.Reader) {
	f, level, failure := p.feeds.getPublic(FeedID(r.GetUint64())), r.GetByte(), getFailure(r)
	if !r.HasFailed && f != nil && l == f.parent && !slices.ContainsFunc(f.children, func(c child) bool { return c.link == l && c.weight > 0 }) {
		p.spreadCall(f, level, failure)
		p.scheduleFeed(f)
	}
}
