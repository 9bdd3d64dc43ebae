package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// numberComparingHost answers a request that names a version only with heartbeats, which have that number and no time.
type numberComparingHost struct{ *coretest.Tab }

func (h numberComparingHost) Fetch(request driver.FetchRequest) {
	if !request.HasKnownVersion {
		h.Tab.Fetch(request)
		return
	}
	h.CallAfter(schedule.HeartbeatInterval, func(now core.Time) {
		h.Peer.HandleFetchResult(now, request.ID, driver.FetchResult{Outcome: driver.OutcomeUnchanged, IsHeartbeat: true, Version: request.KnownVersion})
		h.Fetch(request)
	})
}

// replaceLongPolledContent returns a watcher of version 7, whose content the provider has replaced 10 s ago.
func replaceLongPolledContent(t *testing.T) (*coretest.Tab, *core.Descriptor, core.FeedID) {
	n, content := coretest.NewNetwork(t, 1), "first"
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		return driver.FetchResult{Version: 7, Content: []byte(content)}
	}
	tab, descriptor := n.Tabs[0], &core.Descriptor{Source: "prices", Contract: core.Contract{Timing: record.TimingLongPoll}}
	tab.Peer.Env.Host = numberComparingHost{tab}
	id := tab.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(10 * time.Second)
	content = "second"
	n.Run(10 * time.Second)
	return tab, descriptor, id
}

func TestGetReturnsNoValueThatOnlyALongPollConfirms(t *testing.T) {
	t.Parallel()
	tab, descriptor, _ := replaceLongPolledContent(t)
	request, _ := tab.StartGets(descriptor, 7, nil)
	if tab.Network.Run(10 * time.Second); tab.Gets[request] != nil || len(tab.Unconfirmed[request]) != 1 {
		t.Errorf("Get returned %v and listed %d contents, expected an error with 1", tab.Gets[request], len(tab.Unconfirmed[request]))
	}
}

// See journal/fixes/pull-2-heartbeat-of-a-reused-number.md.
func TestContentThatALongPollHasReplacedUnderItsNumberIsNotLive(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "reused-number", "the replaced content is live", func(t *testing.T) {
		tab, _, id := replaceLongPolledContent(t)
		if value := tab.Values[id]; string(value.Record.Content) == "first" && value.Status == driver.StatusLive {
			t.Error("the replaced content is live")
		}
	})
}
