package lease

import "time"

// GetStallTime returns how long a response may take before it has stalled, if the usual one takes usual.
func GetStallTime(usual time.Duration) time.Duration { return max(minStallTime, stallFactor*usual) }

// HasStalled reports whether a response that took elapsed has stalled. usual is zero if it is unknown.
func HasStalled(elapsed, usual time.Duration) bool {
	return usual != 0 && elapsed > GetStallTime(usual)
}
