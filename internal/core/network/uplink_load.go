package network

import "github.com/fetchmesh/fetchmesh/internal/core/wire"

const (
	// busyUplinkLoad is the GetUplinkLoad from which a peer declines work that can wait. Bursts of updates need the rest.
	busyUplinkLoad = 0.4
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
}

func (m *uplinkMeter) tick(now wire.Time) {
	if elapsed := now - m.tickAt; elapsed > 0 {
		m.bytesPerSecond += (float64(m.sentBytes)/elapsed.Seconds() - m.bytesPerSecond) / 2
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
