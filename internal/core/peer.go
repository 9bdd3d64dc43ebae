package core

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
)

const (
	// pauseThreshold is the gap between calls that shows that the peer was paused.
	pauseThreshold = 2500 * time.Millisecond
	// longPause is the gap after which the neighbors have replaced the peer in their tables.
	longPause = 5 * time.Second
)

// role is a peer's part in the overlay.
type role uint8

const (
	// roleLeaf attaches to two routers, and carries only the feeds of its trees.
	roleLeaf role = iota
	// roleJoining is a leaf that is building a routing table.
	roleJoining
	roleRouter
)

// Peer is the protocol state of one tab.
type Peer struct {
	deadline      Time
	tickAt        Time
	role          role
	transport     transport.Transport
	links         linkSet
	loopback      []*routed // Messages to this peer, delivered at the end of the call.
	clocks        []providerClock
	timerDelay    lease.TimerDelay
	reference     lease.ReferenceClock
	table         table
	roles         roleState
	join          joinState
	gossip        gossipState
	share         shareState
	fetcher       fetcherState
	storedLedgers storedLedgers
	budgets       []budget
	budgetIndex   int // The budget that was gossiped last.
	uplinkLoad    float64
	uplinkLoadAt  Time
	steps         election.StepEstimator
	caps          requestCaps
	gets          []*pendingGet
	getAt         Time          // When retryGets is due.
	knownHolders  []knownHolder // The most recently heard last.
	// itemsBehindRestored holds the feeds for which isBehindRestored was true at their last update.
	itemsBehindRestored []*feedState
	unsubscribedItems   []unsubscribedItem
	getStalledUntil     Time // See noteRetry.
	getOverdraftAt      Time // See takeGetToken.
	linkedAt, cutOffAt  Time // See noteCutOff.
	relayBuffer         []byte
	store               *store.Store
	unstoredItems       unstoredItems
	// signersRevision is the last proof.Verifier.GetRevision for which reviewSigners has run.
	signersRevision uint32
	recentAnswers   []recentAnswer
	env             driver.Env
	feeds           feed.Table
}

// NewPeer returns a peer that starts to join the mesh at its first deadline. It calls no Host method.
func NewPeer(now Time, options driver.Options, host driver.Host) (*Peer, error) {
	if err := options.Config.Validate(); err != nil {
		return nil, err
	}
	options.CompleteVerifier()
	now += driver.ClockBase
	p := &Peer{tickAt: now, deadline: now}
	p.env.Host, p.env.Options, p.env.Now, p.env.StartedAt = host, options, now, now
	p.feeds.Init(&p.env, (*feedHandler)(p))
	entropy := sha256.Sum256(append([]byte("fetchmesh peer"), options.Seed[:]...))
	p.env.ID = PeerID(binary.BigEndian.Uint64(entropy[:]) | 1)
	p.env.Random.Seed(binary.BigEndian.Uint64(entropy[8:]), binary.BigEndian.Uint64(entropy[16:]))
	p.store = store.New(store.Options{Retention: options.Config.Retention + retentionSlack, HasStorage: options.Storage != nil, Run: uint64(p.env.ID)})
	p.getAt, p.env.IsVolatile = never, options.Storage == nil
	p.transport.Init((*transportHandler)(p), now)
	p.table.maintainAt = never
	p.feeds.Deadline = never
	return p, nil
}

// ID returns the peer's id.
func (p *Peer) ID() PeerID { return p.env.ID }

// NextDeadline returns the time at which the driver must call HandleTimer. It
// is at most a second away until the peer is closed.
func (p *Peer) NextDeadline() Time { return p.deadline - driver.ClockBase }

// HandleTimer runs what is due. Calling it early is harmless. A driver calls it first after a pause.
func (p *Peer) HandleTimer(now Time) {
	if p.beginCall(now) {
		p.finishCall()
	}
}

