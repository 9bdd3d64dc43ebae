package network

import (
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/bootstrap"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// minFetchingShare is the share under which a component fetches no new version.
const minFetchingShare = 0.25

const (
	// A router whose share or label has changed exchanges it with shareExchangeCount random routers, one at a time.
	shareExchangeCount    = 5
	shareExchangeInterval = 100 * time.Millisecond
	// shareStep is the least change that is passed on to the neighbors that are no routers.
	shareStep = 1.0 / 16
	// repairDecay is the factor per tick of shareState.tableShare. Routers need about 6 s to replace half of their links.
	repairDecay = 0.89
	// ledgerMergeTime is the time with the whole share in which the members of former sides have read each other's ledgers.
	ledgerMergeTime = 20 * time.Second
	// maxReportAge is the time in transit, beyond a round trip, after which a router's state is outdated.
	maxReportAge = 2 * time.Second
)

// linkShare is what a link holds for the share.
type linkShare struct {
	// share is the neighbor's share, if hasShare, as of its shareState.sendCount of shareSendCount.
	share          float64
	hasShare       bool
	shareSendCount uint64
	// recordedShare is the neighbor's Peer.GetRecordedShare.
	recordedShare float64
	// Loss is the recorded loss that counts this link, until the link answers.
	Loss *share.Loss
	// RouterCount is the neighbor's estimate of the number of routers.
	RouterCount float64
	// hasFailed means that the link has closed, and the routers behind it may still run.
	hasFailed bool
}

// shareState is the peer's part in estimating its component's share.
type shareState struct {
	Account share.Account
	outage  share.Outage
	// exchangeCount exchanges remain, the next at exchangeAt.
	exchangeCount int
	exchangeAt    wire.Time
	// announced is the share last sent to the neighbors that are no routers.
	announced float64
	// tableShare is the share of the component for which the routing tables were built. It follows a falling share by repairDecay.
	tableShare float64
	// wholeRouterCount is the estimate of the number of routers when the share was last 1.
	wholeRouterCount float64
	// unreducedAt is when the share was last batch.SplitShare or more, and ReducedAt when it had last been less for over FreshnessBound, or zero.
	// One router's dip ends sooner, and before any feed is overdue enough to enroll in a second group.
	unreducedAt, ReducedAt wire.Time
	// announcedSmallUntil is the share.State.SmallSidesUntil that was sent with announced.
	announcedSmallUntil wire.Time
	// splitAt is the last tick at which the component was not presumed to be whole.
	splitAt wire.Time
	// wasPresumedWhole is the result of IsPresumedWhole when announced was sent.
	wasPresumedWhole bool
	// sendCount orders the states that this peer sends.
	sendCount uint64
	// IsJoined is the last result of Peer.isJoined, and wasJoined whether it has ever been true.
	IsJoined, WasJoined bool
	// IsSmallSide means that the recorded share was last under batch.SplitShare, so that the ledgers may not allow every version.
	IsSmallSide bool
	// joinStatus is the last result of Peer.GetJoinStatus that the feeds have.
	joinStatus driver.Status
	sample     linkSample
	awaited    []awaitedRouter
	// lostPeers are the routers that this one has lost in the last split.
	lostPeers []wire.PeerID
}

// GetShare returns the fraction of the deployment's request budget that this peer's component may spend.
func (p *Protocol) GetShare() float64 {
	if p.Role != RoleRouter {
		return p.getNeighborShare(func(l *Link) float64 { return l.share })
	}
	return share.Round(p.getShareLevel() * p.Share.sample.getSurvivingFraction(p.Now))
}

// IsPresumedWhole reports whether the peer's component has the whole share, or has lost a minority that the tracker does not show.
func (p *Protocol) IsPresumedWhole() bool {
	current := p.GetShare()
	return current == 1 || (p.Share.Account.IsPresumedWhole(p.Now, current) && !p.mayLackTracker())
}

// GetSplitDuration returns the time since the component last had the whole share, up to share.HistoryTime.
func (p *Protocol) GetSplitDuration() time.Duration {
	if at := p.Share.Account.GetState().WholeAt; at != 0 {
		return min(p.Now-at, share.HistoryTime)
	}
	return share.HistoryTime
}

// HaveSidesReturned reports whether the sides of every split since the time since have been back for long enough to merge their ledgers.
// It is false if some routers' share was claimed instead, because they can have left with theirs.
func (p *Protocol) HaveSidesReturned(since wire.Time) bool {
	state := p.Share.Account.GetState()
	return !state.HasClaimedFromAbsent(since) && p.Now-max(p.Share.splitAt, state.MergedAt, since) >= ledgerMergeTime
}

// GetSplitTime returns since when the share has been under batch.SplitShare, or zero if it is not.
func (p *Protocol) GetSplitTime() wire.Time {
	if p.GetShare() >= batch.SplitShare {
		return 0
	}
	return p.Share.unreducedAt
}

// AreAllSidesSmall reports whether the mesh is split so that no side has share.SmallShare.
func (p *Protocol) AreAllSidesSmall() bool { return p.Now < p.Share.Account.GetState().SmallSidesUntil }

// getShareLevel returns a router's recorded level, or zero while routers that it has lost may claim its share unseen.
func (p *Protocol) getShareLevel() float64 {
	if s := &p.Share; !s.outage.SuspendsShare(p.Now, s.Account.GetState().GetLevel()) {
		return s.Account.GetLevel(p.Now)
	}
	return 0
}

// getNeighborShare returns the lowest share of the neighboring routers. One on
// the other side of a split still shows the share from before it. Of many routers, as a member of
// a group has, the lowest eighth is left out, because one of them is often mistaken for a moment.
func (p *Protocol) getNeighborShare(getValue func(*Link) float64) float64 {
	values := make([]float64, 0, 8)
	for _, r := range p.Table.ListRouters() {
		if r.Link.hasShare {
			values = append(values, getValue(r.Link))
		}
	}
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[len(values)/8]
}

// GetRecordedShare returns the share of the peer's component. Links that are being probed do not count against it.
func (p *Protocol) GetRecordedShare() float64 {
	switch {
	case p.Role == RoleRouter:
		return share.Round(p.getShareLevel())
	case p.Table.Uplink != nil:
		return p.Table.Uplink.recordedShare
	}
	return p.getNeighborShare(func(l *Link) float64 { return l.recordedShare })
}

// isJoined reports whether the peer is in a component that has a share.
func (p *Protocol) isJoined() bool { return p.GetRecordedShare() > 0 }

// lacksWholeShare reports whether this router's component may be one of several.
func (p *Protocol) lacksWholeShare() bool {
	return p.Role == RoleRouter && p.GetRecordedShare() < 1
}

// IsOverlayDamaged reports whether the component has lost routers faster than its tables can have been repaired.
func (p *Protocol) IsOverlayDamaged() bool {
	return p.Share.tableShare*repairDecay > p.GetRecordedShare()
}

// forgetShare is for a peer whose neighbors have had time to claim its share.
func (p *Protocol) forgetShare() {
	p.Share.Account.Inherit(p.Now, share.State{}, share.Limit{})
	p.Share.sample = linkSample{}
	for _, l := range p.Links.All {
		l.hasShare, l.recordedShare = false, 0
	}
}

// recoverShareFromPause tests all links after a short pause, in which the mesh may have split.
func (p *Protocol) recoverShareFromPause(gap time.Duration) {
	p.Join.announceAt = p.Now
	p.Join.Tracker.RecordPause(p.Now, gap)
	if gap >= LongPause {
		p.Join.resumedAt = p.Now
		p.startCorrection()
		p.forgetShare()
		return
	}
	p.Share.sample = linkSample{}
	p.OpenSample()
	p.Share.sample.isComplete = p.Share.sample.isOpen()
}

// runShare samples links and exchanges the share when either is due.
func (p *Protocol) runShare() {
	s := &p.Share
	if s.sample.isOpen() && p.Now >= s.sample.reviewAt {
		p.updateSample()
	}
	if s.exchangeCount > 0 && p.Now >= s.exchangeAt {
		p.exchangeShare()
	}
}

// getDeadline returns the time at which runShare is due.
func (s *shareState) getDeadline() wire.Time {
	deadline := wire.Never
	if s.sample.isOpen() {
		deadline = s.sample.reviewAt
	}
	if s.exchangeCount > 0 {
		deadline = min(deadline, s.exchangeAt)
	}
	return deadline
}

// spreadShare follows a change of the account.
func (p *Protocol) spreadShare() {
	p.Share.exchangeCount = shareExchangeCount
	p.AnnounceShare()
}

// AnnounceShare passes a changed share to the feeds, and to the neighbors that are no routers.
func (p *Protocol) AnnounceShare() {
	s := &p.Share
	recorded := p.GetRecordedShare()
	isJoined, isSmallSide := recorded > 0, recorded < batch.SplitShare
	hasStatusChanged := isJoined != s.IsJoined || isSmallSide != s.IsSmallSide
	if hasStatusChanged {
		p.Table.hasChanged = p.Table.hasChanged || isJoined != s.IsJoined
		s.IsJoined, s.WasJoined, s.IsSmallSide = isJoined, s.WasJoined || isJoined, isSmallSide
	}
	// A tracker outage begins and ends without any change of the share.
	if joinStatus := p.GetJoinStatus(); hasStatusChanged || joinStatus != s.joinStatus {
		s.joinStatus = joinStatus
		p.handler.UpdateAllStatuses()
	}
	current := p.GetShare()
	// Each multiple of share.Min allows another request per version.
	hasShareChanged := int(current/share.Min) != int(s.announced/share.Min) || math.Abs(current-s.announced) >= shareStep
	smallUntil, isPresumedWhole := s.Account.GetState().SmallSidesUntil, p.IsPresumedWhole()
	hasShareChanged = hasShareChanged || smallUntil > s.announcedSmallUntil+driver.FreshnessBound || isPresumedWhole != s.wasPresumedWhole
	if !hasStatusChanged && (!hasShareChanged || p.Role != RoleRouter) {
		return
	}
	s.announced, s.announcedSmallUntil, s.wasPresumedWhole = current, smallUntil, isPresumedWhole
	for _, l := range p.Links.All {
		if p.isShareSourceOf(l) {
			p.sendShareNotice(l)
		}
	}
}

// isShareSourceOf reports whether l's neighbor takes its share from this router, or may take this peer as its uplink.
func (p *Protocol) isShareSourceOf(l *Link) bool {
	return l.State >= LinkOpen && (!l.hasHello || l.DeclaredRole != RoleRouter) && (p.Role == RoleRouter || !l.HasRouter)
}

// exchangeShare waits for the reply before the next exchange: averages with an outdated value overshoot.
func (p *Protocol) exchangeShare() {
	s := &p.Share
	if s.sample.isOpen() {
		s.exchangeAt = s.sample.endAt
		return
	}
	if s.exchangeCount--; p.Role != RoleRouter || len(p.Table.ListRouters()) == 0 {
		s.exchangeCount = 0
		return
	}
	for offset, index := p.DrawIndex(len(p.Table.ListRouters())), 0; index < len(p.Table.ListRouters()); index++ {
		if l := p.Table.ListRouters()[(offset+index)%len(p.Table.ListRouters())].Link; !l.IsSilent() {
			s.exchangeAt = p.Now + 3*l.GetRetryTimeout()
			p.sendShare(l, shareRequest, share.Transfer{})
			return
		}
	}
	s.exchangeAt = p.Now + driver.TickInterval
}

// shareKind is the first byte of a wire.MsgShare.
type shareKind uint8

const (
	shareNotice shareKind = iota
	// shareRequest asks for an average.
	shareRequest
	// shareReply completes the average.
	shareReply
)

func (p *Protocol) sendShareNotice(l *Link) { p.sendShare(l, shareNotice, share.Transfer{}) }

func (p *Protocol) sendShare(l *Link, kind shareKind, transfer share.Transfer) {
	w := NewWriter()
	w.PutByte(byte(kind))
	w.PutFlags(p.Share.Account.HasRecentLoss(p.Now) || p.Share.sample.hasLostMost)
	transfer.Encode(&w)
	p.encodeShare(&w)
	p.SendNow(l, Message{Kind: wire.MsgShare, Head: w.Bytes})
}

// HandleShare takes in a neighbor's message about the component's share.
func (p *Protocol) HandleShare(l *Link, r *wire.Reader) {
	s, kind := &p.Share, shareKind(r.GetByte())
	var hasRecentLoss bool
	r.GetFlags(&hasRecentLoss)
	transfer, report := share.DecodeTransfer(r), p.decodeShareReport(l, r)
	if kind == shareReply && !r.HasFailed && p.Role != RoleRouter && l.DeclaredRole == RoleRouter {
		// The neighbor has applied its half of an average that this peer requested before its pause.
		s.Account.AddToCorrection(report.state, transfer)
	}
	if p.mergeShare(l, report); r.HasFailed || p.Role != RoleRouter || l.DeclaredRole != RoleRouter {
		return
	}
	if hasRecentLoss {
		p.checkNeighborLoss()
	}
	switch {
	case kind == shareRequest && s.sample.isOpen():
		// A deficit that still lacks this router's loss would raise the neighbor's share.
		p.sendShare(l, shareReply, share.Transfer{})
	case kind == shareRequest:
		p.sendShare(l, shareReply, s.Account.Average(report.state))
	case kind == shareReply:
		s.Account.AddTransfer(report.state, transfer)
		s.exchangeAt = min(s.exchangeAt, p.Now+shareExchangeInterval)
	}
	if transfer.IsSignificant() {
		s.exchangeCount = shareExchangeCount
	}
	p.AnnounceShare()
}

// encodeShare appends the state that hellos and gossip messages carry too.
func (p *Protocol) encodeShare(w *wire.Writer) {
	p.Share.sendCount++
	w.PutUvarint(p.Share.sendCount)
	w.PutUint32(wire.ToStamp(p.Now))
	p.Share.Account.GetState().Encode(w, p.Now)
	share.EncodeShare(w, p.GetShare())
	share.EncodeShare(w, p.GetRecordedShare())
	w.PutDuration(max(p.Share.Account.GetLimit().Until-p.Now, 0))
	p.Share.outage.GetReport().Encode(w)
}

// shareReport is what encodeShare wrote. It is zero if that was malformed.
type shareReport struct {
	sendCount uint64
	sendStamp uint32
	state     share.State
	// share and recordedShare are the results of Peer.GetShare and Peer.GetRecordedShare.
	share, recordedShare float64
	// limitTime is what remains of the sender's share.Limit.
	limitTime time.Duration
	outage    share.OutageReport
}

func (p *Protocol) decodeShareReport(l *Link, r *wire.Reader) shareReport {
	if report := (shareReport{r.GetUvarint(), r.GetUint32(), share.DecodeState(r, p.Now-l.GetRoundTrip()/2), share.DecodeShare(r), share.DecodeShare(r), min(r.GetDuration(), share.MaxLimitTime), share.DecodeOutageReport(r)}); !r.HasFailed {
		return report
	}
	return shareReport{}
}

// isOutdated reports whether the report was held up on l, as in a split. A whole share from before that would bring its label back, and abort the claim.
func (p *Protocol) isOutdated(l *Link, report shareReport) bool {
	return l.HasClock() && p.Now-p.FromStamp(report.sendStamp, l.GetClockOffset()) > maxReportAge+l.GetRoundTrip()
}

// mergeShare takes in a neighbor's report, unless a later one has overtaken it or it may have waited through a pause.
func (p *Protocol) mergeShare(l *Link, report shareReport) {
	if report.sendCount <= l.shareSendCount || l.IsUnverified() {
		return
	}
	if l.shareSendCount, l.recordedShare = report.sendCount, report.recordedShare; l.DeclaredRole != RoleRouter {
		if l == p.Table.Uplink {
			p.AnnounceShare()
		}
		return
	}
	account, other := &p.Share.Account, report.state
	l.share, l.hasShare = report.share, true
	if p.Share.outage.Merge(p.Now, report.outage) && p.Role == RoleRouter {
		p.Share.exchangeCount = shareExchangeCount
	}
	// The loss of a router without neighbors is its own, and must not be averaged into the mesh that it rejoins.
	isRejoining := l.State != LinkReady && !p.hasWorkingRouterBesides(l) && other.GetLevel() > account.GetState().GetLevel()
	// Just after a split, the other router may not have measured its own loss yet.
	isRejoining = isRejoining && !account.HasRecentLoss(p.Now)
	// Founders that have no grant yet have no shortlists either, so a fellow's grant needs no time to merge.
	isRejoining = isRejoining || (account.GetState().Grant == 0 && other.Grant != 0 && p.isFellowFounder(l))
	if p.Role != RoleRouter || isRejoining {
		limit := account.GetLimit()
		if p.Now+report.limitTime > limit.Until {
			limit = share.Limit{Level: report.share, Until: p.Now + report.limitTime}
		}
		account.Inherit(p.Now, other, limit)
		p.Share.outage.Inherit(report.outage)
		p.Share.sample = linkSample{}
	} else if !p.isOutdated(l, report) && account.Merge(p.Now, other, p.GetComponentSize()) {
		p.Share.exchangeCount = shareExchangeCount
	}
	p.updateOutage()
	p.AnnounceShare()
}

// updateOutage reports or refutes a failure of the tracker.
func (p *Protocol) updateOutage() {
	if p.Role != RoleRouter {
		return
	}
	s := &p.Share
	if p.Join.Tracker.IsLate(p.Now) {
		// At the timeout, the report would spread only just before the other side's claim ends.
		s.outage.RecordFailure(p.Now)
	}
	level := s.Account.GetState().GetLevel() * s.sample.getSurvivingFraction(p.Now)
	// A socket can be dead for seconds before its next announce shows that.
	isConnected := p.Join.Tracker.IsConnected() && (!p.lacksWholeShare() || p.hasRecentTrackerCount())
	if s.outage.Review(p.Now, isConnected, !p.hasWorkingRouterBesides(nil), level) {
		s.exchangeCount = shareExchangeCount
	}
}

// mayLackTracker reports whether this peer, or another router of its component, has failed to reach the tracker.
func (p *Protocol) mayLackTracker() bool {
	return p.Join.Tracker.HasFailed() || p.Share.outage.IsSuspected()
}

func (p *Protocol) hasWorkingRouterBesides(excluded *Link) bool {
	return slices.ContainsFunc(p.Table.ListRouters(), func(r Router) bool { return r.Link != excluded && !r.Link.IsSilent() })
}

// GetComponentSize estimates the number of tabs in this peer's component, for comparisons with other components.
// It must not be far too high: a fragment that outranks the real components would claim without seeing other fragments.
func (p *Protocol) GetComponentSize() float64 {
	size, routerCount := 1.0, 0
	for _, l := range p.Links.All {
		if l.IsUsable() && !l.IsSilent() {
			size, routerCount = size+1, routerCount+driver.CompareBools(l.Role == RoleRouter, false)
		}
	}
	if routerCount < overlay.NearCount {
		return size
	}
	estimate := p.estimatePeerCount()
	if state := p.Share.Account.GetState(); state.Grant != 0 {
		// The gossiped estimate takes a minute to follow a split.
		estimate = min(estimate, max(estimate, p.Share.wholeRouterCount)*state.GetLevel())
	}
	return max(size, estimate)
}

// tickShare runs once per tick.
func (p *Protocol) tickShare() {
	s := &p.Share
	if !p.mustKeepNegativeDeficit() {
		s.Account.Decay(!p.mayLackTracker())
	}
	if p.lacksWholeShare() && p.Join.Tracker.IsConnected() {
		// Routers on the tracker must learn of a new label first, or they would advertise a second component.
		s.exchangeCount = max(s.exchangeCount, 1)
	}
	if !p.IsPresumedWhole() {
		s.splitAt = p.Now
	}
	if p.GetShare() == 1 {
		s.wholeRouterCount = p.estimatePeerCount()
	}
	if s.tableShare = max(s.tableShare*repairDecay, p.GetRecordedShare()); !s.WasJoined {
		// A newcomer does not know when the share fell.
		s.tableShare = 1
	}
	if !s.WasJoined || p.GetShare() >= batch.SplitShare {
		s.unreducedAt = p.Now
	} else if p.Now-s.unreducedAt > driver.FreshnessBound {
		s.ReducedAt = p.Now
	}
	p.updateOutage()
	if p.Role == RoleRouter && s.Account.ReconcileTotal(p.Now) {
		p.spreadShare()
	}
	if p.Now < s.Account.GetLimit().Until && p.hasMergedOverlay() {
		s.Account.EndLimit()
	}
	p.updateAwaitedRouters()
	p.updateLostPeers()
	p.reconcileClaim()
	p.AnnounceShare()
}

// hasMergedOverlay reports whether two thirds of the neighboring routers are free of this peer's share.Limit, so that its routes are theirs.
// A limit would otherwise pass from a few routers to all the newcomers of a growing mesh.
func (p *Protocol) hasMergedOverlay() bool {
	routers, freeCount := p.Table.ListRouters(), 0
	for _, r := range routers {
		if r.Link.hasShare && r.Link.recordedShare > p.Share.Account.GetLimit().Level+share.Tolerance {
			freeCount++
		}
	}
	return 3*freeCount >= 2*len(routers) && (freeCount >= overlay.NearCount || (freeCount > 0 && p.Role == RoleLeaf))
}

// mustKeepNegativeDeficit reports whether this router has undone a loss that its neighbors may still count. Without a tracker no claim would cancel their part.
func (p *Protocol) mustKeepNegativeDeficit() bool {
	s := &p.Share
	return s.outage.IsSuspected() && s.Account.GetState().Deficit < 0 &&
		(s.exchangeCount > 0 || slices.ContainsFunc(p.Table.ListRouters(), func(r Router) bool { return r.Link.hasShare && r.Link.recordedShare < 1 }))
}

// hasRecentTrackerCount reports whether the tracker has replied to one of the last announces of a router that lacks the whole share.
func (p *Protocol) hasRecentTrackerCount() bool {
	return p.Join.Tracker.GetCountTime() >= p.Now-2*joinInterval
}

// countClaimOffers returns the offers per announce of a router that lacks the whole share, in a component of size tabs.
// Together they reach each member of the tracker once, or so often that two announces complete the search of a claim after a loss.
func (p *Protocol) countClaimOffers(memberCount int, size float64) int {
	if p.Share.Account.GetState().Grant == 0 {
		return int(float64(memberCount) / size)
	}
	return int(math.Ceil(share.MinEvidence / 2.0 * float64(memberCount) / size))
}

func (p *Protocol) reconcileClaim() {
	j := &p.Join
	if p.Role != RoleRouter || !j.Tracker.IsConnected() || j.Tracker.GetCountTime() < j.Tracker.GetConnectTime() || !p.hasRecentTrackerCount() {
		return
	}
	census := share.Census{
		ConnectedAt: j.Tracker.GetConnectTime(), MemberCount: j.Tracker.GetMemberCount(), CountedAt: j.Tracker.GetCountTime(), Size: p.GetComponentSize(),
		MinContenderCount: 1, RoundTrip: p.Transport.GetTypicalRoundTrip(), HasRecentOutage: p.Share.outage.IsRecent(p.Now), IsSampling: p.Share.sample.isComplete,
	}
	if census.Size >= bootstrap.PeerCount && (p.countWaitingTabs() > minBacklogCount || (p.hasJustFounded() && census.MemberCount > minBacklogCount)) {
		// The waiting tabs send offers to every member, so a component that they can reach has grown as this one has.
		census.MinContenderCount = bootstrap.PeerCount
	}
	if p.Share.Account.ReconcileClaim(p.Now, census, p.drawLabel()) {
		p.spreadShare()
	}
}
