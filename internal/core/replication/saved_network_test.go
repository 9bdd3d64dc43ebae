package replication_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// savedNetwork is a mesh with disks that watches one feed, whose provider can replace versions and restart its numbering.
// It checks every EventSaved against the disks, and every Get against the saved publications.
type savedNetwork struct {
	*coretest.Network
	savedSource
	id    core.FeedID
	disks []*coretest.Disk
	// publications are in the order in which the provider served them. A content ends with its index.
	publications []driver.FetchResult
	// nextVersion, unless it is zero, replaces the number of the next publication.
	nextVersion uint64
	isHalted    bool
	// savedIndexes has the latest saved publication of each version number.
	savedIndexes map[uint64]int
	isSaved      map[int]bool
	verified     map[string]*core.Record
}

// savedHost passes a tab's events to the network at the moment of their report.
type savedHost struct {
	*coretest.Tab
	observer *savedNetwork
}

func (h savedHost) ReportEvent(event driver.Event) {
	if h.Tab.ReportEvent(event); event.Kind == driver.EventSaved && event.Feed == h.observer.id {
		h.observer.checkSaved(event)
	}
}

func newSavedNetwork(t *testing.T, seed uint64, tabCount int, isSigned bool, contentBytes int) *savedNetwork {
	descriptor := coretest.NewDescriptor("eth")
	if descriptor.Contract.HasReorgs = !isSigned; !isSigned {
		descriptor.PublicKey = nil
	}
	return startSavedNetwork(t, seed, tabCount, savedSource{descriptor: descriptor}, contentBytes)
}

// savedSource is the provider of a savedNetwork. It publishes as descriptor declares.
type savedSource struct {
	descriptor *core.Descriptor
	// omitsTimes leaves the provider's times out of the responses.
	omitsTimes bool
}

func startSavedNetwork(t *testing.T, seed uint64, tabCount int, source savedSource, contentBytes int) *savedNetwork {
	n := &savedNetwork{
		Network: coretest.NewSeededNetwork(t, seed, 0), savedSource: source,
		savedIndexes: map[uint64]int{}, isSaved: map[int]bool{}, verified: map[string]*core.Record{},
	}
	n.id, n.AllowsNewEpochs, n.ContentBytes, n.nextVersion = n.descriptor.ComputeID("test"), true, contentBytes, 1
	n.Respond = n.serveLatest
	n.publish()
	for range tabCount {
		disk := &coretest.Disk{Entries: map[store.Key][]byte{}, WriteDelay: 20 * time.Millisecond}
		n.disks = append(n.disks, disk)
		n.startDisk(disk)
		n.Run(time.Second)
	}
	n.Run(30 * time.Second)
	return n
}

func (n *savedNetwork) publish() {
	if !n.isHalted {
		if n.nextVersion == 0 {
			n.nextVersion = n.getLatestVersion() + 1
		}
		content := n.BuildContent("publication", uint64(len(n.publications)))
		n.publications = append(n.publications, driver.FetchResult{Version: n.nextVersion, Content: content, PublishedAt: coretest.Epoch + n.Now.Milliseconds()})
		n.nextVersion = 0
	}
	contract := &n.descriptor.Contract
	if contract.Timing == record.TimingDeclared {
		n.After(contract.Period, n.publish)
	} else {
		n.After(contract.MinInterval+time.Duration(n.Random.Int64N(int64(contract.MaxInterval-contract.MinInterval))), n.publish)
	}
}

func (n *savedNetwork) getLatestVersion() uint64 {
	return n.publications[len(n.publications)-1].Version
}

func (n *savedNetwork) serveLatest(*core.Descriptor) driver.FetchResult {
	result := n.publications[len(n.publications)-1]
	if result.AsOf = coretest.Epoch + n.Now.Milliseconds(); n.omitsTimes {
		result.PublishedAt, result.AsOf = 0, 0
	}
	statement := record.AppendStatement(nil, n.descriptor.Source, n.descriptor.Name, result.Version, sha256.Sum256(result.Content), result.PublishedAt, result.AsOf, 0)
	result.Signature = ed25519.Sign(coretest.ProviderKey, statement)
	return result
}

