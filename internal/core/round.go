package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// electionLifetime keeps the ledger of a feed that nobody requests for as long as its window.
const electionLifetime = 11 * time.Minute

// holderView is what the holders know better than the members.
type holderView struct {
	holders             []PeerID // The closest first.
	watcherCount        uint32
	tops                []PeerID
	unansweredCallCount int
}

// encode appends the view to w.
func (v *holderView) encode(w *wire.Writer) {
	w.PutPeers(v.holders)
	w.PutUvarint(uint64(v.watcherCount))
	w.PutPeers(v.tops)
	w.PutByte(byte(min(v.unansweredCallCount, 100)))
}

func decodeHolderView(r *wire.Reader) holderView {
	return holderView{r.GetPeers(driver.HolderCount), uint32(r.GetCount(tree.MaxWeight)), r.GetPeers(delivery.MaxListedTops), int(r.GetByte())}
}

// electionState is what a member or a holder knows of a feed's election. All of them keep the same state, by the same rules.
type electionState struct {
	round
	shortlist election.Shortlist
	ledger    schedule.Ledger
	holderView
	group *groupState // Nil unless the feed is a group.
	// pending is a result whose content neither this peer nor a holder is known to have.
	pending      *network.Routed
	pendingUntil Time
	// isPendingLarge means that its content has so many fragments that a full uplink sends others first.
	isPendingLarge bool
	// isHolder means that members have sent this peer their messages as a holder.
	isHolder bool
	// observationIDs and announcedIDs name the last results and announced requests.
	observationIDs, announcedIDs recentIDs
	// lastPoll is the last long poll that was announced.
	lastPoll announcedPoll
	// blockedUntil is the last time at which the ledger or the share was seen to allow no request.
	blockedUntil Time
	knownTops    []top
	// askedAt is when this peer last sent something that holders reply to, and repliedAt when one did.
	askedAt, repliedAt Time
	activeAt, actAt    Time
	// holderStateAt is when a holder last sent its ledger.
	holderStateAt Time
	unconfirmed   ownRequest
	rebase        replication.RebaseState
}

// announcedPoll is a long poll whose fetcher the others wait for until deadline.
type announcedPoll struct {
	fetcher          PeerID
	requestID        uint32
	sentAt, deadline Time
}

type recentIDs [8]uint32

func (r *recentIDs) contains(id uint32) bool { return slices.Contains(r[:], id) }

func (r *recentIDs) add(id uint32) {
	copy(r[1:], r[:])
	r[0] = id
}

// isAnnouncedBy reports whether fetcher itself has announced the request, so that no other peer can take over its id.
func (e *electionState) isAnnouncedBy(fetcher PeerID, requestID uint32) bool {
	return e.announcedIDs.contains(requestID ^ uint32(fetcher))
}

// hasRound reports whether some request has had a result. e may be nil.
func (e *electionState) hasRound() bool { return e != nil && e.answeredAt != 0 }

// openElection returns f's state, which it creates if needed, and keeps it alive.
func (p *Peer) openElection(f *feedState) *electionState {
	if f.election == nil {
		f.election = &electionState{actAt: p.env.Now + electionLifetime}
		f.election.shortlist.StartRound(election.NewSeed(f.ID, nil), 0, p.env.Now)
		if f.IsGroup() {
			f.election.group = &groupState{}
		}
	}
	f.election.activeAt = p.env.Now
	return f.election
}

// startRound replaces f's round, and ranks the members by the tickets for its record.
func (p *Peer) startRound(f *feedState, next round) {
	e := f.election
	if next.record.Compare(e.record) > 0 {
		// The kept result may be another fetcher's for the same version, with its own request and members.
		p.adoptPendingResult(f)
		if f.membership != nil {
			f.membership.missingShare = 0
		}
	}
	e.round, e.pending = next, nil
	e.plan.LimitDueTime(&f.Descriptor.Contract, e.record.GetHintDelay(p.env.GetWallClock()), p.env.Now)
	e.shortlist.StartRound(e.getSeed(f.ID), e.getDueTime(), p.env.Now)
	e.shortlist.RemoveSilent(p.env.ID, p.env.Now)
	if own := f.membership; own != nil {
		own.hasRead, own.wasLate, own.isIdle, own.intentAt = false, false, false, 0
	}
}

// reviewElection makes the peer act on a change of f's state before the current call ends.
func (p *Peer) reviewElection(f *feedState) {
	if f.membership != nil {
		f.membership.actAt = p.env.Now
	}
	if f.Root != nil {
		f.calls.actAt = p.env.Now
	}
	p.feeds.Schedule(f.AsFeed())
}

// runElectionTimer runs the due timers of f's election.
func (p *Peer) runElectionTimer(f *feedState) {
	e := f.election
	if p.env.Now >= e.pendingUntil {
		e.pending = nil
	}
	// The content can also reach a holder's store, by replication.
	p.adoptPendingResult(f)
	if e.actAt = p.env.Now + electionLifetime/4; p.env.Now-e.activeAt >= electionLifetime && f.membership == nil {
		f.election, p.feeds.HasIdle = nil, true
	}
}

// getElectionShare returns the share of the budget with which this peer pays for f.
func (p *Peer) getElectionShare(f *feedState) float64 {
	if p.feeds.IsFetchedLocally(f.AsFeed()) {
		return 1
	}
	return p.network.GetShare()
}

// getVersionLimit returns the number of requests for one version of f that this peer's component may make.
func (p *Peer) getVersionLimit(f *feedState) int {
	return schedule.ComputeVersionLimit(p.getElectionShare(f))
}

// getTiming returns when the first member may send its request, by the round, the contract, the ledger and the share.
func (p *Peer) getTiming(f *feedState) election.Timing {
	e := f.election
	startAt := max(e.getDueTime(), p.getEarliestUsefulTime(f))
	// Without a third request per version, one that came too early would stop the feed.
	if p.getVersionLimit(f) > 2 {
		startAt -= p.getLead(f)
	}
	// The ledger of a replaced version says nothing about the next request. A member updates it before it pays.
	if allowedAt := max(p.getAllowedTime(f), p.getRestoredAllowedTime(f), p.getLostRequestsEnd(f), p.getLastSplitEnd(f)); allowedAt > p.env.Now && f.Record.Compare(e.record) <= 0 {
		// The share can return at any time. The members must then still be a step apart.
		e.blockedUntil, startAt = min(allowedAt, p.env.Now+driver.TickInterval), max(startAt, min(allowedAt, p.env.Now+electionLifetime))
	}
	return election.Timing{StartAt: max(startAt, e.blockedUntil), Step: p.getStep()}
}

// getLostRequestsEnd returns the time from which the requests of f whose fetchers fell silent allow another.
func (p *Peer) getLostRequestsEnd(f *feedState) Time {
	if f.IsGroup() || f.IsPrivate {
		return p.env.Now
	}
	return f.election.ledger.GetLostRequestsEnd(p.env.Now, &f.Descriptor.Contract)
}

// countWatchers returns the best known number of f's watchers.
func (f *feedState) countWatchers() uint32 {
	if f.Root != nil || f.election == nil {
		return f.SumWeights()
	}
	return max(f.election.watcherCount, f.SumWeights())
}

func (p *Peer) getStep() time.Duration {
	return p.steps.GetStep(p.network.Transport.GetTypicalRoundTrip())
}

// isFeedInUse reports whether f has a watcher below this peer, or an election that has lately been active.
func (p *Peer) isFeedInUse(f *feedState) bool {
	return f.IsCarried() || (f.election != nil && p.env.Now-f.election.activeAt < replication.CurrentHolderInterval)
}
