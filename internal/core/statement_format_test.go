package core

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// signInFormat1 returns result with the signature that a provider made for release 0.3.0.
func signInFormat1(descriptor *Descriptor, result driver.FetchResult) driver.FetchResult {
	statement := record.AppendFormat1Statement(nil, descriptor.Name, result.Version, sha256.Sum256(result.Content), result.PublishedAt, result.AsOf, 0)
	result.Signature = ed25519.Sign(testProviderKey, statement)
	return result
}

func TestFormat1StatementIsNeverLive(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 4), newTestDescriptor("eth")
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		return signInFormat1(descriptor, n.buildResponse(descriptor))
	}
	id := n.subscribeAll(descriptor)
	n.run(30 * time.Second)
	for _, tab := range n.tabs {
		if value := tab.values[id]; value.Record != nil {
			t.Fatalf("tab %d shows version %d, expected no value", tab.index, value.Record.Version)
		}
	}
	n.respond = n.buildResponse
	n.run(2 * time.Minute)
	n.requireLive(n.tabs, descriptor)
}

// writeFormat1Entries returns the storage of a holder of release 0.3.0 that has the current version, and its record.
func (n *testNetwork) writeFormat1Entries(descriptor *Descriptor) ([]store.Entry, *Record) {
	result := signInFormat1(descriptor, n.buildResponse(descriptor))
	held, err := record.Decode((&Record{
		Version: result.Version, PublishedAt: result.PublishedAt, AsOf: result.AsOf, Signature: result.Signature,
		HasContent: true, Content: result.Content, Hash: sha256.Sum256(result.Content),
	}).Encode())
	if err != nil {
		n.t.Fatal(err)
	}
	versions := store.New(store.Options{HasStorage: true, Run: 1})
	addCurrentRecord(versions.Open(descriptor.ComputeID("test"), descriptor), held, time.Hour)
	return versions.StartWrite(0).Puts, held
}

func TestStoredFormat1RecordIsCopiedAndRetrievedButNotDisplayed(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 0), newTestDescriptor("eth")
	for range 6 {
		(&testDisk{entries: map[store.Key][]byte{}}).start(n, driver.Options{})
	}
	n.respond = func(*Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	n.run(10 * time.Second)
	id := n.subscribeAll(descriptor)
	entries, held := n.writeFormat1Entries(descriptor)
	holder, visitor := n.listClosestTabs(id)[4], n.addVisitor()
	getDisk(holder).restoreEntries(entries)
	n.run(time.Minute)
	for _, tab := range n.tabs[:6] {
		if value := tab.values[id]; value.Record != nil {
			t.Errorf("tab %d shows version %d, expected no value", tab.index, value.Record.Version)
		}
	}
	// The root has its copy from that holder, and the last replica from the root.
	closest := n.listClosestTabs(id)
	holder.isStopped, closest[0].isStopped, closest[1].isStopped = true, true, true
	n.run(30 * time.Second)
	byVersion, byHash := visitor.startGets(descriptor, held.Version, held.Content)
	n.run(time.Minute)
	for _, request := range []driver.RequestID{byVersion, byHash} {
		if found := visitor.listFound(request); len(found) != 1 || found[0].Hash != held.Hash {
			t.Errorf("Get returned %q, expected the stored version", listContentTexts(found))
		}
	}
}

func TestPublishedFormat1RecordIsRefused(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 4), newTestDescriptor("eth")
	n.respond = func(*Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	id, visitor := n.subscribeAll(descriptor), n.addVisitor()
	_, held := n.writeFormat1Entries(descriptor)
	for _, tab := range n.tabs[:4] {
		visitor.publishForged(tab, descriptor, held.Encoded, time.Second)
	}
	n.run(5 * time.Second)
	for _, tab := range n.tabs {
		if tab.values[id].Record != nil {
			t.Errorf("tab %d shows the record", tab.index)
		}
	}
	if !slices.ContainsFunc(n.tabs, func(tab *testTab) bool {
		return slices.ContainsFunc(tab.events, func(event driver.Event) bool { return event.Kind == driver.EventRejected })
	}) {
		t.Error("no tab has rejected the record")
	}
}
