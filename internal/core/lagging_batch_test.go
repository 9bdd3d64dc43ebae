package core

import (
	"fmt"
	"strconv"
	"testing"
	"time"
)

func TestOlderItemsOfABatchRefuteItsUnchangedOnes(t *testing.T) {
	t.Parallel()
	const feedCount, lag = 4, 6 * time.Second
	n := newBatchNetwork(t, 1)
	buildDescriptor := func(name string) *Descriptor {
		descriptor := &Descriptor{Source: "prices", Name: name, Contract: sampledContract}
		descriptor.Batch.Limit = 100
		return descriptor
	}
	// The feed "quiet" changes once, at changedAt. The others change every second, and the replica lags from then on.
	changedAt := n.now + 30*time.Second
	n.respondToItem = func(parameter string) FetchResult {
		version := uint64(min(n.now, changedAt) / time.Second)
		if n.now >= changedAt {
			version = uint64((changedAt - lag) / time.Second)
		}
		if parameter == "quiet" {
			version = 1
		}
		return FetchResult{Version: version, Content: fmt.Append(nil, version)}
	}
	tab, options := n.tabs[0], SubscribeOptions{IsPrivate: true, ResolveItem: buildDescriptor}
	id := tab.subscribe(buildDescriptor("quiet"), options)
	for index := range feedCount {
		tab.subscribe(buildDescriptor(strconv.Itoa(index)), options)
	}
	if n.run(changedAt - n.now); tab.values[id].Status != StatusLive {
		t.Fatalf("the status is %v before the replica lags, expected live", tab.values[id].Status)
	}
	if n.run(FreshnessBound); tab.values[id].Status == StatusLive {
		t.Error("the feed is live 5 s after the last current response")
	}
}
