package core

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestNodeThatAlwaysLagsWithoutDateIsNotLive(t *testing.T) {
	const blockTime = 250 * time.Millisecond
	lag := returnAlways(10 * time.Minute)
	runTimesCases(t, map[string]timesCase{
		"a fast chain": {contract: sampledContract, interval: blockTime, fields: "p", blockTime: blockTime, getLag: lag},
		"declared":     {contract: slowContract, fields: "p", getLag: lag},
		"timing none":  {contract: blindContract, interval: 4 * time.Second, fields: "p", getLag: lag},
		"as_of":        {contract: declaredContract, fields: "pa", getLag: lag},
	}, "unsigned", "signed", "batched", "private")
}

func TestOneFastDeviceLeavesOtherTabsLive(t *testing.T) {
	const blockTime = 250 * time.Millisecond
	runTimesCases(t, map[string]timesCase{
		"a fast chain": {contract: sampledContract, interval: blockTime, fields: "p", blockTime: blockTime, firstDeviceError: time.Hour, minFinalLive: 0.9},
		"as_of":        {contract: declaredContract, fields: "pa", firstDeviceError: time.Hour, minFinalLive: 0.9},
	}, "unsigned", "signed", "batched")
}

func TestOnlyNeighborCannotReplaySignedRecordsAsLive(t *testing.T) {
	t.Parallel()
	serveSigned := func(hasAsOf bool) func(*testNetwork, time.Duration) *Descriptor {
		return func(n *testNetwork, age time.Duration) *Descriptor {
			n.respond = func(descriptor *Descriptor) FetchResult {
				result := n.buildEarlier(age, func() FetchResult { return n.buildResponse(descriptor) })
				if !hasAsOf {
					result.AsOf = 0
					result.Signature = ed25519.Sign(testProviderKey, record.AppendStatement(nil, descriptor.Name, result.Version, sha256.Sum256(result.Content), result.PublishedAt, 0, 0))
				}
				return result
			}
			return newTestDescriptor("eth")
		}
	}
	for name, test := range map[string]struct {
		serve func(*testNetwork, time.Duration) *Descriptor
		age   time.Duration
	}{
		"oracle":        {(*testNetwork).serveOracle, 30 * time.Second},
		"oracle, brief": {(*testNetwork).serveOracle, 6 * time.Second},
		"as_of":         {serveSigned(true), 30 * time.Second},
		"no as_of":      {serveSigned(false), 2 * time.Minute},
	} {
		for _, age := range []time.Duration{0, test.age} {
			t.Run(fmt.Sprint(name, "/", age), func(t *testing.T) {
				t.Parallel()
				n := newTestNetwork(t, 0)
				n.now = time.Hour
				n.grow(1)
				descriptor, relay := test.serve(n, age), n.tabs[0]
				relay.peer.options.WallClock = relay.peer.options.WallClock.Add(-age)
				watcher := n.addTab(Options{IsReceiveOnly: true})
				id := n.subscribeAll(descriptor)
				liveTime := n.measureLiveTime(watcher, id, time.Minute)
				if watcher.values[id].Record == nil || (age > 0 && liveTime > 0) || (age == 0 && liveTime < 45*time.Second) {
					t.Errorf("records that were %v old were live for %v of a minute", age, liveTime)
				}
			})
		}
	}
}
