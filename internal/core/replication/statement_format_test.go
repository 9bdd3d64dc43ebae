package replication_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// signInFormat1 returns result with the signature that a provider made for release 0.3.0.
func signInFormat1(descriptor *core.Descriptor, result driver.FetchResult) driver.FetchResult {
	statement := record.AppendFormat1Statement(nil, descriptor.Name, result.Version, sha256.Sum256(result.Content), result.PublishedAt, result.AsOf, 0)
	result.Signature = ed25519.Sign(coretest.ProviderKey, statement)
	return result
}

func TestFormat1StatementIsNeverLive(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 4), coretest.NewDescriptor("eth")
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		return signInFormat1(descriptor, n.BuildResponse(descriptor))
	}
	id := n.SubscribeAll(descriptor)
	n.Run(30 * time.Second)
	for _, tab := range n.Tabs {
		if value := tab.Values[id]; value.Record != nil {
			t.Fatalf("tab %d shows version %d, expected no value", tab.Index, value.Record.Version)
		}
	}
	n.Respond = n.BuildResponse
	n.Run(2 * time.Minute)
	n.RequireLive(n.Tabs, descriptor)
}

// writeFormat1Entries returns the storage of a holder of release 0.3.0 that has the current version, and its record.
func writeFormat1Entries(n *coretest.Network, descriptor *core.Descriptor) ([]store.Entry, *core.Record) {
	result := signInFormat1(descriptor, n.BuildResponse(descriptor))
	held, err := record.Decode((&core.Record{
		Version: result.Version, PublishedAt: result.PublishedAt, AsOf: result.AsOf, Signature: result.Signature,
		HasContent: true, Content: result.Content, Hash: sha256.Sum256(result.Content),
	}).Encode())
	if err != nil {
		n.T.Fatal(err)
	}
	versions := store.New(store.Options{HasStorage: true, Run: 1})
	coretest.AddCurrentRecord(versions.Open(descriptor.ComputeID("test"), descriptor), held, time.Hour)
	return versions.StartWrite(0).Puts, held
}

func TestStoredFormat1RecordIsCopiedAndRetrievedButNotDisplayed(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 0), coretest.NewDescriptor("eth")
	for range 6 {
		(&coretest.Disk{Entries: map[store.Key][]byte{}}).Start(n, driver.Options{})
	}
	n.Respond = func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	n.Run(10 * time.Second)
	id := n.SubscribeAll(descriptor)
	entries, held := writeFormat1Entries(n, descriptor)
	holder, visitor := n.ListClosestTabs(id)[4], n.AddVisitor()
	restoreEntries(coretest.GetDisk(holder), entries)
	n.Run(time.Minute)
	for _, tab := range n.Tabs[:6] {
		if value := tab.Values[id]; value.Record != nil {
			t.Errorf("tab %d shows version %d, expected no value", tab.Index, value.Record.Version)
		}
	}
	// The root has its copy from that holder, and the last replica from the root.
	closest := slices.DeleteFunc(n.ListClosestTabs(id), func(tab *coretest.Tab) bool { return tab == visitor })
	holder.IsStopped, closest[0].IsStopped, closest[1].IsStopped = true, true, true
	n.Run(30 * time.Second)
	byVersion, byHash := visitor.StartGets(descriptor, held.Version, held.Content)
	n.Run(time.Minute)
	for _, request := range []driver.RequestID{byVersion, byHash} {
		if found := visitor.ListFound(request); len(found) != 1 || found[0].Hash != held.Hash {
			t.Errorf("Get returned %q, expected the stored version", coretest.ListContentTexts(found))
		}
	}
}

func TestPublishedFormat1RecordIsRefused(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 4), coretest.NewDescriptor("eth")
	n.Respond = func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	id, visitor := n.SubscribeAll(descriptor), n.AddVisitor()
	_, held := writeFormat1Entries(n, descriptor)
	for _, tab := range n.Tabs[:4] {
		visitor.PublishForged(tab, descriptor, held.Encoded, time.Second)
	}
	n.Run(5 * time.Second)
	for _, tab := range n.Tabs {
		if tab.Values[id].Record != nil {
			t.Errorf("tab %d shows the record", tab.Index)
		}
	}
	if !slices.ContainsFunc(n.Tabs, func(tab *coretest.Tab) bool {
		return slices.ContainsFunc(tab.Events, func(event driver.Event) bool { return event.Kind == driver.EventRejected })
	}) {
		t.Error("no tab has rejected the record")
	}
}
