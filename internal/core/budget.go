package core

import (
	"math"
	"slices"
	"time"
)

const (
	// budgetMemory is the time constant with which past requests are forgotten.
	budgetMemory = 180 * time.Second
	// freshPollGap is the longest gap that leaves time for delivery within FreshnessBound.
	freshPollGap   = 3700 * time.Millisecond
	defaultPollGap = 4600 * time.Millisecond
	maxPollGap     = 8 * time.Second
	maxProviders   = 8
)

// budget is this peer's share of one provider's recent totals. Roots add to
// their share and gossip evens the shares out, so the ratios approach those of the mesh.
type budget struct {
	provider  providerKey
	updatedAt Time
	updates   float64
	// timedRequests counts the requests that no choice of poll gap would save.
	timedRequests float64
	// polledSeconds is the sum of the gaps of all other requests.
	polledSeconds float64
}

// getBudget returns the provider's totals, decayed to the present, or nil at the limit.
func (p *Peer) getBudget(provider providerKey) *budget {
	g := &p.gossip
	index := slices.IndexFunc(g.budgets, func(b budget) bool { return b.provider == provider })
	if index < 0 {
		if len(g.budgets) == maxProviders {
			return nil
		}
		index = len(g.budgets)
		g.budgets = append(g.budgets, budget{provider: provider, updatedAt: p.now})
	}
	b := &g.budgets[index]
	decay := math.Exp(float64(b.updatedAt-p.now) / float64(budgetMemory))
	b.updatedAt = p.now
	for _, total := range b.listTotals() {
		*total *= decay
	}
	return b
}

func (b *budget) listTotals() [3]*float64 {
	return [...]*float64{&b.updates, &b.timedRequests, &b.polledSeconds}
}

// chargeRequest counts one request that found updateCount versions. pollGap is zero for a timed request.
func (p *Peer) chargeRequest(provider providerKey, updateCount float64, pollGap time.Duration) {
	if b := p.getBudget(provider); b != nil {
		b.updates += updateCount
		b.polledSeconds += pollGap.Seconds()
		if pollGap == 0 {
			b.timedRequests++
		}
	}
}

// computePollGap returns the gap at which polled feeds spend what timed feeds leave of the budget.
func (p *Peer) computePollGap(provider providerKey) time.Duration {
	b := p.getBudget(provider)
	if b == nil || b.polledSeconds == 0 || b.updates == 0 {
		return defaultPollGap
	}
	allowed := p.options.Config.RequestBudget*b.updates - b.timedRequests
	if allowed*maxPollGap.Seconds() <= b.polledSeconds {
		return maxPollGap
	}
	return max(freshPollGap, time.Duration(b.polledSeconds/allowed*float64(time.Second)))
}

func (p *Peer) encodeBudgets(w *writer) {
	for index := range p.gossip.budgets {
		if provider := p.gossip.budgets[index].provider; !provider.isPrivate() {
			w.putUint32(uint32(provider))
			for _, total := range p.getBudget(provider).listTotals() {
				w.putFloat(*total)
			}
		}
	}
}

func (p *Peer) mergeBudgets(r *reader) {
	for len(r.bytes) > 0 {
		provider := providerKey(r.getUint32())
		remote := [...]float64{r.getFloat(), r.getFloat(), r.getFloat()}
		if r.hasFailed || provider.isPrivate() {
			return
		}
		if b := p.getBudget(provider); b != nil {
			for index, total := range b.listTotals() {
				*total = (*total + remote[index]) / 2
			}
		}
	}
}
