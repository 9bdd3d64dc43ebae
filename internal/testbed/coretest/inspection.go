package coretest

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// FindVersion returns a held or relayed record of version, or nil. f may be nil.
func FindVersion(f *fetch.Feed, version uint64) *core.Record {
	if f == nil {
		return nil
	}
	if contents, _ := f.AsReplication().ListContents(version, 0); len(contents) > 0 {
		return contents[0]
	}
	return nil
}

// FindHeldVersion returns a held record of version, or nil.
func FindHeldVersion(h *replication.Holding, version uint64) *core.Record {
	if held, _ := h.History.ListRecords(version); len(held) > 0 {
		return held[0]
	}
	return nil
}

// AddCurrentRecord adds a record that the provider served at now.
func AddCurrentRecord(history *store.History, added *core.Record, now core.Time) {
	history.Add(added, store.Times{StoredAt: now, CurrentAt: now}, now)
}

// StartGets starts a Get of version, and then a GetByHash of its content.
func (tab *Tab) StartGets(descriptor *core.Descriptor, version uint64, content []byte) (byVersion, byHash driver.RequestID) {
	tab.Call(func(now core.Time) {
		byVersion, _ = tab.Peer.Get(now, descriptor, version)
		byHash, _ = tab.Peer.GetByHash(now, descriptor, version, sha256.Sum256(content))
	})
	return byVersion, byHash
}

// ListFound returns the result of a Get, whether it is confirmed or not.
func (tab *Tab) ListFound(request driver.RequestID) []*core.Record {
	if confirmed := tab.Gets[request]; confirmed != nil {
		return []*core.Record{confirmed}
	}
	return tab.Unconfirmed[request]
}

// ListContentTexts returns the content of each record.
func ListContentTexts(records []*core.Record) (texts []string) {
	for _, found := range records {
		texts = append(texts, string(found.Content))
	}
	return texts
}

// ListMembers returns the shortlist that observer knows, in rank order.
func (n *Network) ListMembers(observer *Tab, id core.FeedID) (tabs []*Tab) {
	for _, m := range fetch.FeedOf(observer.Peer.Feeds.Get(id)).Election.Shortlist.ListMembers() {
		tabs = append(tabs, n.FindTab(m.Peer))
	}
	return tabs
}

// StartWatchers subscribes the count tabs farthest from a new feed, none of which is a holder, and runs to the middle of a period.
func (n *Network) StartWatchers(descriptor *core.Descriptor, count int) (id core.FeedID, holders, watchers []*Tab) {
	id = descriptor.ComputeID("test")
	closest := n.ListClosestTabs(id)
	holders, watchers = closest[:driver.HolderCount], closest[len(closest)-count:]
	for _, tab := range watchers {
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	period := descriptor.Contract.Period
	n.Run(10*period + period*3/4 - n.Now%period)
	return id, holders, watchers
}

// RequireGet fails the test unless requester retrieves version within timeout, as the value or in the error.
func (n *Network) RequireGet(requester *Tab, descriptor *core.Descriptor, version uint64, timeout time.Duration) {
	n.T.Helper()
	var request driver.RequestID
	requester.Call(func(now core.Time) { request, _ = requester.Peer.Get(now, descriptor, version) })
	n.Run(timeout)
	found := ListContentTexts(requester.ListFound(request))
	if !slices.Contains(found, string(n.SignResponse(descriptor, version, 0).Content)) {
		n.T.Errorf("Get returned %v after %v and found %d contents, expected version %d among them", requester.Gets[request], timeout, len(found), version)
	}
}

// Partition cuts all links between tabs for which getSide differs.
func (n *Network) Partition(getSide func(*Tab) int) {
	n.IsCut = func(from, to *Tab) bool { return getSide(from) != getSide(to) }
}

// RequireShare fails the test unless the share of every tab is from low to high.
func (n *Network) RequireShare(tabs []*Tab, low, high float64) {
	n.T.Helper()
	for _, tab := range tabs {
		if value := tab.Peer.GetStats().Share; value < low || value > high {
			n.T.Fatalf("tab %d has a share of %.3f at %v, expected %v to %v", tab.Index, value, n.Now, low, high)
		}
	}
}

// StopTracker ends the tracker and all connections to it.
func (n *Network) StopTracker() {
	n.IsTrackerDown = true
	for _, tab := range n.Tabs {
		tab.IsOnTracker = false
		tab.Call(tab.Peer.HandleTrackerClosed)
	}
}

// CutFromTracker makes the tabs' connections time out. If isSilent, their open sockets do not close.
func CutFromTracker(tabs []*Tab, isSilent bool) {
	for _, tab := range tabs {
		if tab.IsCutFromTracker, tab.IsOnTracker, tab.HasDeadTrackerSocket = true, false, isSilent; !isSilent {
			tab.Call(tab.Peer.HandleTrackerClosed)
		}
	}
}

// ListTabsWithFeed returns the running tabs whose state of the feed with id satisfies isMatch.
func (n *Network) ListTabsWithFeed(id core.FeedID, isMatch func(*fetch.Feed) bool) []*Tab {
	return slices.DeleteFunc(n.ListRunning(), func(tab *Tab) bool {
		f := fetch.FeedOf(tab.Peer.Feeds.Get(id))
		return f == nil || !isMatch(f)
	})
}
