package main

import (
	"path/filepath"
	"slices"
	"strconv"
	"testing"
)

const (
	publicFeed      = "production/signed-2s/0"
	privateFeed     = "production/private/0"
	reorgFeed       = "production/reorg/0"
	versionlessFeed = "production/versionless/0"
	resetFeed       = "production/reset/0"
	slowFeed        = "production/slow-2s/1"
	oracleFeed      = "production/oracle/1"
	quietFeed       = "production/slow-2s/2"
	cachedFeed      = "production/cached-12s/1"
	batchFeedPrefix = "production/batch-items/"
	// lastPublishTime is that of version 20 in buildValidRecord.
	lastPublishTime = 40000
)

// buildValidRecord has version v at 2v seconds. Client 1 fetches each one, 3 restarts as 4 after version 10, and 8 is receive-only.
func buildValidRecord() []entry {
	entries := []entry{
		{Time: 1, Event: "start", Client: 1, Directory: "a", Feeds: []string{publicFeed, privateFeed}},
		{Time: 1, Event: "start", Client: 2, Directory: "b", Feeds: []string{publicFeed}},
		{Time: 39000, Event: "start", Client: 8, Directory: "g", Feeds: []string{publicFeed}, IsReceiveOnly: true},
		{Time: 1, Event: "start", Client: 3, Directory: "c", Feeds: []string{publicFeed}},
		{Time: 21000, Event: "kill", Client: 3},
		{Time: 21100, Event: "start", Client: 4, Directory: "c", Feeds: []string{publicFeed}},
		{Time: 21200, Event: "state", Client: 4, Feed: publicFeed, CachedHash: "10", Status: "loading", Reason: "unconfirmed"},
		{Time: 21500, Event: "state", Client: 4, Feed: publicFeed, Version: 10, Hash: "10", Status: "stale", Reason: "unconfirmed", Origin: "peer"},
		{Time: 25000, Event: "get", Client: 2, Feed: publicFeed, Version: 3, GetID: 1},
		{Time: 25100, Event: "get_result", Client: 2, Feed: publicFeed, Version: 3, Hash: "3", GetID: 1, Status: "ok", IsJoined: true},
		{Time: 26000, Event: "get", Client: 4, Feed: publicFeed, Version: 4, GetID: 2},
		{Time: 26100, Event: "get_result", Client: 4, Feed: publicFeed, Version: 4, Hash: "4", GetID: 2, Status: "ok", IsJoined: true},
		{Time: 39000, Event: "publish", Feed: privateFeed, Version: 1, Hash: "p"},
		{Time: 39100, Event: "state", Client: 1, Feed: privateFeed, Version: 1, Hash: "p", Status: "live", Origin: "provider"},
		{Time: 2, Event: "incomplete_start", MissingKey: "scope", Status: "2", Reason: "scope is required"},
		// Client 6 starts while the tracker is down, and client 7 watches the ordering feeds.
		{Time: 43000, Event: "fault", Reason: faultTrackerStop},
		{Time: 43500, Event: "start", Client: 6, Directory: "e", Feeds: []string{reorgFeed}},
		{Time: 43600, Event: "state", Client: 6, Feed: reorgFeed, Status: "loading", Reason: "tracker_unreachable"},
		{Time: 49000, Event: "fault", Reason: faultTrackerRestart},
		{Time: 42000, Event: "start", Client: 7, Directory: "f", Feeds: []string{reorgFeed, versionlessFeed}},
		{Time: 41000, Event: "publish", Feed: reorgFeed, Version: 1, ProviderVersion: 1, Hash: "a"},
		{Time: 41500, Event: "publish", Feed: reorgFeed, Version: 2, ProviderVersion: 1, Hash: "b"},
		{Time: 41000, Event: "publish", Feed: versionlessFeed, Version: 1, ProviderVersion: 941000, Hash: "a"},
		{Time: 43000, Event: "state", Client: 7, Feed: reorgFeed, Version: 1, Hash: "a"},
		{Time: 43100, Event: "state", Client: 7, Feed: reorgFeed, Version: 1, Hash: "b"},
		{Time: 43000, Event: "state", Client: 7, Feed: versionlessFeed, Version: 941100, Hash: "a"},
		{Time: 42100, Event: "request", Client: 7, Feed: reorgFeed, Status: "429"},
		{Time: 50000, Event: "end"},
		// No check is specific to this scenario name, so only the checks of every scenario need a case.
		{Time: 0.1, Event: "scenario", Reason: "test"},
	}
	for version := uint64(1); version <= 20; version++ {
		time, hash := float64(2000*version), strconv.FormatUint(version, 10)
		entries = append(entries,
			entry{Time: time, Event: "publish", Feed: publicFeed, Version: version, Hash: hash},
			entry{Time: time + 10, Event: "request", Client: 1, Feed: publicFeed, Version: version},
			entry{Time: time + 30, Event: "saved", Client: 1, Feed: publicFeed, FeedID: "f", Version: version})
		for _, client := range []int{1, 2, 3 + int(version-1)/10} {
			entries = append(entries,
				entry{Time: time + 20, Event: "held", Client: client, FeedID: "f", Version: version},
				entry{Time: time + 40, Event: "state", Client: client, Feed: publicFeed, Version: version, Hash: hash, Status: "live", CalledAt: time, LiveUntil: time + 7000})
		}
	}
	return entries
}

