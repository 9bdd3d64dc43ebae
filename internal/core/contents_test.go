package core

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// findVersion returns a held or relayed record of version, or nil. f may be nil.
func findVersion(f *fetch.Feed, version uint64) *Record {
	if f == nil {
		return nil
	}
	if contents, _ := f.AsReplication().ListContents(version, 0); len(contents) > 0 {
		return contents[0]
	}
	return nil
}

// findHeldVersion returns a held record of version, or nil.
func findHeldVersion(h *replication.Holding, version uint64) *Record {
	if held, _ := h.History.ListRecords(version); len(held) > 0 {
		return held[0]
	}
	return nil
}

// addCurrentRecord adds a record that the provider served at now.
func addCurrentRecord(history *store.History, added *Record, now Time) {
	history.Add(added, store.Times{StoredAt: now, CurrentAt: now}, now)
}

// startGets starts a Get of version, and then a GetByHash of its content.
func (tab *testTab) startGets(descriptor *Descriptor, version uint64, content []byte) (byVersion, byHash driver.RequestID) {
	tab.call(func(now Time) {
		byVersion, _ = tab.peer.Get(now, descriptor, version)
		byHash, _ = tab.peer.GetByHash(now, descriptor, version, sha256.Sum256(content))
	})
	return byVersion, byHash
}

// listFound returns the result of a Get, whether it is confirmed or not.
func (tab *testTab) listFound(request driver.RequestID) []*Record {
	if confirmed := tab.gets[request]; confirmed != nil {
		return []*Record{confirmed}
	}
	return tab.unconfirmed[request]
}

func listContentTexts(records []*Record) (texts []string) {
	for _, found := range records {
		texts = append(texts, string(found.Content))
	}
	return texts
}

func TestEveryContentOfAVersionIsRepairedAfterItsHoldersAreLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n := newSavedNetwork(t, seed, 10, false, 300)
		version := n.waitUntilSaved()
		for range 2 {
			n.nextVersion = version
			n.waitUntilSaved()
		}
		expected := slices.DeleteFunc(slices.Clone(n.publications), func(result driver.FetchResult) bool { return result.Version != version })
		closest := n.listClosestTabs(n.id)
		caller := closest[len(closest)-1]
		requireContents := func(timeout time.Duration) {
			for _, publication := range expected {
				byVersion, byHash := caller.startGets(n.descriptor, version, publication.Content)
				if n.run(timeout); len(caller.unconfirmed[byVersion]) != 3 || !slices.Equal(listContentTexts(caller.listFound(byHash)), []string{string(publication.Content)}) {
					t.Errorf("seed %d: Get listed %d contents and GetByHash returned %d after %v, expected 3 and the requested one",
						seed, len(caller.unconfirmed[byVersion]), len(caller.listFound(byHash)), timeout)
				}
			}
		}
		requireContents(3 * time.Second)
		for _, tab := range closest[:2*driver.HolderCount] {
			tab.isStopped = true
			n.run(20 * time.Second)
		}
		n.requireHolders()
		// The last departure has lowered the share, so the root has not caught up yet.
		requireContents(replication.GetTimeLimit)
	}
}

func TestFloodOfContentsLeavesTheSavedOneOnItsHolders(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 6, false, 300)
	version, closest := n.waitUntilSaved(), n.listClosestTabs(n.id)
	forger := closest[len(closest)-1]
	// checkSaved knows only the provider's contents.
	closest[0].peer.env.Host = closest[0]
	for _, holder := range closest[:driver.HolderCount] {
		floodTab(forger, holder, 10*store.MaxContentCount, func(index int) network.Message {
			forged := &Record{Version: version, Revision: 1<<42 + uint64(index), HasContent: true, Content: fmt.Append(nil, "forged ", index)}
			forged.Hash = sha256.Sum256(forged.Content)
			forger.peer.feeds.SignRecord(forger.peer.feeds.Get(n.id), forged)
			return buildStore(n.descriptor, forged.Encode())
		})
	}
	n.run(20 * time.Second)
	if held, _ := fetch.FeedOf(closest[0].peer.feeds.Get(n.id)).Holding.History.ListRecords(version); len(held) != store.MaxContentCount {
		t.Errorf("the root holds %d contents, expected %d", len(held), store.MaxContentCount)
	}
	n.requireHolders()
	n.checkGet(closest[driver.HolderCount], version, replication.GetTimeLimit)
	n.run(replication.GetTimeLimit + time.Second)
}

func TestCallerThatReachesNoRootDoesNotReturnItsOwnContent(t *testing.T) {
	t.Parallel()
	n, caller, version := startOutdatedHolder(t, 1)
	withdrawn := findVersion(fetch.FeedOf(caller.peer.feeds.Get(n.id)), version)
	n.isTrackerDown, n.isCut = true, func(from, to *testTab) bool { return from == caller || to == caller }
	byVersion, byHash := caller.startGets(n.descriptor, version, withdrawn.Content)
	if n.run(time.Millisecond); caller.gets[byHash] != withdrawn {
		t.Error("GetByHash has not returned the caller's own record at once")
	}
	if n.run(replication.GetTimeLimit); !slices.Equal(caller.unconfirmed[byVersion], []*Record{withdrawn}) {
		t.Errorf("Get returned %v and listed %d contents, expected the caller's own as unconfirmed", caller.gets[byVersion], len(caller.unconfirmed[byVersion]))
	}
}

func TestContentWithoutProviderVersionsIsRetrievedByItsHashUnderAnyNumber(t *testing.T) {
	t.Parallel()
	for _, isUnversioned := range []bool{true, false} {
		n := newTestNetwork(t, 12)
		descriptor := &Descriptor{Source: "numbered", Contract: Contract{Timing: record.TimingSampled, Period: 2 * time.Second, IsUnversioned: isUnversioned}}
		id := n.tabs[0].subscribe(descriptor, driver.SubscribeOptions{})
		n.run(20 * time.Second)
		shown := n.tabs[0].values[id].Record
		n.run(10 * time.Second)
		caller, otherVersion := n.listClosestTabs(id)[11], shown.Version+1_000_000
		byVersion, byHash := caller.startGets(descriptor, otherVersion, shown.Content)
		n.run(replication.GetTimeLimit)
		if found := caller.gets[byHash]; (found != nil && found.Hash == shown.Hash) != isUnversioned {
			t.Errorf("IsUnversioned is %v, and GetByHash under another version returned %+v", isUnversioned, found)
		}
		if n.run(replication.GetTimeout); len(caller.listFound(byVersion)) > 0 {
			t.Errorf("Get of version %d returned %+v, expected nothing", otherVersion, caller.listFound(byVersion))
		}
	}
}
