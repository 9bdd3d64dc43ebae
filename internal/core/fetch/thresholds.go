package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/priority"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Each peer passes its counts to one router, and each router to its neighbor with the lowest id. Counts only add up, so a new route
// counts nothing twice. The router that has no lower neighbor runs the controller, and the thresholds return on the same links.

const (
	// A router without counts asks for the thresholds after refreshInterval, and so does a leaf with a membership after leafRefreshInterval.
	refreshInterval, leafRefreshInterval = 6 * time.Second, 20 * time.Second
	minReportInterval                    = 200 * time.Millisecond
	// reporterLifetime is how long a neighbor gets each change of the thresholds after its last report.
	reporterLifetime = 2*leafRefreshInterval + 5*time.Second
	// thresholdLifetime covers the refreshes on the longest route.
	thresholdLifetime = 90 * time.Second
	// maxCountedFeeds keeps the cost of an estimate from a peer's own feeds constant.
	maxCountedFeeds = 256
)

// reporter is a neighbor that sends this peer its counts.
type reporter struct {
	peer                   wire.PeerID
	limits                 priority.Limits
	tabCount               priority.TabCount
	reportedAt, answeredAt wire.Time
}

// priorityState is a peer's part in the order of priority.
type priorityState struct {
	usage priority.Usage
	// parent has had the last report, at reportedAt.
	parent     wire.PeerID
	reportedAt wire.Time
	reporters  []reporter
	controller *priority.Controller // Nil unless the peer is the router with the lowest id.
	// thresholds were computed at computedAt. applied, of appliedAt, are the last that members and reporters were made to act on.
	thresholds, applied   priority.Thresholds
	computedAt, appliedAt wire.Time
	audit                 priority.Audit
}

// EstimateRequestsPerMinute returns the rate of the whole component, or zero if it is unknown.
func (p *Protocol) EstimateRequestsPerMinute() float64 {
	return p.priority.thresholds.RequestRate * time.Minute.Seconds()
}

// EstimateTabCount returns the size of the whole component, or zero if it is unknown.
func (p *Protocol) EstimateTabCount() float64 { return float64(p.priority.thresholds.TabCount) }

// countSubtreeTabs leaves out a reporter that has missed a refresh or is no longer linked, because its subtree has taken another route.
func (p *Protocol) countSubtreeTabs() priority.TabCount {
	count := priority.TabCount(p.network.CountOwnTabs())
	for _, r := range p.priority.reporters {
		if p.Now-r.reportedAt < refreshInterval+2*driver.TickInterval && p.network.Links.GetUsable(r.peer) != nil {
			count += r.tabCount
		}
	}
	return count
}

func (p *Protocol) getThresholds(f *Feed) priority.ProviderThresholds {
	return p.priority.thresholds.Get(priority.Provider(f.Provider))
}

// findUsageParent returns the link on which the counts go, or nil. A leaf takes the router closest to itself, which spreads the leaves over the routers.
func (p *Protocol) findUsageParent() *network.Link {
	key, limit := uint64(p.ID), ^uint64(0)
	if p.network.Role == network.RoleRouter {
		key, limit = 0, uint64(p.ID)
	}
	return p.network.Table.SelectNextHop(key, limit, 0)
}

func (p *Protocol) mergeLimits() priority.Limits {
	config := &p.Options.Config
	limits := priority.Limits{RequestRate: config.MaxTotalRequestsPerMinute / time.Minute.Seconds(), OptionalBudget: config.OptionalRequestBudget}
	for _, r := range p.priority.reporters {
		limits = limits.Merge(r.limits)
	}
	return limits
}

// TickPriority passes the counts on, or turns them into thresholds.
func (p *Protocol) TickPriority() {
	s := &p.priority
	s.reporters = slices.DeleteFunc(s.reporters, func(r reporter) bool { return p.Now-r.reportedAt > reporterLifetime })
	p.forgeUsage()
	switch parent := p.findUsageParent(); {
	case parent != nil:
		s.controller = nil
		if p.isReportDue(parent) {
			p.sendUsage(parent)
		}
	case p.network.Role != network.RoleRouter:
		s.controller = nil
	case s.controller == nil || p.Now-s.computedAt > refreshInterval:
		s.controller, s.usage, s.computedAt = priority.NewController(&s.thresholds, p.Now-s.computedAt), priority.Usage{}, p.Now
	default:
		limits := p.mergeLimits()
		limits.RequestRate *= p.network.GetShare()
		computed := s.controller.Update(&s.usage, p.Now-s.computedAt, limits)
		s.usage, computed.TabCount = priority.Usage{}, s.thresholds.TabCount.Smooth(p.countSubtreeTabs(), p.Now-s.computedAt)
		p.setThresholds(computed, p.Now)
	}
	if s.computedAt != 0 && p.Now-s.computedAt > thresholdLifetime {
		p.setThresholds(priority.Thresholds{}, 0)
	}
}

// passUsageOn does not wait for the next tick with the first feeds that resume, because all others wait for them.
func (p *Protocol) passUsageOn() {
	s := &p.priority
	if parent := p.findUsageParent(); parent != nil && s.usage.Sum(priority.Resumed) > 0 && p.Now-s.reportedAt >= minReportInterval {
		p.sendUsage(parent)
	}
}

