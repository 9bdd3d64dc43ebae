package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestRetryAfterStopsAnotherEndpointOnlyForADeclaredProvider(t *testing.T) {
	for provider, isStopExpected := range map[string]bool{"ethereum/calls": false, "one account": true} {
		n := coretest.NewNetwork(t, 1)
		throttled, healthy := coretest.NewDescriptor("1"), coretest.NewDescriptor("10")
		for index, descriptor := range []*core.Descriptor{throttled, healthy} {
			descriptor.Source, descriptor.Provider, descriptor.Endpoint[0] = "ethereum/calls", provider, byte(index)
			n.SubscribeAll(descriptor)
		}
		n.Run(20 * time.Second)
		healthyCount := 0
		n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
			if descriptor.Name == throttled.Name {
				return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: time.Minute}
			}
			healthyCount++
			return n.BuildResponse(descriptor)
		}
		n.Run(10 * time.Second)
		healthyCount = 0
		if n.Run(20 * time.Second); (isStopExpected && healthyCount > 0) || (!isStopExpected && healthyCount < 10) {
			t.Errorf("provider %q: the healthy endpoint got %d requests in 10 periods", provider, healthyCount)
		}
	}
}

func TestSourcesWithOneKeyHaveTheCapOfTheirCapKey(t *testing.T) {
	n := coretest.NewNetwork(t, 1)
	counts := map[string]int{}
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		counts[descriptor.Name]++
		return n.BuildResponse(descriptor)
	}
	for name, perMinute := range map[string]float64{"low": 3, "high": 10} {
		n.Tabs[0].Subscribe(coretest.NewDescriptor(name), driver.SubscribeOptions{MaxRequestsPerMinute: perMinute, CapKey: name})
	}
	// Each cap leaves one token to the application.
	if n.Run(55 * time.Second); counts["low"] != 2 || counts["high"] != 9 {
		t.Errorf("got the request counts %v, expected 2 and 9", counts)
	}
}
