package fetch

import (
	"cmp"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxBudgetCount bounds memory. A feed whose provider has no budget here keeps to its own ledger.
	maxBudgetCount = 1024
	// budgetsPerMessage providers are gossiped at a time, in rotation.
	budgetsPerMessage = 8
	// minGossipedRequests is the size below which a pool is forgotten.
	minGossipedRequests = 1e-6
	// minIntervalSamples intervals of a feed must have been seen before its savings count.
	minIntervalSamples = 3
)

// Budget is this peer's part of one provider's pool. Routers pass half of theirs to a neighbor in each
// round of gossip, so the ratio in every part approaches that of the mesh. Other peers copy a router's.
type Budget struct {
	provider  feed.ProviderKey
	updatedAt wire.Time
	Pool      schedule.Pool
	// unsent is from this peer's own requests. All of it goes to the next
	// gossip partner, because it would outweigh the peer's part in a large mesh.
	unsent schedule.Pool
}

func (p *Protocol) getRequestBudget() float64 {
	return min(p.Options.Config.RequestBudget, ledger.MaxBudget)
}

// GetBudget returns the provider's budget, decayed to the present. At the limit it replaces the smallest one.
func (p *Protocol) GetBudget(provider feed.ProviderKey) *Budget {
	index := slices.IndexFunc(p.budgets, func(b Budget) bool { return b.provider == provider })
	if index < 0 {
		if len(p.budgets) == maxBudgetCount {
			smallest := slices.MinFunc(p.budgets, func(a, b Budget) int { return cmp.Compare(a.Pool.GetSize(), b.Pool.GetSize()) })
			p.budgets = slices.DeleteFunc(p.budgets, func(b Budget) bool { return b.provider == smallest.provider })
		}
		index = len(p.budgets)
		p.budgets = append(p.budgets, Budget{provider: provider, updatedAt: p.Now})
	}
	b := &p.budgets[index]
	b.Pool.Decay(p.Now - b.updatedAt)
	b.updatedAt = p.Now
	return b
}

// addToPool counts what one of this peer's own requests offers to the provider's other feeds, or demands.
func (p *Protocol) addToPool(f *Feed, pooled schedule.Pool) {
	if b := p.GetBudget(f.Provider); p.feeds.IsFetchedLocally(f.AsFeed()) || (p.network.Role == network.RoleRouter && len(p.network.Table.ListRouters()) < overlay.NearCount) {
		b.Pool.Add(pooled, 1)
	} else {
		b.unsent.Add(pooled, 1)
	}
}

// getTerms returns what f may exchange with its provider's other feeds. Gossip
// cannot grant it more than the feeds that this peer watches itself are seen to save.
func (p *Protocol) getTerms(f *Feed) schedule.Terms {
	// A part of the feeds gives a lower bound, and keeps the cost of a request constant.
	const maxCountedFeeds = 256
	savingRate, freshGap := 0.0, p.getFreshGap(f)
	for _, entry := range p.feeds.Entries[:min(len(p.feeds.Entries), maxCountedFeeds)] {
		if other, seen := FeedOf(entry.Feed), &FeedOf(entry.Feed).publications; other != f && other.IsWatched && other.Provider == f.Provider && seen.sampleCount >= minIntervalSamples {
			savingRate += schedule.EstimateSavingRate(&other.Descriptor.Contract, max(seen.meanInterval, (p.Now-seen.lastAt)/4), freshGap, p.getRequestBudget())
		}
	}
	return p.GetBudget(f.Provider).Pool.GetTerms(savingRate)
}

// EncodeBudgets writes the next budgets in rotation for the neighbor on l.
func (p *Protocol) EncodeBudgets(w *wire.Writer, l *network.Link) {
	if p.network.Role != network.RoleRouter && l.Role != network.RoleRouter {
		return
	}
	w.PutFlags(l.Role != network.RoleRouter)
	for range min(len(p.budgets), budgetsPerMessage) {
		p.budgetIndex = (p.budgetIndex + 1) % len(p.budgets)
		b := p.GetBudget(p.budgets[p.budgetIndex].provider)
		if b.provider.IsPrivate() {
			continue
		}
		sent := b.Pool
		if l.Role == network.RoleRouter {
			if sent, b.unsent = b.unsent, (schedule.Pool{}); p.network.Role == network.RoleRouter {
				b.Pool.Add(b.Pool, -0.5)
				sent.Add(b.Pool, 1)
			}
		}
		if sent.GetSize() >= minGossipedRequests {
			w.PutUint32(uint32(b.provider))
			sent.Encode(w)
		}
	}
}

// MergeBudgets adds the parts of the providers' pools that a neighbor has sent.
func (p *Protocol) MergeBudgets(r *wire.Reader) {
	if len(r.Bytes) == 0 {
		return
	}
	var isCopy bool
	r.GetFlags(&isCopy)
	for count := 0; len(r.Bytes) > 0 && count < budgetsPerMessage; count++ {
		provider, received := feed.ProviderKey(r.GetUint32()), schedule.DecodePool(r)
		switch {
		case r.HasFailed || provider.IsPrivate():
			return
		case isCopy == (p.network.Role == network.RoleRouter):
			// The neighbor has not heard of this peer's change of role.
		case isCopy:
			p.GetBudget(provider).Pool = received
		default:
			p.GetBudget(provider).Pool.Add(received, 1)
		}
	}
}

// HasUnsentBudget reports whether this peer has made requests for a public provider that no neighbor has heard of.
func (p *Protocol) HasUnsentBudget() bool {
	return slices.ContainsFunc(p.budgets, func(b Budget) bool { return b.unsent.GetSize() > 0 && !b.provider.IsPrivate() })
}
