package display_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestRestartedFetcherWithoutVersionsShowsNoEarlierPublication(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 1)
	descriptor := &core.Descriptor{Source: "price", Contract: core.Contract{Timing: record.TimingSampled, Period: time.Second, IsUnversioned: true}}
	var lag time.Duration
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		publishedAt := coretest.Epoch + (n.Now - lag).Truncate(time.Second).Milliseconds()
		return driver.FetchResult{Content: fmt.Append(nil, publishedAt), PublishedAt: publishedAt}
	}
	id := n.SubscribeAll(descriptor)
	n.Run(time.Minute)
	shownAt := n.Tabs[0].Values[id].Record.PublishedAt
	lag = 25 * time.Second
	restartWatchers(n, descriptor)
	for range 40 {
		n.Run(time.Second)
		if shown := n.ListRunning()[0].Values[id].Record; shown != nil && shown.PublishedAt < shownAt {
			t.Fatalf("content from %d ms before the restored one is shown", shownAt-shown.PublishedAt)
		}
	}
	if shown := n.ListRunning()[0].Values[id].Record; shown == nil || shown.PublishedAt <= shownAt {
		t.Error("the replica has caught up, and its content is not shown")
	}
}

// publicationCase is a source without versions that returns other content after a minute, with an earlier publish time.
type publicationCase struct {
	contract   core.Contract
	hasAsOf    bool
	isLagging  bool // The earlier publish time advances.
	isReplaced bool
}

func (c publicationCase) run(t *testing.T, batchLimit int, isRestarted bool) {
	n := coretest.NewNetwork(t, 4)
	c.contract.IsUnversioned = true
	descriptor := &core.Descriptor{Source: "price", Name: "eth", Contract: c.contract, Batch: record.Batch{Limit: batchLimit}}
	content, publishedAt := "withdrawn", int64(coretest.Epoch)
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		result := driver.FetchResult{Content: []byte(content), PublishedAt: publishedAt}
		if c.isLagging && content != "withdrawn" {
			result.PublishedAt += n.Now.Truncate(10 * time.Second).Milliseconds()
			result.Content = fmt.Append(nil, result.PublishedAt)
		}
		if c.hasAsOf {
			result.AsOf = coretest.Epoch + n.Now.Milliseconds()
		}
		return result
	}
	n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{n.Respond(nil)}}
	}
	id := descriptor.ComputeID("test")
	options := driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return descriptor }}
	for _, tab := range n.Tabs {
		tab.Subscribe(descriptor, options)
	}
	n.Run(time.Minute)
	if content, publishedAt = "previous", coretest.Epoch-3_600_000; isRestarted {
		stopped := n.ListRunning()
		for _, tab := range stopped {
			tab.IsStopped = true
		}
		for _, tab := range stopped {
			options.Restored = tab.Values[id].Record.Encoded
			restarted := n.AddTab(driver.Options{})
			restarted.Values[id] = tab.Values[id]
			restarted.Subscribe(descriptor, options)
		}
	}
	requireContent := func(expected string) {
		for _, tab := range n.ListRunning() {
			if shown := tab.Values[id]; string(shown.Record.Content) != expected || (expected == "withdrawn" && shown.Status == driver.StatusLive) {
				t.Fatalf("tab %d shows %q as %v at %v, expected %q", tab.Index, shown.Record.Content, shown.Status, n.Now, expected)
			}
		}
	}
	n.Run(50 * time.Second)
	requireContent("withdrawn")
	if c.contract.Timing != record.TimingSampled {
		// The ledger limits the requests for one version.
		n.Run(20 * time.Minute)
	}
	if n.Run(130 * time.Second); c.isReplaced {
		requireContent("previous")
	} else {
		requireContent("withdrawn")
	}
}

func TestStuckReplicaWithoutVersionsDoesNotReplaceLaterContent(t *testing.T) {
	sampled := core.Contract{Timing: record.TimingSampled, Period: time.Second}
	for name, test := range map[string]publicationCase{
		"as_of":                 {contract: sampled, hasAsOf: true},
		"as_of without timing":  {hasAsOf: true},
		"declared lag":          {contract: core.Contract{HasMaxLag: true}},
		"replica without as_of": {contract: sampled},
		"advancing replica":     {contract: sampled, hasAsOf: true, isLagging: true},
	} {
		for _, isRestarted := range []bool{false, true} {
			coretest.RunWithAndWithoutBatches(t, fmt.Sprint(name, "/restarted ", isRestarted), func(t *testing.T, batchLimit int) { test.run(t, batchLimit, isRestarted) })
		}
	}
}

// The case "as_of" above has the same inputs, and needs the opposite answer.
func TestWithdrawnPublicationWithoutVersionsIsReplaced(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "recheck-2", `shows "withdrawn" as \w+ at \S+, expected "previous"`, func(t *testing.T) {
		publicationCase{contract: core.Contract{Timing: record.TimingSampled, Period: time.Second}, hasAsOf: true, isReplaced: true}.run(t, 0, true)
	})
}
