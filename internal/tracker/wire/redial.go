package wire

import "time"

const (
	minRedialDelay = time.Second
	maxRedialDelay = 10 * time.Second
)

// GetRedialDelay returns how long a client that still has another tracker waits before it dials a lost one again.
// failureCount counts that tracker's connections that have failed or ended since it last answered, and is at least 1.
// The delay varies by peer, so that a restarted tracker does not get all of its clients at once.
func (c Codec) GetRedialDelay(failureCount int) time.Duration {
	longest := min(minRedialDelay<<min(failureCount, 8), maxRedialDelay)
	return longest/2 + time.Duration(uint64(c.peer)%1024)*longest/2048
}
