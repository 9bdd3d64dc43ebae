package replication_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// replaceVersion makes the next publication, which is the last, another content of version, and waits until that is saved.
func (n *savedNetwork) replaceVersion(version uint64) {
	n.T.Helper()
	n.nextVersion, n.isHalted = version, false
	n.RunUntil("the provider has replaced the version", func() bool { return n.nextVersion == 0 })
	n.isHalted = true
	n.RunUntil("the replacement is saved", func() bool { return n.isSaved[len(n.publications)-1] })
}

// discardMessages empties the packets of kind that isMatch selects. Their receivers still acknowledge them.
func (n *savedNetwork) discardMessages(kind wire.MessageType, isMatch func(to *coretest.Tab) bool) {
	n.OnPacket = func(_, to *coretest.Tab, packet []byte) {
		if wire.MessageType(packet[0]) == kind && isMatch(to) {
			packet[0] = byte(wire.MessageTypeCount)
		}
	}
}

// checkGetsAcrossABridge cuts the tabs into two groups, between which only the two tabs furthest from the feed keep a link. One group saves a replacement after delay.
func checkGetsAcrossABridge(t *testing.T, seed uint64, tabCount int, delay, timeout time.Duration) {
	n := newSavedNetwork(t, seed, tabCount, false, 300)
	version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
	groups, bridge := map[*coretest.Tab]int{}, closest[tabCount-2:]
	for rank, tab := range closest {
		if groups[tab] = rank % 2; rank%2 == int(seed%2) {
			tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, n.id) })
		}
	}
	n.IsCut = func(from, to *coretest.Tab) bool {
		return groups[from] != groups[to] && (!slices.Contains(bridge, from) || !slices.Contains(bridge, to))
	}
	n.discardMessages(wire.MsgRelay, func(*coretest.Tab) bool { return true })
	n.Run(delay)
	n.replaceVersion(version)
	for range 20 {
		for _, caller := range closest[:4] {
			n.checkGet(caller, version, timeout)
		}
		n.Run(500 * time.Millisecond)
	}
	n.Run(replication.GetTimeout)
}

func TestRootsOfTwoGroupsWithOneBridgeConfirmNoReplacedContent(t *testing.T) {
	for seed := range uint64(8) {
		tabCount := []int{10, 60}[seed/2%2]
		t.Run(fmt.Sprint("seed ", seed, "/", tabCount, " tabs"), func(t *testing.T) {
			t.Parallel()
			checkGetsAcrossABridge(t, seed, tabCount, 40*time.Second, replication.GetTimeout)
		})
	}
}

// distant-bridge.
func TestGetConfirmsNoReplacedContentLongAfterACutWithADistantBridge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkGetsAcrossABridge(t, seed, 60, 10*time.Minute+30*time.Second, replication.GetTimeout)
		})
	}
}

func TestGetListsAContentWhoseHoldersAreBehindADistantBridge(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "second-root", "listed the publications", func(t *testing.T) {
		for seed := uint64(0); seed < 6 && !t.Failed(); seed++ {
			checkGetsAcrossABridge(t, seed, 60, time.Minute, replication.GetTimeLimit)
		}
	})
}

func TestConfirmationsResumeWhenTheSidesOfALargeMeshMerge(t *testing.T) {
	for seed, duration := range []time.Duration{15 * time.Second, 60 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, uint64(seed), 60, false, 300)
			version := n.waitUntilSaved()
			n.Partition(func(tab *coretest.Tab) int { return tab.Index % 2 })
			n.Run(duration)
			n.IsCut = nil
			n.Run(time.Minute)
			request, _ := n.Tabs[0].StartGets(n.descriptor, version, nil)
			if n.Run(2 * replication.GetRetryInterval); len(n.Tabs[0].ListFound(request)) == 0 {
				t.Error("Get still waits for a confirmation a minute after the split")
			}
		})
	}
}

func TestFormerHolderConfirmsNoContentWhoseReplacementHasLostAllHolders(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 12, false, 300)
	version := n.waitUntilSaved()
	n.isHalted = true
	for range driver.HolderCount {
		n.addCloserTab(n.ListClosestTabs(n.id)[0])
	}
	n.Run(20 * time.Second)
	// Only the last tab and the new holders see the replacement.
	closest := n.ListClosestTabs(n.id)
	for _, tab := range closest[:len(closest)-1] {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, n.id) })
	}
	n.Run(20 * time.Second)
	n.replaceVersion(version)
	for _, tab := range closest {
		contents, _ := replication.FeedOf(tab.Peer.Feeds.Get(n.id)).ListContents(version, 0)
		tab.IsStopped = slices.ContainsFunc(contents, func(found *core.Record) bool { return n.findPublication(found.Content) == n.savedIndexes[version] })
	}
	n.Run(40 * time.Second)
	caller := n.ListRunning()[0]
	replaced, _ := caller.StartGets(n.descriptor, version, nil)
	earlier, _ := caller.StartGets(n.descriptor, version-1, nil)
	if n.Run(replication.GetTimeLimit); caller.Gets[replaced] != nil || len(caller.Unconfirmed[replaced]) != 1 {
		t.Errorf("Get returned %v and listed %d contents, expected an error with the replaced one", caller.Gets[replaced], len(caller.Unconfirmed[replaced]))
	}
	if count := len(caller.ListFound(earlier)); count != 1 {
		t.Errorf("Get of version %d found %d contents, expected 1", version-1, count)
	}
}

func TestRootThatRefusesARecordOfASigningProxyConfirmsNothingForAWhile(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 6), coretest.NewDescriptor("eth")
	descriptor.Proof, descriptor.PublicKey = proof.NewProxyPolicy(descriptor.PublicKey), nil
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		result := n.BuildResponse(descriptor)
		statement := record.AppendStatement(nil, descriptor.Source, descriptor.Name, result.Version, sha256.Sum256(result.Content), result.PublishedAt, result.AsOf, 0)
		result.Signature, result.Revision = proof.SignAsProxy(coretest.ProviderKey, statement), uint64(result.AsOf)
		return result
	}
	id := n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	root, version := n.ListClosestTabs(id)[0], n.GetVersion(descriptor)-2
	root.Call(func(now core.Time) { root.Peer.Unsubscribe(now, id) })
	root.RunAction(func(p *core.Internals) {
		p.Replication.ReportUnverified(replication.FeedOf(p.Feeds.Get(id)), &network.Routed{Mode: network.RouteToKey})
	})
	for _, expectsEnd := range []bool{false, true} {
		request, _ := root.StartGets(descriptor, version, nil)
		if n.Run(replication.GetRetryInterval); (len(root.ListFound(request)) > 0) != expectsEnd {
			t.Errorf("Get has ended at %v: %t, expected %t", n.Now, !expectsEnd, expectsEnd)
		}
		n.Run(2 * replication.GetTimeLimit)
	}
}
