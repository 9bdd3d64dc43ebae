package ledger

import (
	"testing"
	"time"
)

// Each ledger starts its buckets at its first request, so their boundaries differ.
func TestRepeatedMergesDoNotKeepSpendingInTheWindow(t *testing.T) {
	const start = time.Hour
	for _, offset := range []time.Duration{0, 5 * time.Second, 20 * time.Second, 30 * time.Second, 45 * time.Second} {
		var windows [3]window
		for index := range windows {
			windows[index].advance(start + time.Duration(index)*offset)
			windows[index].add(start+2*time.Minute, bucket{spending: 5 * requestCost})
		}
		end := start + 2*time.Minute + Window + 2*bucketLength + bucketLength/2
		for now := start + 2*time.Minute; now < end; now += 7 * time.Second {
			for index := range windows {
				windows[index].merge(windows[(index+1)%len(windows)], now, 0)
				windows[(index+1)%len(windows)].merge(windows[index], now, 0)
			}
			if maxCount := int((now-start)/bucketLength) + 2; windows[0].usedCount > maxCount {
				t.Fatalf("offset %v: %d buckets are used after %v, expected at most %d", offset, windows[0].usedCount, now-start, maxCount)
			}
		}
		for index := range windows {
			if balance := windows[index].getBalance(end, 0); balance != 0 {
				t.Errorf("offset %v: window %d has a balance of %d after %v, expected 0", offset, index, balance, end-start)
			}
		}
	}
}
