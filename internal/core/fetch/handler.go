package fetch

import (
	"time"
)

// Handler receives the calls to the protocols after this one. They are synchronous, and may call back.
type Handler interface {
	// ForgetTimes discards every time of f, after the clock stopped for an unknown duration.
	ForgetTimes(f *Feed)
	// RecoverFromPause discards what other peers have had time to invalidate.
	RecoverFromPause(gap time.Duration)
}
