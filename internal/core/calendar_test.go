package core

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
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
type replayServer func(n *testNetwork, age time.Duration) *Descriptor

func buildSignedServer(hasAsOf bool) replayServer {
	return func(n *testNetwork, age time.Duration) *Descriptor {
		n.respond = func(descriptor *Descriptor) driver.FetchResult {
			result := n.buildEarlier(age, func() driver.FetchResult { return n.buildResponse(descriptor) })
			if !hasAsOf {
				result.AsOf = 0
				result.Signature = ed25519.Sign(testProviderKey, record.AppendStatement(nil, descriptor.Source, descriptor.Name, result.Version, sha256.Sum256(result.Content), result.PublishedAt, 0, 0))
			}
			return result
		}
		return newTestDescriptor("eth")
	}
}

// checkReplay requires that a tab whose only neighbor sends the records of age ago is live only if age is zero.
func checkReplay(t *testing.T, serve replayServer, age time.Duration) {
	n := newTestNetwork(t, 0)
	n.now = time.Hour
	n.grow(1)
	descriptor, relay := serve(n, age), n.tabs[0]
	relay.peer.env.Options.WallClock = relay.peer.env.Options.WallClock.Add(-age)
	relay.setReferenceError(-age)
	watcher := n.addTab(driver.Options{IsReceiveOnly: true})
	id := n.subscribeAll(descriptor)
	liveTime := n.measureLiveTime(watcher, id, time.Minute)
	if watcher.values[id].Record == nil || (age > 0 && liveTime > 0) || (age == 0 && liveTime < 45*time.Second) {
		t.Errorf("records that were %v old were live for %v of a minute", age, liveTime)
	}
}

func TestOnlyNeighborCannotReplaySignedRecordsAsLive(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		serve replayServer
		ages  []time.Duration
	}{
		"oracle":   {(*testNetwork).serveOracle, []time.Duration{0, 6 * time.Second, 30 * time.Second}},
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
