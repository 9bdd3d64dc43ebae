//go:build !wasm

package fetch

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/priority"
)

// This file is the part of Faults.IsOverspending that concerns the order of priority.

// forgedCount outweighs the honest counts of a large mesh.
const forgedCount = 1e4

// getSentThresholds returns the thresholds that this peer passes on. An overspending peer gives every feed a second fetcher, for which no feed pays.
func (p *Protocol) getSentThresholds() priority.Thresholds {
	if !p.Faults.IsOverspending {
		return p.priority.thresholds
	}
	forged := priority.Thresholds{Providers: slices.Clone(p.priority.thresholds.Providers)}
	for index, honest := range forged.Providers {
		forged.Providers[index] = priority.ProviderThresholds{Provider: honest.Provider, Offered: forgedCount, Demanded: 1}
	}
	return forged
}

// getSentReport returns this router's report for the audit. An overspending one reports many updates at one request each.
func (p *Protocol) getSentReport(isForLeaf bool) priority.Report {
	if p.Faults.IsOverspending {
		return priority.Report{RequestCount: forgedCount, UpdateCount: forgedCount, Cost: 1, MinLevel: 1, TopLevel: 1, FeedCount: forgedCount}
	}
	return p.priority.audit.BuildReport(isForLeaf, p.Now)
}

// forgeUsage makes an overspending peer count updates and savings that have cost no request.
func (p *Protocol) forgeUsage() {
	if !p.Faults.IsOverspending {
		return
	}
	for _, known := range p.priority.thresholds.Providers {
		for _, counter := range [...]priority.Counter{priority.UnbatchedUpdates, priority.Offered} {
			p.priority.usage.Add(known.Provider, counter, forgedCount)
		}
	}
}

// ForgeThresholds replaces the peer's thresholds for a few seconds, as a parent that lies would.
func (p *Protocol) ForgeThresholds(forged priority.Thresholds) {
	p.priority.controller = nil
	p.setThresholds(forged, p.Now+refreshInterval)
}
