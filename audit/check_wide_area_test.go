package main

import (
	"slices"
	"strconv"
)

const (
	bookFeed   = "production/book-hint/1"
	proxyFeed  = "production/proxy-3s/1"
	cappedFeed = "production/proxy-capped/1"
	streamFeed = "production/stream-ping/1"
	// The clients of addWideArea.
	bookClient, proxyClient, streamClient, leaderTab, followerTab, slowTab = 20, 21, 22, 23, 24, 28
)

// addWideArea makes buildValidRecord a valid record of scenarioName. Each added feed has version v at 10 + v/2 seconds,
// and a proxy is killed and the streams stall at 10 s. The tabs show the versions of streamFeed up to 3.
func addWideArea(scenarioName string) edit {
	entries := []entry{
		{Time: 0.2, Event: "scenario", Reason: scenarioName},
		{Time: 10000, Event: "fault", Reason: faultProxyKill}, {Time: 10000, Event: "fault", Reason: faultStreamStall},
		{Time: 10100, Event: "request", Client: streamClient, Feed: streamFeed, Reason: reasonSubscription},
		{Time: 30000, Event: "traffic", Client: bookClient, ByteCount: 29999},
		{Time: 2089, Event: "request", Client: 2, Feed: publicFeed, Version: 1}, {Time: 4010, Event: "request", Client: 2, Feed: publicFeed, Version: 2},
	}
	for client, feed := range map[int]string{bookClient: bookFeed, proxyClient: proxyFeed, streamClient: streamFeed} {
		entries = append(entries, entry{Time: 1, Event: "start", Client: client, Directory: feed, Feeds: []string{feed}})
		for version := uint64(1); version <= minBookVersionCount; version++ {
			time, hash, requester := float64(10000+500*version), strconv.FormatUint(version, 10), client
			if feed == proxyFeed {
				requester = -1
			}
			entries = append(entries, entry{Time: time, Event: "publish", Feed: feed, Version: version, Hash: hash, ByteCount: 1000},
				entry{Time: time + 10, Event: "request", Client: requester, Feed: feed, Version: version},
				entry{Time: time + 200, Event: "state", Client: client, Feed: feed, Version: version, Hash: hash, Origin: "peer"})
		}
	}
	for index, tab := range []int{leaderTab, followerTab} {
		entries = append(entries,
			entry{Time: float64(11000 + 1000*index), Event: "start", Client: tab, Directory: "profile", Tab: 1 + index, Feeds: []string{streamFeed}},
			entry{Time: float64(11800 + 1000*index), Event: "state", Client: tab, Feed: streamFeed, Version: 3, Hash: "3"},
			entry{Time: 20000, Event: "stats", Client: tab, PeerID: "a", IsLeader: tab == leaderTab},
			entry{Time: 23000, Event: "stats", Client: tab, PeerID: "a", IsLeader: tab == leaderTab}, entry{Time: 24000, Event: "kill", Client: tab})
	}
	// The peer of slowTab is replaced during a call that takes 10 s.
	entries = append(entries, entry{Time: 25000, Event: "start", Client: slowTab, Directory: "slow", Tab: 1, Feeds: []string{publicFeed}},
		entry{Time: 6020, Event: "held", Client: 1, FeedID: "f", Version: 3, Hash: "3"},
		entry{Time: 30000, Event: "get", Client: slowTab, Feed: publicFeed, Version: 3, Hash: "3", GetID: 4}, entry{Time: 35000, Event: "joined", Client: slowTab},
		entry{Time: 40000, Event: "get_result", Client: slowTab, Feed: publicFeed, Version: 3, Hash: "3", Status: "ok", GetID: 4, CalledAt: 30000, IsJoined: true})
	// The run lasts until 80 s. Only bookClient and a client with a private feed run after 50 s.
	entries = append(entries, entry{Time: 80000, Event: "end"}, entry{Time: 72000, Event: "kill", Client: bookClient},
		entry{Time: 30000, Event: "start", Client: 27, Directory: "last", Feeds: []string{privateFeed}},
		entry{Time: 60000, Event: "state", Client: 27, Feed: privateFeed, Version: 1, Hash: "p", Status: "live"})
	for _, client := range []int{1, 2, 4, 6, 7, 8, proxyClient, streamClient, slowTab} {
		entries = append(entries, entry{Time: 50000, Event: "kill", Client: client})
	}
	return addEntries(entries...)
}

