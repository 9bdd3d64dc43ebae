package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/priority"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// minIntervalSamples intervals of a feed must have been seen before its savings count.
const minIntervalSamples = 3

// localPool is the pool of the feeds of one provider that this peer fetches for itself.
type localPool struct {
	schedule.Pool
	updatedAt wire.Time
}

func (p *Protocol) getRequestBudget() float64 {
	return min(p.Options.Config.RequestBudget, ledger.MaxBudget)
}

// openLocalPool returns the provider's local pool, decayed to the present.
func (p *Protocol) openLocalPool(provider feed.ProviderKey) *localPool {
	if p.localPools == nil {
		p.localPools = map[feed.ProviderKey]*localPool{}
	}
	pool := p.localPools[provider]
	if pool == nil {
		pool = &localPool{}
		p.localPools[provider] = pool
	}
	pool.Decay(p.Now - pool.updatedAt)
	pool.updatedAt = p.Now
	return pool
}

// addToPool counts what a result of f offers to the provider's other feeds, or demands.
// Only the root does, because two fetchers that find one version would each count both requests.
func (p *Protocol) addToPool(f *Feed, pooled schedule.Pool) {
	if p.feeds.IsFetchedLocally(f.AsFeed()) {
		p.openLocalPool(f.Provider).Add(pooled, 1)
		return
	}
	if f.Root == nil {
		return
	}
	usage, provider := &p.priority.usage, priority.Provider(f.Provider)
	// A root that has missed results takes their versions for ones that cost no request.
	usage.Add(provider, priority.Offered, min(pooled.Offered, p.getRequestBudget()-1))
	usage.Add(provider, priority.Overdrawn, -pooled.Offered)
	usage.Add(provider, priority.Demanded, pooled.Demanded)
}

// getTerms returns what f may exchange with its provider's other feeds. Other peers'
// sums cannot grant it more than the feeds that this peer watches itself are seen to save.
func (p *Protocol) getTerms(f *Feed) schedule.Terms {
	// A part of the feeds gives a lower bound.
	savingRate, freshGap := 0.0, p.getFreshGap(f)
	for _, entry := range p.feeds.Entries[:min(len(p.feeds.Entries), maxCountedFeeds)] {
		if other, seen := FeedOf(entry.Feed), &FeedOf(entry.Feed).publications; other != f && other.IsWatched && other.Provider == f.Provider && seen.sampleCount >= minIntervalSamples {
			savingRate += schedule.EstimateSavingRate(&other.Descriptor.Contract, max(seen.meanInterval, (p.Now-seen.lastAt)/4), freshGap, p.getRequestBudget())
		}
	}
	if p.feeds.IsFetchedLocally(f.AsFeed()) {
		return p.openLocalPool(f.Provider).GetTerms(savingRate)
	}
	sums := p.getThresholds(f)
	return schedule.Pool{Offered: sums.Offered, Demanded: sums.Demanded, Optional: sums.Optional}.GetTerms(savingRate)
}
