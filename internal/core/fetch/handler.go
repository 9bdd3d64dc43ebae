package fetch

import (
	"time"
)

// Handler receives the calls to the protocols after this one. They are synchronous, and may call back.
type Handler interface {
	// RecoverFromPause discards what other peers have had time to invalidate.
	RecoverFromPause(gap time.Duration)
}
