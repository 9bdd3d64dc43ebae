package core

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	gossipInterval = 3 * time.Second
	// idleLinkInterval bounds how long a silent neighbor goes untested.
	idleLinkInterval = 40 * time.Second
	// localEstimateWeight is the share of the estimate that each round takes from
	// the peer's own table. A higher value follows changes faster, with more noise.
	localEstimateWeight = 0.2
	// nearSpacingCount is the geometric mean of the number of spacings to the
	// nearCount-th router: the exponential of the digamma function at 5.
	nearSpacingCount = 4.509
)

// gossipState holds the quantities that neighbors average.
type gossipState struct {
	nextAt Time
	// spacing is the mean distance between adjacent routers as a fraction of the
	// id space, so its inverse estimates their number. Zero means unknown.
	spacing     float64
	budgets     []budget
	budgetIndex int // The budget that was gossiped last.
}

// estimatePeerCount returns the gossiped estimate of the number of routers.
func (p *Peer) estimatePeerCount() float64 {
	count := 1.0
	if p.gossip.spacing > 0 {
		count = 1 / p.gossip.spacing
	}
	return p.distortEstimate(count)
}

func (p *Peer) distortEstimate(count float64) float64 {
	if p.faults.EstimateFactor > 0 {
		return count * p.faults.EstimateFactor
	}
	return count
}

// runGossip exchanges estimates with the neighbor that has been silent longest,
// which also tests idle links in turn.
func (p *Peer) runGossip() {
	g := &p.gossip
	if p.now < g.nextAt {
		return
	}
	g.nextAt = p.now + gossipInterval - tickInterval/2
	if p.role == roleRouter {
		p.blendLocalEstimate()
	}
	var quietest *link
	for _, l := range p.links.all {
		if l.state != linkReady || l.GetHealth() != transport.HealthGood {
			continue
		}
		if quietest == nil || l.GetHeardTime() < quietest.GetHeardTime() {
			quietest = l
		}
	}
	for _, l := range p.links.all {
		if l != quietest && l.state == linkReady && l.GetHealth() == transport.HealthGood && p.now-l.GetHeardTime() > idleLinkInterval {
			p.probeLink(l)
		}
	}
	if quietest != nil {
		p.sendNow(quietest, p.buildGossip(quietest, true))
	}
}

// blendLocalEstimate takes in the spacing of this router's nearest routers.
func (p *Peer) blendLocalEstimate() {
	g, t := &p.gossip, &p.table
	local := float64(t.nearDistance) / math.MaxUint64 / nearSpacingCount
	switch {
	case g.spacing != 0 && p.hasLowLinkTarget(): // In a join burst the table lags behind the mesh; see noteGrowth.
	case len(t.routers) < nearCount:
		g.spacing = 1 / float64(len(t.routers)+1)
	case g.spacing == 0:
		g.spacing = local
	default:
		g.spacing = blendGeometrically(g.spacing, local, localEstimateWeight)
	}
}

// noteGrowth raises the estimate at once when nearCount routers were found within distance.
// In a join burst the mesh doubles faster than averaging follows.
func (p *Peer) noteGrowth(distance uint64) {
	if local := float64(distance) / math.MaxUint64 / (nearCount - 1); local < p.gossip.spacing && p.isInJoinBurst() {
		p.gossip.spacing = blendGeometrically(p.gossip.spacing, local, 0.75)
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
	p.encodeShare(&w)
	p.encodeEstimates(&w)
	p.encodeBudgets(&w, l)
	return message{kind: msgGossip, head: w.Bytes}
}

func (p *Peer) handleGossip(l *link, r *wire.Reader) {
	var isRequest bool
	if r.GetFlags(&isRequest); isRequest {
		p.transport.SendOnce(&l.Link, p.buildGossip(l, false).toTransport())
	}
	p.mergeShare(l, decodeShareReport(r))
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
