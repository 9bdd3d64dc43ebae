package linkmodel

import "time"

// KeepaliveBytesPerSecond is what each side of an open link sends, idle or not.
const KeepaliveBytesPerSecond = 175.0 / 2

// MaxQueueDelay bounds the uplink queue: a packet that would wait longer is dropped.
const MaxQueueDelay = time.Minute

// minCapacityFraction is the share of the capacity that keepalives never take.
const minCapacityFraction = 0.1

// Uplink is the first-in, first-out queue of everything that one tab sends.
// Keepalives are a constant flow that lowers its capacity.
type Uplink struct {
	busyUntil          time.Duration
	nanosecondsPerByte float64
	// bytes counts what has been queued and not yet collected.
	bytes          float64
	bytesPerSecond float64
	linkCount      int
	// linkTime is the integral of linkCount from the last Collect to accruedUntil.
	linkTime, accruedUntil time.Duration
}

// NewUplink returns an idle uplink with no links.
func NewUplink(now time.Duration, kbps float64) Uplink {
	u := Uplink{bytesPerSecond: kbps * 1000 / 8}
	u.AddLinks(now, 0)
	return u
}

// GetQueueDelay returns how long a packet queued at now waits before its transmission starts.
func (u *Uplink) GetQueueDelay(now time.Duration) time.Duration { return max(u.busyUntil-now, 0) }

// Enqueue queues wireBytes and returns when their last bit leaves.
func (u *Uplink) Enqueue(now time.Duration, wireBytes int) time.Duration {
	u.bytes += float64(wireBytes)
	u.busyUntil = max(u.busyUntil, now) + time.Duration(float64(wireBytes)*u.nanosecondsPerByte)
	return u.busyUntil
}

// AddLinks changes the number of open links by delta and returns the new number.
func (u *Uplink) AddLinks(now time.Duration, delta int) int {
	u.linkTime += time.Duration(u.linkCount) * (now - u.accruedUntil)
	u.accruedUntil, u.linkCount = now, u.linkCount+delta
	capacity := max(u.bytesPerSecond-float64(u.linkCount)*KeepaliveBytesPerSecond, u.bytesPerSecond*minCapacityFraction)
	u.nanosecondsPerByte = float64(time.Second) / capacity
	return u.linkCount
}

// Collect returns the bytes transmitted, keepalives included, and the integral of
// the number of links, both since the previous call.
func (u *Uplink) Collect(now time.Duration) (wireBytes int64, linkTime time.Duration) {
	u.AddLinks(now, 0)
	linkTime, u.linkTime = u.linkTime, 0
	u.bytes += linkTime.Seconds() * KeepaliveBytesPerSecond
	wireBytes = int64(max(u.bytes-float64(u.GetQueueDelay(now))/u.nanosecondsPerByte, 0))
	u.bytes -= float64(wireBytes)
	return wireBytes, linkTime
}
