package core

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

const (
	// pauseThreshold is the gap between calls that shows that the peer was paused.
	pauseThreshold = 2500 * time.Millisecond
)

// Peer is the protocol state of one tab.
type Peer struct {
	deadline    Time
	tickAt      Time
	env         driver.Env
	feeds       feed.Table
	network     network.Protocol
	display     display.Protocol
	replication replication.Protocol
	delivery    delivery.Protocol
	fetch       fetch.Protocol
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
	p.network.Init(&p.env, &p.feeds, (*networkHandler)(p))
	p.display.Init(&p.env, &p.feeds, &p.network, (*displayHandler)(p))
	p.replication.Init(&p.env, &p.feeds, &p.network, (*replicationHandler)(p))
	p.delivery.Init(&p.env, &p.feeds, &p.network, &p.display, &p.replication, (*deliveryHandler)(p))
	p.fetch.Init(&p.env, &p.feeds, &p.network, &p.display, &p.replication, &p.delivery, (*fetchHandler)(p))
	entropy := sha256.Sum256(append([]byte("fetchmesh peer"), options.Seed[:]...))
	p.env.ID = PeerID(binary.BigEndian.Uint64(entropy[:]) | 1)
	p.env.Random.Seed(binary.BigEndian.Uint64(entropy[8:]), binary.BigEndian.Uint64(entropy[16:]))
	p.env.IsVolatile = options.Storage == nil
	p.replication.Start()
	p.network.Start()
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
	p.fetch.SuspendLedgers(time.Duration(wallClock.UnixMilli()-p.env.GetWallClock()) * time.Millisecond)
	p.env.Options.WallClock = wallClock.Add(p.env.StartedAt - p.env.Now)
	p.display.ForgetReference()
	p.forgetTimes()
	p.finishCall()
}

// recoverFromClockStop is HandleSleep for a stop that the links have shown, if there is one.
func (p *Peer) recoverFromClockStop() {
	if p.network.Transport.TakeClockCheck() && p.env.Options.SampleReferenceClock != nil {
		p.env.Options.SampleReferenceClock()
	}
	if stop := p.network.Transport.TakeClockStop(); stop.Min > 0 {
		p.fetch.SuspendLedgers(0)
		p.display.Reference.AddLostTime(stop.Min, stop.Max)
		p.forgetTimes()
	}
}

// forgetTimes discards all that rests on the monotonic clock.
func (p *Peer) forgetTimes() {
	p.display.ForgetProviders()
	p.fetch.CancelFetches()
	for _, entry := range p.feeds.Entries {
		p.fetch.ForgetTimes(fetch.FeedOf(entry.Feed))
	}
	p.network.Transport.ForgetClocks()
	p.replication.Store.RecordSleep(p.env.Now)
	p.recoverFromPause(network.LongPause)
}

// SetReferenceClock tells the peer that UTC at now is within [earliest, latest]. Provider times are converted by that bound, so a
// feed that has them is not live before the first call, nor between HandleSleep and the next call. The bound widens by 100 parts per
// million. A sample that overlaps it narrows it, and any other replaces it.
func (p *Peer) SetReferenceClock(now Time, earliest, latest time.Time) {
	if !p.beginCall(now) {
		return
	}
	if p.display.Reference.IsBehind(p.env.Now, earliest) {
		p.network.Transport.ConfirmClockStop()
		p.recoverFromClockStop()
	}
	p.display.Reference.AddSample(p.env.Now, earliest, latest)
	p.display.UpdateAllStatuses()
	p.finishCall()
}

// SetTimersThrottled tells the peer that HandleTimer may be up to a second late.
func (p *Peer) SetTimersThrottled(now Time, isThrottled bool) {
	if !p.beginCall(now) {
		return
	}
	p.env.AreTimersThrottled = isThrottled
	p.display.UpdateAllStatuses()
	p.finishCall()
}

// SetFaults replaces the injected faults.
func (p *Peer) SetFaults(faults driver.Faults) { p.env.Faults = faults }