// HandleSleep tells the peer that the monotonic clock may have stopped, because
// the wall clock advanced over a second more than it did. The peer marks every
// feed stale, and uses only the links that acknowledge a new packet: after a step of
// the wall clock they all do, and the tracker may be down. wallClock replaces Options.WallClock.
func (p *Peer) HandleSleep(now Time, wallClock time.Time) {
	if !p.beginCall(now) {
		return
	}
	previousWallClock := p.env.GetWallClock()
	p.env.Options.WallClock = wallClock.Add(p.env.StartedAt - p.env.Now)
	p.reference = lease.ReferenceClock{}
	p.resetClocksAfterSleep(previousWallClock)
	p.cancelFetches()
	for _, entry := range p.feeds.Entries {
		p.forgetTimes(feedOf(entry.Feed))
	}
	p.transport.ForgetClocks()
	p.recoverFromPause(longPause)
	p.finishCall()
}

// SetReferenceClock tells the peer that UTC at now is within [earliest, latest]. Provider times are converted by that bound, so a
// feed that has them is not live before the first call, nor between HandleSleep and the next call. The bound widens by 100 parts per
// million. A sample that overlaps it narrows it, and any other replaces it.
func (p *Peer) SetReferenceClock(now Time, earliest, latest time.Time) {
	if !p.beginCall(now) {
		return
	}
	p.reference.AddSample(p.env.Now, earliest, latest)
	p.updateAllStatuses()
	p.finishCall()
}

// SetTimersThrottled tells the peer that HandleTimer may be up to a second late.
func (p *Peer) SetTimersThrottled(now Time, isThrottled bool) {
	if !p.beginCall(now) {
		return
	}
	p.env.AreTimersThrottled = isThrottled
	p.updateAllStatuses()
	p.finishCall()
}

// SetFaults replaces the injected faults.
func (p *Peer) SetFaults(faults driver.Faults) { p.env.Faults = faults }

// Close leaves the mesh gracefully, closing all links. The Peer ignores later calls.
func (p *Peer) Close(now Time) {
	if !p.beginCall(now) {
		return
	}
	p.cancelFetches()
	for _, entry := range p.feeds.Entries {
		p.resign(feedOf(entry.Feed))
	}
	p.transport.Flush()
	p.env.IsClosed = true
	p.closeAllLinks()
	p.disconnectTracker()
	p.failGets()
	p.deadline = never
}

// failGets ends every pending Get without a result.
func (p *Peer) failGets() {
	for _, get := range p.gets {
		p.env.Host.CompleteGet(get.id, nil)
	}
}

// GetStats returns a snapshot of the counters.
func (p *Peer) GetStats() driver.Stats {
	stats := p.env.Stats
	p.addNetworkStats(&stats)
	for _, entry := range p.feeds.Entries {
		f := feedOf(entry.Feed)
		if f.IsWatched {
			stats.WatchedFeedCount++
		} else if f.hasChildren() {
			stats.RelayedFeedCount++
		}
		if f.holding != nil {
			stats.HeldVersionCount += len(f.holding.history.Versions())
		}
	}
	return stats
}

// beginCall advances the clock and reports whether the peer still runs.
func (p *Peer) beginCall(now Time) bool {
	if p.env.IsClosed {
		return false
	}
	gap := now + driver.ClockBase - p.env.Now
	p.env.Now += max(gap, 0)
	p.transport.SetTime(p.env.Now)
	if lateness := p.env.Now - p.deadline; !p.env.AreTimersThrottled || lateness > driver.TickInterval {
		p.transport.NoteLateTimer(min(lateness, pauseThreshold))
	}
	if gap > pauseThreshold {
		p.recoverFromPause(gap)
	}
	if !p.env.AreTimersThrottled && p.timerDelay.AddSample(p.env.Now-p.deadline, p.env.Now) {
		p.updateAllStatuses()
	}
	return true
}

