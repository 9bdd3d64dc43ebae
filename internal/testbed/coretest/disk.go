package coretest

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// Disk is the Storage of one tab and of its successors.
type Disk struct {
	Tab        *Tab
	Entries    map[store.Key][]byte
	WriteDelay time.Duration
	IsBroken   bool
	// pending is the batch that is being written, or nil.
	pending *store.Batch
}

// WriteHeld implements driver.Storage.
func (d *Disk) WriteHeld(batch *store.Batch) {
	tab := d.Tab
	d.pending = batch
	tab.CallAfter(d.WriteDelay, func(now core.Time) {
		d.apply(batch)
		tab.Peer.HandleWriteResult(now, !d.IsBroken)
	})
}

func (d *Disk) apply(batch *store.Batch) {
	if d.pending = nil; d.IsBroken {
		return
	}
	for _, key := range batch.Deletes {
		delete(d.Entries, key)
	}
	for _, entry := range batch.Puts {
		d.Entries[entry.Key] = entry.Value
	}
}

// closeTab ends the disk's tab cleanly, which waits for the write in progress.
func (d *Disk) closeTab() {
	if d.Tab.Call(d.Tab.Peer.Close); !d.Tab.IsStopped && d.pending != nil {
		d.apply(d.pending)
	}
	d.Tab.IsStopped = true
}

// Start opens a new tab with the disk.
func (d *Disk) Start(n *Network, options driver.Options) {
	options.Storage, d.pending = d, nil
	d.Tab = n.AddTab(options)
	var entries []store.Entry
	for _, key := range slices.SortedFunc(maps.Keys(d.Entries), func(a, b store.Key) int { return bytes.Compare(a[:], b[:]) }) {
		entries = append(entries, store.Entry{Key: key, Value: d.Entries[key]})
	}
	d.Tab.Call(func(now core.Time) { d.Tab.Peer.RestoreHeld(now, entries) })
}

// HasVersionOf reports whether the disk has an entry of a version of feed.
func (d *Disk) HasVersionOf(feed core.FeedID) bool {
	for key, value := range d.Entries {
		if core.FeedID(binary.BigEndian.Uint64(key[:])) == feed && (store.Entry{Key: key, Value: value}).IsOfNamespace("test") {
			return true
		}
	}
	return false
}

// GetDisk returns the storage of tab.
func GetDisk(tab *Tab) *Disk { return tab.Peer.Env.Options.Storage.(*Disk) }

// NewDiskNetwork returns tabs with disks that have watched one feed for 20 s.
func NewDiskNetwork(t *testing.T, seed uint64, tabCount int) (*Network, *core.Descriptor, core.FeedID) {
	n := NewSeededNetwork(t, seed, 0)
	for range tabCount {
		(&Disk{Entries: map[store.Key][]byte{}, WriteDelay: 20 * time.Millisecond}).Start(n, driver.Options{})
		n.Run(time.Second)
	}
	n.Run(15 * time.Second)
	descriptor := NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	return n, descriptor, id
}

// ListSaved returns the first EventSaved of each version, in the order of the versions.
func (n *Network) ListSaved() []driver.Event {
	saved := map[uint64]driver.Event{}
	for _, tab := range n.Tabs {
		for _, event := range tab.Events {
			if event.Kind == driver.EventSaved && saved[event.Version].Kind != driver.EventSaved {
				saved[event.Version] = event
			}
		}
	}
	var events []driver.Event
	for _, version := range slices.Sorted(maps.Keys(saved)) {
		events = append(events, saved[version])
	}
	return events
}

// StartGets asks for every saved version, by hash and by version. The result checks the answers, and must be called 10 s later.
func (n *Network) StartGets(requester *Tab, descriptor *core.Descriptor) (check func()) {
	saved := n.ListSaved()
	if len(saved) < 5 {
		n.T.Fatalf("%d versions are saved, expected at least 5", len(saved))
	}
	byVersion, byHash := make([]driver.RequestID, len(saved)), make([]driver.RequestID, len(saved))
	for index, event := range saved {
		byVersion[index], byHash[index] = requester.StartGets(descriptor, event.Version, n.SignResponse(descriptor, event.Version, 0).Content)
	}
	return func() {
		for index, event := range saved {
			got, found := requester.Gets[byHash[index]], requester.ListFound(byVersion[index])
			if got == nil || got.Hash != event.Hash || len(found) != 1 || found[0].Hash != event.Hash {
				n.T.Errorf("GetByHash of the saved version %d returned %v by %v, and Get found %d contents", event.Version, got, n.Now, len(found))
			}
		}
	}
}

// RunUntil runs until condition holds, and fails the test if that takes over a minute.
func (n *Network) RunUntil(what string, condition func() bool) {
	n.T.Helper()
	for deadline := n.Now + time.Minute; !condition(); n.Run(50 * time.Millisecond) {
		if n.Now > deadline {
			n.T.Fatalf("timeout waiting until %s", what)
		}
	}
}
