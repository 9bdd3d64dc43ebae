package core

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	gossipInterval = 3 * time.Second
	// leafGossipInterval applies to a leaf that has nothing to report. It alternates between its routers.
	leafGossipInterval = 12 * time.Second
	// idleLinkInterval bounds how long a silent neighbor goes untested.
	idleLinkInterval = 40 * time.Second
	// localEstimateWeight is the share of the estimate that each round takes from
	// the peer's own table. A higher value follows changes faster, with more noise.
	localEstimateWeight = 0.2
	// nearSpacingCount is the geometric mean of the number of spacings to the
	// overlay.NearCount-th router: the exponential of the digamma function at 5.
	nearSpacingCount = 4.509
)

// gossipState holds the quantities that neighbors average.
type gossipState struct {
	sentAt Time
	// idleCheckAt is when the links are next searched for idle ones.
	idleCheckAt Time
	// spacing is the mean distance between adjacent routers as a fraction of the
	// id space, so its inverse estimates their number. Zero means unknown.
	spacing float64
}

// estimatePeerCount returns the gossiped estimate of the number of routers.
func (p *Peer) estimatePeerCount() float64 {
	count := 1.0
	if p.gossip.spacing > 0 {
		count = 1 / p.gossip.spacing
	}
	return p.distortEstimate(count)
}

// distortEstimate applies Faults.EstimateFactor to count.
func (p *Peer) distortEstimate(count float64) float64 {
	if p.env.Faults.EstimateFactor > 0 {
		return count * p.env.Faults.EstimateFactor
	}
	return count
}

// runGossip exchanges estimates with the router that has been silent longest,
// which also tests idle links in turn.
func (p *Peer) runGossip() {
	g := &p.gossip
	if p.env.Now < g.idleCheckAt {
		return
	}
	g.idleCheckAt = p.env.Now + gossipInterval - driver.TickInterval/2
	if p.role == roleRouter {
		p.blendLocalEstimate()
	}
	var quietest *link
	for _, l := range p.links.all {
		if l.state == linkReady && l.GetHealth() == transport.HealthGood && l.declaredRole == roleRouter && (quietest == nil || l.GetHeardTime() < quietest.GetHeardTime()) {
			quietest = l
		}
	}
	if quietest != nil && (p.role != roleLeaf || p.hasUnsentBudget() || p.env.Now-g.sentAt > leafGossipInterval-driver.TickInterval/2) {
		g.sentAt = p.env.Now
		p.sendNow(quietest, p.buildGossip(quietest, true))
	}
	for _, l := range p.links.all {
		if l.state == linkReady && l.GetHealth() == transport.HealthGood && p.env.Now-l.GetHeardTime() > idleLinkInterval {
			p.probeLink(l)
		}
	}
}

// getLocalSpacing returns the spacing of this router's nearest routers.
func (p *Peer) getLocalSpacing() float64 {
	if t := &p.table; len(t.ListRouters()) >= overlay.NearCount {
		return float64(t.GetNearDistance()) / math.MaxUint64 / nearSpacingCount
	}
	return 1 / float64(len(p.table.ListRouters())+1)
}

func (p *Peer) blendLocalEstimate() {
	switch g, local := &p.gossip, p.getLocalSpacing(); {
	case g.spacing != 0 && local > g.spacing && len(p.table.ListRouters()) >= driver.HolderCount && (p.isMeshGrowing() || p.env.Now-p.roles.changedAt < establishedAge):
		// The table lags behind the mesh.
	case g.spacing == 0 || len(p.table.ListRouters()) < overlay.NearCount:
		g.spacing = local
	default:
		g.spacing = blendGeometrically(g.spacing, local, localEstimateWeight)
		p.noteGrowth(local)
	}
}

// noteGrowth raises the estimate at once if a sample of the spacing is too small to be noise.
// A mesh can double faster than averaging follows.
func (p *Peer) noteGrowth(sample float64) {
	if sample*4 < p.gossip.spacing || (sample < p.gossip.spacing && p.isMeshGrowing()) {
		p.gossip.spacing = blendGeometrically(p.gossip.spacing, sample, 0.5)
	}
}

// blendGeometrically averages logarithms, so that growth is followed as fast as
// shrinkage, and a table under repair does not dominate the mean.
func blendGeometrically(current, sample, weight float64) float64 {
	return current * math.Exp(weight*math.Log(sample/current))
}

func (p *Peer) buildGossip(l *link, isRequest bool) message {
	w := newWriter()
	w.PutFlags(isRequest)
	p.encodeLoad(&w)
	p.encodeShare(&w)
	p.encodeEstimates(&w)
	p.encodeBudgets(&w, l)
	return message{kind: wire.MsgGossip, head: w.Bytes}
}

// handleGossip merges a neighbor's estimates, and answers if it has asked for this peer's.
func (p *Peer) handleGossip(l *link, r *wire.Reader) {
	var isRequest bool
	if r.GetFlags(&isRequest); isRequest {
		p.transport.SendOnce(&l.Link, p.buildGossip(l, false).toTransport())
	}
	if report := decodeLoadReport(r); !r.HasFailed {
		p.mergeLoad(l, report)
	}
	p.mergeShare(l, p.decodeShareReport(l, r))
	p.mergeEstimates(l, r, p.role == roleRouter && l.role == roleRouter)
}

func (p *Peer) encodeEstimates(w *wire.Writer) {
	w.PutFloat(p.gossip.spacing)
	p.encodeClocks(w)
}

// mergeEstimates takes in a neighbor's estimates. isExchange means that the
// neighbor does the same with this peer's, so that averaging conserves sums.
func (p *Peer) mergeEstimates(l *link, r *wire.Reader, isExchange bool) {
	g := &p.gossip
	if spacing := min(r.GetFloat(), 1); spacing > 0 && l.role == roleRouter {
		if l.routerCount = 1 / spacing; g.spacing == 0 {
			g.spacing = spacing
		} else if isExchange || p.role != roleRouter {
			g.spacing = blendGeometrically(g.spacing, spacing, 0.5)
		}
	}
	p.mergeClocks(l, r)
	p.mergeBudgets(r)
}
