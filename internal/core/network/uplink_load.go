package network

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// busyUplinkLoad is the GetUplinkLoad from which a peer declines work that can wait. Bursts of updates need the rest.
	busyUplinkLoad = 0.4
	// An uplink is loaded from a mean of loadedUplinkLoad over about meanLoadTickCount ticks, and until unloadedUplinkLoad.
	loadedUplinkLoad   = 0.5
	unloadedUplinkLoad = 0.4
	meanLoadTickCount  = 5
	// busyHoldTime keeps a peer under load between the bursts of a surge.
	busyHoldTime = 10 * time.Second
	// The driver sends about driverPacketBytes with each packet, and driverHandshakeBytes for each connection.
	driverPacketBytes    = 90
	driverHandshakeBytes = 2500
)

// uplinkMeter measures the rate at which the peer sends.
type uplinkMeter struct {
	// sentBytes counts from tickAt.
	sentBytes int
	tickAt    wire.Time
	// bytesPerSecond is the mean until tickAt, in which each tick has half the weight of the next.
	bytesPerSecond float64
	// peakBytesPerSecond is the highest bytesPerSecond since peakAt, which is at most busyHoldTime ago.
	peakBytesPerSecond float64
	peakAt             wire.Time
	meanLoad           float64
	isLoaded           bool
	// unloadedAt is the last tick without isLoaded.
	unloadedAt wire.Time
}

// tick runs once per tick. rate is the capacity of the uplink in bytes per second.
func (m *uplinkMeter) tick(now wire.Time, rate float64) {
	if elapsed := now - m.tickAt; elapsed > 0 {
		m.bytesPerSecond += (float64(m.sentBytes)/elapsed.Seconds() - m.bytesPerSecond) / 2
	}
	if m.bytesPerSecond >= m.peakBytesPerSecond || now-m.peakAt > busyHoldTime {
		m.peakBytesPerSecond, m.peakAt = m.bytesPerSecond, now
	}
	m.meanLoad += (m.bytesPerSecond/rate - m.meanLoad) / meanLoadTickCount
	m.isLoaded = m.meanLoad > loadedUplinkLoad || (m.isLoaded && m.meanLoad > unloadedUplinkLoad)
	if !m.isLoaded {
		m.unloadedAt = now
	}
	m.sentBytes, m.tickAt = 0, now
}

// GetUplinkLoad returns the fraction of the uplink that the peer has used in about the last two seconds.
func (p *Protocol) GetUplinkLoad() float64 {
	m := &p.uplinkMeter
	return max(m.bytesPerSecond, (m.bytesPerSecond+float64(m.sentBytes))/2) / p.Transport.GetUplinkRate()
}

// IsBusy reports whether the uplink is so full that more work would delay updates.
func (p *Protocol) IsBusy() bool { return p.GetUplinkLoad() > busyUplinkLoad || p.IsCongested() }

// IsUnderLoad reports whether the uplink is busy or has been at a recent tick, or the neighborhood is adding routers fast.
func (p *Protocol) IsUnderLoad() bool {
	isGrowing := p.IsNeighborhoodGrowing() || p.hasJustFounded() || (p.Role != RoleRouter && p.areNeighborsGrowing())
	return p.IsBusy() || p.uplinkMeter.peakBytesPerSecond > busyUplinkLoad*p.Transport.GetUplinkRate() || (isGrowing && len(p.Table.ListRouters()) > 0)
}

// HasJoinedInCrowd reports whether this peer is one of many that have just arrived together.
func (p *Protocol) HasJoinedInCrowd() bool { return p.isNewcomer() && p.isInCrowd() }
