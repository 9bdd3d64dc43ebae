package core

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

const (
	// A router whose share or label has changed exchanges it with shareExchangeCount random routers, one at a time.
	shareExchangeCount    = 5
	shareExchangeInterval = 100 * time.Millisecond
	// shareStep is the least change that is passed on to the neighbors that are no routers.
	shareStep = 1.0 / 16
	// repairDecay is the factor per tick of shareState.tableShare. Routers need about 6 s to replace half of their links.
	repairDecay = 0.89
)

// linkShare is what a link holds for the share.
type linkShare struct {
	// share is the neighbor's share, if hasShare, as of its shareState.sendCount of shareSendCount.
	share          float64
	hasShare       bool
	shareSendCount uint64
	// recordedShare is the neighbor's Peer.getRecordedShare.
	recordedShare float64
	// loss is the recorded loss that counts this link, until the link answers.
	loss *share.Loss
	// routerCount is the neighbor's estimate of the number of routers.
	routerCount float64
	// hasFailed means that the link has closed, and the routers behind it may still run.
	hasFailed bool
}

// shareState is the peer's part in estimating its component's share.
type shareState struct {
	account share.Account
	outage  share.Outage
	// exchangeCount exchanges remain, the next at exchangeAt.
	exchangeCount int
	exchangeAt    Time
	// announced is the share last sent to the neighbors that are no routers.
	announced float64
	// tableShare is the share of the component for which the routing tables were built. It follows a falling share by repairDecay.
	tableShare float64
	// wholeRouterCount is the estimate of the number of routers when the share was last 1.
	wholeRouterCount float64
	// unreducedAt is when the share was last batch.SplitShare or more, and reducedAt when it had last been less for over FreshnessBound, or zero.
	// One router's dip ends sooner, and before any feed is overdue enough to enroll in a second group.
	unreducedAt, reducedAt Time
	// sendCount orders the states that this peer sends.
	sendCount uint64
	// isJoined is the last result of Peer.isJoined, and wasJoined whether it has ever been true.
	isJoined, wasJoined bool
	// isSmallSide means that the recorded share was last under batch.SplitShare, so that the ledgers may not allow every version.
	isSmallSide bool
	// joinStatus is the last result of Peer.getJoinStatus that the feeds have.
	joinStatus driver.Status
	sample     linkSample
	awaited    []awaitedRouter
	splits     splitHistory
}

// getShare returns the fraction of the deployment's request budget that this peer's component may spend.
func (p *Peer) getShare() float64 {
	if p.role != roleRouter {
		return p.getNeighborShare(func(l *link) float64 { return l.share })
	}
	return share.Round(p.getShareLevel() * p.share.sample.getSurvivingFraction(p.env.Now))
}

// getShareLevel returns a router's recorded level, or zero while routers that it has lost may claim its share unseen.
func (p *Peer) getShareLevel() float64 {
	if s := &p.share; !s.outage.SuspendsShare(p.env.Now, s.account.GetState().GetLevel()) {
		return s.account.GetLevel(p.env.Now)
	}
	return 0
}

// getNeighborShare returns the lowest share of the neighboring routers. One on
// the other side of a split still shows the share from before it. Of many routers, as a member of
// a group has, the lowest eighth is left out, because one of them is often mistaken for a moment.
func (p *Peer) getNeighborShare(getValue func(*link) float64) float64 {
	values := make([]float64, 0, 8)
	for _, r := range p.table.ListRouters() {
		if r.Link.hasShare {
			values = append(values, getValue(r.Link))
		}
	}
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[len(values)/8]
}

// getRecordedShare returns the share of the peer's component. Links that are being probed do not count against it.
func (p *Peer) getRecordedShare() float64 {
	switch {
	case p.role == roleRouter:
		return share.Round(p.getShareLevel())
	case p.table.uplink != nil:
		return p.table.uplink.recordedShare
	}
	return p.getNeighborShare(func(l *link) float64 { return l.recordedShare })
}

// isJoined reports whether the peer is in a component that has a share.
func (p *Peer) isJoined() bool { return p.getRecordedShare() > 0 }

// lacksWholeShare reports whether this router's component may be one of several.
func (p *Peer) lacksWholeShare() bool {
	return p.role == roleRouter && p.getRecordedShare() < 1
}

// isOverlayDamaged reports whether the component has lost routers faster than its tables can have been repaired.
func (p *Peer) isOverlayDamaged() bool { return p.share.tableShare*repairDecay > p.getRecordedShare() }

