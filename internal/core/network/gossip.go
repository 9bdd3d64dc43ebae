package network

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
	// leafGossipInterval applies to a leaf, which alternates between its routers.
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
	sentAt wire.Time
	// idleCheckAt is when the links are next searched for idle ones.
	idleCheckAt wire.Time
	// spacing is the mean distance between adjacent routers as a fraction of the
	// id space, so its inverse estimates their number. Zero means unknown.
	spacing float64
}

// estimatePeerCount returns the gossiped estimate of the number of routers.
func (p *Protocol) estimatePeerCount() float64 {
	count := 1.0
	if p.gossip.spacing > 0 {
		count = 1 / p.gossip.spacing
	}
	return p.DistortEstimate(count)
}

// DistortEstimate applies Faults.EstimateFactor to count.
func (p *Protocol) DistortEstimate(count float64) float64 {
	if p.Faults.EstimateFactor > 0 {
		return count * p.Faults.EstimateFactor
	}
	return count
}

// runGossip exchanges estimates with the router that has been silent longest,
// which also tests idle links in turn.
func (p *Protocol) runGossip() {
	g := &p.gossip
	if p.Now < g.idleCheckAt {
		return
	}
	g.idleCheckAt = p.Now + gossipInterval - driver.TickInterval/2
	if p.Role == RoleRouter {
		p.blendLocalEstimate()
	}
	var quietest *Link
	for _, l := range p.Links.All {
		if l.State == LinkReady && l.GetHealth() == transport.HealthGood && l.DeclaredRole == RoleRouter && (quietest == nil || l.GetHeardTime() < quietest.GetHeardTime()) {
			quietest = l
		}
	}
	if quietest != nil && (p.Role != RoleLeaf || p.Now-g.sentAt > leafGossipInterval-driver.TickInterval/2) {
		g.sentAt = p.Now
		p.SendNow(quietest, p.buildGossip(quietest, true))
	}
	for _, l := range p.Links.All {
		if l.State == LinkReady && l.GetHealth() == transport.HealthGood && p.Now-l.GetHeardTime() > idleLinkInterval {
			p.ProbeLink(l)
		}
	}
}

// getLocalSpacing returns the spacing of this router's nearest routers.
func (p *Protocol) getLocalSpacing() float64 {
	if t := &p.Table; len(t.ListRouters()) >= overlay.NearCount {
		return float64(t.GetNearDistance()) / math.MaxUint64 / nearSpacingCount
	}
	return 1 / float64(len(p.Table.ListRouters())+1)
}

func (p *Protocol) blendLocalEstimate() {
	switch g, local := &p.gossip, p.getLocalSpacing(); {
	case g.spacing != 0 && local > g.spacing && len(p.Table.ListRouters()) >= driver.HolderCount && (p.IsMeshGrowing() || p.Now-p.Roles.ChangedAt < EstablishedAge):
		// The table lags behind the mesh.
	case g.spacing == 0 || len(p.Table.ListRouters()) < overlay.NearCount:
		g.spacing = local
	default:
		g.spacing = blendGeometrically(g.spacing, local, localEstimateWeight)
		p.recordGrowth(local)
	}
}

// recordGrowth raises the estimate at once if a sample of the spacing is too small to be noise.
// A mesh can double faster than averaging follows.
func (p *Protocol) recordGrowth(sample float64) {
	if sample*4 < p.gossip.spacing || (sample < p.gossip.spacing && (p.IsMeshGrowing() || (p.isLargeMesh() && p.areNeighborsGrowing()))) {
		p.gossip.spacing = blendGeometrically(p.gossip.spacing, sample, 0.5)
	}
}

// blendGeometrically averages logarithms, so that growth is followed as fast as
// shrinkage, and a table under repair does not dominate the mean.
func blendGeometrically(current, sample, weight float64) float64 {
	return current * math.Exp(weight*math.Log(sample/current))
}

func (p *Protocol) buildGossip(l *Link, isRequest bool) Message {
	w := NewWriter()
	w.PutFlags(isRequest)
	p.encodeLoad(&w)
	p.encodeShare(&w)
	p.encodeEstimates(&w)
	p.handler.EncodeBudgets(&w, l)
	return Message{Kind: wire.MsgGossip, Head: w.Bytes}
}

// HandleGossip merges a neighbor's estimates, and answers if it has asked for this peer's.
func (p *Protocol) HandleGossip(l *Link, r *wire.Reader) {
	var isRequest bool
	if r.GetFlags(&isRequest); isRequest {
		p.Transport.SendOnce(&l.Link, p.buildGossip(l, false).ToTransport())
	}
	if report := decodeLoadReport(r); !r.HasFailed {
		p.mergeLoad(l, report)
	}
	p.mergeShare(l, p.decodeShareReport(l, r))
	p.mergeEstimates(l, r, p.Role == RoleRouter && l.Role == RoleRouter)
}

func (p *Protocol) encodeEstimates(w *wire.Writer) {
	w.PutFloat(p.gossip.spacing)
	p.handler.EncodeClocks(w)
}

// mergeEstimates takes in a neighbor's estimates. isExchange means that the
// neighbor does the same with this peer's, so that averaging conserves sums.
func (p *Protocol) mergeEstimates(l *Link, r *wire.Reader, isExchange bool) {
	g := &p.gossip
	if spacing := min(r.GetFloat(), 1); spacing > 0 && l.Role == RoleRouter {
		if l.RouterCount = 1 / spacing; g.spacing == 0 {
			g.spacing = spacing
		} else if isExchange || p.Role != RoleRouter {
			g.spacing = blendGeometrically(g.spacing, spacing, 0.5)
		}
	}
	p.handler.MergeClocks(l, r)
	p.handler.MergeBudgets(l, r)
}