// listWideAreaCases is part of TestEachEditFailsOnlyItsCheck.
func listWideAreaCases() []editCase {
	crowd, tabs := addWideArea(crowdScenario), addWideArea(tabsScenario)
	// The client displays version 2, which is from 11 s, at time, and the later ones no sooner.
	delayStates := func(client int, time float64) edit {
		return changeEntries("state", client, 2, func(e *entry) { e.Time = max(e.Time, time) })
	}
	addCappedRequests := func(lastTime float64) edit {
		entries := []entry{{Time: lastTime, Event: "request", Client: -1, Feed: cappedFeed, Version: 100}}
		for index := range lowProxyCap {
			entries = append(entries, entry{Time: float64(1 + index), Event: "request", Client: -1, Feed: cappedFeed, Version: uint64(1 + index)})
		}
		// The updates keep the source within its average.
		entries = append(entries, entry{Time: 1, Event: "start", Client: 25, Directory: "capped", Feeds: []string{cappedFeed}})
		for version := uint64(1); version <= lowProxyCap; version++ {
			entries = append(entries, entry{Time: float64(10000 + version), Event: "publish", Feed: cappedFeed, Version: version})
		}
		return addEntries(entries...)
	}
	repeatStreamVersion := func(version uint64, count int) edit {
		return addEntries(slices.Repeat([]entry{{Time: 30000, Event: "request", Client: streamClient, Feed: streamFeed, Version: version}}, count)...)
	}
	addSubscriptions := func(count int) edit {
		return addEntries(slices.Repeat([]entry{{Time: 30000, Event: "request", Client: streamClient, Feed: streamFeed, Reason: reasonSubscription}}, count)...)
	}
	changeFollowerStats := func(change func(*entry)) edit { return changeEntries("stats", followerTab, 0, change) }
	addFollowerState := func(version uint64, status, reason string) edit {
		return addEntries(entry{Time: 20000, Event: "state", Client: followerTab, Feed: streamFeed, Version: version, Hash: strconv.FormatUint(version, 10), Status: status, Reason: reason})
	}
	// The third holder of version 20, which is saved at 40,030, is a tab.
	holdInTab := func(time float64) edit {
		return func(entries []entry) []entry {
			entries = changeEntries("held", 2, 20, func(e *entry) { e.Client, e.Time = 26, time })(entries)
			return append(entries, entry{Time: 39000, Event: "start", Client: 26, Directory: "other", Tab: 1, Feeds: []string{publicFeed}}, entry{Time: 50000, Event: "kill", Client: 26})
		}
	}
	freezeFollower := addEntries(entry{Time: 12850, Event: "pause", Client: followerTab}, entry{Time: 12900, Event: "resume", Client: followerTab})
	restoreFollower := func(hash string) edit {
		return addEntries(entry{Time: 20000, Event: "state", Client: followerTab, Feed: streamFeed, Status: "loading", CachedHash: hash})
	}
	// The follower's call at 13 s has no result, and it reports at 20 and 23 s that it is not joined.
	addLostGet := addEntries(entry{Time: 13000, Event: "get", Client: followerTab, Feed: publicFeed, Version: 3, GetID: 3})
	// The call of slowTab ends 1 ms after its limit.
	delayGet := changeEntries("get_result", slowTab, 0, func(e *entry) { e.Time++ })
	addStoppedTab := func(time float64, reason string) edit {
		return addEntries(entry{Time: 36000, Event: "start", Client: 29, Directory: "other", Tab: 2, Feeds: []string{publicFeed}}, entry{Time: time, Event: "kill", Client: 29, Reason: reason})
	}
	addHang := func(time float64) edit {
		return addEntries(entry{Time: time, Event: "pause", Client: 26, Reason: reasonHang}, entry{Time: time + 7000, Event: "resume", Client: 26})
	}
	return []editCase{
		{"crowd", "", []edit{crowd}},
		{"tabs", "", []edit{tabs}},
		{"as much traffic as without deltas", "deltas", []edit{crowd, changeEntries("traffic", bookClient, 0, func(e *entry) { e.ByteCount++ })}},
		{"a book that a delta has damaged", "content", []edit{crowd, changeEntries("state", bookClient, 30, func(e *entry) { e.Hash = "x" })}},
		{"second requests a whole delay later", "second_fetcher", []edit{crowd, changeEntries("request", 2, 0, func(e *entry) { e.Time++ })}},
		{"second requests by the same client", "second_fetcher", []edit{crowd, changeEntries("request", 2, 0, func(e *entry) { e.Client = 1 })}},
		{"a proxy keeps to its cap", "", []edit{crowd, addCappedRequests(59751)}},
		{"a proxy exceeds its cap", "proxy_cap", []edit{crowd, addCappedRequests(59750)}},
		{"a client bypasses the proxy", "request_owner", []edit{crowd, changeEntries("request", -1, 30, func(e *entry) { e.Client = proxyClient })}},
		{"a proxy exits", "no_exit", []edit{crowd, addEntries(entry{Time: 45000, Event: "exit", Client: -1})}},
		{"the other proxy after 10 s", "", []edit{crowd, delayStates(proxyClient, 21000)}},
		{"the other proxy after over 10 s", "proxy_failover", []edit{crowd, delayStates(proxyClient, 21001)}},
		{"a new stream after 10 s", "", []edit{crowd, delayStates(streamClient, 21000)}},
		{"a new stream after over 10 s", "stream_takeover", []edit{crowd, delayStates(streamClient, 21001)}},
		{"8 connections get a version", "", []edit{crowd, repeatStreamVersion(30, 7)}},
		{"9 connections get a version", "cost_per_version", []edit{crowd, repeatStreamVersion(30, 8)}},
		{"23 subscriptions for 30 updates", "", []edit{crowd, addSubscriptions(22)}},
		{"24 subscriptions for 30 updates", "cost_per_source", []edit{crowd, addSubscriptions(23)}},
		{"a page starts below another tab's version", "profile_floor", []edit{tabs, changeEntries("state", followerTab, 0, func(e *entry) { e.Version, e.Hash = 2, "2" })}},
		{"a tab goes backward", "version_order", []edit{tabs, addFollowerState(2, "", "")}},
		{"a tab is behind another", "", []edit{tabs, addEntries(entry{Time: 19000, Event: "state", Client: leaderTab, Feed: streamFeed, Version: 9, Hash: "9"}), addFollowerState(4, "", "")}},
		{"a tab is loading after a freeze", "", []edit{tabs, freezeFollower, restoreFollower("4")}},
		{"a tab is loading without a freeze", "version_order", []edit{tabs, restoreFollower("4")}},
		{"a tab is loading without a later version", "version_order", []edit{tabs, freezeFollower, restoreFollower("3")}},
		{"a tab's get is lost", "retrieval", []edit{tabs, addLostGet}},
		{"a tab's get is lost without a tracker", "", []edit{tabs, addLostGet, addEntries(entry{Time: 22900, Event: "fault", Reason: faultTrackerStop}, entry{Time: 23100, Event: "fault", Reason: faultTrackerRestart})}},
		{"late get by version with a new peer", "get_new_peer", []edit{tabs, delayGet}},
		{"late get by version with the same peer", "retrieval", []edit{crowd, delayGet, changeEntries("joined", slowTab, 0, removeEntry)}},
		{"late get by hash with a new peer", "retrieval", []edit{crowd, delayGet, changeEntries("get", slowTab, 0, func(e *entry) { e.IsByHash = true })}},
		{"get with a new peer finds nothing", "retrieval", []edit{crowd, changeEntries("get_result", slowTab, 0, func(e *entry) { e.Status = "failed" })}},
		{"held goes to a tab that crashed 2 s before", "", []edit{tabs, holdInTab(40781), addStoppedTab(38030, "crash")}},
		{"held is missing over 3 s after a crash", "saved", []edit{tabs, holdInTab(40781), addStoppedTab(37029, "crash")}},
		{"held is missing 2 s after a tab closed", "saved", []edit{tabs, holdInTab(40781), addStoppedTab(38030, reasonClose)}},
		{"a hanging tab reports held late", "", []edit{tabs, holdInTab(46200), addHang(39100)}},
		{"a book after 60 s", "", []edit{crowd, delayStates(bookClient, 71000)}},
		{"a book after over 60 s", "survival", []edit{crowd, delayStates(bookClient, 71001)}},
		{"a tab is suspended", "", []edit{tabs, addFollowerState(3, "stale", "suspended")}},
		{"a native client is suspended", "stale_reason", []edit{tabs, changeEntries("state", streamClient, 30, func(e *entry) { e.Status, e.Reason = "stale", "suspended" })}},
		{"two leaders", "shared_peer", []edit{tabs, changeFollowerStats(func(e *entry) { e.IsLeader = true })}},
		{"two peers", "shared_peer", []edit{tabs, changeFollowerStats(func(e *entry) { e.PeerID = "b" })}},
		{"a tab reports held 750 ms after saved", "", []edit{tabs, holdInTab(40780)}},
		{"a tab reports held over 750 ms after saved", "saved", []edit{tabs, holdInTab(40781)}},
	}
}