type edit func([]entry) []entry

type editCase struct {
	name, expectedCheck string
	edits               []edit
}

func addEntries(added ...entry) edit {
	return func(entries []entry) []entry { return append(entries, added...) }
}

// changeEntries applies change to the entries of event and client whose version is at least minVersion.
func changeEntries(event string, client int, minVersion uint64, change func(*entry)) edit {
	return func(entries []entry) []entry {
		for index := range entries {
			if e := &entries[index]; e.Event == event && e.Client == client && e.Version >= minVersion {
				change(e)
			}
		}
		return entries
	}
}

// addBatches adds client 9, which watches the batched feeds 1 and 2, displays feed 2, and requests names at each of 10 versions.
func addBatches(names ...string) edit {
	feeds := []string{batchFeedPrefix + "1", batchFeedPrefix + "2"}
	entries := []entry{{Time: 1, Event: "start", Client: 9, Directory: "h", Feeds: feeds}, {Time: 40000, Event: "kill", Client: 9}}
	for version := uint64(1); version <= 10; version++ {
		time := float64(3000 + 3000*version)
		for _, feed := range feeds {
			entries = append(entries, entry{Time: time, Event: "publish", Feed: feed, Version: version})
		}
		for _, name := range names {
			entries = append(entries, entry{Time: time + 10, Event: "request", Client: 9, Feed: batchFeedPrefix + name, Version: version, RequestID: int64(version)})
		}
		entries = append(entries, entry{Time: time + 40, Event: "state", Client: 9, Feed: feeds[1], Version: version})
	}
	return addEntries(entries...)
}

func removeEntry(e *entry) { e.Event = "removed" }

func listFailedChecks(entries []entry) []string {
	var names []string
	for _, r := range checkHistory(buildHistory(entries)) {
		if len(r.violations) > 0 {
			names = append(names, r.name)
		}
	}
	return names
}

