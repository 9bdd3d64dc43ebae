package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestRestartedFetcherWithoutVersionsShowsNoEarlierPublication(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 1)
	descriptor := &Descriptor{Source: "price", Contract: Contract{Timing: record.TimingSampled, Period: time.Second, IsUnversioned: true}}
	var lag time.Duration
	n.respond = func(*Descriptor) driver.FetchResult {
		publishedAt := testEpoch + (n.now - lag).Truncate(time.Second).Milliseconds()
		return driver.FetchResult{Content: fmt.Append(nil, publishedAt), PublishedAt: publishedAt}
	}
	id := n.subscribeAll(descriptor)
	n.run(time.Minute)
	shownAt := n.tabs[0].values[id].Record.PublishedAt
	lag = 25 * time.Second
	n.restartWatchers(descriptor)
	for range 40 {
		n.run(time.Second)
		if shown := n.listRunning()[0].values[id].Record; shown != nil && shown.PublishedAt < shownAt {
			t.Fatalf("content from %d ms before the restored one is shown", shownAt-shown.PublishedAt)
		}
	}
	if shown := n.listRunning()[0].values[id].Record; shown == nil || shown.PublishedAt <= shownAt {
		t.Error("the replica has caught up, and its content is not shown")
	}
}

// publicationCase is a source without versions that returns other content after a minute, with an earlier publish time.
type publicationCase struct {
	contract   Contract
	hasAsOf    bool
	isLagging  bool // The earlier publish time advances.
	isReplaced bool
}

func (c publicationCase) run(t *testing.T, batchLimit int, isRestarted bool) {
	n := newTestNetwork(t, 4)
	c.contract.IsUnversioned = true
	descriptor := &Descriptor{Source: "price", Name: "eth", Contract: c.contract, Batch: record.Batch{Limit: batchLimit}}
	content, publishedAt := "withdrawn", int64(testEpoch)
	n.respond = func(*Descriptor) driver.FetchResult {
		result := driver.FetchResult{Content: []byte(content), PublishedAt: publishedAt}
		if c.isLagging && content != "withdrawn" {
			result.PublishedAt += n.now.Truncate(10 * time.Second).Milliseconds()
			result.Content = fmt.Append(nil, result.PublishedAt)
		}
		if c.hasAsOf {
			result.AsOf = testEpoch + n.now.Milliseconds()
		}
		return result
	}
	n.respondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{n.respond(nil)}}
	}
	id := descriptor.ComputeID("test")
	options := driver.SubscribeOptions{ResolveItem: func(string) *Descriptor { return descriptor }}
	for _, tab := range n.tabs {
		tab.subscribe(descriptor, options)
	}
	n.run(time.Minute)
	if content, publishedAt = "previous", testEpoch-3_600_000; isRestarted {
		stopped := n.listRunning()
		for _, tab := range stopped {
			tab.isStopped = true
		}
		for _, tab := range stopped {
			options.Restored = tab.values[id].Record.Encoded
			restarted := n.addTab(driver.Options{})
			restarted.values[id] = tab.values[id]
			restarted.subscribe(descriptor, options)
		}
	}
	requireContent := func(expected string) {
		for _, tab := range n.listRunning() {
			if shown := tab.values[id]; string(shown.Record.Content) != expected || (expected == "withdrawn" && shown.Status == driver.StatusLive) {
				t.Fatalf("tab %d shows %q as %v at %v, expected %q", tab.index, shown.Record.Content, shown.Status, n.now, expected)
			}
		}
	}
	n.run(50 * time.Second)
	requireContent("withdrawn")
	if c.contract.Timing != record.TimingSampled {
		// The ledger limits the requests for one version.
		n.run(20 * time.Minute)
	}
	if n.run(130 * time.Second); c.isReplaced {
		requireContent("previous")
	} else {
		requireContent("withdrawn")
	}
}

func TestStuckReplicaWithoutVersionsDoesNotReplaceLaterContent(t *testing.T) {
	sampled := Contract{Timing: record.TimingSampled, Period: time.Second}
	for name, test := range map[string]publicationCase{
		"as_of":                 {contract: sampled, hasAsOf: true},
		"as_of without timing":  {hasAsOf: true},
		"declared lag":          {contract: Contract{HasMaxLag: true}},
		"replica without as_of": {contract: sampled},
		"advancing replica":     {contract: sampled, hasAsOf: true, isLagging: true},
	} {
		for _, isRestarted := range []bool{false, true} {
			runWithAndWithoutBatches(t, fmt.Sprint(name, "/restarted ", isRestarted), func(t *testing.T, batchLimit int) { test.run(t, batchLimit, isRestarted) })
		}
	}
}

// The case "as_of" above has the same inputs, and needs the opposite answer.
func TestWithdrawnPublicationWithoutVersionsIsReplaced(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "recheck-2", `shows "withdrawn" as \w+ at \S+, expected "previous"`, func(t *testing.T) {
		publicationCase{contract: Contract{Timing: record.TimingSampled, Period: time.Second}, hasAsOf: true, isReplaced: true}.run(t, 0, true)
	})
}
