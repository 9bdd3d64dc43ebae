package transport

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The uplink is measured by a burst of padding that goes round several links. The time between
// the first and the last packet of one link, in its receiver's clock, is the time for the bytes between them.
// Round trips of ordinary packets cannot replace that: a link that always queues never shows its true base.
const (
	// AssumedUplinkRate, in bytes per second, holds until the uplink has been measured.
	AssumedUplinkRate = 125_000.0
	minUplinkRate     = 16_000.0
	// maxUplinkRate is about what a burst can tell from jitter.
	maxUplinkRate = 1_250_000.0

	minBurstLinkCount = 3
	maxBurstLinkCount = 6
	// burstRoundCount packets fit SCTP's initial window.
	burstRoundCount = 3
	// burstRetryInterval follows a burst that gave too few samples, and uplinkRateLifetime any other.
	burstRetryInterval = 15 * time.Second
	uplinkRateLifetime = 10 * time.Minute

	// throughputInterval is so long that the burst of a shaper's token bucket does not pass for maxUplinkRate.
	throughputInterval = 500 * time.Millisecond
)

// uplink is the state of the measurement. Its zero value gives AssumedUplinkRate.
type uplink struct {
	rate    float64
	burstAt wire.Time
	// isContradicted means that packets paced at rate have built a long queue. Any further attempt would build another.
	isContradicted bool
	// spanBytes separates the first and the last packet of each link in the last burst, which gave dispersions.
	spanBytes   int
	dispersions []time.Duration
	// lastUpdates are paced by rate.
	lastUpdates []queuedMessage
	// deliveredBytes were both sent and acknowledged since deliveredSince.
	deliveredBytes int
	deliveredSince wire.Time
	// peakThroughput is the highest rate of such an interval if that exceeds maxUplinkRate, and otherwise zero.
	peakThroughput float64
	// load is the fraction of the time in which the modelled queue was not empty, up to loadAt. busyTime counts from then.
	load     float64
	loadAt   wire.Time
	busyTime time.Duration
}

// updateLoad gives each call half the weight of the next.
func (u *uplink) updateLoad(now wire.Time) {
	u.load += (min(float64(u.busyTime)/float64(max(now-u.loadAt, idleInterval)), 1) - u.load) / 2
	u.loadAt, u.busyTime = now, 0
}

// burstSample is one link's part in the last burst.
type burstSample struct {
	sequences [2]uint16
	stamps    [2]uint32
	isOpen    [2]bool
}

// GetUplinkRate returns the estimated capacity of the uplink in bytes per second.
func (t *Transport) GetUplinkRate() float64 {
	if t.uplink.rate == 0 {
		return AssumedUplinkRate
	}
	return t.uplink.rate
}

// HasFastUplink reports whether the uplink has delivered more than a burst can measure. GetUplinkRate is then only a lower bound.
func (t *Transport) HasFastUplink() bool { return t.uplink.peakThroughput > 0 }

// sampleThroughput takes in an acknowledged packet. A peer with thousands of feeds is never idle enough for a burst, and needs none.
func (t *Transport) sampleThroughput(packet *unacknowledged) {
	u := &t.uplink
	if elapsed := t.now - u.deliveredSince; elapsed >= throughputInterval {
		if throughput := float64(u.deliveredBytes) / elapsed.Seconds(); throughput > maxUplinkRate {
			u.rate, u.peakThroughput = maxUplinkRate, max(u.peakThroughput, throughput)
		}
		u.deliveredBytes, u.deliveredSince = 0, t.now
	}
	if packet.firstSentAt >= u.deliveredSince {
		u.deliveredBytes += packet.getFirstAttemptBytes()
	}
}

// EstimateSendDelay returns how long an update that is sent now would wait for the uplink.
func (t *Transport) EstimateSendDelay() time.Duration {
	queuedBytes := 0
	for index := range t.queues[classUpdate] {
		queuedBytes += t.queues[classUpdate][index].getWireBytes()
	}
	return max(t.uplinkFreeAt-t.now, 0) + time.Duration(float64(queuedBytes)/t.GetUplinkRate()*float64(time.Second))
}

// MeasureUplink sends one burst, unless the last is recent, the uplink has a long queue or too few links are idle.
func (t *Transport) MeasureUplink() {
	u, interval := &t.uplink, uplinkRateLifetime
	if len(u.dispersions) < minBurstLinkCount {
		interval = burstRetryInterval
	}
	if (u.burstAt != 0 && t.now-u.burstAt < interval) || t.uplinkFreeAt-t.now > maxPacedDelay {
		return
	}
	links := slices.DeleteFunc(slices.Clone(t.links), func(l *Link) bool {
		return l.state != stateReady || l.envelopeBytes != 0 || l.isSilent || l.isSlow || l.inFlightBytes > 0
	})
	if links = links[:min(len(links), maxBurstLinkCount)]; len(links) < minBurstLinkCount {
		return
	}
	padding := Message{Type: wire.MsgPing, Body: make([]byte, MaxBodyBytes)}
	u.burstAt, u.dispersions = t.now, u.dispersions[:0]
	u.spanBytes = (burstRoundCount - 1) * len(links) * (padding.Size() + headerBytes + packetOverheadBytes)
	for round := range burstRoundCount {
		for _, l := range links {
			l.burst.sequences[min(round, 1)], l.burst.isOpen = t.SendNow(l, padding), [2]bool{true, true}
			// The uplink may be much slower than assumed, and a retransmission gives no sample.
			t.unacknowledged[len(t.unacknowledged)-1].retryAt += maxUplinkDelay
		}
	}
}

// sampleBurst takes in when l's receiver got the first attempt of a packet.
func (t *Transport) sampleBurst(l *Link, sequence uint16, stamp uint32) {
	b, u := &l.burst, &t.uplink
	index := slices.Index(b.sequences[:], sequence)
	if index < 0 || !b.isOpen[index] || t.now-u.burstAt > packetLifetime {
		return
	}
	if b.stamps[index], b.isOpen[index] = stamp, false; b.isOpen[1-index] {
		return
	}
	u.dispersions = append(u.dispersions, time.Duration(int32(b.stamps[1]-b.stamps[0]))*time.Millisecond)
	if count := len(u.dispersions); count >= minBurstLinkCount {
		slices.Sort(u.dispersions)
		median := max(u.dispersions[(count-1)/2]+u.dispersions[count/2], time.Millisecond) / 2
		u.rate = min(max(float64(u.spanBytes)/median.Seconds(), minUplinkRate), maxUplinkRate)
		if u.isContradicted = false; u.rate < maxUplinkRate {
			u.peakThroughput = 0
		}
		t.window = min(max(initialWindow*u.rate/AssumedUplinkRate, minWindow), maxWindow)
	}
}
