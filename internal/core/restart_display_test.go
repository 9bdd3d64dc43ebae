package core

import (
	"cmp"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

func TestRestartedPeerOnASideThatCannotFetchHasNoValueUntilTheSplitEnds(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 20), newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	isOnSmallSide := func(tab *testTab) bool { return tab.index%10 < 3 }
	n.partition(func(tab *testTab) int { return driver.CompareBools(isOnSmallSide(tab), false) })
	failRequest := func(driver.FetchResult) (driver.FetchResult, time.Duration) {
		return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
	}
	for _, tab := range n.tabs {
		if isOnSmallSide(tab) {
			tab.alterResponse = failRequest
		}
	}
	n.run(20 * time.Second)
	stored := n.tabs[5].values[id].Record
	n.run(10 * time.Second)
	restarted := n.addTab(driver.Options{})
	restarted.alterResponse = failRequest
	restarted.subscribe(descriptor, driver.SubscribeOptions{Restored: stored.Encoded, RestoredAge: 10 * time.Second})
	for end := n.now + time.Minute; n.now < end; n.run(sampleInterval) {
		if value := restarted.values[id]; value.Record != nil || value.Status == driver.StatusLive {
			t.Fatalf("the peer shows %+v, expected no value", value)
		}
	}
	n.isCut = nil
	n.run(time.Minute)
	n.requireLive([]*testTab{restarted}, descriptor)
}

// The restored content is from a request that the provider held for 8 s. A request that was sent later, and answered at once, has older content and a later version.
func TestRequestThatOverlappedTheRestoredOneDoesNotReplaceIt(t *testing.T) {
	for name, contract := range map[string]Contract{"no versions": {IsUnversioned: true}, "reorgs": {HasReorgs: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 3)
			s, tab := newOrderedSource(n, contract, 0), n.addTab(driver.Options{IsReceiveOnly: true})
			n.run(15 * time.Second)
			encodeResponse := func(content string, age time.Duration) []byte {
				fetchTime := uint64(testEpoch + (n.now - age).Milliseconds())
				response := &Record{Version: 100, Revision: fetchTime, HasContent: true, Content: []byte(content), Hash: sha256.Sum256([]byte(content))}
				if contract.IsUnversioned {
					response.Version, response.Revision = fetchTime, 0
				}
				tab.peer.feeds.SignRecord(newTestFeed(func(f *fetch.Feed) { f.ID = s.id }).AsFeed(), response)
				return response.Encode()
			}
			overlapping := encodeResponse("overlapping", 2*time.Second)
			deliver := func(age time.Duration) string {
				tab.call(func(now Time) {
					p, f := tab.peer, fetch.FeedOf(tab.peer.feeds.Get(s.id))
					p.HandleTimer(now)
					p.delivery.AcceptUpdate(f.AsDelivery(), p.feeds.VerifyRecord(f.AsFeed(), overlapping, p.env.ID), feed.Notice{CheckedAt: p.env.Now - age, LeaseAt: p.env.Now - age, DueAt: p.env.Now + 2*time.Second}, nil, driver.OriginPeer, p.env.Now)
				})
				return string(cmp.Or(tab.values[s.id].Record, &Record{}).Content)
			}
			tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: encodeResponse("held", 9*time.Second), RestoredAge: time.Second})
			if content := deliver(2 * time.Second); content != "" {
				t.Errorf("the tab shows %q, expected no value", content)
			}
			n.run(2 * time.Second)
			if content := deliver(0); content != "overlapping" {
				t.Errorf("the tab shows %q, expected the content that a later request has confirmed", content)
			}
		})
	}
}
