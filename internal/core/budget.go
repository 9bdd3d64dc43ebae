package core

import (
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// budgetMemory is the time constant with which past requests are forgotten.
	budgetMemory = 90 * time.Second
	// freshPollGap is the longest gap that leaves time for delivery within FreshnessBound.
	freshPollGap   = 3700 * time.Millisecond
	defaultPollGap = 4600 * time.Millisecond
	// splitPollGap leaves room for the other side of a partition, which polls the same versions.
	splitPollGap = 5100 * time.Millisecond
	maxPollGap   = 8 * time.Second
	maxProviders = 8
	// A feed with more watchers than the mean polls at popularGapFactor times the gap.
	popularGapFactor = 0.72
	// In a large mesh one peer's share of the totals is less than an update, and so noisy.
	// The gap's relative change per request is limited in proportion to that share.
	gapStepPerUpdate = 0.2
	minGapStep       = 0.04
	// maxGapExcess bounds the gap over the latest reading. No single request lowers a reading that far.
	maxGapExcess = 1.6
)

// totals counts a provider's recent requests and updates.
type totals struct {
	updates float64
	// timedRequests counts the requests that no choice of poll gap would save.
	timedRequests float64
	// polledSeconds is the sum of the gaps of all other requests.
	polledSeconds float64
	// watchers is the sum of the watchers of all updates.
	watchers float64
}

// scaleAndAdd sets t to t*factor + other*otherFactor.
func (t *totals) scaleAndAdd(factor float64, other totals, otherFactor float64) {
	t.updates = t.updates*factor + other.updates*otherFactor
	t.timedRequests = t.timedRequests*factor + other.timedRequests*otherFactor
	t.polledSeconds = t.polledSeconds*factor + other.polledSeconds*otherFactor
	t.watchers = t.watchers*factor + other.watchers*otherFactor
}

// budget is this peer's share of one provider's totals. Gossip evens the shares
// out, so their ratios approach those of the mesh.
type budget struct {
	provider  providerKey
	updatedAt Time
	totals
	// unsent is what this peer counted as a root. It goes to the next gossip
	// partner, because it would outweigh the peer's own share in a large mesh.
	unsent totals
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
	b.scaleAndAdd(decay, totals{}, 0)
	return b
}

// chargeRequest counts one request that found updateCount versions. pollGap is zero for a timed request.
func (p *Peer) chargeRequest(f *feed, updateCount float64, pollGap time.Duration) {
	b := p.getBudget(f.provider)
	if b == nil {
		return
	}
	request := totals{updates: updateCount, polledSeconds: pollGap.Seconds() / b.getGapFactor(f), watchers: updateCount * float64(f.countWatchers())}
	if pollGap == 0 {
		request.timedRequests = 1
	}
	if len(p.table.routers) < nearCount || f.provider.isPrivate() {
		b.scaleAndAdd(1, request, 1)
	} else {
		b.unsent.scaleAndAdd(1, request, 1)
	}
}

// getGapFactor shortens the poll gap of a feed with more watchers than the
// mean: its requests cost the same as any other's, and keep more tabs fresh.
func (b *budget) getGapFactor(f *feed) float64 {
	if b.watchers > 0 && float64(f.countWatchers())*b.updates > b.watchers {
		return popularGapFactor
	}
	return 1
}

// computePollGap returns f's gap, at which polled feeds spend what timed feeds leave of the budget.
func (p *Peer) computePollGap(f *feed) time.Duration {
	b := p.getBudget(f.provider)
	if b == nil {
		return defaultPollGap
	}
	factor := b.getGapFactor(f)
	gap := float64(defaultPollGap) * factor
	if previous := float64(f.election.plan.pollGap); previous != 0 && b.polledSeconds > 0 && b.updates > 0 {
		gap = float64(time.Second) * factor * b.polledSeconds / max(p.options.Config.RequestBudget*b.updates-b.timedRequests, 0)
		step := 1 + max(minGapStep, gapStepPerUpdate*b.updates)
		gap = min(max(gap, previous/step), previous*step, gap*maxGapExcess)
	}
	if p.now < p.table.splitUntil {
		gap = max(gap, float64(splitPollGap))
	} else if p.isFrugal() {
		gap = max(gap, float64(splitPollGap)*factor)
	}
	return min(max(time.Duration(gap), freshPollGap), maxPollGap)
}

func (p *Peer) encodeBudgets(w *wire.Writer) {
	for index := range p.gossip.budgets {
		if provider := p.gossip.budgets[index].provider; !provider.isPrivate() {
			b := p.getBudget(provider)
			// The partner halves this, and so gains all of what was unsent.
			sent := b.totals
			sent.scaleAndAdd(1, b.unsent, 2)
			b.unsent = totals{}
			w.PutUint32(uint32(provider))
			w.PutFloat(sent.updates)
			w.PutFloat(sent.timedRequests)
			w.PutFloat(sent.polledSeconds)
			w.PutFloat(sent.watchers)
		}
	}
}

func (p *Peer) mergeBudgets(r *wire.Reader) {
	for len(r.Bytes) > 0 {
		provider, remote := providerKey(r.GetUint32()), totals{r.GetFloat(), r.GetFloat(), r.GetFloat(), r.GetFloat()}
		if r.HasFailed || provider.isPrivate() {
			return
		}
		if b := p.getBudget(provider); b != nil {
			b.scaleAndAdd(0.5, remote, 0.5)
		}
	}
}
