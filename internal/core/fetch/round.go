package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ElectionLifetime keeps the ledger of a feed that nobody requests for as long as its window.
const ElectionLifetime = 11 * time.Minute

// HolderView is what the holders know better than the members.
type HolderView struct {
	holders             []wire.PeerID // The closest first.
	watcherCount        uint32
	firstHopRelays      []wire.PeerID
	UnansweredCallCount int
}

// Encode appends the view to w.
func (v *HolderView) Encode(w *wire.Writer) {
	w.PutPeers(v.holders)
	w.PutUvarint(uint64(v.watcherCount))
	w.PutPeers(v.firstHopRelays)
	w.PutByte(byte(min(v.UnansweredCallCount, 100)))
}

func decodeHolderView(r *wire.Reader) HolderView {
	return HolderView{r.GetPeers(driver.HolderCount), uint32(r.GetCount(tree.MaxWeight)), r.GetPeers(delivery.MaxListedFirstHopRelays), int(r.GetByte())}
}

// ElectionState is what a member or a holder knows of a feed's election. All of them keep the same state, by the same rules.
type ElectionState struct {
	Round
	Shortlist election.Shortlist
	Ledger    ledger.Ledger
	HolderView
	pacing pacing
	Group  *groupState // Nil unless the feed is a group.
	// Pending is a result whose content neither this peer nor a holder is known to have.
	Pending      *network.Routed
	pendingUntil wire.Time
	// isPendingLarge means that its content has so many fragments that a full uplink sends others first.
	isPendingLarge bool
	// IsHolder means that members have sent this peer their messages as a holder.
	IsHolder bool
	// observationIDs and announcedIDs name the last results and announced requests.
	observationIDs, announcedIDs recentIDs
	// announcementTransit is the time that the first copy of another member's announcement took to arrive, or zero if this round has had none.
	announcementTransit time.Duration
	watcherPeak         watcherPeak
	// lastPoll is the last long poll that was announced.
	lastPoll announcedPoll
	// blockedUntil is the last time at which the ledger or the share was seen to allow no request.
	blockedUntil        wire.Time
	knownFirstHopRelays []firstHopRelay
	relay               relayState
	// readinessAt is when runReadinessCheck is due, and readyUntil the due time for which this peer last reported its readiness.
	readinessAt, readyUntil wire.Time
	// askedAt is when this peer last sent something that holders reply to.
	askedAt         wire.Time
	ActiveAt, actAt wire.Time
	unconfirmed     ownRequest
	rebase          replication.RebaseState
}

// announcedPoll is a long poll whose fetcher the others wait for until deadline.
type announcedPoll struct {
	fetcher          wire.PeerID
	requestID        uint32
	sentAt, deadline wire.Time
}

type recentIDs [8]uint32

func (r *recentIDs) contains(id uint32) bool { return slices.Contains(r[:], id) }

func (r *recentIDs) add(id uint32) {
	copy(r[1:], r[:])
	r[0] = id
}

// isAnnouncedBy reports whether fetcher itself has announced the request, so that no other peer can take over its id.
func (e *ElectionState) isAnnouncedBy(fetcher wire.PeerID, requestID uint32) bool {
	return e.announcedIDs.contains(requestID ^ uint32(fetcher))
}

// HasRound reports whether some request has had a result. e may be nil.
func (e *ElectionState) HasRound() bool { return e != nil && e.AnsweredAt != 0 }

// OpenElection returns f's state, which it creates if needed, and keeps it alive.
func (p *Protocol) OpenElection(f *Feed) *ElectionState {
	if f.Election == nil {
		f.Election = &ElectionState{actAt: p.Now + ElectionLifetime, readinessAt: wire.Never}
		f.Election.Shortlist.StartRound(election.NewSeed(f.ID, nil), 0, p.Now)
		if f.IsGroup() {
			f.Election.Group = &groupState{}
		}
	}
	f.Election.ActiveAt = p.Now
	return f.Election
}