// recoverFromPause discards what other peers have had time to invalidate.
func (p *Peer) recoverFromPause(gap time.Duration) {
	p.cancelFetches()
	p.updateAllStatuses()
	p.discardLinksAfterPause(gap)
	for _, entry := range p.feeds.Entries {
		f := feedOf(entry.Feed)
		if f.root, f.calls = nil, nil; f.holding != nil {
			f.holding.witnessUntil = 0
		}
		p.suspendMembership(f)
		p.feeds.Schedule(f.AsFeed())
	}
	p.verifyLinksAfterPause(gap)
}

// discardLinksAfterPause drops the queued messages, the share and the role that a pause of length gap has made invalid.
func (p *Peer) discardLinksAfterPause(gap time.Duration) {
	p.transport.DiscardQueued()
	p.recoverShareFromPause(gap)
	if gap >= transport.LinkTimeout {
		// The neighbors have closed their links.
		p.closeAllLinks()
		p.restartJoin()
	} else if gap >= longPause && p.role == roleRouter {
		// Routers with so few links would confirm each other as the roots of most feeds.
		p.setRole(roleJoining)
	}
	p.table.hasChanged, p.table.nearLostAt = true, p.env.Now
}

// verifyLinksAfterPause sends a hello on each link. After a long pause a link is used only once it has acknowledged a new packet.
func (p *Peer) verifyLinksAfterPause(gap time.Duration) {
	for _, l := range p.links.all {
		if l.state == linkReady {
			if gap >= longPause {
				l.RequireVerification()
			}
			p.sendHello(l)
		}
	}
	p.rebuildRouters()
}

// finishCall runs every due timer and local message, and sets the next deadline.
// Timers run on every call, so that a peer with throttled timers keeps time by its traffic.
func (p *Peer) finishCall() {
	p.transport.RunTimers()
	if p.env.Now >= p.tickAt {
		p.tickAt = p.env.Now + driver.TickInterval
		p.runTick()
	}
	if p.env.Now >= p.getAt {
		p.retryGets()
	}
	p.runShare()
	if p.env.Now >= p.table.maintainAt {
		p.maintainTable()
	}
	for {
		if p.table.hasChanged {
			p.table.hasChanged = false
			p.reviewAllFeeds()
		}
		if p.env.Now >= p.feeds.GetDeadline() {
			p.runFeedTimers()
		}
		if !p.deliverLoopback() {
			break
		}
	}
	p.transport.Flush()
	p.storeLastSplit()
	p.removeExpiredLedgers()
	p.startDueWrite()
	p.deadline = max(p.env.Now+time.Millisecond, min(p.tickAt, p.transport.GetDeadline(), p.share.getDeadline(), p.table.maintainAt, p.feeds.GetDeadline(), p.getAt, p.store.GetWriteTime()))
}

func (p *Peer) runTick() {
	p.tickNetwork()
	p.releaseIdleLinks()
	p.runPlacement()
	p.bypassStaleParents()
	p.expireFetches()
	p.holdUnstoredItems()
	p.reviewSigners()
	p.noteCutOff()
	p.removeIdleFeeds()
	p.limitRelayState()
}

// tickNetwork runs the periodic work on links, joining, roles, the share and gossip.
func (p *Peer) tickNetwork() {
	p.expireLinks()
	wasSlow := p.transport.IsSlow()
	if p.transport.Tick(); wasSlow != p.transport.IsSlow() {
		p.table.hasChanged = true
	}
	p.runJoin()
	p.tickRole()
	p.tickShare()
	p.runGossip()
}

// addNetworkStats sets the gauges of stats that describe the links and the component.
func (p *Peer) addNetworkStats(stats *driver.Stats) {
	// Only the tracker can link a side of a split to the holders on the others.
	cannotMerge := p.getRecordedShare() < batch.SplitShare && p.isTrackerUnreachable()
	stats.IsJoined, stats.Share = p.isJoined() && !cannotMerge, p.getShare()
	stats.IsRouter = p.role == roleRouter
	stats.PeerCountEstimate = p.estimatePeerCount()
	for _, l := range p.links.all {
		if l.state >= linkOpen && l.via == nil {
			stats.LinkCount++
		}
	}
}
