package network

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// fallbackDelay is how long a tab is not connected before Options.HasDirectFallback applies.
const fallbackDelay = 10 * time.Second

// connectivity is what the application is told of the peer's place in the mesh. A founder that has neither a link
// nor a share is not connected: a tab whose every link fails founds a mesh again and again.
type connectivity struct {
	isConnected, isFallback bool
	lostAt                  wire.Time
}

// updateConnectivity reports a change to the application, and starts or ends the direct fallback.
func (p *Protocol) updateConnectivity() {
	c := &p.Join.connectivity
	isConnected := p.Join.JoinedAt != 0 && (p.isJoined() || slices.ContainsFunc(p.Links.All, func(l *Link) bool { return l.State == LinkReady }))
	if isConnected != c.isConnected {
		event := driver.Event{Kind: driver.EventJoined}
		if c.isConnected = isConnected; !isConnected {
			event.Kind, c.lostAt = driver.EventIsolated, p.Now
		}
		p.Host.ReportEvent(event)
	}
	if isFallback := p.Options.HasDirectFallback && !isConnected && p.Now-max(c.lostAt, p.StartedAt) > fallbackDelay; isFallback != c.isFallback {
		c.isFallback, p.Table.hasChanged = isFallback, true
		p.feeds.SetFallback(isFallback)
	}
}
