package node

import "time"

// A sync writes at least one page, so a busy peer lets writes gather for a while and commits them as one.
// A write that follows a pause does not wait. A subscriber waits for a value, and only an acknowledgement for a held version.
const (
	valueCommitInterval = 5 * time.Millisecond
	heldCommitInterval  = 20 * time.Millisecond
)

// waitForCommitInterval returns when interval has passed since startedAt, or at Close.
func (n *Node) waitForCommitInterval(startedAt time.Time, interval time.Duration) {
	if elapsed := time.Since(startedAt); elapsed < interval {
		select {
		case <-time.After(interval - elapsed):
		case <-n.ctx.Done():
		}
	}
}
