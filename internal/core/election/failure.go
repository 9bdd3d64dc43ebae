package election

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// A device that the provider has served before is better evidence than one whose key may never have worked.
	provenWeight, unprovenWeight = 2, 1
	// feedFailureWeight takes two devices, or three if the provider has served none of them.
	feedFailureWeight = 3
	maxFailureCount   = 4
	// After two devices have failed the next tries within firstProbeDelay, and after three within secondProbeDelay.
	firstProbeDelay, secondProbeDelay = 6 * time.Second, time.Minute
	// maxUnprobedDelay is too short for that to pay, because a probe that fails starts it again.
	maxUnprobedDelay = 30 * time.Second
)

// Failure is one failed request.
type Failure struct {
	// Device is the same for the tabs of one browser.
	Device uint32
	// Kind separates failures with different causes, such as throttling and a rejected key.
	Kind uint8
	// IsProven means that the device has had a successful response from the provider.
	IsProven bool
	// IsProviderWide means that the device has just seen another feed of the provider fail, which took other devices.
	IsProviderWide bool
	// MayLackSigners means that the provider may have answered correctly, with signers that the device does not know.
	MayLackSigners bool
	// IsUnauthorized means that the provider has rejected the device's credentials. Any number of those says nothing about other devices.
	IsUnauthorized bool
}

// FailureLog holds the last failure of each device since the feed's last successful request.
// A failure belongs to its fetcher until another device has it too. The zero value is empty.
type FailureLog struct {
	failures [maxFailureCount]Failure
	count    int
	// isLastUnauthorized means that the last failure had IsUnauthorized. Those are not listed.
	isLastUnauthorized bool
}

// Add records failure, and reports whether it is the feed's.
func (l *FailureLog) Add(failure Failure) (isFeedFailure bool) {
	if l.isLastUnauthorized = failure.IsUnauthorized; failure.IsUnauthorized {
		return false
	}
	// Each tab knows only its own successes, so one tab's failure must not replace another's proof.
	failure.IsProven = failure.IsProven || slices.ContainsFunc(l.failures[:l.count], func(other Failure) bool { return other.Device == failure.Device && other.IsProven })
	kept := slices.DeleteFunc(l.failures[:l.count], func(other Failure) bool { return other.Device == failure.Device })
	kept = slices.Delete(kept, 0, max(0, len(kept)-maxFailureCount+1))
	kept = append(kept, failure)
	l.count = len(kept)
	weight := 0
	for _, other := range kept {
		switch {
		case other.Kind != failure.Kind:
		case other.IsProven:
			weight += provenWeight
		default:
			weight += unprovenWeight
		}
	}
	return failure.IsProviderWide || weight >= feedFailureWeight || l.count == maxFailureCount
}

// CountDevices returns the number of devices that have failed since the feed's last successful request, up to maxFailureCount.
func (l *FailureLog) CountDevices() int { return l.count }

// IsLastUnauthorized reports whether the provider rejected the credentials of the feed's last request.
func (l *FailureLog) IsLastUnauthorized() bool { return l.isLastUnauthorized }

// LimitRetryAfter returns how much of one device's Retry-After applies to all. A provider that limits each
// address serves the other devices, so only maxFailureCount of them show that it limits the whole account.
func (l *FailureLog) LimitRetryAfter(retryAfter time.Duration) time.Duration {
	// The devices with another kind of failure than the last have not been told to wait.
	count := 0
	for _, failure := range l.failures[:l.count] {
		if failure.Kind == l.failures[l.count-1].Kind {
			count++
		}
	}
	switch {
	case count == maxFailureCount || (count > 1 && retryAfter <= maxUnprobedDelay):
		return retryAfter
	case count == maxFailureCount-1:
		return min(retryAfter, secondProbeDelay)
	}
	return min(retryAfter, firstProbeDelay)
}

// Encode writes f.
func (f Failure) Encode(w *wire.Writer) {
	w.PutUint32(f.Device)
	w.PutByte(f.Kind)
	w.PutFlags(f.IsProven, f.IsProviderWide, f.MayLackSigners, f.IsUnauthorized)
}

// DecodeFailure reads what Failure.Encode wrote.
func DecodeFailure(r *wire.Reader) Failure {
	failure := Failure{Device: r.GetUint32(), Kind: r.GetByte()}
	r.GetFlags(&failure.IsProven, &failure.IsProviderWide, &failure.MayLackSigners, &failure.IsUnauthorized)
	return failure
}

// Encode writes l.
func (l *FailureLog) Encode(w *wire.Writer) {
	header := byte(l.count) << 1
	if l.isLastUnauthorized {
		header++
	}
	w.PutByte(header)
	for _, failure := range l.failures[:l.count] {
		failure.Encode(w)
	}
}

// Decode reads what Encode wrote.
func (l *FailureLog) Decode(r *wire.Reader) {
	header := r.GetCount(maxFailureCount<<1 + 1)
	*l = FailureLog{count: header >> 1, isLastUnauthorized: header&1 != 0}
	for index := range l.count {
		l.failures[index] = DecodeFailure(r)
	}
}