func (p *Protocol) isReportDue(parent *network.Link) bool {
	s := &p.priority
	switch {
	case !s.usage.IsEmpty():
		return true
	case p.network.Role == network.RoleRouter:
		return parent.Peer != s.parent || p.Now-s.reportedAt >= refreshInterval-driver.TickInterval/2
	}
	return (parent.Peer != s.parent || p.Now-s.reportedAt >= leafRefreshInterval) && s.thresholds.NeedsUpdates() && p.hasPublicMembership()
}

func (p *Protocol) hasPublicMembership() bool {
	for _, entry := range p.feeds.Entries {
		if own := FeedOf(entry.Feed).Membership; own != nil && !own.isFetchingLocally {
			return true
		}
	}
	return false
}

func (p *Protocol) sendUsage(parent *network.Link) {
	s, w := &p.priority, network.NewWriter()
	p.mergeLimits().Encode(&w)
	p.countSubtreeTabs().Encode(&w)
	s.usage.Encode(&w)
	s.usage, s.parent, s.reportedAt = priority.Usage{}, parent.Peer, p.Now
	p.network.Send(parent, network.Message{Kind: wire.MsgUsage, Head: w.Bytes})
}

// HandleUsage adds a neighbor's counts to this peer's, and answers with the thresholds unless it has lately.
func (p *Protocol) HandleUsage(l *network.Link, r *wire.Reader) {
	s, limits, tabCount, usage := &p.priority, priority.DecodeLimits(r), priority.DecodeTabCount(r), priority.DecodeUsage(r)
	if r.HasFailed || p.network.Role != network.RoleRouter {
		return
	}
	s.usage.Merge(&usage)
	index := slices.IndexFunc(s.reporters, func(other reporter) bool { return other.peer == l.Peer })
	if index < 0 {
		s.reporters = driver.AppendBounded(s.reporters, reporter{peer: l.Peer}, 2*p.Options.Config.MaxLinkCount)
		index = len(s.reporters) - 1
	}
	sender := &s.reporters[index]
	if sender.limits, sender.tabCount, sender.reportedAt = limits, tabCount, p.Now; p.Now-sender.answeredAt >= refreshInterval-driver.TickInterval {
		p.sendThresholds(l, sender)
	}
	p.passUsageOn()
}

func (p *Protocol) sendThresholds(l *network.Link, to *reporter) {
	if w := network.NewWriter(); p.priority.computedAt != 0 {
		to.answeredAt = p.Now
		p.encodeThresholds(&w)
		p.network.Send(l, network.Message{Kind: wire.MsgThreshold, Head: w.Bytes})
	}
}

func (p *Protocol) encodeThresholds(w *wire.Writer) {
	sent := p.getSentThresholds()
	w.PutDuration(p.Now - p.priority.computedAt)
	sent.Encode(w)
}

// HandleThreshold takes in later thresholds from the peer's parent, or from any router if the peer is no router.
func (p *Protocol) HandleThreshold(l *network.Link, r *wire.Reader) {
	s := &p.priority
	computedAt, received := p.Now-max(r.GetDuration(), 0), priority.DecodeThresholds(r)
	isTrusted := s.controller == nil && (l.Peer == s.parent || (p.network.Role != network.RoleRouter && l.Role == network.RoleRouter))
	if !r.HasFailed && isTrusted && computedAt > s.computedAt && p.Now-computedAt < thresholdLifetime {
		p.setThresholds(received, computedAt)
	}
}

// setThresholds passes a change of the pace on at once, to the reporters and to the elections in which this peer takes part.
func (p *Protocol) setThresholds(thresholds priority.Thresholds, computedAt wire.Time) {
	s := &p.priority
	if s.thresholds, s.computedAt = thresholds, computedAt; !thresholds.DiffersFrom(&s.applied) {
		return
	}
	previous := s.applied
	s.applied, s.appliedAt = thresholds, computedAt
	for _, known := range previous.Providers {
		if known.IsFailing && !thresholds.Get(known.Provider).IsFailing {
			p.ResumeFeeds(feed.ProviderKey(known.Provider), func(e *ElectionState) bool { return e.Plan.ResumeAfterFailure(p.Now) })
		}
	}
	for index := range s.reporters {
		if l := p.network.Links.GetUsable(s.reporters[index].peer); l != nil {
			p.sendThresholds(l, &s.reporters[index])
		}
	}
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); f.Election != nil {
			p.followThresholds(f)
			p.ReconcileElection(f)
		}
	}
}

// followThresholds brings the time of f's next request in line with the thresholds.
func (p *Protocol) followThresholds(f *Feed) {
	p.getPacedTime(f)
	p.retryThrottled(f)
	p.reconcileHalt(f)
}

// EncodeBudgets writes a router's part of the gossip with the neighbor on l: its report for the audit and, to a leaf, the thresholds.
func (p *Protocol) EncodeBudgets(w *wire.Writer, l *network.Link) {
	if p.network.Role != network.RoleRouter {
		return
	}
	isForLeaf := l.Role != network.RoleRouter
	p.priority.audit.SetLevels(p.findAuditedLevels())
	if p.getSentReport(isForLeaf).Encode(w); isForLeaf && p.priority.computedAt != 0 {
		p.encodeThresholds(w)
	}
}

// MergeBudgets reads what EncodeBudgets has written on the other side of l.
func (p *Protocol) MergeBudgets(l *network.Link, r *wire.Reader) {
	if len(r.Bytes) == 0 || l.Role != network.RoleRouter {
		return
	}
	if report := priority.DecodeReport(r); !r.HasFailed {
		p.priority.audit.AddReport(l.Peer, report, p.Now)
	}
	if len(r.Bytes) > 0 {
		p.HandleThreshold(l, r)
	}
}