func TestEachEditFailsOnlyItsCheck(t *testing.T) {
	failGet := changeEntries("get_result", 2, 0, func(e *entry) { e.Status, e.Version, e.Hash = "failed", 0, "" })
	clearJoined := changeEntries("get_result", 2, 0, func(e *entry) { e.IsJoined = false })
	stopTracker := addEntries(entry{Time: 24000, Event: "fault", Reason: faultTrackerStop})
	addState := func(feed string, version uint64, hash string) edit {
		return addEntries(entry{Time: 44000, Event: "state", Client: 7, Feed: feed, Version: version, Hash: hash})
	}
	// Client 7 shows version for the versionless content, whose response had a Date of 920000.
	dateVersionless := func(version uint64, stalledAt float64) edit {
		return func(entries []entry) []entry {
			for index, e := range entries {
				if e.Feed == versionlessFeed && e.Event == "state" {
					entries[index].Version = version
				}
			}
			return append(entries, entry{Time: 41100, Event: "request", Client: 7, Feed: versionlessFeed, Version: 1, Status: "200", Date: 920000, CalledAt: stalledAt})
		}
	}
	repeatRequest := func(version uint64, count int) edit {
		return addEntries(slices.Repeat([]entry{{Time: lastPublishTime, Event: "request", Client: 1, Feed: publicFeed, Version: version}}, count)...)
	}
	// Client 9 watches a feed whose numbering restarts at its second publication.
	addReset := func(states ...entry) edit {
		for index := range states {
			states[index].Event, states[index].Client, states[index].Feed = "state", 9, resetFeed
		}
		return addEntries(append(states,
			entry{Time: 1, Event: "start", Client: 9, Directory: "h", Feeds: []string{resetFeed}},
			entry{Time: 1000, Event: "publish", Feed: resetFeed, Version: 1, ProviderVersion: 50, Hash: "a"},
			entry{Time: 2000, Event: "publish", Feed: resetFeed, Version: 2, ProviderVersion: 1, Hash: "b"},
			entry{Time: 3000, Event: "publish", Feed: resetFeed, Version: 3, ProviderVersion: 2, Hash: "c"},
			entry{Time: 1100, Event: "state", Client: 9, Feed: resetFeed, Version: 50, Hash: "a"},
			entry{Time: 40000, Event: "kill", Client: 9})...)
	}
	killFirstHolder := addEntries(entry{Time: 25050, Event: "kill", Client: 1})
	removeSecondHolder := changeEntries("held", 2, 0, func(e *entry) {
		if e.Version == 3 {
			e.Client = 9
		}
	})
	startAbsentHolder := addEntries(entry{Time: 1, Event: "start", Client: 9, Directory: "h", Feeds: []string{publicFeed}}, entry{Time: 9000, Event: "kill", Client: 9})
	// Client 9 is cut off from 10 to 30 s.
	addSmallSide := func(reason string) edit {
		return addEntries(
			entry{Time: 1, Event: "start", Client: 9, Directory: "h", Feeds: []string{publicFeed}, Side: smallSide},
			entry{Time: 10000, Event: "partition", Sides: []int{smallSide}},
			entry{Time: 15000, Event: "state", Client: 9, Feed: publicFeed, Status: "loading", Reason: reason},
			entry{Time: 30000, Event: "partition"}, entry{Time: 45000, Event: "kill", Client: 9})
	}
	// checkRestore needs a case once client 4 has a new state directory.
	addRestart := addEntries(
		entry{Time: 8100, Event: "state", Client: 9, Feed: publicFeed, Version: 4, Hash: "4"},
		entry{Time: 10000, Event: "start", Client: 10, Directory: "h", Feeds: []string{publicFeed}},
		entry{Time: 10100, Event: "state", Client: 10, Feed: publicFeed, Version: 4, Hash: "4"}, entry{Time: 20000, Event: "kill", Client: 10})
	delayRestart := func(delay float64, hash string) edit {
		return addEntries(
			entry{Time: 1, Event: "start", Client: 9, Directory: "h", Feeds: []string{publicFeed}},
			entry{Time: 8100, Event: "state", Client: 9, Feed: publicFeed, Version: 4, Hash: "4"}, entry{Time: 9000, Event: "kill", Client: 9},
			entry{Time: 20000, Event: "start", Client: 10, Directory: "h", Feeds: []string{publicFeed}},
			entry{Time: 20000 + delay, Event: "state", Client: 10, Feed: publicFeed, CachedHash: hash}, entry{Time: 30000, Event: "kill", Client: 10})
	}
	delayGet := func(time float64) edit { return changeEntries("get_result", 2, 0, func(e *entry) { e.Time = time }) }
	pauseRoot := addEntries(entry{Time: 29000, Event: "fault", Reason: faultRootPause, Client: 4, Feed: publicFeed})
	refuseClient := addEntries(entry{Time: 34005, Event: "request", Client: 4, Feed: publicFeed, Status: "401", Reason: reasonClientRefused})
	skipVersions := changeEntries("state", 2, 17, func(e *entry) {
		if e.Version < 20 {
			removeEntry(e)
		}
	})
	markSweep := changeEntries("get", 2, 0, func(e *entry) { e.Reason = reasonSweep })
	setCap := func(limit float64) edit {
		return changeEntries("start", 1, 0, func(e *entry) { e.RequestCap = &limit })
	}
	addRequest := func(time float64, client int, status string) edit {
		return addEntries(entry{Time: time, Event: "request", Client: client, Feed: publicFeed, Status: status})
	}
	setProofFault := changeEntries("request", 1, 20, func(e *entry) { e.Reason = proofSignature })
	addValidProof := func(time float64) edit {
		return addEntries(entry{Time: time, Event: "request", Client: 2, Feed: publicFeed, Version: 20})
	}
	addItemState := func(name, status string) edit {
		return addEntries(entry{Time: 12000, Event: "state", Client: 9, Feed: batchFeedPrefix + name, Version: 2, Status: status})
	}
	addItemFault := addEntries(entry{Time: 10000, Event: "fault", Reason: faultBadItem, Feed: batchFeedPrefix + "1"})
	addSlowRequests := func(count int) edit {
		entries := []entry{{Time: 1, Event: "start", Client: 10, Directory: "i", Feeds: []string{slowFeed}}, {Time: 10000, Event: "kill", Client: 10}}
		for index := range count {
			entries = append(entries, entry{Time: 9000, Event: "request", Client: 10, Feed: slowFeed, Version: uint64(index + 1)})
		}
		return addEntries(entries...)
	}
	// addUpdate keeps 29 requests within the average.
	addUpdate := addEntries(entry{Time: 49000, Event: "publish", Feed: publicFeed, Version: 21})
	addStaleWatcher := func(feed string, requestCount int) edit {
		return addEntries(append(slices.Repeat([]entry{{Time: 30010, Event: "request", Client: 10, Feed: feed, Version: 1}}, requestCount),
			entry{Time: 1, Event: "start", Client: 10, Directory: "i", Feeds: []string{feed}}, entry{Time: 30000, Event: "publish", Feed: feed, Version: 1},
			entry{Time: 30100, Event: "state", Client: 10, Feed: feed, Version: 1, Status: "stale", Reason: "expired"})...)
	}
	cutMinority := addEntries(entry{Time: 1500, Event: "partition", Sides: []int{minoritySide}}, entry{Time: 10000, Event: "partition"})
	moveToMinority := changeEntries("start", 9, 0, func(e *entry) { e.Side = minoritySide })
	stopDelivery := func(lastMissedVersion uint64) edit {
		return changeEntries("state", 2, 2, func(e *entry) {
			if e.Version <= lastMissedVersion {
				removeEntry(e)
			}
		})
	}
	// Client 3 had shown version 10.
	restartWithoutStorage := func(version uint64) edit {
		return func(entries []entry) []entry {
			return append(changeEntries("start", 3, 0, func(e *entry) { e.Peer = 3 })(entries),
				entry{Time: 41000, Event: "start", Client: 5, Peer: 3, Directory: "d", Feeds: []string{publicFeed}},
				entry{Time: 41100, Event: "state", Client: 5, Feed: publicFeed, Version: version, Hash: strconv.FormatUint(version, 10)})
		}
	}
	markByHash := changeEntries("get", 2, 0, func(e *entry) { e.IsByHash = e.Feed == reorgFeed })
	listUnconfirmed := func(hashes ...string) edit {
		return changeEntries("get_result", 2, 0, func(e *entry) {
			if e.Feed == reorgFeed {
				e.Status, e.Version, e.Unconfirmed = "unconfirmed", 0, hashes
			}
		})
	}
	// Client 7 displays the second content of version 1 at 43,100 ms.
	addReorgGet := func(savedTime float64, hash string) edit {
		entries := []entry{
			{Time: savedTime, Event: "saved", Client: 7, Feed: reorgFeed, Version: 1, Hash: "b"},
			{Time: 45000, Event: "get", Client: 2, Feed: reorgFeed, Version: 1, Hash: "b", GetID: 3},
			{Time: 45100, Event: "get_result", Client: 2, Feed: reorgFeed, Version: 1, Hash: hash, GetID: 3, Status: "ok", IsJoined: true},
		}
		for _, client := range []int{1, 2, 4} {
			entries = append(entries, entry{Time: 43000, Event: "held", Client: client, Feed: reorgFeed, Version: 1, Hash: "b"})
		}
		return addEntries(entries...)
	}
	showRestored := func(status, origin, cachedHash string) edit {
		return addEntries(entry{Time: 21300, Event: "state", Client: 4, Feed: publicFeed, Version: 10, Hash: "10", Status: status, Reason: "unconfirmed", Origin: origin, CachedHash: cachedHash})
	}
	setEpoch := func(client int, epoch uint64) edit {
		return changeEntries("state", client, 0, func(e *entry) { e.Epoch = epoch })
	}
	restartResetClient := func(epoch, version uint64, hash string) edit {
		return addEntries(entry{Time: 41000, Event: "start", Client: 10, Directory: "h", Feeds: []string{resetFeed}},
			entry{Time: 41100, Event: "state", Client: 10, Feed: resetFeed, Epoch: epoch, Version: version, Hash: hash})
	}
	// Client 9 is cut off from 3 to 39 s.
	addMinoritySide := func(reason string) edit {
		return addEntries(
			entry{Time: 1, Event: "start", Client: 9, Directory: "h", Feeds: []string{publicFeed}, Side: minoritySide},
			entry{Time: 3000, Event: "partition", Sides: []int{minoritySide}},
			entry{Time: 15000, Event: "state", Client: 9, Feed: publicFeed, Status: "loading", Reason: reason},
			entry{Time: 39000, Event: "partition"}, entry{Time: 45000, Event: "kill", Client: 9})
	}
	markStale := func(lastStaleVersion uint64) edit {
		return changeEntries("state", 2, 2, func(e *entry) {
			if e.Version <= lastStaleVersion {
				e.Status, e.Reason = "stale", "expired"
			}
		})
	}
	// addOutage adds a feed for each of recoveryTimes, which gets a 503 at 5 s and is served again at that time.
	addOutage := func(recoveryTimes ...float64) edit {
		start := entry{Time: 1, Event: "start", Client: 9, Directory: "h"}
		entries := []entry{{Time: 20000, Event: "kill", Client: 9}}
		for index, time := range recoveryTimes {
			feed := "production/unsigned-5s/" + strconv.Itoa(index)
			start.Feeds = append(start.Feeds, feed)
			entries = append(entries, entry{Time: 5000, Event: "request", Client: 9, Feed: feed, Status: "503"},
				entry{Time: 6000, Event: "publish", Feed: feed, Version: 1}, entry{Time: time, Event: "request", Client: 9, Feed: feed, Status: "200"})
		}
		return addEntries(append(entries, start)...)
	}
	failTwoClients := func(entries []entry) []entry {
		return addRequest(41100, 2, "503")(addRequest(41000, 1, "503")(addRequest(30500, 1, "200")(entries)))
	}
	addLeaseUntil := func(liveUntil float64) edit {
		return addEntries(
			entry{Time: 1, Event: "start", Client: 10, Directory: "i", Feeds: []string{cachedFeed}}, entry{Time: 20000, Event: "publish", Feed: cachedFeed, Version: 1},
			entry{Time: 20100, Event: "state", Client: 10, Feed: cachedFeed, Version: 1, Status: "live", LiveUntil: liveUntil})
	}
	addVersionlessGet := func(requestedHash string) edit {
		return addEntries(entry{Time: 44000, Event: "get", Client: 7, Feed: versionlessFeed, Version: 941200, Hash: requestedHash, IsByHash: true, GetID: 3},
			entry{Time: 44100, Event: "get_result", Client: 7, Feed: versionlessFeed, Version: 941100, Hash: "a", GetID: 3, Status: "ok"})
	}
	cases := []editCase{
		{"no edit", "", nil},
		{"other content displayed", "content", []edit{changeEntries("state", 2, 20, func(e *entry) { e.Hash = "x" })}},
		{"other content retrieved", "content", []edit{changeEntries("get_result", 2, 0, func(e *entry) { e.Hash = "x" })}},
		{"older version", "version_order", []edit{addEntries(entry{Time: 41000, Event: "state", Client: 2, Feed: publicFeed, Version: 19, Hash: "19"})}},
		{"older version after a restart", "version_order", []edit{addEntries(entry{Time: 21150, Event: "state", Client: 4, Feed: publicFeed, Version: 9, Hash: "9"})}},
		{"older version with an empty directory", "", []edit{addEntries(
			entry{Time: 41000, Event: "start", Client: 5, Directory: "d", Feeds: []string{publicFeed}},
			entry{Time: 41100, Event: "state", Client: 5, Feed: publicFeed, Version: 9, Hash: "9"})}},
		{"content from before a reorg", "version_order", []edit{addState(reorgFeed, 1, "a")}},
		{"unpublished content of a reorg feed", "content", []edit{addEntries(entry{Time: 42500, Event: "state", Client: 7, Feed: reorgFeed, Version: 1, Hash: "x"})}},
		{"reorg under another version", "version_rule", []edit{addState(reorgFeed, 2, "b")}},
		{"versionless content with a later fetch time", "", []edit{addState(versionlessFeed, 943900, "a")}},
		{"versionless content with an earlier fetch time", "version_rule", []edit{addState(versionlessFeed, 941099, "a")}},
		{"versionless content with the Date of its response", "", []edit{dateVersionless(920000, 0)}},
		{"versionless content from before the Date of its response", "version_rule", []edit{dateVersionless(919000, 0)}},
		{"versionless content with the time of its stalled request", "", []edit{dateVersionless(931000, 31000)}},
		{"versionless content from before its stalled request", "version_rule", []edit{dateVersionless(930700, 31000)}},
		{"versionless content from the stall of its request", "version_rule", []edit{dateVersionless(931300, 31000)}},
		{"versionless content with a future fetch time", "version_rule", []edit{addState(versionlessFeed, 944251, "a")}},
		{"late restore", "restore", []edit{changeEntries("state", 4, 0, func(e *entry) { e.Time += 2000 })}},
		{"outdated value cached within 2 s", "", []edit{delayRestart(2000, "4")}},
		{"outdated value cached after 2 s", "restore", []edit{delayRestart(2001, "4")}},
		{"earlier value cached", "restore", []edit{delayRestart(100, "3")}},
		{"two holders", "saved", []edit{changeEntries("held", 2, 20, removeEntry)}},
		{"one holder twice", "saved", []edit{changeEntries("held", 2, 20, func(e *entry) { e.Client = 1 })}},
		{"receive-only holder", "holder_kind", []edit{addEntries(entry{Time: 40000, Event: "held", Client: 8, FeedID: "f", Version: 1})}},
		{"failed Get", "retrieval", []edit{failGet}},
		{"slow Get", "retrieval", []edit{changeEntries("get_result", 2, 0, func(e *entry) { e.Time = 35001 })}},
		{"unanswered Get", "retrieval", []edit{changeEntries("get_result", 2, 0, removeEntry)}},
		{"Get of another version", "retrieval", []edit{changeEntries("get_result", 2, 0, func(e *entry) { e.Version, e.Hash = 4, "4" })}},
		{"failed Get before joining", "retrieval", []edit{failGet, clearJoined}},
		{"failed Get while the tracker is down", "retrieval", []edit{failGet, stopTracker}},
		{"failed Get before joining while the tracker is down", "", []edit{failGet, clearJoined, stopTracker}},
		{"failed Get without a holder", "", []edit{failGet, changeEntries("get", 2, 0, func(e *entry) { e.Version = 15 })}},
		{"live after 5 s", "stale_mark", []edit{changeEntries("state", 2, 19, func(e *entry) { e.CalledAt = lastPublishTime + 5001 })}},
		{"lease over 5 s", "lease", []edit{changeEntries("state", 2, 19, func(e *entry) { e.LiveUntil++ })}},
		{"no stale reason", "stale_reason", []edit{changeEntries("state", 4, 0, func(e *entry) { e.Reason = "" })}},
		{"always stale", "recovery", []edit{changeEntries("state", 2, 0, func(e *entry) { e.Status, e.Reason = "stale", "expired" })}},
		// Version 1 has no counted watcher, so there are 19 updates and 21 requests, one of them throttled.
		{"28 requests", "", []edit{repeatRequest(0, 7)}},
		{"29 requests", "cost_per_update", []edit{repeatRequest(0, 7), repeatRequest(19, 1)}},
		{"8 requests for a version", "", []edit{repeatRequest(20, 7)}},
		{"9 requests for a version", "cost_per_version", []edit{repeatRequest(20, 8), addUpdate}},
		{"8 failed requests after a version's first", "cost_per_version", []edit{addUpdate,
			addEntries(slices.Repeat([]entry{{Time: 41000, Event: "request", Client: 1, Feed: publicFeed, Status: "503"}}, 8)...)}},
		{"request at Retry-After", "", []edit{addEntries(entry{Time: 44100, Event: "request", Client: 7, Feed: reorgFeed})}},
		{"request before Retry-After", "retry_after", []edit{addEntries(entry{Time: 44099, Event: "request", Client: 7, Feed: reorgFeed})}},
		{"request without a mesh", "unreachable", []edit{addEntries(entry{Time: 48000, Event: "request", Client: 6, Feed: reorgFeed})}},
		{"other reason without a tracker", "unreachable", []edit{changeEntries("state", 6, 0, func(e *entry) { e.Reason = "isolated" })}},
		{"source without scope runs", "declaration", []edit{changeEntries("incomplete_start", 0, 0, func(e *entry) { e.Status = "-1" })}},
		{"refusal without the key", "declaration", []edit{changeEntries("incomplete_start", 0, 0, func(e *entry) { e.Reason = "bad source" })}},
		{"request for an unwatched feed", "request_owner", []edit{addEntries(entry{Time: 30000, Event: "request", Client: 4, Feed: "production/signed-2s/1"})}},
		{"request by a receive-only client", "request_owner", []edit{changeEntries("request", 1, 20, func(e *entry) { e.Client = 8 })}},
		{"private feed from a peer", "scope", []edit{changeEntries("state", 1, 0, func(e *entry) { e.Origin = "peer" })}},
		{"private feed held", "scope", []edit{addEntries(entry{Time: 40000, Event: "held", Client: 2, Feed: privateFeed, Version: 1})}},
		{"unknown feed id held", "scope", []edit{addEntries(entry{Time: 40000, Event: "held", Client: 2, FeedID: "g", Version: 1})}},
		{"feed held that only doctor names", "", []edit{addEntries(entry{Time: 40000, Event: "held", Client: 2, FeedID: "g", Version: 1},
			entry{Time: 1, Event: "feed_id", Feed: batchFeedPrefix + "1", FeedID: "g"})}},
		{"staging feed held", "scope", []edit{addEntries(entry{Time: 40000, Event: "held", Client: 2, Feed: "staging/unsigned-2s/0", Version: 1})}},
		{"new epoch after a reset", "", []edit{addReset(entry{Time: 2100, Epoch: 1, Version: 1, Hash: "b"})}},
		{"lower version in the same epoch", "epoch", []edit{addReset(entry{Time: 2100, Version: 1, Hash: "b"})}},
		{"lower epoch", "epoch", []edit{addReset(entry{Time: 2100, Epoch: 1, Version: 1, Hash: "b"}, entry{Time: 3100, Version: 2, Hash: "c"})}},
		{"two epochs for one reset", "epoch", []edit{addReset(entry{Time: 2100, Epoch: 1, Version: 1, Hash: "b"}, entry{Time: 3100, Epoch: 2, Version: 2, Hash: "c"})}},
		{"new epoch without a reset", "epoch", []edit{changeEntries("state", 2, 20, func(e *entry) { e.Epoch = 1 })}},
		{"reset not followed", "wrong_version", []edit{addReset()}},
		{"reset followed late", "wrong_version", []edit{addReset(entry{Time: 27001, Epoch: 1, Version: 2, Hash: "c"})}},
		{"one state directory as two holders", "saved", []edit{changeEntries("held", 2, 20, func(e *entry) { e.Client = 3 })}},
		{"receive-only router", "holder_kind", []edit{addEntries(entry{Time: 40000, Event: "stats", Client: 8, IsRouter: true})}},
		{"failed Get with only a restarted holder", "retrieval", []edit{failGet, killFirstHolder, startAbsentHolder, removeSecondHolder}},
		{"failed Get with only a holder that lost its state directory", "", []edit{failGet, killFirstHolder, startAbsentHolder, removeSecondHolder,
			changeEntries("start", 4, 0, func(e *entry) { e.Directory = "new" }), addRestart}},
		{"Get of 20 s during a partition", "", []edit{addSmallSide("isolated"), delayGet(45000)}},
		{"Get of over 30 s during a partition", "retrieval", []edit{addSmallSide("isolated"), delayGet(55001)}},
		{"sweep that finds its version", "", []edit{markSweep}},
		{"sweep without a holder", "no_loss", []edit{markSweep, failGet, changeEntries("get", 2, 0, func(e *entry) { e.Version = 15 })}},
		{"delivery while the root is paused", "", []edit{pauseRoot}},
		{"no delivery while the root is paused", "no_leader", []edit{pauseRoot, skipVersions}},
		{"delivery after a refusal", "", []edit{refuseClient}},
		{"no delivery after a refusal", "refused_client", []edit{refuseClient, skipVersions}},
		{"another client's refusal as an error", "refused_client", []edit{refuseClient, changeEntries("state", 2, 18, func(e *entry) { e.Status = "error" })}},
		{"20 requests with a cap of 20", "", []edit{setCap(20)}},
		{"20 requests with a cap of 19", "request_cap", []edit{setCap(19)}},
		{"request with a cap of 0", "request_cap", []edit{setCap(0)}},
		{"small side pays", "small_side", []edit{addSmallSide("isolated"), addRequest(20000, 9, "200")}},
		{"small side with another reason", "small_side", []edit{addSmallSide("expired")}},
		{"request after another client's 429", "", []edit{addRequest(41000, 1, "429"), addRequest(41500, 2, "200")}},
		{"request after two clients' 429", "retry_after", []edit{addRequest(30500, 1, "200"), addRequest(41000, 1, "429"), addRequest(41100, 2, "429"), addRequest(41500, 4, "200")}},
		{"true content with a bad proof", "proof", []edit{setProofFault}},
		{"valid proof before the display", "", []edit{setProofFault, addValidProof(lastPublishTime + 15)}},
		{"valid proof after the display", "proof", []edit{setProofFault, addValidProof(lastPublishTime + 50)}},
		{"no version of the last 45 s", "progress", []edit{changeEntries("publish", 0, 0, func(e *entry) {
			if e.Feed == privateFeed {
				e.Time = 4999
			}
		})}},
		{"batches with another peer's value", "", []edit{addBatches("1", "2", "3")}},
		{"batches of one value", "batch_bill", []edit{addBatches("2")}},
		{"batches with a disallowed value", "batch_parameters", []edit{addBatches("2", disallowedName)}},
		{"batches with a repeated value", "batch_parameters", []edit{addBatches("1", "2", "2")}},
		{"batches over the limit", "batch_parameters", []edit{addBatches(allowedNames[:batchLimit+1]...)}},
		{"batches by a client without the source", "request_owner", []edit{addBatches("1", "2"), changeEntries("request", 9, 0, func(e *entry) { e.Client = 2 })}},
		{"9 batches with one version", "cost_per_version", []edit{addBatches("1", "2"), changeEntries("request", 9, 2, func(e *entry) { e.Version = 2 })}},
		{"bad item that fails its feed", "", []edit{addBatches("1", "2"), addItemFault, addItemState("1", "error")}},
		{"bad item without an error", "batch_item", []edit{addBatches("1", "2"), addItemFault}},
		{"bad item that fails another feed", "batch_item", []edit{addBatches("1", "2"), addItemFault, addItemState("1", "error"), addItemState("2", "error")}},
		{"bad item that stops another feed", "batch_item", []edit{addBatches("1", "2"), addItemFault, addItemState("1", "error"), changeEntries("state", 9, 4, removeEntry)}},
		{"8 requests for a new feed", "", []edit{addBatches("1", "2"), addSlowRequests(8)}},
		{"9 requests for a new feed beside cheap batches", "cost_per_source", []edit{addBatches("1", "2"), addSlowRequests(9)}},
		{"batches by a receive-only client", "request_owner", []edit{addBatches("1", "2"), changeEntries("start", 9, 0, func(e *entry) { e.IsReceiveOnly = true })}},
		{"oracle lease of 5 s from the next publication", "", []edit{addOracleLease(47000)}},
		{"oracle lease of over 5 s", "lease", []edit{addOracleLease(47001)}},
		{"lease that reaches the last 25 s", "", []edit{addLeaseUntil(25000)}},
		{"lease that ends before the last 25 s", "recovery", []edit{addLeaseUntil(24999)}},
		{"cached feed that is never live", "recovery", []edit{addStaleWatcher(cachedFeed, 1)}},
		{"quiet feed that is stale with a request left", "recovery", []edit{addBatches("1", "2"), addStaleWatcher(quietFeed, 7)}},
		{"quiet feed that is stale after 8 requests", "", []edit{addBatches("1", "2"), addStaleWatcher(quietFeed, 8)}},
		{"reset not followed while another side is cut off", "wrong_version", []edit{addReset(), cutMinority}},
		{"reset followed 25 s after a partition", "", []edit{addReset(entry{Time: 35000, Epoch: 1, Version: 2, Hash: "c"}), cutMinority, moveToMinority}},
		{"reset followed later after a partition", "wrong_version", []edit{addReset(entry{Time: 35001, Epoch: 1, Version: 2, Hash: "c"}), cutMinority, moveToMinority}},
		{"no delivery for 24 s", "", []edit{stopDelivery(13)}},
		{"no delivery for 26 s", "survival", []edit{stopDelivery(14)}},
		{"no delivery for 26 s while the tracker is down", "survival", []edit{stopDelivery(14), stopTracker}},
		{"no delivery for 26 s after a provider's failure", "", []edit{stopDelivery(14), addRequest(5100, 1, "503")}},
		{"no delivery for 26 s around a provider's stall", "", []edit{stopDelivery(14), addEntries(entry{Time: 4000, Event: "fault", Reason: faultProviderStall})}},
		{"older version after a peer lost its state directory", "lost_storage", []edit{restartWithoutStorage(9)}},
		{"same version after a peer lost its state directory", "", []edit{restartWithoutStorage(10)}},
		{"GetByHash of the saved content of a reorg", "", []edit{addReorgGet(43200, "b"), markByHash}},
		{"GetByHash of another content", "retrieval", []edit{addReorgGet(43200, "a"), markByHash}},
		{"Get that lists both contents", "", []edit{addReorgGet(43200, ""), listUnconfirmed("a", "b")}},
		{"Get that lists only the other content", "retrieval", []edit{addReorgGet(43200, ""), listUnconfirmed("a")}},
		{"Get that lists an unpublished content", "content", []edit{addReorgGet(43200, ""), listUnconfirmed("b", "x")}},
		{"GetByHash that lists its content", "retrieval", []edit{addReorgGet(43200, ""), markByHash, listUnconfirmed("b")}},
		{"Get of the saved content of a reorg", "", []edit{addReorgGet(43200, "b")}},
		{"Get of the content before a saved reorg", "latest_content", []edit{addReorgGet(43200, "a")}},
		{"Get of the content before an unsaved reorg", "", []edit{addReorgGet(45050, "a")}},
		{"stored value live", "cached_only", []edit{showRestored("live", "storage", "")}},
		{"stored value stale", "cached_only", []edit{showRestored("stale", "storage", "")}},
		{"cached value beside a value", "cached_only", []edit{showRestored("live", "peer", "10")}},
		{"stored version from a peer", "", []edit{showRestored("live", "peer", "")}},
		{"higher epoch after a restart", "", []edit{setEpoch(4, 9)}},
		{"lower epoch after a restart", "epoch", []edit{setEpoch(3, 9)}},
		{"lower epoch after a peer lost its state directory", "epoch", []edit{restartWithoutStorage(10), setEpoch(3, 9), setEpoch(4, 9)}},
		{"lower version in the epoch of a restart", "version_order", []edit{addEntries(entry{Time: 21300, Event: "state", Client: 4, Feed: publicFeed, Version: 9, Hash: "9"}), setEpoch(4, 9)}},
		{"lower epoch after a reset and a restart", "epoch", []edit{addReset(entry{Time: 2100, Epoch: 1, Version: 1, Hash: "b"}), restartResetClient(0, 2, "c")}},
		{"small side is joined", "small_side", []edit{addSmallSide("isolated"), addEntries(entry{Time: 20000, Event: "stats", Client: 9, IsJoined: true})}},
		{"majority stale for 24 s", "", []edit{addMinoritySide("isolated"), markStale(13)}},
		{"majority stale for 26 s", "majority_side", []edit{addMinoritySide("isolated"), markStale(14)}},
		{"minority with another reason", "minority_side", []edit{addMinoritySide("expired")}},
		{"retry 5 s after two clients' 503", "", []edit{failTwoClients, addRequest(46100, 4, "503")}},
		{"retry 4 s after two clients' 503", "outage_backoff", []edit{failTwoClients, addRequest(45100, 4, "503")}},
		{"3 of 4 feeds recover within 5 s", "", []edit{addOutage(10000, 11000, 15999, 19000)}},
		{"2 of 4 feeds recover within 5 s", "outage_recovery", []edit{addOutage(10000, 11000, 16001, 19000)}},
		{"GetByHash of a versionless content under another version", "", []edit{addVersionlessGet("a")}},
		{"GetByHash of another versionless content", "retrieval", []edit{addVersionlessGet("b")}},
		{"crash", "no_exit", []edit{addEntries(entry{Time: 45000, Event: "exit", Client: 2})}},
	}
	failedChecks := map[string]bool{}
	for _, c := range append(cases, listWideAreaCases()...) {
		entries := buildValidRecord()
		for _, applyEdit := range c.edits {
			entries = applyEdit(entries)
		}
		expected := slices.DeleteFunc([]string{c.expectedCheck}, func(name string) bool { return name == "" })
		if actual := listFailedChecks(entries); !slices.Equal(actual, expected) {
			t.Errorf("%s: failed checks = %v, expected %v", c.name, actual, expected)
		}
		failedChecks[c.expectedCheck] = true
	}
	for _, check := range checks {
		if !failedChecks[check.name] {
			t.Errorf("no case fails check %s", check.name)
		}
	}
}

