package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// proxiedChain answers as a signing proxy does for a chain whose blocks appear up to maxDelay into their slots.
type proxiedChain struct {
	network             *coretest.Network
	descriptor          *core.Descriptor
	blockTime, maxDelay time.Duration
	fork                int
}

func serveProxiedChain(n *coretest.Network, contract core.Contract, blockTime, maxDelay time.Duration) *proxiedChain {
	contract.HasReorgs, contract.MaxVersionsPerSecond, contract.Proxied = true, 16, record.ProxiedTerms{IsSet: true, BlockTime: blockTime}
	descriptor := &core.Descriptor{Source: "chain", Name: "balance", Proof: proof.NewProxyPolicy(coretest.NewDescriptor("").PublicKey), Contract: contract}
	c := &proxiedChain{network: n, descriptor: descriptor, blockTime: blockTime, maxDelay: maxDelay}
	n.Respond = func(*core.Descriptor) driver.FetchResult { return c.signHead() }
	return c
}

func (c *proxiedChain) getAppearanceTime(number uint64) core.Time {
	return time.Duration(number)*c.blockTime + c.maxDelay*time.Duration(number*7919%100)/100
}

func (c *proxiedChain) signHead() driver.FetchResult {
	now := c.network.Now
	number := uint64(now / c.blockTime)
	if c.getAppearanceTime(number) > now {
		number--
	}
	result := driver.FetchResult{
		Version: number, Content: fmt.Append(nil, "block ", number, " fork ", c.fork), Date: coretest.Epoch + now.Truncate(time.Second).Milliseconds(),
		PublishedAt: coretest.Epoch + (time.Duration(number) * c.blockTime).Truncate(time.Second).Milliseconds(), Revision: uint64(coretest.Epoch + now.Milliseconds()),
	}
	if c.blockTime < 2*time.Second {
		result.BlockTime = c.blockTime
	}
	result.Signature = proof.SignAsProxy(coretest.ProviderKey, provider.ConvertToRecord(&result).BuildProviderStatement(c.descriptor))
	return result
}

func TestProxiedChainIsLiveAtAboutOneRequestPerUpdate(t *testing.T) {
	declare := func(period, jitter time.Duration) core.Contract {
		return core.Contract{Timing: record.TimingDeclared, Period: period, Jitter: jitter, HasSlotTimes: true}
	}
	for _, test := range []struct {
		contract            core.Contract
		blockTime, maxDelay time.Duration
	}{
		{declare(12*time.Second, 4*time.Second), 12 * time.Second, 3 * time.Second},
		{declare(2*time.Second, time.Second), 2 * time.Second, 500 * time.Millisecond},
		{core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second}, 250 * time.Millisecond, 0},
	} {
		t.Run(test.blockTime.String(), func(t *testing.T) {
			t.Parallel()
			const duration = 10 * time.Minute
			n := coretest.NewNetwork(t, 8)
			chain := serveProxiedChain(n, test.contract, test.blockTime, test.maxDelay)
			id := n.SubscribeAll(chain.descriptor)
			n.Run(time.Minute)
			firstCount, liveTime := len(n.RequestTimes), time.Duration(0)
			for range duration / (100 * time.Millisecond) {
				n.Run(100 * time.Millisecond)
				if value := n.Tabs[7].Values[id]; value.Status == driver.StatusLive {
					if liveTime += 100 * time.Millisecond; n.Now > chain.getAppearanceTime(value.Record.Version+1)+driver.FreshnessBound {
						t.Fatalf("block %d is live at %v", value.Record.Version, n.Now)
					}
				}
			}
			cost := float64(len(n.RequestTimes)-firstCount) / float64(duration/test.contract.Period)
			if t.Logf("live for %v at %.2f requests per update", liveTime, cost); liveTime < duration*99/100 || cost > 1.2 {
				t.Errorf("live for %v of %v at %.2f requests per update, expected 99%% at no more than 1.2", liveTime, duration, cost)
			}
		})
	}
}

func TestForksOfOneProxiedBlockFollowTheProxysTime(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 6)
	chain := serveProxiedChain(n, core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second}, time.Hour, 0)
	id := n.SubscribeAll(chain.descriptor)
	// The hashes of these contents are in no order, and the last fork returns.
	for _, chain.fork = range []int{1, 2, 3, 4, 5, 1} {
		n.Run(10 * time.Second)
		for _, tab := range n.Tabs {
			if value := tab.Values[id]; value.Status != driver.StatusLive || string(value.Record.Content) != string(chain.signHead().Content) {
				t.Fatalf("fork %d: tab %d shows %+v", chain.fork, tab.Index, value)
			}
		}
	}
}

func TestGetReturnsNoSingleForkOfAProxiedBlock(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 6)
	chain := serveProxiedChain(n, core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second}, time.Hour, 0)
	n.SubscribeAll(chain.descriptor)
	n.Run(10 * time.Second)
	withdrawn := chain.signHead()
	chain.fork++
	n.Run(10 * time.Second)
	visitor := n.AddVisitor()
	byVersion, byHash := visitor.StartGets(chain.descriptor, withdrawn.Version, withdrawn.Content)
	n.Run(time.Minute)
	if found := coretest.ListContentTexts(visitor.ListFound(byVersion)); len(found) != 2 {
		t.Errorf("Get by version found %q, expected both forks", found)
	}
	if found := visitor.Gets[byHash]; found == nil || string(found.Content) != string(withdrawn.Content) {
		t.Errorf("Get by hash returned %+v, expected the withdrawn fork", found)
	}
}