// forgetShare is for a peer whose neighbors have had time to claim its share.
func (p *Peer) forgetShare() {
	p.share.account.Inherit(p.env.Now, share.State{}, share.Limit{})
	p.share.sample = linkSample{}
	for _, l := range p.links.all {
		l.hasShare, l.recordedShare = false, 0
	}
}

// recoverShareFromPause tests all links after a short pause, in which the mesh may have split.
func (p *Peer) recoverShareFromPause(gap time.Duration) {
	p.join.announceAt = p.env.Now
	p.join.tracker.NotePause(p.env.Now)
	if gap >= longPause {
		p.join.resumedAt = p.env.Now
		p.startCorrection()
		p.forgetShare()
		return
	}
	p.share.sample = linkSample{}
	p.openSample()
	p.share.sample.isComplete = p.share.sample.isOpen()
}

// runShare samples links and exchanges the share when either is due.
func (p *Peer) runShare() {
	s := &p.share
	if s.sample.isOpen() && p.env.Now >= s.sample.reviewAt {
		p.reviewSample()
	}
	if s.exchangeCount > 0 && p.env.Now >= s.exchangeAt {
		p.exchangeShare()
	}
}

// getDeadline returns the time at which runShare is due.
func (s *shareState) getDeadline() Time {
	deadline := never
	if s.sample.isOpen() {
		deadline = s.sample.reviewAt
	}
	if s.exchangeCount > 0 {
		deadline = min(deadline, s.exchangeAt)
	}
	return deadline
}

// spreadShare follows a change of the account.
func (p *Peer) spreadShare() {
	p.share.exchangeCount = shareExchangeCount
	p.announceShare()
}

// announceShare passes a changed share to the feeds, and to the neighbors that are no routers.
func (p *Peer) announceShare() {
	s := &p.share
	recorded := p.getRecordedShare()
	isJoined, isSmallSide := recorded > 0, recorded < batch.SplitShare
	hasStatusChanged := isJoined != s.isJoined || isSmallSide != s.isSmallSide
	if hasStatusChanged {
		p.table.hasChanged = p.table.hasChanged || isJoined != s.isJoined
		s.isJoined, s.wasJoined, s.isSmallSide = isJoined, s.wasJoined || isJoined, isSmallSide
	}
	// A tracker outage begins and ends without any change of the share.
	if joinStatus := p.getJoinStatus(); hasStatusChanged || joinStatus != s.joinStatus {
		s.joinStatus = joinStatus
		p.updateAllStatuses()
	}
	current := p.getShare()
	// Each multiple of share.Min allows another request per version.
	hasShareChanged := int(current/share.Min) != int(s.announced/share.Min) || math.Abs(current-s.announced) >= shareStep
	if !hasStatusChanged && (!hasShareChanged || p.role != roleRouter) {
		return
	}
	s.announced = current
	for _, l := range p.links.all {
		if p.isShareSourceOf(l) {
			p.sendShareNotice(l)
		}
	}
}

// isShareSourceOf reports whether l's neighbor takes its share from this router, or may take this peer as its uplink.
func (p *Peer) isShareSourceOf(l *link) bool {
	return l.state >= linkOpen && (!l.hasHello || l.declaredRole != roleRouter) && (p.role == roleRouter || !l.hasRouter)
}