func (n *savedNetwork) startDisk(disk *coretest.Disk) {
	disk.Start(n.Network, driver.Options{VerifyRecord: func(id core.FeedID, descriptor *core.Descriptor, encoded []byte) (verified *core.Record, err error) {
		if verified = n.verified[string(encoded)]; verified == nil {
			verified, err = record.Verify(id, descriptor, encoded)
			n.verified[string(encoded)] = verified
		}
		return verified, err
	}})
	disk.Tab.Peer.Env.Host = savedHost{disk.Tab, n}
	disk.Tab.Subscribe(n.descriptor, driver.SubscribeOptions{})
}

func (n *savedNetwork) findPublication(content []byte) int {
	return slices.IndexFunc(n.publications, func(result driver.FetchResult) bool { return bytes.Equal(result.Content, content) })
}

// hasPublication reports whether disk has the publication with index.
func (n *savedNetwork) hasPublication(disk *coretest.Disk, index int) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(disk.Entries)), func(value []byte) bool { return bytes.HasSuffix(value, n.publications[index].Content) })
}

func (n *savedNetwork) checkSaved(event driver.Event) {
	index := slices.IndexFunc(n.publications, func(result driver.FetchResult) bool {
		return result.Version == event.Version && sha256.Sum256(result.Content) == event.Hash
	})
	for _, holder := range event.Holders {
		// A holder that has restarted may have another disk, and the root cannot know that yet.
		if tab := n.FindTab(holder); coretest.GetDisk(tab).Tab == tab && !n.hasPublication(coretest.GetDisk(tab), index) {
			n.T.Errorf("publication %d (version %d) was reported saved at %v, but is not on the disk of tab %d", index, event.Version, n.Now, tab.Index)
		}
	}
	n.isSaved[index], n.savedIndexes[event.Version] = true, max(n.savedIndexes[event.Version], index)
}

// checkGet starts a GetByHash and a Get for the latest saved publication of version. Within timeout the first must return it, and
// the second must return it or a later one, or list it as unconfirmed. With GetTimeout, or for a caller that stops, only a wrong record fails.
func (n *savedNetwork) checkGet(caller *coretest.Tab, version uint64, timeout time.Duration) {
	expected, startedAt := n.savedIndexes[version], n.Now
	byVersion, byHash := caller.StartGets(n.descriptor, version, n.publications[expected].Content)
	n.After(timeout, func() {
		for request, name := range map[driver.RequestID]string{byVersion: "Get", byHash: "GetByHash"} {
			var indexes []int
			for _, found := range caller.ListFound(request) {
				indexes = append(indexes, n.findPublication(found.Content))
			}
			switch isConfirmed := caller.Gets[request] != nil; {
			case isConfirmed && (indexes[0] < expected || (request == byHash && indexes[0] != expected)):
				n.T.Errorf("%s of version %d by tab %d at %v returned publication %d, expected %d", name, version, caller.Index, startedAt, indexes[0], expected)
			case isConfirmed || timeout == replication.GetTimeout || caller.IsStopped:
			case len(indexes) == 0:
				n.T.Errorf("%s of version %d by tab %d at %v has no result after %v", name, version, caller.Index, startedAt, timeout)
			case request == byHash || !slices.Contains(indexes, expected):
				n.T.Errorf("%s of version %d by tab %d at %v listed the publications %v, expected %d", name, version, caller.Index, startedAt, indexes, expected)
			}
		}
	})
}

// waitUntilSaved waits until the next publication is saved, and returns its version.
func (n *savedNetwork) waitUntilSaved() uint64 {
	n.T.Helper()
	index := len(n.publications)
	n.RunUntil(fmt.Sprint("publication ", index, " is saved"), func() bool { return n.isSaved[index] })
	return n.publications[index].Version
}

// requireHolders fails unless every saved publication is on the disks of three running tabs.
func (n *savedNetwork) requireHolders() {
	n.T.Helper()
	for _, index := range slices.Sorted(maps.Keys(n.isSaved)) {
		holders := slices.DeleteFunc(slices.Clone(n.disks), func(disk *coretest.Disk) bool { return disk.Tab.IsStopped || !n.hasPublication(disk, index) })
		if len(holders) < driver.HolderCount {
			n.T.Errorf("publication %d (version %d) has %d holders at %v, expected %d", index, n.publications[index].Version, len(holders), n.Now, driver.HolderCount)
		}
	}
}