// StartRound replaces f's round, and ranks the members by the tickets for its record.
func (p *Protocol) StartRound(f *Feed, next Round) {
	e := f.Election
	if next.Record.Compare(e.Record) > 0 {
		// The kept result may be another fetcher's for the same version, with its own request and members.
		p.AdoptPendingResult(f)
		if f.Membership != nil {
			f.Membership.missingShare = 0
		}
	}
	e.Round, e.Pending, e.readinessAt, e.announcementTransit = next, nil, p.Now, 0
	e.Plan.LimitDueTime(&f.Descriptor.Contract, e.Record.GetHintDelay(cmp.Or(p.GetUTC(), p.GetWallClock())), p.Now)
	e.Shortlist.StartRound(e.getSeed(f.ID), e.GetDueTime(), p.Now)
	if e.Failure != driver.StatusLive && e.Ledger.CountPending() == 0 && !p.isExempt(f) {
		// The version has too few retries for each device to fail twice, so the untried ones go first.
		e.Shortlist.ExtendDeferrals(e.Ledger.GetLastAnswerTime())
	}
	e.Shortlist.RemoveSilent(p.ID, p.Now)
	if own := f.Membership; own != nil {
		own.hasRead, own.wasLate, own.isIdle, own.reservation = false, false, false, reservation{}
	}
}

// ReconcileElection makes the peer act on a change of f's state before the current call ends.
func (p *Protocol) ReconcileElection(f *Feed) {
	if f.Election != nil {
		f.Election.readinessAt = p.Now
	}
	if f.Membership != nil {
		f.Membership.actAt = p.Now
	}
	if f.Root != nil {
		f.Calls.actAt = p.Now
	}
	p.feeds.Schedule(f.AsFeed())
}

// runElectionTimer runs the due timers of f's election.
func (p *Protocol) runElectionTimer(f *Feed) {
	e := f.Election
	if p.Now >= e.pendingUntil {
		e.Pending = nil
	}
	// The content can also reach a holder's store, by replication.
	p.AdoptPendingResult(f)
	if e.actAt = p.Now + ElectionLifetime/4; p.Now-e.ActiveAt >= ElectionLifetime && f.Membership == nil {
		f.Election = nil
		p.feeds.RecordIdle()
	}
}

// getElectionShare returns the share of the budget with which this peer pays for f.
func (p *Protocol) getElectionShare(f *Feed) float64 {
	if p.feeds.IsFetchedLocally(f.AsFeed()) {
		return 1
	}
	return p.adjustSmallShare(f, p.network.GetShare())
}

// getVersionLimit returns the number of requests for one version of f that this peer's component may make.
func (p *Protocol) getVersionLimit(f *Feed) int {
	return ledger.ComputeVersionLimit(p.getElectionShare(f))
}

// getTiming returns when the first member may send its request, by the round, the contract, the ledger and the share.
func (p *Protocol) getTiming(f *Feed) election.Timing {
	e := f.Election
	startAt := max(e.GetDueTime(), p.getEarliestUsefulTime(f))
	// Without a third request per version, one that came too early would stop the feed.
	if p.getVersionLimit(f) > 2 {
		startAt -= p.getLead(f)
	}
	// The ledger of a replaced version says nothing about the next request. A member updates it before it pays.
	if allowedAt := p.admit(f).At; allowedAt > p.Now && f.Record.Compare(e.Record) <= 0 {
		// The share can return at any time. The members must then still be a step apart.
		e.blockedUntil, startAt = min(allowedAt, p.Now+driver.TickInterval), max(startAt, min(allowedAt, p.Now+ElectionLifetime))
	}
	return election.Timing{StartAt: max(startAt, e.blockedUntil, min(p.getPacedTime(f), p.Now+ElectionLifetime)), Step: p.getAttemptStep(f), ResultStep: p.getResultStep(f)}
}

// CountWatchers returns the best known number of f's watchers.
func (f *Feed) CountWatchers() uint32 {
	if f.Root != nil || f.Election == nil {
		return f.SumWeights()
	}
	return max(f.Election.watcherCount, f.SumWeights())
}

func (p *Protocol) getStep() time.Duration {
	return p.steps.GetStep(p.network.Transport.GetTypicalRoundTrip())
}

// IsFeedInUse reports whether f has a watcher below this peer, or an election that has lately been active.
func (p *Protocol) IsFeedInUse(f *Feed) bool {
	return f.IsCarried() || (f.Election != nil && p.Now-f.Election.ActiveAt < replication.CurrentHolderInterval)
}
