package check

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// burstSecondCount is the length of the interval of upload_burst_kbps, and the
// shortest lifetime that counts in upload_kbps.
const burstSecondCount = 10

// uploadUnit is the unit of the upload histograms, in bit/s.
const uploadUnit = 100

// Traffic is what one tab did on the network since its previous Traffic.
type Traffic struct {
	// UploadedBytes includes all headers, acknowledgements and keepalives.
	UploadedBytes int64
	// DisplayedBytes sums the contents handed to the application.
	DisplayedBytes int64
	// LinkTime is the integral of the number of open links over time.
	LinkTime     time.Duration
	MaxLinkCount int
	// LinkAttemptCount counts the connections that the tab offered.
	LinkAttemptCount int
	// SignalingCount counts the messages to and from the signaling servers.
	SignalingCount int
	// IsSignaling means that the interval is a whole second, at whose end the tab has a connection to those servers.
	IsSignaling bool
}

type trafficMeter struct {
	uploadedBytes, maxBurstBytes int64
	// recentBytes is a ring buffer, indexed by second, that ends at lastSecond.
	recentBytes [burstSecondCount]int64
	lastSecond  int64
}

// AddTraffic adds the traffic of tab in an interval that starts at from. The
// driver calls it about once a second for a running tab, and before the tab closes.
func (s *Shard) AddTraffic(tab *Tab, from time.Duration, traffic Traffic) {
	if from.Microseconds() < s.observer.start {
		return
	}
	class := getElement(&s.totals.classes, tab.class)
	class.uploadedBytes += traffic.UploadedBytes
	class.displayedBytes += traffic.DisplayedBytes
	class.linkMilliseconds += traffic.LinkTime.Milliseconds()
	class.maxLinkCount = max(class.maxLinkCount, int64(traffic.MaxLinkCount))
	class.linkAttemptCount += int64(traffic.LinkAttemptCount)
	class.signalingCount += int64(traffic.SignalingCount)

	meter, current := &tab.traffic, (from.Microseconds()-s.observer.start)/second
	if traffic.IsSignaling {
		*getElement(&class.signalingConnections, int(current))++
	}
	for index := max(meter.lastSecond, current-burstSecondCount) + 1; index <= current; index++ {
		meter.recentBytes[index%burstSecondCount] = 0
	}
	meter.lastSecond = current
	meter.recentBytes[current%burstSecondCount] += traffic.UploadedBytes
	meter.uploadedBytes += traffic.UploadedBytes
	var burstBytes int64
	for _, bytes := range meter.recentBytes {
		burstBytes += bytes
	}
	meter.maxBurstBytes = max(meter.maxBurstBytes, burstBytes)
}

// AddQueueDelay adds the time for which one packet, sent at now, waits for the uplink of tab.
func (s *Shard) AddQueueDelay(tab *Tab, now, delay time.Duration) {
	if now.Microseconds() < s.observer.start {
		return
	}
	if class := getElement(&s.totals.classes, tab.class); delay < time.Microsecond {
		class.unqueuedPacketCount++
	} else {
		class.queueDelay.addMicroseconds(delay.Microseconds(), fineDigits)
	}
}

// AddMessages adds a peer's counters by message type, times sign. The driver calls
// it with -1 when the measurement starts, and with 1 when the tab or the run ends.
func (s *Shard) AddMessages(stats *driver.Stats, sign int64) {
	for index, bytes := range stats.SentBytesByMessage {
		totals := getElement(&s.totals.messages, index)
		totals.bytes += sign * int64(bytes)
		totals.packetCount += sign * int64(stats.SentPacketsByMessage[index])
	}
}

func (s *Shard) closeTraffic(tab *Tab, now int64) {
	lifetime := now - max(tab.openedAt, s.observer.start)
	if lifetime <= 0 {
		return
	}
	class := getElement(&s.totals.classes, tab.class)
	class.tabMilliseconds += lifetime / 1000
	class.uploadBurst.add(tab.traffic.maxBurstBytes*8/burstSecondCount/uploadUnit, 1, fineDigits)
	if lifetime >= burstSecondCount*second {
		bitRate := tab.traffic.uploadedBytes * 8000 / (lifetime / 1000)
		class.upload.add(bitRate/uploadUnit, 1, fineDigits)
		class.uploadBitRateSum += bitRate
	}
}