// Close leaves the mesh gracefully, closing all links. The Peer ignores later calls.
func (p *Peer) Close(now Time) {
	if !p.beginCall(now) {
		return
	}
	p.fetch.CancelFetches()
	for _, entry := range p.feeds.Entries {
		p.fetch.Resign(fetch.FeedOf(entry.Feed))
	}
	p.network.InviteSuccessor()
	p.network.Transport.Flush()
	p.env.IsClosed = true
	p.network.CloseAllLinks()
	p.network.DisconnectTracker()
	p.replication.FailGets()
	p.deadline = never
}

// GetStats returns a snapshot of the counters.
func (p *Peer) GetStats() driver.Stats {
	stats := p.env.Stats
	p.network.AddNetworkStats(&stats)
	stats.TabCountEstimate, stats.RequestsPerMinuteEstimate = p.fetch.EstimateTabCount(), p.fetch.EstimateRequestsPerMinute()
	for _, entry := range p.feeds.Entries {
		f := fetch.FeedOf(entry.Feed)
		if f.IsWatched {
			stats.WatchedFeedCount++
		} else if f.HasChildren() {
			stats.RelayedFeedCount++
		}
		if f.Holding != nil {
			stats.HeldVersionCount += len(f.Holding.History.Versions())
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
	p.network.Transport.SetTime(p.env.Now)
	if lateness := p.env.Now - p.deadline; !p.env.AreTimersThrottled || lateness > driver.TickInterval {
		p.network.Transport.RecordLateTimer(min(lateness, pauseThreshold))
	}
	if gap > pauseThreshold {
		p.recoverFromPause(gap)
	}
	if !p.env.AreTimersThrottled && p.display.TimerDelay.AddSample(p.env.Now-p.deadline, p.env.Now) {
		p.display.UpdateAllStatuses()
	}
	return true
}

// recoverFromPause discards what other peers have had time to invalidate.
func (p *Peer) recoverFromPause(gap time.Duration) {
	p.fetch.CancelFetches()
	p.display.UpdateAllStatuses()
	p.network.DiscardLinksAfterPause(gap)
	for _, entry := range p.feeds.Entries {
		f := fetch.FeedOf(entry.Feed)
		f.EndRootRole()
		f.EndWitness()
		p.fetch.SuspendMembership(f)
		p.feeds.Schedule(f.AsFeed())
	}
	p.network.VerifyLinksAfterPause(gap)
}

// finishCall runs every due timer and local message, and sets the next deadline.
// Timers run on every call, so that a peer with throttled timers keeps time by its traffic.
func (p *Peer) finishCall() {
	p.network.Transport.RunTimers()
	if p.env.Now >= p.tickAt {
		p.tickAt = p.env.Now + driver.TickInterval
		p.runTick()
	}
	p.replication.RunTimers()
	p.network.RunTimers()
	for {
		if p.network.TakeRouteChange() {
			p.reconcileAllFeeds()
		}
		if p.env.Now >= p.feeds.GetDeadline() {
			p.runFeedTimers()
		}
		if !p.network.DeliverLoopback() {
			break
		}
	}
	p.network.Transport.Flush()
	p.fetch.RemoveExpiredLedgers()
	p.replication.StartDueWrite()
	p.deadline = max(p.env.Now+time.Millisecond, min(p.tickAt, p.network.GetDeadline(), p.feeds.GetDeadline(), p.replication.GetDeadline()))
}

func (p *Peer) runTick() {
	p.network.TickNetwork()
	p.storeRole()
	p.delivery.ReleaseIdleLinks()
	p.delivery.RunPlacement()
	p.delivery.ReviewStandbys()
	p.delivery.SendFeedLists()
	p.delivery.BypassStaleParents()
	p.fetch.MaintainFirstHopLinks()
	p.fetch.ExpireFetches()
	p.fetch.TickPriority()
	p.fetch.HoldUnstoredItems()
	p.fetch.DropRevokedRecords()
	p.replication.RecordCutOff()
	p.removeIdleFeeds()
	p.limitRelayState()
}
