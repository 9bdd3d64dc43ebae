package transport

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// All reliable packets share one window of unacknowledged bytes, which follows
// the queueing delay. What does not fit waits here and not in the driver, so
// that acknowledgements and control messages go first, a newer update replaces
// an older one, and an overloaded peer is slow without appearing to be gone.
const (
	// initialWindow fills 1 Mbit/s for 240 ms.
	initialWindow = 30_000.0
	minWindow     = 8_000.0
	maxWindow     = 400_000.0
	// targetQueueDelay is the queueing under which a full window grows; over four times that, it shrinks.
	targetQueueDelay = 25 * time.Millisecond
	windowInterval   = 160 * time.Millisecond
	// The measured throughput must deliver a window that grows within one interval and maxWindowQueueing.
	maxWindowQueueing = 240 * time.Millisecond
	// backloggedLinkWindow is about the congestion window of a lossy link.
	backloggedLinkWindow = 5_000
	// A relay's congestion shows as loss and not as delay. A link that loses over congestedLossRate of its round trips
	// is limited to lossyLinkWindow bytes. Random loss stays under that: 5% on each hop of a relayed link makes 19%.
	lossyLinkWindow   = 16_000
	congestedLossRate = 0.27
	// lossRateGain averages over several windows, because the first attempts of a burst are acknowledged before its retransmissions.
	lossRateGain = 1.0 / 256
	// delayedLinkShare is the part of the window with which a delayed link counts.
	delayedLinkShare = 1.0 / 8
	// bulkShare is the part of the window up to which fragments are sent.
	bulkShare = 0.8
	// interactiveWindowFactor lets interactive packets exceed the window.
	interactiveWindowFactor = 1.5

	// maxPacedDelay is how far packets beyond the window fill the queue of a measured uplink.
	maxPacedDelay = 60 * time.Millisecond
	// Handshakes and the page's own requests are not in the model of that queue. Over maxModelledLoad they
	// can fill the uplink, so only the bandwidth-delay product of the idle path may then be in flight.
	maxModelledLoad = 0.5
)

// HasRoom reports whether the window admits another packet.
func (t *Transport) HasRoom() bool { return t.isInFlightBelow(t.window) || t.hasPacedRoom() }

// getPacedWindow returns the limit of the bytes in flight while a measured uplink's queue is short, or zero if the measurement is missing or
// the acknowledgements contradict it. Long paths, losses and crashed neighbors fill the window although the uplink is idle.
func (t *Transport) getPacedWindow() float64 {
	if t.uplink.isContradicted {
		return 0
	}
	roundTrip := t.typicalRoundTrip * 3 / 2
	if t.uplink.load > maxModelledLoad {
		roundTrip = t.typicalBaseRoundTrip
	}
	return min(t.uplink.rate*roundTrip.Seconds(), maxWindow)
}

func (t *Transport) hasPacedRoom() bool {
	return t.uplinkFreeAt-t.now < maxPacedDelay && float64(t.inFlightBytes) < t.getPacedWindow()
}

// isInFlightBelow counts a link whose own path delays its packets with a part of the window at most, so that it cannot stop the other links.
func (t *Transport) isInFlightBelow(limitBytes float64) bool {
	countedBytes := float64(t.inFlightBytes)
	for index := 0; countedBytes >= limitBytes && index < len(t.links); index++ {
		if l := t.links[index]; l.isSlow || l.queueDelay > maxLinkQueueDelay {
			countedBytes -= max(0, float64(l.inFlightBytes)-delayedLinkShare*t.window)
		}
	}
	return countedBytes < limitBytes
}

// isBacklogged reports whether more packets would only wait in the send buffer of this one link, or be dropped on its path.
func (l *Link) isBacklogged() bool {
	return l.isSilent || (l.inFlightBytes > backloggedLinkWindow && (l.queueDelay > maxLinkQueueDelay || l.isSlow)) ||
		(l.inFlightBytes > lossyLinkWindow && l.lossRate > congestedLossRate)
}

// recordTimeout counts an attempt as lost. Waiting for the packet's acknowledgement would hide the packets that are lost most often.
func (l *Link) recordTimeout() { l.lossRate += (1 - l.lossRate) * lossRateGain }

// recordDelivery counts an acknowledged attempt, and takes back the spuriousCount timeouts that followed it.
func (l *Link) recordDelivery(spuriousCount uint8) {
	l.lossRate = max(0, l.lossRate-(l.lossRate+float32(spuriousCount)*(1-l.lossRate))*lossRateGain)
}

// sampleUnmodelledDelay takes in the part of one round trip that neither the path nor the model of the uplinks explains.
func (t *Transport) sampleUnmodelledDelay(delay time.Duration) {
	t.unmodelledDelay += (min(delay, 2*maxLinkQueueDelay) - t.unmodelledDelay) / 16
	if t.unmodelledDelay > maxLinkQueueDelay && float64(t.inFlightBytes) > t.window {
		t.uplink.isContradicted = true
	}
}

// adaptWindow takes in one acknowledgement's queueing delay. While the window
// limits the rate, it follows the lowest delay of each interval: a queue in the
// uplink delays every packet, and one link's congestion window only some.
func (t *Transport) adaptWindow(now wire.Time, packetBytes int, delay time.Duration) {
	if !t.hasQueuedMessages() && (len(t.bulk) == 0 || float64(t.inFlightBytes+packetBytes) < bulkShare*t.window) {
		return
	}
	t.intervalBytes += packetBytes
	// A change of the window shows only after a round trip.
	switch elapsed, interval := now-t.intervalStart, max(windowInterval, t.typicalBaseRoundTrip); {
	case elapsed > 2*interval:
		// The first packets of a burst found an empty queue.
		t.intervalStart, t.lowestDelay, t.intervalBytes = now, -1, 0
	case elapsed > interval:
		if t.lowestDelay >= 0 && t.lowestDelay < targetQueueDelay {
			// A link that opened behind a queue shows no delay, so growth also needs the throughput to justify it.
			deliverable := float64(t.intervalBytes) * float64(interval+maxWindowQueueing) / float64(elapsed)
			t.window = min(maxWindow, t.window*1.4, max(t.window, deliverable))
		} else if t.lowestDelay > 4*targetQueueDelay {
			// A window under the measured uplink's bandwidth-delay product builds no queue. The path has then become longer.
			idleWindow := min(t.uplink.rate*t.typicalBaseRoundTrip.Seconds(), initialWindow, t.window)
			t.window = max(minWindow, idleWindow, t.window*0.85)
		}
		t.intervalStart, t.lowestDelay, t.intervalBytes = now, max(delay, 0), 0
	default:
		t.lowestDelay = min(t.lowestDelay, max(delay, 0))
	}
}
