package bootstrap

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// PeerCount routers, the bootstrap peers, are expected to stay on the tracker and to send the offers that merge meshes.
	PeerCount = 24
	// TermDuration is the mean time between a router's draws.
	TermDuration = 60 * time.Second
	// MergeOfferInterval is the time between a bootstrap peer's offers.
	MergeOfferInterval = 10 * time.Second
	// One router per tabsPerHost tabs, and maxHostCount at most, stay there too while they have room for leaves.
	// They outnumber the waiting tabs, so most offers are answered at once and by a router that can keep the link.
	tabsPerHost  = 120
	maxHostCount = 1200
	// termMargin keeps a router on the tracker until its next call of Term.Review.
	termMargin = 2 * time.Second
)

func countHosts(tabCount float64) float64 { return min(tabCount/tabsPerHost, maxHostCount) }

// IsCrowded reports whether memberCount is well above the number of routers that stay on the tracker.
func IsCrowded(memberCount int, tabCount float64) bool {
	return float64(memberCount) > 2*(PeerCount+countHosts(tabCount))
}

// Term is a router's stay on the tracker. The zero value is due for a draw.
type Term struct {
	until, drawAt wire.Time
	ticket        float64
	// routerCount is the estimate at the last draw.
	routerCount float64
}

// IsDrawDue reports whether Draw must be called.
func (t *Term) IsDrawDue(now wire.Time) bool { return now >= t.drawAt }

// Draw decides on the time until end. ticket is uniform in [0, 1), and hasMoreRoom is true for about half of the routers.
func (t *Term) Draw(end wire.Time, ticket, routerCount, tabCount float64, hasMoreRoom bool) {
	t.drawAt, t.ticket, t.routerCount = end, ticket, routerCount
	if t.IsBootstrapPeer(routerCount) || (hasMoreRoom && t.mayBeHost(routerCount, tabCount)) {
		t.until = end + termMargin
	}
}

func (t *Term) mayBeHost(routerCount, tabCount float64) bool {
	return t.ticket*routerCount < 2*countHosts(tabCount)
}

// RequestDraw makes a draw due.
func (t *Term) RequestDraw() { t.drawAt = 0 }

// IsBootstrapPeer reports whether the ticket is among the PeerCount lowest of routerCount.
func (t *Term) IsBootstrapPeer(routerCount float64) bool { return t.ticket*routerCount < PeerCount }

// Situation is what a router knows when it reviews its term.
type Situation struct {
	RouterCount, TabCount float64
	// HasStoppedGrowing means that a crowd on the tracker is not one of newcomers, but of routers that drew their terms in a smaller mesh.
	HasStoppedGrowing bool
	// IsDelegate means that the router must represent a component that lacks the whole share.
	IsDelegate bool
	// HasRoom means that the router takes another leaf.
	HasRoom bool
}

// Review is called once a second. The tracker's count corrects a wrong RouterCount in both directions.
func (t *Term) Review(now wire.Time, tracker *Tracker, at Situation) {
	switch isCounted := tracker.IsConnected() && now-tracker.countedAt < 2*MergeOfferInterval; {
	case at.IsDelegate || (isCounted && tracker.memberCount <= PeerCount/2):
		t.until = max(t.until, now+termMargin)
	case tracker.memberCount > PeerCount && !t.IsBootstrapPeer(at.RouterCount) && !at.HasRoom:
		t.End()
	case at.HasStoppedGrowing && at.RouterCount > 2*t.routerCount && IsCrowded(tracker.memberCount, at.TabCount) && !t.IsBootstrapPeer(at.RouterCount) && !t.mayBeHost(at.RouterCount, at.TabCount):
		t.End()
	}
}

// IsActive reports whether the router stays on the tracker.
func (t *Term) IsActive(now wire.Time) bool { return now < t.until }

// End leaves the tracker until a draw or a review decides otherwise.
func (t *Term) End() { t.until = 0 }
