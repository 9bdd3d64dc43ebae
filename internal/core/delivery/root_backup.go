package delivery

import "github.com/fetchmesh/fetchmesh/internal/core/transport"

// Under churn some routers lack the link to a closer one, and act as a feed's root although no fetcher sends to them. Their subtrees
// would each find that out by an overdue update. So a root subscribes at the next closest router, which probably
// has the missing link, until a fetcher has sent to it, and again when an update is overdue.

// reviewRootBackup takes that backup. In a small mesh all routers near a feed are linked.
func (p *Protocol) reviewRootBackup(f *Feed) {
	if f.Root == nil || f.Backup != nil || (p.Now < f.HoldingUntil && !p.isOverdueRoot(f)) || f.SumWeights() == 0 ||
		p.network.EstimateTabCount() < minHedgedTabCount || p.network.IsCongested() {
		return
	}
	if backup := p.selectBackup(f); backup != nil && p.network.Transport.TakeRepairTokens(1, transport.UrgencyLow) {
		p.SetBackup(f, backup, p.Now+BackupInterval)
		p.feeds.Schedule(f.AsFeed())
	}
}
