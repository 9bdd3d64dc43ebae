package batch

import (
	"testing"
	"time"
)

func TestOverdueVersionIsChargedOnlyIfTheGroupMayLackItsRequests(t *testing.T) {
	const now = time.Hour
	for name, test := range map[string]struct {
		share         float64
		answerAge     time.Duration
		expectedCount uint8
	}{
		"followed after a crash":     {5.0 / 6, 4 * time.Second, 0},
		"not followed after a crash": {5.0 / 6, time.Minute, 6},
		"followed in a split":        {0.5, 4 * time.Second, 4},
	} {
		item := &Item{Contract: periodicContract, State: State{hasHistory: true, answeredAt: now - test.answerAge}}
		if item.assumeEarlierRequests(&Answer{At: now, ServedAt: now, Share: test.share}); item.inherited.RequestCount != test.expectedCount {
			t.Errorf("%s: %d earlier requests were assumed, expected %d", name, item.inherited.RequestCount, test.expectedCount)
		}
	}
}