// exchangeShare waits for the reply before the next exchange: averages with an outdated value overshoot.
func (p *Peer) exchangeShare() {
	s := &p.share
	if s.sample.isOpen() {
		s.exchangeAt = s.sample.endAt
		return
	}
	if s.exchangeCount--; p.role != roleRouter || len(p.table.ListRouters()) == 0 {
		s.exchangeCount = 0
		return
	}
	for offset, index := p.env.DrawIndex(len(p.table.ListRouters())), 0; index < len(p.table.ListRouters()); index++ {
		if l := p.table.ListRouters()[(offset+index)%len(p.table.ListRouters())].Link; !l.IsSilent() {
			s.exchangeAt = p.env.Now + 3*l.GetRetryTimeout()
			p.sendShare(l, shareRequest, share.Transfer{})
			return
		}
	}
	s.exchangeAt = p.env.Now + driver.TickInterval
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

func (p *Peer) sendShareNotice(l *link) { p.sendShare(l, shareNotice, share.Transfer{}) }

func (p *Peer) sendShare(l *link, kind shareKind, transfer share.Transfer) {
	w := newWriter()
	w.PutByte(byte(kind))
	w.PutFlags(p.share.account.HasRecentLoss(p.env.Now) || p.share.sample.hasLostMost)
	transfer.Encode(&w)
	p.encodeShare(&w)
	p.sendNow(l, message{kind: wire.MsgShare, head: w.Bytes})
}

// handleShare takes in a neighbor's message about the component's share.
func (p *Peer) handleShare(l *link, r *wire.Reader) {
	s, kind := &p.share, shareKind(r.GetByte())
	var hasRecentLoss bool
	r.GetFlags(&hasRecentLoss)
	transfer, report := share.DecodeTransfer(r), p.decodeShareReport(l, r)
	if kind == shareReply && !r.HasFailed && p.role != roleRouter && l.declaredRole == roleRouter {
		// The neighbor has applied its half of an average that this peer requested before its pause.
		s.account.AddToCorrection(report.state, transfer)
	}
	if p.mergeShare(l, report); r.HasFailed || p.role != roleRouter || l.declaredRole != roleRouter {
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
		p.sendShare(l, shareReply, s.account.Average(report.state))
	case kind == shareReply:
		s.account.AddTransfer(report.state, transfer)
		s.exchangeAt = min(s.exchangeAt, p.env.Now+shareExchangeInterval)
	}
	if transfer.IsSignificant() {
		s.exchangeCount = shareExchangeCount
	}
	p.announceShare()
}

// encodeShare appends the state that hellos and gossip messages carry too.
func (p *Peer) encodeShare(w *wire.Writer) {
	p.share.sendCount++
	w.PutUvarint(p.share.sendCount)
	p.share.account.GetState().Encode(w, p.env.Now)
	share.EncodeShare(w, p.getShare())
	share.EncodeShare(w, p.getRecordedShare())
	w.PutDuration(max(p.share.account.GetLimit().Until-p.env.Now, 0))
	p.share.outage.GetReport().Encode(w)
}

// shareReport is what encodeShare wrote. It is zero if that was malformed.
type shareReport struct {
	sendCount uint64
	state     share.State
	// share and recordedShare are the results of Peer.getShare and Peer.getRecordedShare.
	share, recordedShare float64
	// limitTime is what remains of the sender's share.Limit.
	limitTime time.Duration
	outage    share.OutageReport
}

func (p *Peer) decodeShareReport(l *link, r *wire.Reader) shareReport {
	if report := (shareReport{r.GetUvarint(), share.DecodeState(r, p.env.Now-l.GetRoundTrip()/2), share.DecodeShare(r), share.DecodeShare(r), min(r.GetDuration(), share.MaxLimitTime), share.DecodeOutageReport(r)}); !r.HasFailed {
		return report
	}
	return shareReport{}
}

// mergeShare takes in a neighbor's report, unless a later one has overtaken it or it may have waited through a pause.
func (p *Peer) mergeShare(l *link, report shareReport) {
	if report.sendCount <= l.shareSendCount || l.IsUnverified() {
		return
	}
	if l.shareSendCount, l.recordedShare = report.sendCount, report.recordedShare; l.declaredRole != roleRouter {
		if l == p.table.uplink {
			p.announceShare()
		}
		return
	}
	account, other := &p.share.account, report.state
	l.share, l.hasShare = report.share, true
	if p.share.outage.Merge(p.env.Now, report.outage) && p.role == roleRouter {
		p.share.exchangeCount = shareExchangeCount
	}
	// The loss of a router without neighbors is its own, and must not be averaged into the mesh that it rejoins.
	isRejoining := l.state != linkReady && !p.hasWorkingRouterBesides(l) && other.GetLevel() > account.GetState().GetLevel()
	// Just after a split, the other router may not have measured its own loss yet.
	isRejoining = isRejoining && !account.HasRecentLoss(p.env.Now)
	if p.role != roleRouter || isRejoining {
		limit := account.GetLimit()
		if p.env.Now+report.limitTime > limit.Until {
			limit = share.Limit{Level: report.share, Until: p.env.Now + report.limitTime}
		}
		account.Inherit(p.env.Now, other, limit)
		p.share.outage.Inherit(report.outage)
		p.share.sample = linkSample{}
	} else if account.Merge(p.env.Now, other, p.getComponentSize()) {
		p.share.exchangeCount = shareExchangeCount
	}
	p.reviewOutage()
	p.announceShare()
}

// reviewOutage reports or refutes a failure of the tracker.
func (p *Peer) reviewOutage() {
	if p.role != roleRouter {
		return
	}
	s := &p.share
	level := s.account.GetState().GetLevel() * s.sample.getSurvivingFraction(p.env.Now)
	if s.outage.Review(p.env.Now, p.join.tracker.IsConnected(), !p.hasWorkingRouterBesides(nil), level) {
		s.exchangeCount = shareExchangeCount
	}
}

// mayLackTracker reports whether this peer, or another router of its component, has failed to reach the tracker.
func (p *Peer) mayLackTracker() bool {
	return p.join.tracker.HasFailed() || p.share.outage.IsSuspected()
}

func (p *Peer) hasWorkingRouterBesides(excluded *link) bool {
	return slices.ContainsFunc(p.table.ListRouters(), func(r router) bool { return r.Link != excluded && !r.Link.IsSilent() })
}

// getComponentSize estimates the number of tabs in this peer's component, for comparisons with other components.
// It must not be far too high: a fragment that outranks the real components would claim without seeing other fragments.
func (p *Peer) getComponentSize() float64 {
	size, routerCount := 1.0, 0
	for _, l := range p.links.all {
		if l.isUsable() && !l.IsSilent() {
			size, routerCount = size+1, routerCount+driver.CompareBools(l.role == roleRouter, false)
		}
	}
	if routerCount < overlay.NearCount {
		return size
	}
	estimate := p.estimatePeerCount()
	if state := p.share.account.GetState(); state.Grant != 0 {
		// The gossiped estimate takes a minute to follow a split.
		estimate = min(estimate, max(estimate, p.share.wholeRouterCount)*state.GetLevel())
	}
	return max(size, estimate)
}

// tickShare runs once per tick.
func (p *Peer) tickShare() {
	s := &p.share
	if !p.mustKeepNegativeDeficit() {
		s.account.Decay()
	}
	if p.lacksWholeShare() && p.join.tracker.IsConnected() {
		// Routers on the tracker must learn of a new label first, or they would advertise a second component.
		s.exchangeCount = max(s.exchangeCount, 1)
	}
	if p.getShare() == 1 {
		s.wholeRouterCount = p.estimatePeerCount()
	}
	if s.tableShare = max(s.tableShare*repairDecay, p.getRecordedShare()); !s.wasJoined {
		// A newcomer does not know when the share fell.
		s.tableShare = 1
	}
	if !s.wasJoined || p.getShare() >= batch.SplitShare {
		s.unreducedAt = p.env.Now
	} else if p.env.Now-s.unreducedAt > driver.FreshnessBound {
		s.reducedAt = p.env.Now
	}
	p.reviewOutage()
	if p.role == roleRouter && s.account.ReviewTotal(p.env.Now) {
		p.spreadShare()
	}
	s.splits.update(p.env.Now, p.getRecordedShare())
	p.reviewAwaitedRouters()
	p.reviewClaim()
	p.announceShare()
}

// mustKeepNegativeDeficit reports whether this router has undone a loss that its neighbors may still count. Without a tracker no claim would cancel their part.
func (p *Peer) mustKeepNegativeDeficit() bool {
	s := &p.share
	return s.outage.IsSuspected() && s.account.GetState().Deficit < 0 &&
		(s.exchangeCount > 0 || slices.ContainsFunc(p.table.ListRouters(), func(r router) bool { return r.Link.hasShare && r.Link.recordedShare < 1 }))
}

func (p *Peer) reviewClaim() {
	j := &p.join
	if p.role != roleRouter || !j.tracker.IsConnected() || j.tracker.GetCountTime() < max(j.tracker.GetConnectTime(), p.env.Now-2*joinInterval) || p.share.sample.isComplete {
		return
	}
	census := share.Census{ConnectedAt: j.tracker.GetConnectTime(), MemberCount: j.tracker.GetMemberCount(), CountedAt: j.tracker.GetCountTime(), Size: p.getComponentSize(), MinContenderCount: 1}
	if census.Size >= bootstrap.PeerCount && p.countWaitingTabs() > minBacklogCount {
		// The waiting tabs send offers to every member, so a component that they can reach has grown as this one has.
		census.MinContenderCount = bootstrap.PeerCount
	}
	if p.share.account.ReviewClaim(p.env.Now, census, uint32(p.env.Random.Uint64())) {
		p.spreadShare()
	}
}
