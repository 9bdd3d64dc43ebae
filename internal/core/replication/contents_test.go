package replication_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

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
		closest := n.ListClosestTabs(n.id)
		caller := closest[len(closest)-1]
		requireContents := func(timeout time.Duration) {
			for _, publication := range expected {
				byVersion, byHash := caller.StartGets(n.descriptor, version, publication.Content)
				if n.Run(timeout); len(caller.Unconfirmed[byVersion]) != 3 || !slices.Equal(coretest.ListContentTexts(caller.ListFound(byHash)), []string{string(publication.Content)}) {
					t.Errorf("seed %d: Get listed %d contents and GetByHash returned %d after %v, expected 3 and the requested one",
						seed, len(caller.Unconfirmed[byVersion]), len(caller.ListFound(byHash)), timeout)
				}
			}
		}
		requireContents(3 * time.Second)
		for _, tab := range closest[:2*driver.HolderCount] {
			tab.IsStopped = true
			n.Run(20 * time.Second)
		}
		n.requireHolders()
		// The last departure has lowered the share, so the root has not caught up yet.
		requireContents(replication.GetTimeLimit)
	}
}

func TestFloodOfContentsLeavesTheSavedOneOnItsHolders(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 6, false, 300)
	version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
	forger := closest[len(closest)-1]
	// checkSaved knows only the provider's contents.
	closest[0].Peer.Env.Host = closest[0]
	for _, holder := range closest[:driver.HolderCount] {
		coretest.FloodTab(forger, holder, 10*store.MaxContentCount, func(index int) network.Message {
			forged := &core.Record{Version: version, Revision: 1<<42 + uint64(index), HasContent: true, Content: fmt.Append(nil, "forged ", index)}
			forged.Hash = sha256.Sum256(forged.Content)
			forger.Peer.Feeds.SignRecord(forger.Peer.Feeds.Get(n.id), forged)
			return coretest.BuildStore(n.descriptor, forged.Encode())
		})
	}
	n.Run(20 * time.Second)
	if held, _ := fetch.FeedOf(closest[0].Peer.Feeds.Get(n.id)).Holding.History.ListRecords(version); len(held) != store.MaxContentCount {
		t.Errorf("the root holds %d contents, expected %d", len(held), store.MaxContentCount)
	}
	n.requireHolders()
	n.checkGet(closest[driver.HolderCount], version, replication.GetTimeLimit)
	n.Run(replication.GetTimeLimit + time.Second)
}

func TestCallerThatReachesNoRootDoesNotReturnItsOwnContent(t *testing.T) {
	t.Parallel()
	n, caller, version := startOutdatedHolder(t, 1)
	withdrawn := coretest.FindVersion(fetch.FeedOf(caller.Peer.Feeds.Get(n.id)), version)
	n.IsTrackerDown, n.IsCut = true, func(from, to *coretest.Tab) bool { return from == caller || to == caller }
	byVersion, byHash := caller.StartGets(n.descriptor, version, withdrawn.Content)
	if n.Run(time.Millisecond); caller.Gets[byHash] != withdrawn {
		t.Error("GetByHash has not returned the caller's own record at once")
	}
	if n.Run(replication.GetTimeLimit); !slices.Equal(caller.Unconfirmed[byVersion], []*core.Record{withdrawn}) {
		t.Errorf("Get returned %v and listed %d contents, expected the caller's own as unconfirmed", caller.Gets[byVersion], len(caller.Unconfirmed[byVersion]))
	}
}

func TestContentWithoutProviderVersionsIsRetrievedByItsHashUnderAnyNumber(t *testing.T) {
	t.Parallel()
	for _, isUnversioned := range []bool{true, false} {
		n := coretest.NewNetwork(t, 12)
		descriptor := &core.Descriptor{Source: "numbered", Contract: core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second, IsUnversioned: isUnversioned}}
		id := n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(20 * time.Second)
		shown := n.Tabs[0].Values[id].Record
		n.Run(10 * time.Second)
		caller, otherVersion := n.ListClosestTabs(id)[11], shown.Version+1_000_000
		request, _ := caller.StartGets(descriptor, shown.Version, shown.Content)
		if n.Run(replication.GetTimeLimit); len(caller.ListFound(request)) != 1 || (caller.Gets[request] != nil) != isUnversioned {
			t.Errorf("IsUnversioned is %v, and Get found %d contents and returned %+v", isUnversioned, len(caller.ListFound(request)), caller.Gets[request])
		}
		byVersion, byHash := caller.StartGets(descriptor, otherVersion, shown.Content)
		n.Run(replication.GetTimeLimit)
		if found := caller.Gets[byHash]; (found != nil && found.Hash == shown.Hash) != isUnversioned {
			t.Errorf("IsUnversioned is %v, and GetByHash under another version returned %+v", isUnversioned, found)
		}
		if n.Run(replication.GetTimeout); len(caller.ListFound(byVersion)) > 0 {
			t.Errorf("Get of version %d returned %+v, expected nothing", otherVersion, caller.ListFound(byVersion))
		}
	}
}
