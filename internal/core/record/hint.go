package record

import (
	"cmp"
	"time"
)

// GetHintDelay returns the longest time until the version that r announces, or zero. r may be nil.
// It counts from r's own times, and without any from wallClock, in Unix milliseconds.
func (r *Record) GetHintDelay(wallClock int64) time.Duration {
	if r == nil {
		return 0
	}
	return time.Duration(min(max(r.NextAt-cmp.Or(r.AsOf, r.PublishedAt, wallClock), 0), MaxContractDuration.Milliseconds())) * time.Millisecond
}
