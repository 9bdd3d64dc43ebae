package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestRestartedFetcherWithoutVersionsShowsNoEarlierPublication(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 1)
	descriptor := &Descriptor{Source: "price", Contract: Contract{Timing: record.TimingSampled, Period: time.Second, IsUnversioned: true}}
	var lag time.Duration
	n.respond = func(*Descriptor) FetchResult {
		publishedAt := testEpoch + (n.now - lag).Truncate(time.Second).Milliseconds()
		return FetchResult{Content: fmt.Append(nil, publishedAt), PublishedAt: publishedAt}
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

func TestWithdrawnPublicationWithoutVersionsIsReplaced(t *testing.T) {
	knownbug.ExpectFailure(t, "recheck-2", "the withdrawn content is still shown", func(t *testing.T) {
		n := newTestNetwork(t, 1)
		descriptor := &Descriptor{Source: "price", Contract: Contract{Timing: record.TimingSampled, Period: time.Second, IsUnversioned: true}}
		content, publishedAt := "withdrawn", int64(testEpoch)
		n.respond = func(*Descriptor) FetchResult {
			return FetchResult{Content: []byte(content), PublishedAt: publishedAt, AsOf: testEpoch + n.now.Milliseconds()}
		}
		id := n.subscribeAll(descriptor)
		n.run(time.Minute)
		content, publishedAt = "previous", testEpoch-60_000
		n.restartWatchers(descriptor)
		n.run(3 * time.Minute)
		if shown := n.listRunning()[0].values[id].Record; shown != nil && string(shown.Content) == "withdrawn" {
			t.Error("the withdrawn content is still shown after 3 minutes of current responses")
		}
	})
}
