package core

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

// proxiedChain answers as a signing proxy does for a chain whose blocks appear up to maxDelay into their slots.
type proxiedChain struct {
	network             *testNetwork
	descriptor          *Descriptor
	blockTime, maxDelay time.Duration
	fork                int
}

func serveProxiedChain(n *testNetwork, contract Contract, blockTime, maxDelay time.Duration) *proxiedChain {
	contract.HasReorgs, contract.MaxVersionsPerSecond = true, 16
	descriptor := &Descriptor{Source: "chain", Name: "balance", Proof: proof.NewProxyPolicy(newTestDescriptor("").PublicKey), Contract: contract}
	c := &proxiedChain{network: n, descriptor: descriptor, blockTime: blockTime, maxDelay: maxDelay}
	n.respond = func(*Descriptor) driver.FetchResult { return c.signHead() }
	return c
}

func (c *proxiedChain) getAppearanceTime(number uint64) Time {
	return time.Duration(number)*c.blockTime + c.maxDelay*time.Duration(number*7919%100)/100
}

func (c *proxiedChain) signHead() driver.FetchResult {
	now := c.network.now
	number := uint64(now / c.blockTime)
	if c.getAppearanceTime(number) > now {
		number--
	}
	timestamp, dueAfter := (time.Duration(number) * c.blockTime).Truncate(time.Second), c.blockTime
	if c.descriptor.Contract.Timing == record.TimingSampled {
		dueAfter += time.Second
	}
	result := driver.FetchResult{
		Version: number, Content: fmt.Append(nil, "block ", number, " fork ", c.fork), Date: testEpoch + now.Truncate(time.Second).Milliseconds(),
		PublishedAt: testEpoch + timestamp.Milliseconds(), AsOf: testEpoch + min(now, timestamp+dueAfter).Milliseconds(),
	}
	statement := record.AppendStatement(nil, c.descriptor.Source, c.descriptor.Name, number, sha256.Sum256(result.Content), result.PublishedAt, result.AsOf, 0)
	result.Signature = proof.SignAsProxy(testProviderKey, statement)
	return result
}

func TestProxiedChainIsLiveAtAboutOneRequestPerUpdate(t *testing.T) {
	declare := func(period, jitter time.Duration) Contract {
		return Contract{Timing: record.TimingDeclared, Period: period, Jitter: jitter, HasSlotTimes: true}
	}
	for _, test := range []struct {
		contract            Contract
		blockTime, maxDelay time.Duration
	}{
		{declare(12*time.Second, 4*time.Second), 12 * time.Second, 3 * time.Second},
		{declare(2*time.Second, time.Second), 2 * time.Second, 500 * time.Millisecond},
		{Contract{Timing: record.TimingSampled, Period: 2 * time.Second}, 250 * time.Millisecond, 0},
	} {
		t.Run(test.blockTime.String(), func(t *testing.T) {
			t.Parallel()
			const duration = 10 * time.Minute
			n := newTestNetwork(t, 8)
			chain := serveProxiedChain(n, test.contract, test.blockTime, test.maxDelay)
			id := n.subscribeAll(chain.descriptor)
			n.run(time.Minute)
			firstCount, liveTime := len(n.requestTimes), time.Duration(0)
			for range duration / (100 * time.Millisecond) {
				n.run(100 * time.Millisecond)
				if value := n.tabs[7].values[id]; value.Status == driver.StatusLive {
					if liveTime += 100 * time.Millisecond; n.now > chain.getAppearanceTime(value.Record.Version+1)+driver.FreshnessBound {
						t.Fatalf("block %d is live at %v", value.Record.Version, n.now)
					}
				}
			}
			cost := float64(len(n.requestTimes)-firstCount) / float64(duration/test.contract.Period)
			if t.Logf("live for %v at %.2f requests per update", liveTime, cost); liveTime < duration*99/100 || cost > 1.2 {
				t.Errorf("live for %v of %v at %.2f requests per update, expected 99%% at no more than 1.2", liveTime, duration, cost)
			}
		})
	}
}

func TestForksOfOneProxiedBlockFollowTheProxysTime(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 6)
	chain := serveProxiedChain(n, Contract{Timing: record.TimingSampled, Period: 2 * time.Second}, time.Hour, 0)
	id := n.subscribeAll(chain.descriptor)
	// The hashes of these contents are in no order, and the last fork returns.
	for _, chain.fork = range []int{1, 2, 3, 4, 5, 1} {
		n.run(10 * time.Second)
		for _, tab := range n.tabs {
			if value := tab.values[id]; value.Status != driver.StatusLive || string(value.Record.Content) != string(chain.signHead().Content) {
				t.Fatalf("fork %d: tab %d shows %+v", chain.fork, tab.index, value)
			}
		}
	}
}

func TestGetReturnsNoSingleForkOfAProxiedBlock(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 6)
	chain := serveProxiedChain(n, Contract{Timing: record.TimingSampled, Period: 2 * time.Second}, time.Hour, 0)
	n.subscribeAll(chain.descriptor)
	n.run(10 * time.Second)
	withdrawn := chain.signHead()
	chain.fork++
	n.run(10 * time.Second)
	visitor := n.addVisitor()
	byVersion, byHash := visitor.startGets(chain.descriptor, withdrawn.Version, withdrawn.Content)
	n.run(time.Minute)
	if found := listContentTexts(visitor.listFound(byVersion)); len(found) != 2 {
		t.Errorf("Get by version found %q, expected both forks", found)
	}
	if found := visitor.gets[byHash]; found == nil || string(found.Content) != string(withdrawn.Content) {
		t.Errorf("Get by hash returned %+v, expected the withdrawn fork", found)
	}
}
