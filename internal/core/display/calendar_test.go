package display_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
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

func TestHealthyChainWithoutDateIsLiveOnDevicesThatAre10MinutesFast(t *testing.T) {
	t.Parallel()
	const blockTime = 250 * time.Millisecond
	timesCase{contract: sampledContract, interval: blockTime, fields: "p", blockTime: blockTime, deviceError: 10 * time.Minute, minFinalLive: 0.99}.run(t, "unsigned")
}

func TestOneFastDeviceAmongCorrectOnesIsLive(t *testing.T) {
	const blockTime = 250 * time.Millisecond
	runTimesCases(t, map[string]timesCase{
		"a fast chain": {contract: sampledContract, interval: blockTime, fields: "p", blockTime: blockTime, firstDeviceError: time.Hour, minFinalLive: 0.99},
		"as_of":        {contract: declaredContract, fields: "pa", firstDeviceError: time.Hour, minFinalLive: 0.99},
		"declared":     {contract: declaredContract, fields: "p", firstDeviceError: time.Hour, minFinalLive: 0.9},
	}, "unsigned", "signed", "batched", "private")
}

// replayServer makes the provider answer with the records of age ago, and returns the feed's descriptor.
type replayServer func(n *coretest.Network, age time.Duration) *core.Descriptor

func buildSignedServer(hasAsOf bool) replayServer {
	return func(n *coretest.Network, age time.Duration) *core.Descriptor {
		n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
			result := buildEarlier(n, age, func() driver.FetchResult { return n.BuildResponse(descriptor) })
			if !hasAsOf {
				result.AsOf = 0
				result.Signature = ed25519.Sign(coretest.ProviderKey, record.AppendStatement(nil, descriptor.Source, descriptor.Name, result.Version, sha256.Sum256(result.Content), result.PublishedAt, 0, 0))
			}
			return result
		}
		return coretest.NewDescriptor("eth")
	}
}

// checkReplay requires that a tab whose only neighbor sends the records of age ago is live only if age is zero.
func checkReplay(t *testing.T, serve replayServer, age time.Duration) {
	n := coretest.NewNetwork(t, 0)
	n.Now = time.Hour
	n.Grow(1)
	descriptor, relay := serve(n, age), n.Tabs[0]
	relay.Peer.Env.Options.WallClock = relay.Peer.Env.Options.WallClock.Add(-age)
	relay.SetReferenceError(-age)
	watcher := n.AddTab(driver.Options{IsReceiveOnly: true})
	id := n.SubscribeAll(descriptor)
	liveTime := n.MeasureLiveTime(watcher, id, time.Minute)
	if watcher.Values[id].Record == nil || (age > 0 && liveTime > 0) || (age == 0 && liveTime < 45*time.Second) {
		t.Errorf("records that were %v old were live for %v of a minute", age, liveTime)
	}
}

func TestOnlyNeighborCannotReplaySignedRecordsAsLive(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		serve replayServer
		ages  []time.Duration
	}{
		"oracle":   {(*coretest.Network).ServeOracle, []time.Duration{0, 6 * time.Second, 30 * time.Second}},
		"as_of":    {buildSignedServer(true), []time.Duration{0, 30 * time.Second}},
		"no as_of": {buildSignedServer(false), []time.Duration{0, 2 * time.Minute}},
	} {
		for _, age := range test.ages {
			t.Run(fmt.Sprint(name, "/", age), func(t *testing.T) {
				t.Parallel()
				checkReplay(t, test.serve, age)
			})
		}
	}
}

func TestOnlyNeighborCannotDelayASignedSourceWithoutAsOf(t *testing.T) {
	t.Parallel()
	checkReplay(t, buildSignedServer(false), 30*time.Second)
}
