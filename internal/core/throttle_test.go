package core

import (
	"testing"
	"time"
)

func TestRetryAfterStopsAnotherEndpointOnlyForADeclaredProvider(t *testing.T) {
	for provider, isStopExpected := range map[string]bool{"ethereum/calls": false, "one account": true} {
		n := newTestNetwork(t, 1)
		throttled, healthy := newTestDescriptor("1"), newTestDescriptor("10")
		for index, descriptor := range []*Descriptor{throttled, healthy} {
			descriptor.Source, descriptor.Provider, descriptor.Endpoint[0] = "ethereum/calls", provider, byte(index)
			n.subscribeAll(descriptor)
		}
		n.run(20 * time.Second)
		healthyCount := 0
		n.respond = func(descriptor *Descriptor) FetchResult {
			if descriptor.Name == throttled.Name {
				return FetchResult{Outcome: OutcomeThrottled, RetryAfter: time.Minute}
			}
			healthyCount++
			return n.buildResponse(descriptor)
		}
		n.run(10 * time.Second)
		healthyCount = 0
		if n.run(20 * time.Second); (isStopExpected && healthyCount > 0) || (!isStopExpected && healthyCount < 10) {
			t.Errorf("provider %q: the healthy endpoint got %d requests in 10 periods", provider, healthyCount)
		}
	}
}