func TestRepairTimeEndsWithTheThirdHolder(t *testing.T) {
	h := buildHistory(append(buildValidRecord(), entry{Time: 24000, Event: "held", Client: 4, FeedID: "f", Version: 1}))
	// Client 3 is killed at 21 s, and the run ends at 50 s.
	for index, expected := range []float64{3000, 29000} {
		if actual, isLost := measureRepair(h, h.byEvent["saved"][index]); actual != expected || isLost {
			t.Errorf("version %d: measureRepair = %v, %t, expected %v and false", index+1, actual, isLost, expected)
		}
	}
}

func TestEmptyRecordFailsEveryCheck(t *testing.T) {
	if actual := listFailedChecks(nil); len(actual) != len(checks) {
		t.Errorf("failed checks = %v, expected all %d", actual, len(checks))
	}
}

func TestViolationSurvivesTheRecordFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.jsonl")
	record := &recorder{entries: changeEntries("state", 2, 20, func(e *entry) { e.Hash = "x" })(buildValidRecord())}
	if err := record.writeRecord(path); err != nil {
		t.Fatal(err)
	}
	if violationCount, err := runAudit(runOptions{}, path); violationCount != 1 || err != nil {
		t.Errorf("runAudit = %d, %v, expected 1 violation", violationCount, err)
	}
}

// addOracleLease adds a state of the oracle's publication at 41 s. Further ones follow every second.
func addOracleLease(liveUntil float64) edit {
	entries := []entry{
		{Time: 41010, Event: "request", Client: 9, Feed: oracleFeed, Version: 1},
		{Time: 40000, Event: "start", Client: 9, Directory: "h", Feeds: []string{oracleFeed}},
		{Time: 41100, Event: "state", Client: 9, Feed: oracleFeed, Version: 1e6, Status: "live", LiveUntil: liveUntil},
	}
	for number := uint64(1); number <= 5; number++ {
		entries = append(entries, entry{Time: float64(40000 + 1000*number), Event: "publish", Feed: oracleFeed, Version: number, ProviderVersion: number * 1e6})
	}
	return addEntries(entries...)
}
