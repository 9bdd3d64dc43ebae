package display_test

import (
	"cmp"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestRestartedPeerOnASideThatCannotFetchHasNoValueUntilTheSplitEnds(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 20), coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	isOnSmallSide := func(tab *coretest.Tab) bool { return tab.Index%10 < 3 }
	n.Partition(func(tab *coretest.Tab) int { return driver.CompareBools(isOnSmallSide(tab), false) })
	failRequest := func(driver.FetchResult) (driver.FetchResult, time.Duration) {
		return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
	}
	for _, tab := range n.Tabs {
		if isOnSmallSide(tab) {
			tab.AlterResponse = failRequest
		}
	}
	n.Run(20 * time.Second)
	stored := n.Tabs[5].Values[id].Record
	n.Run(10 * time.Second)
	restarted := n.AddTab(driver.Options{})
	restarted.AlterResponse = failRequest
	restarted.Subscribe(descriptor, driver.SubscribeOptions{Restored: stored.Encoded, RestoredAge: 10 * time.Second})
	for end := n.Now + time.Minute; n.Now < end; n.Run(coretest.SampleInterval) {
		if value := restarted.Values[id]; value.Record != nil || value.Status == driver.StatusLive {
			t.Fatalf("the peer shows %+v, expected no value", value)
		}
	}
	n.IsCut = nil
	n.Run(time.Minute)
	n.RequireLive([]*coretest.Tab{restarted}, descriptor)
}

// The restored content is from a request that the provider held for 8 s. A request that was sent later, and answered at once, has older content and a later version.
func TestRequestThatOverlappedTheRestoredOneDoesNotReplaceIt(t *testing.T) {
	for name, contract := range map[string]core.Contract{"no versions": {IsUnversioned: true}, "reorgs": {HasReorgs: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 3)
			s, tab := coretest.NewOrderedSource(n, contract, 0), n.AddTab(driver.Options{IsReceiveOnly: true})
			n.Run(15 * time.Second)
			encodeResponse := func(content string, age time.Duration) []byte {
				fetchTime := uint64(coretest.Epoch + (n.Now - age).Milliseconds())
				response := &core.Record{Version: 100, Revision: fetchTime, HasContent: true, Content: []byte(content), Hash: sha256.Sum256([]byte(content))}
				if contract.IsUnversioned {
					response.Version, response.Revision = fetchTime, 0
				}
				tab.Peer.Feeds.SignRecord(coretest.NewFeed(func(f *fetch.Feed) { f.ID = s.ID }).AsFeed(), response)
				return response.Encode()
			}
			overlapping := encodeResponse("overlapping", 2*time.Second)
			deliver := func(age time.Duration) string {
				tab.Call(func(now core.Time) {
					p, f := tab.Peer, fetch.FeedOf(tab.Peer.Feeds.Get(s.ID))
					p.HandleTimer(now)
					p.Delivery.AcceptUpdate(f.AsDelivery(), p.Feeds.VerifyRecord(f.AsFeed(), overlapping, p.Env.ID), feed.Notice{CheckedAt: p.Env.Now - age, LeaseAt: p.Env.Now - age, DueAt: p.Env.Now + 2*time.Second}, nil, driver.OriginPeer, p.Env.Now)
				})
				return string(cmp.Or(tab.Values[s.ID].Record, &core.Record{}).Content)
			}
			tab.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: encodeResponse("held", 9*time.Second), RestoredAge: time.Second})
			if content := deliver(2 * time.Second); content != "" {
				t.Errorf("the tab shows %q, expected no value", content)
			}
			n.Run(2 * time.Second)
			if content := deliver(0); content != "overlapping" {
				t.Errorf("the tab shows %q, expected the content that a later request has confirmed", content)
			}
		})
	}
}
