package fetch

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The mesh keeps a feed's ledger while one member or holder runs. For the case that none does, each fetcher also writes it
// to storage, and so does each watcher and holder of an overdue version. A later run merges it like any other peer's.

const (
	// storedRequestCount is the count of a version from which every watcher stores it.
	storedRequestCount  = ledger.MaxRequestsPerVersion / 2
	ledgerChecksumBytes = 8
	// A batched feed's watcher stores the requests of each version until it has seen shortRunIntervalCount intervals.
	shortRunIntervalCount = 3
	// ledgerFormatVersion must change with the encoding of a ledger.Ledger, and only then. Entries of format5 are migrated.
	ledgerFormatVersion, format5 = 6, 5
)

// storedLedger is a feed's entry in storage.
type storedLedger struct {
	ledger.Ledger
	expiresAt wire.Time
	// isRestored means that an earlier run or another tab wrote the entry.
	isRestored bool
	// reportCount reports of its requests have followed updates that lacked them.
	reportCount int
}

type storedLedgers struct {
	byFeed  map[wire.FeedID]*storedLedger
	sweepAt wire.Time
}

func (s *storedLedgers) put(id wire.FeedID, stored *storedLedger) {
	if s.byFeed == nil {
		s.byFeed = map[wire.FeedID]*storedLedger{}
	}
	s.byFeed[id] = stored
}

// BuildLedgerKey returns a key that no version has.
func BuildLedgerKey(id wire.FeedID) store.Key {
	key := store.Key(bytes.Repeat([]byte{0xff}, len(store.Key{})))
	binary.BigEndian.PutUint64(key[:], uint64(id))
	return key
}

func computeLedgerChecksum(formatVersion byte, key store.Key, body []byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte{formatVersion}, key[:], body))
	return sum[:ledgerChecksumBytes]
}

func (p *Protocol) writeLedger(id wire.FeedID, stored *storedLedger) {
	stored.expiresAt = p.Now + ElectionLifetime
	p.storedLedgers.put(id, stored)
	var w wire.Writer
	w.PutVarint(p.GetWallClock())
	stored.Encode(&w, p.Now)
	key := BuildLedgerKey(id)
	p.replication.Store.PutEntry(store.Entry{Key: key, Value: slices.Concat(computeLedgerChecksum(ledgerFormatVersion, key, w.Bytes), w.Bytes)})
}

// RestoreLedger takes in entry if it is a ledger, and reports whether it is.
func (p *Protocol) RestoreLedger(entry store.Entry) bool {
	id := wire.FeedID(binary.BigEndian.Uint64(entry.Key[:]))
	if entry.Key != BuildLedgerKey(id) {
		return false
	}
	r := wire.Reader{Bytes: entry.Value}
	checksum, body := r.GetRaw(ledgerChecksumBytes), r.Bytes
	// Only the wall clock spans two runs. If it has gone back, no time counts.
	age := time.Duration(min(max(p.GetWallClock()-r.GetVarint(), 0), ElectionLifetime.Milliseconds())) * time.Millisecond
	stored := &storedLedger{expiresAt: p.Now - age + ElectionLifetime, isRestored: true}
	switch {
	case bytes.Equal(checksum, computeLedgerChecksum(ledgerFormatVersion, entry.Key, body)):
		stored.Decode(&r, p.Now-age)
	case bytes.Equal(checksum, computeLedgerChecksum(format5, entry.Key, body)):
		stored.DecodeFormat5(&r, p.Now-age)
	default:
		r.Fail()
	}
	if r.HasFailed {
		stored = &storedLedger{}
	}
	if known := p.storedLedgers.byFeed[id]; known == nil || stored.expiresAt > known.expiresAt+time.Second {
		p.storedLedgers.put(id, stored)
	}
	return true
}

// RemoveStoredLedger deletes the ledger that storage has for the feed with id.
func (p *Protocol) RemoveStoredLedger(id wire.FeedID) {
	if p.storedLedgers.byFeed[id] != nil {
		delete(p.storedLedgers.byFeed, id)
		if p.Options.Storage != nil {
			p.replication.Store.DeleteEntry(BuildLedgerKey(id))
		}
	}
}

// RemoveExpiredLedgers deletes the entries that no longer count any request.
func (p *Protocol) RemoveExpiredLedgers() {
	s := &p.storedLedgers
	if p.Now < s.sweepAt {
		return
	}
	s.sweepAt = p.Now + time.Minute
	for id, stored := range s.byFeed {
		if p.Now >= stored.expiresAt {
			p.RemoveStoredLedger(id)
		}
	}
}

// findRestoredLedger returns the ledger of an earlier run for the feed with id, or nil.
func (p *Protocol) findRestoredLedger(id wire.FeedID) *storedLedger {
	if stored := p.storedLedgers.byFeed[id]; stored != nil && stored.isRestored && p.Now < stored.expiresAt {
		return stored
	}
	return nil
}

