package network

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
