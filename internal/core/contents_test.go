package core

import (
	"crypto/sha256"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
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
