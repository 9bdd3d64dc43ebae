package network

import "github.com/fetchmesh/fetchmesh/internal/core/wire"

// StartPromotion makes a leaf build its table, as an invitation does.
func (p *Protocol) StartPromotion() { p.startPromotion(p.SelectNextHop(uint64(p.ID), 0)) }

// AcceptsLeaf exposes acceptsLeaf.
func (p *Protocol) AcceptsLeaf(isUrgent bool) bool { return p.acceptsLeaf(isUrgent) }

// ReportGrowth makes IsMeshGrowing hold for LongPause, and tells the neighbors.
func (p *Protocol) ReportGrowth() {
	p.Table.growingUntil, p.Roles.hasReportedGrowth = p.Now+LongPause, true
	for _, r := range p.Table.ListRouters() {
		p.SendHello(r.Link)
	}
}

// AddSentBytes counts byteCount more bytes toward the load of the uplink.
func (p *Protocol) AddSentBytes(byteCount int) { p.uplinkMeter.sentBytes += byteCount }

// StartCrowdPromotion is StartPromotion after the draw of a crowd.
func (p *Protocol) StartCrowdPromotion() {
	p.StartPromotion()
	p.Roles.isCrowdPromotion = true
}

// RecordAdmission exposes recordAdmission.
func (p *Protocol) RecordAdmission() { p.recordAdmission() }

// AddLostRouters counts silentCount neighboring routers as silent, and closedCount as closed.
func (p *Protocol) AddLostRouters(silentCount, closedCount float64) {
	p.Table.lostRouterCount += silentCount + closedCount
	p.Roles.closeCount += closedCount
}

// ResolveGlare exposes resolveGlare.
func (p *Protocol) ResolveGlare(l *Link) bool { return p.resolveGlare(l.Peer) }

// RecordSpacing passes a lookup's sample of factor times the estimated number of routers to recordGrowth.
func (p *Protocol) RecordSpacing(factor float64) { p.recordGrowth(p.gossip.spacing / factor) }

// AnswerWithoutRecipient gives l the state of an answered offer.
func (p *Protocol) AnswerWithoutRecipient(l *Link) {
	l.Setup.signal = p.NewRouted(wire.MsgAnswer, 0, nil).AddressTo(wire.Address{Peer: l.Peer, Gateway: l.Peer})
	p.sendDescription(l, []byte{1})
}