// mergeRestoredLedger adds the requests of an earlier run to f's election. Repeating it changes nothing.
func (p *Protocol) mergeRestoredLedger(f *Feed) {
	switch stored, e := p.findRestoredLedger(f.ID), f.Election; {
	case stored == nil || f.IsPrivate || f.IsLocalGroup() || f.Descriptor.IsBatched():
	case !e.HasRound():
		e.Ledger.MergeLatest(&stored.Ledger, p.Now)
	case stored.GetVersion() != 0 && stored.GetVersion() == e.Ledger.GetVersion():
		e.Ledger.MergeRequests(&stored.Ledger, p.Now)
	}
}

func (p *Protocol) canStoreLedger(f *Feed) bool {
	return p.Options.Storage != nil && !p.Options.IsReceiveOnly && !f.IsPrivate && !f.IsLocalGroup()
}

// storeLedger writes the ledger of f's election, as at the start and the end of this peer's own request.
func (p *Protocol) storeLedger(f *Feed) {
	if p.canStoreLedger(f) {
		p.mergeRestoredLedger(f)
		p.writeLedger(f.ID, &storedLedger{Ledger: f.Election.Ledger})
	}
}

// storeHeldLedger follows a result on a holder. The ledger of an overdue version then outlasts the disks of its few watchers.
func (p *Protocol) storeHeldLedger(f *Feed) {
	if f.IsWatched || f.IsGroup() || !p.canStoreLedger(f) {
		return
	}
	l, stored := &f.Election.Ledger, p.storedLedgers.byFeed[f.ID]
	if l.GetVersion() != 0 && l.CountRequests(p.Now) >= replication.MinHeldRequestCount && l.GetLastAnswerTime() > l.GetReplacedTime(&f.Descriptor.Contract) {
		p.storeLedger(f)
	} else if stored != nil && l.GetVersion() != 0 && stored.GetVersion() != l.GetVersion() {
		p.RemoveStoredLedger(f.ID)
	}
}

// StoreRequests follows an update. Any watcher may be the first to fetch after all peers have restarted.
func (p *Protocol) StoreRequests(f *Feed) {
	stored, isWorthStoring := p.storedLedgers.byFeed[f.ID], f.IsWatched && p.canStoreLedger(f) && p.areRequestsWorthStoring(f)
	if stored == nil && !isWorthStoring {
		return
	}
	requests := f.getTreeRequests()
	switch {
	case requests.Version == 0:
		return
	case stored == nil:
		stored = &storedLedger{}
	case stored.GetVersion() == requests.Version:
		p.reportMissingRequests(f, stored)
	case isWorthStoring:
		stored.isRestored, stored.reportCount = false, 0
	case f.IsWatched && (stored.CountRequests(p.Now) >= storedRequestCount || f.Descriptor.IsBatched()):
		// The feed has resumed, so that count must not delay a later run.
		p.RemoveStoredLedger(f.ID)
	}
	if !isWorthStoring {
		return
	}
	before := stored.Ledger
	if e := f.Election; e != nil && e.Ledger.GetVersion() == requests.Version && stored.GetVersion() != requests.Version {
		stored.Ledger = e.Ledger
	} else if stored.IsEmpty() {
		stored.AddKeyedSet(requests, p.Now)
	}
	if stored.FollowSet(requests, f.Notice.CheckedAt, p.Now); stored.Ledger != before {
		p.writeLedger(f.ID, stored)
	}
}

// areRequestsWorthStoring leaves out the versions of a healthy feed, which would take a write of each watcher for most of them.
func (p *Protocol) areRequestsWorthStoring(f *Feed) bool {
	count := f.Notice.Requests.Count()
	if f.Descriptor.IsBatched() {
		// No fetcher stores it, so each repeated request is written, and a first one in a run that has seen only a few versions.
		return count > 1 || (count > 0 && f.publications.sampleCount < shortRunIntervalCount)
	}
	longest := f.Descriptor.Contract.GetLongestInterval()
	return count >= storedRequestCount || (count > 1 && longest != 0 && f.Notice.CheckedAt-f.DisplayedAt > longest)
}

// storeItemRequests adds this peer's own request to the ledgers that it has stored for items, because the run may end before the response.
func (p *Protocol) storeItemRequests(items []*batch.Item) {
	for _, item := range items {
		stored := p.storedLedgers.byFeed[item.Feed]
		if stored != nil && stored.GetVersion() == item.Ledger.GetVersion() && stored.CountRequests(p.Now) > 1 && stored.MergeRequests(&item.Ledger, p.Now) {
			p.writeLedger(item.Feed, stored)
		}
	}
}
