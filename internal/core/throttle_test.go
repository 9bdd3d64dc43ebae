package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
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
		n.respond = func(descriptor *Descriptor) driver.FetchResult {
			if descriptor.Name == throttled.Name {
				return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: time.Minute}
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

func TestSourcesWithOneKeyHaveTheCapOfTheirCapKey(t *testing.T) {
	n := newTestNetwork(t, 1)
	counts := map[string]int{}
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		counts[descriptor.Name]++
		return n.buildResponse(descriptor)
	}
	for name, perMinute := range map[string]float64{"low": 3, "high": 10} {
		n.tabs[0].subscribe(newTestDescriptor(name), driver.SubscribeOptions{MaxRequestsPerMinute: perMinute, CapKey: name})
	}
	// Each cap leaves one token to the application.
	if n.run(55 * time.Second); counts["low"] != 2 || counts["high"] != 9 {
		t.Errorf("got the request counts %v, expected 2 and 9", counts)
	}
}
