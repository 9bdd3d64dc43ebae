package network

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Only a timeout shows that two peers cannot connect, and behind a symmetric NAT that is true of nearly half of all dials. A dial that
// another peer or a relay can replace therefore ends after about twice the time that this peer's successful dials have taken.

const (
	minShortDialTimeout = 1200 * time.Millisecond
	// After maxTimedOutDialCount dials in a row have failed, the next get the full timeout, in case connections have become slower.
	maxTimedOutDialCount = 4
	handshakeSampleCount = 4
)

// dialTimes is what a peer has measured of its own dials, from the answer to the open connection.
type dialTimes struct {
	// meanHandshakeTime is zero until a dial has succeeded.
	meanHandshakeTime time.Duration
	timedOutDialCount int
}

func (d *dialTimes) recordHandshake(duration time.Duration) {
	if d.timedOutDialCount = 0; d.meanHandshakeTime == 0 {
		d.meanHandshakeTime = duration
	}
	d.meanHandshakeTime += (duration - d.meanHandshakeTime) / handshakeSampleCount
}

// getDialDeadline returns when the dial l, which has just been answered, counts as failed.
func (p *Protocol) getDialDeadline(l *Link) wire.Time {
	d, timeout := &p.Links.dialTimes, p.getConnectTimeout()
	if d.meanHandshakeTime != 0 && d.timedOutDialCount < maxTimedOutDialCount && p.isLargeMesh() && p.hasAlternative(l) && !p.areNeighborsGrowing() {
		timeout = min(timeout, max(minShortDialTimeout, 2*d.meanHandshakeTime+p.Transport.GetTypicalRoundTrip()))
		p.Table.MaintainAt = min(p.Table.MaintainAt, p.Now+timeout)
	}
	return p.Now + timeout
}

// isLargeMesh reports whether the mesh has so many routers that a peer can choose among them.
// In a crowd the estimate of the routers lags far behind.
func (p *Protocol) isLargeMesh() bool {
	count := p.estimatePeerCount()
	return count >= overlay.MinRouterCount/2 || (count >= maxTinyRouterCount && max(p.EstimateTabCount(), float64(p.Join.Tracker.GetMemberCount())) >= overlay.MinRouterCount)
}

// hasAlternative reports whether another peer would serve as well as that of the dial l, or a neighbor could relay the link.
func (p *Protocol) hasAlternative(l *Link) bool {
	if c := l.Setup.candidate; c != nil {
		return p.isInLargeBucket(l.Peer) || (len(c.Path) >= 3 && p.Links.GetUsable(c.Path[len(c.Path)-2]) != nil)
	}
	return l.IsForSlot || l.Setup.firstHop != nil
}
