package core

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
)

const (
	// A sample probes spotCheckCount links at first, and all once completeSampleCount are silent.
	spotCheckCount      = 4
	completeSampleCount = 2
	sampleReviewDelay   = 100 * time.Millisecond
	// sampleTimeoutCount retry timeouts after its start, a sample takes unanswered probes for losses.
	sampleTimeoutCount = 6
	// lossWindow is the time within which links count as having fallen silent together.
	lossWindow = 5 * time.Second
)

// linkSample measures which fraction of a router's links to other routers survived a failure.
// Ids are random, so these links are a random sample of the mesh.
type linkSample struct {
	links       []*link
	routerCount float64
	// isComplete means that all links are probed, and count as lost while their answer is overdue.
	isComplete bool
	// hasLostMost means that most links are silent, and the other neighbors have been told.
	hasLostMost                bool
	startedAt, reviewAt, endAt Time
}

func (s *linkSample) isOpen() bool { return len(s.links) > 0 }

// isLost reports whether l has failed, or has not answered a probe yet.
func (s *linkSample) isLost(l *link) bool {
	return l.hasFailed || l.IsSilent() || (l.state == linkReady && l.GetWaitStart() != 0 && l.GetAckTime() <= s.startedAt)
}

// countLoss leaves out the links that the repair budget has not allowed to probe.
func (s *linkSample) countLoss() share.Loss {
	loss := share.Loss{RouterCount: s.routerCount}
	for _, l := range s.links {
		if s.isLost(l) {
			loss.LostCount++
		} else if l.GetAckTime() <= s.startedAt {
			continue
		}
		loss.LinkCount++
	}
	return loss
}

// getSurvivingFraction counts a link as working until its answer is due, or the share would drop to zero at each sample.
func (s *linkSample) getSurvivingFraction(now Time) float64 {
	if !s.isComplete {
		return 1
	}
	loss := s.countLoss()
	for _, l := range s.links {
		if s.isLost(l) && !l.hasFailed && !l.IsSilent() && now-l.GetWaitStart() < l.GetRetryTimeout() {
			loss.LostCount--
		}
	}
	return loss.GetSurvivingFraction()
}

// noteSilentLink is called when l falls silent or fails.
func (p *Peer) noteSilentLink(l *link) {
	if isSampled(l) {
		p.openSample()
	}
}

// noteClosingLink counts an orderly close as a loss if l may be a small group's last link to a larger mesh.
func (p *Peer) noteClosingLink(l *link) {
	count := 0
	for _, r := range p.table.ListRouters() {
		if r.Link.via == nil {
			count++
		}
	}
	if count <= overlay.NearCount && l.routerCount > 2*float64(count+1) && !p.env.IsClosed {
		l.hasFailed = true
		p.noteSilentLink(l)
	}
}

// checkNeighborLoss makes a router with idle links take part in the estimate.
func (p *Peer) checkNeighborLoss() {
	if p.env.Now-p.share.sample.startedAt > lossWindow {
		p.openSample()
	}
}

func isSampled(l *link) bool {
	return l.state == linkReady && l.via == nil && l.declaredRole == roleRouter && l.loss == nil
}

// openSample starts a router's count of lost links, or has the open one reviewed now.
func (p *Peer) openSample() {
	s := &p.share.sample
	if s.reviewAt = p.env.Now; s.isOpen() || p.role != roleRouter {
		return
	}
	*s = linkSample{routerCount: p.estimatePeerCount(), startedAt: p.env.Now, reviewAt: p.env.Now, endAt: p.env.Now + p.getSampleTimeout()}
	for _, l := range p.links.all {
		if isSampled(l) && (!l.IsSilent() || p.env.Now-l.GetWaitStart() < lossWindow) {
			s.links, s.routerCount = append(s.links, l), max(s.routerCount, l.routerCount)
			last, other := len(s.links)-1, p.env.DrawIndex(len(s.links))
			s.links[last], s.links[other] = s.links[other], s.links[last]
		}
	}
}

func (p *Peer) getSampleTimeout() time.Duration {
	return sampleTimeoutCount * max(p.transport.GetTypicalRoundTrip()*4/3, 2*sampleReviewDelay)
}

// reviewSample sends the sample's probes, and records its loss once they have timed out.
func (p *Peer) reviewSample() {
	s := &p.share.sample
	s.reviewAt = p.env.Now + sampleReviewDelay
	if timeout := p.getSampleTimeout(); s.endAt > p.env.Now+2*timeout {
		// The round trip has fallen after a latency spike, and an open sample blocks averaging.
		s.endAt = p.env.Now + timeout
		p.share.exchangeAt = min(p.share.exchangeAt, s.endAt)
	}
	silent := share.Loss{LinkCount: len(s.links)}
	for _, l := range s.links {
		if l.IsSilent() || l.hasFailed {
			silent.LostCount++
		}
	}
	if !s.isComplete && (silent.LostCount >= completeSampleCount || silent.IsSignificant()) {
		s.isComplete, s.endAt = true, p.env.Now+p.getSampleTimeout()
	}
	if !s.hasLostMost && 2*silent.LostCount > len(s.links) {
		// The few links that remain are a poor estimate, which can be averaged only once those neighbors have their own.
		s.hasLostMost = true
		for _, l := range s.links {
			if l.state == linkReady && !l.IsSilent() {
				p.sendShareNotice(l)
			}
		}
	}
	if p.env.Now < s.endAt {
		// A probe sent later could not be answered before the end.
		for index, l := range s.links {
			if (s.isComplete || index < spotCheckCount) && l.GetAckTime() <= s.startedAt && s.endAt-p.env.Now > p.getSampleTimeout()/2 {
				p.transport.Probe(&l.Link)
			}
		}
		p.announceShare()
		return
	}
	loss := s.countLoss()
	loss.SampleTime = p.env.Now - s.startedAt
	// Links that were not probed are no evidence of a split.
	ofAllLinks := share.Loss{LinkCount: len(s.links), LostCount: loss.LostCount}
	if s.isComplete && ofAllLinks.IsSignificant() && p.role == roleRouter {
		for _, l := range s.links {
			if s.isLost(l) {
				if l.loss = &loss; p.mayLackTracker() {
					p.awaitRouter(l, false)
				}
			}
		}
		p.share.account.RecordLoss(p.env.Now, &loss)
		p.share.exchangeCount = shareExchangeCount
	}
	s.links, s.isComplete, s.hasLostMost = nil, false, false
	p.announceShare()
}

// restoreLostLink is called when l acknowledges a packet.
func (p *Peer) restoreLostLink(l *link) {
	if l.loss != nil {
		p.share.account.RestoreLink(l.loss)
		l.loss = nil
		// The other links of the loss are likely to follow, and the neighbors need only the result.
		p.share.exchangeAt = max(p.share.exchangeAt, p.env.Now+2*l.GetRetryTimeout())
		p.spreadShare()
	}
}
