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

// exchange is what one result adds to its provider's pool, and the ledger.Answer.Transfer with which its feed was settled.
type exchange struct {
	schedule.Pool
	transfer float64
}

// poolTotals sums, over the results that this peer has added to a pool, what their feeds were debited and what the pool took of their offers.
type poolTotals struct{ debited, taken float64 }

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
func (p *Protocol) addToPool(f *Feed, added exchange, terms schedule.Terms) {
	switch usage, provider := &p.priority.usage, priority.Provider(f.Provider); {
	case p.feeds.IsFetchedLocally(f.AsFeed()):
		p.openLocalPool(f.Provider).Add(added.Pool, 1)
	case f.Root != nil:
		usage.Add(provider, priority.Offered, added.Offered)
		usage.Add(provider, priority.Overdrawn, -added.Offered)
		usage.Add(provider, priority.Demanded, added.Demanded)
	default:
		return
	}
	p.poolTotals.debited += max(-added.transfer, 0)
	p.poolTotals.taken += terms.TakenFraction * max(added.Offered, 0)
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
