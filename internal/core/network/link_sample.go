package network

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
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
	links       []*Link
	routerCount float64
	// isComplete means that all links are probed, and count as lost while their answer is overdue.
	isComplete bool
	// hasLostMost means that most links are silent, and the other neighbors have been told.
	hasLostMost                bool
	startedAt, reviewAt, endAt wire.Time
}

func (s *linkSample) isOpen() bool { return len(s.links) > 0 }

// isLost reports whether l has failed, or has not answered a probe yet.
func (s *linkSample) isLost(l *Link) bool {
	return l.hasFailed || l.IsSilent() || (l.State == LinkReady && l.GetWaitStart() != 0 && l.GetAckTime() <= s.startedAt)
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
func (s *linkSample) getSurvivingFraction(now wire.Time) float64 {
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

// recordSilentLink is called when l falls silent or fails.
func (p *Protocol) recordSilentLink(l *Link) {
	if isSampled(l) {
		p.OpenSample()
	}
}

// recordClosingLink counts an orderly close as a loss if l may be a small group's last link to a larger mesh.
func (p *Protocol) recordClosingLink(l *Link) {
	count := 0
	for _, r := range p.Table.ListRouters() {
		if r.Link.Via == nil {
			count++
		}
	}
	if count <= overlay.NearCount && l.RouterCount > 2*float64(count+1) && !p.IsClosed && (!p.hasJustFounded() || p.isJoined()) {
		l.hasFailed = true
		p.recordSilentLink(l)
	}
}

// checkNeighborLoss makes a router with idle links take part in the estimate.
func (p *Protocol) checkNeighborLoss() {
	if p.Now-p.Share.sample.startedAt > lossWindow {
		p.OpenSample()
	}
}

func isSampled(l *Link) bool {
	return l.State == LinkReady && l.Via == nil && l.DeclaredRole == RoleRouter && l.Loss == nil
}

// OpenSample starts a router's count of lost links, or has the open one reviewed now.
func (p *Protocol) OpenSample() {
	s := &p.Share.sample
	if s.reviewAt = p.Now; s.isOpen() || p.Role != RoleRouter {
		return
	}
	*s = linkSample{routerCount: p.estimatePeerCount(), startedAt: p.Now, reviewAt: p.Now, endAt: p.Now + p.getSampleTimeout()}
	for _, l := range p.Links.All {
		if isSampled(l) && (!l.IsSilent() || p.Now-l.GetWaitStart() < lossWindow) {
			s.links, s.routerCount = append(s.links, l), max(s.routerCount, l.RouterCount)
			last, other := len(s.links)-1, p.DrawIndex(len(s.links))
			s.links[last], s.links[other] = s.links[other], s.links[last]
		}
	}
}

func (p *Protocol) getSampleTimeout() time.Duration {
	return sampleTimeoutCount * max(p.Transport.GetTypicalRoundTrip()*4/3, 2*sampleReviewDelay)
}

// updateSample sends the sample's probes, and records its loss once they have timed out.
func (p *Protocol) updateSample() {
	s := &p.Share.sample
	s.reviewAt = p.Now + sampleReviewDelay
	if timeout := p.getSampleTimeout(); s.endAt > p.Now+2*timeout {
		// The round trip has fallen after a latency spike, and an open sample blocks averaging.
		s.endAt = p.Now + timeout
		p.Share.exchangeAt = min(p.Share.exchangeAt, s.endAt)
	}
	silent := share.Loss{LinkCount: len(s.links)}
	for _, l := range s.links {
		if l.IsSilent() || l.hasFailed {
			silent.LostCount++
		}
	}
	if !s.isComplete && (silent.LostCount >= completeSampleCount || silent.IsSignificant()) {
		s.isComplete, s.endAt = true, p.Now+p.getSampleTimeout()
	}
	if !s.hasLostMost && 2*silent.LostCount > len(s.links) {
		// The few links that remain are a slow estimate, which can be averaged only once those neighbors have their own.
		s.hasLostMost = true
		for _, l := range s.links {
			if l.State == LinkReady && !l.IsSilent() {
				p.sendShareNotice(l)
			}
		}
	}
	if p.Now < s.endAt {
		// A probe sent later could not be answered before the end.
		for index, l := range s.links {
			if (s.isComplete || index < spotCheckCount) && l.GetAckTime() <= s.startedAt && s.endAt-p.Now > p.getSampleTimeout()/2 {
				p.Transport.Probe(&l.Link)
			}
		}
		p.AnnounceShare()
		return
	}
	loss := s.countLoss()
	loss.SampleTime = p.Now - s.startedAt
	// Links that were not probed are no evidence of a split.
	ofAllLinks := share.Loss{LinkCount: len(s.links), LostCount: loss.LostCount}
	if s.isComplete && ofAllLinks.IsSignificant() && p.Role == RoleRouter {
		for _, l := range s.links {
			if s.isLost(l) {
				if l.Loss = &loss; p.mayLackTracker() {
					p.awaitRouter(l, false)
				}
			}
		}
		p.Share.Account.RecordLoss(p.Now, &loss)
		p.Share.exchangeCount = shareExchangeCount
	}
	s.links, s.isComplete, s.hasLostMost = nil, false, false
	p.AnnounceShare()
}

// restoreLostLink is called when l acknowledges a packet.
func (p *Protocol) restoreLostLink(l *Link) {
	if l.Loss != nil {
		p.Share.Account.RestoreLink(l.Loss)
		l.Loss = nil
		// The other links of the loss are likely to follow, and the neighbors need only the result.
		p.Share.exchangeAt = max(p.Share.exchangeAt, p.Now+2*l.GetRetryTimeout())
		p.spreadShare()
	}
}
