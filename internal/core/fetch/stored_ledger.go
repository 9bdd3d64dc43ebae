package fetch

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The mesh keeps a feed's ledger while one member or holder runs. For the case that none does, each fetcher also writes it
// to storage, and each watcher and holder writes the count of an overdue version. A later run obeys that until the feed has a round with a record.

const (
	// resumedRequestCount is the count of a version from which a restart keeps the due time. Below it a prompt request makes the feed live.
	resumedRequestCount = schedule.MaxRequestsPerVersion / 2
	ledgerChecksumBytes = 8
	// A batched feed's watcher stores the count of each version until it has seen shortRunIntervalCount intervals.
	shortRunIntervalCount = 3
	// minSlowCheckSpan is half of the tolerance within which AddRestoredAnswers matches an estimate to a request.
	minSlowCheckSpan = 500 * time.Millisecond
	// ledgerFormatVersion must change with the encoding of a schedule.Ledger, and only then: entries with another are deleted.
	ledgerFormatVersion = 5
)

// storedLedger is a feed's entry in storage.
type storedLedger struct {
	expiresAt wire.Time
	// versionKey identifies the ledger's version, which had requestCount requests.
	versionKey   uint64
	requestCount int
	answerTimes  []wire.Time
	dueAt        wire.Time
	// restored is nil unless an earlier run or another tab wrote the entry, and this peer has not taken it over.
	restored *schedule.Ledger
	// isReported means that restored is from another peer's storage.
	isReported bool
	report     countReport
}

func (s *storedLedger) encode(w *wire.Writer, ledger *schedule.Ledger, stamp wire.Time) {
	w.PutUint64(s.versionKey)
	w.PutDuration(max(s.dueAt-stamp, 0))
	ledger.Encode(w, stamp)
}

// decode reads what encode wrote at stamp.
func (s *storedLedger) decode(r *wire.Reader, stamp, now wire.Time) {
	s.versionKey, s.dueAt, s.restored = r.GetUint64(), stamp+r.GetDuration(), &schedule.Ledger{}
	s.restored.Decode(r, stamp)
	s.requestCount, s.answerTimes = s.restored.CountAnswers(now), s.restored.ListAnswerTimes()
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

// computeLedgerChecksum includes ledgerFormatVersion.
func computeLedgerChecksum(key store.Key, body []byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte{ledgerFormatVersion}, key[:], body))
	return sum[:ledgerChecksumBytes]
}

func (p *Protocol) writeLedger(f *Feed, ledger *schedule.Ledger, stored *storedLedger) {
	stored.expiresAt, stored.requestCount, stored.answerTimes = p.Now+ElectionLifetime, ledger.CountAnswers(p.Now), ledger.ListAnswerTimes()
	p.storedLedgers.put(f.ID, stored)
	var w wire.Writer
	w.PutVarint(p.GetWallClock())
	stored.encode(&w, ledger, p.Now)
	key := BuildLedgerKey(f.ID)
	p.replication.Store.PutEntry(store.Entry{Key: key, Value: slices.Concat(computeLedgerChecksum(key, w.Bytes), w.Bytes)})
}

func (p *Protocol) canStoreLedger(f *Feed) bool {
	return p.Options.Storage != nil && !p.Options.IsReceiveOnly && !f.IsPrivate && !f.IsLocalGroup()
}

// storeLedger follows the start and the end of this peer's own request.
func (p *Protocol) storeLedger(f *Feed) {
	if !p.canStoreLedger(f) {
		return
	}
	e := f.Election
	if stored := p.getRestoredLedger(f); stored != nil {
		stored.restored.Merge(&e.Ledger, p.Now)
		p.writeLedger(f, stored.restored, stored)
		return
	}
	p.addRestoredAnswers(f, p.findRestoredLedger(f.ID))
	p.writeLedger(f, &e.Ledger, &storedLedger{versionKey: schedule.ComputeVersionKey(&f.Descriptor.Contract, e.Record), dueAt: e.GetDueTime()})
}

// StoreRequestCount follows an update. Any watcher may be the first to fetch after all peers have restarted.
func (p *Protocol) StoreRequestCount(f *Feed) {
	contract, count := &f.Descriptor.Contract, int(f.Notice.RequestCount)
	stored := p.storedLedgers.byFeed[f.ID]
	if stored != nil && stored.restored != nil && !stored.isReported && stored.versionKey == schedule.ComputeVersionKey(contract, f.Record) {
		p.reportLedgerAfterUpdate(f)
	}
	if !f.IsWatched || !p.canStoreLedger(f) {
		return
	}
	if stored == nil && !p.isCountWorthStoring(f, count) {
		return
	}
	key, report := schedule.ComputeVersionKey(contract, f.Record), countReport{}
	earlierTimes := stored.listTimesBefore(f, key)
	switch {
	case stored == nil:
	case stored.versionKey != key:
		if stored.requestCount >= resumedRequestCount {
			// The feed has resumed, so that count must not delay a later run.
			p.RemoveStoredLedger(f.ID)
		}
	case f.Descriptor.IsBatched() && (stored.restored != nil || p.Now < stored.report.until):
		count = p.reportRestoredCount(f, stored)
		report = stored.report
	case stored.restored != nil && count+maxFirstRequestCount < stored.restored.CountAnswers(p.Now):
		// The mesh lacks the requests of the earlier run.
		return
	// A count that does not rise can have new requests in place of expired ones.
	case count <= stored.requestCount && f.Notice.DueAt <= stored.dueAt+2*driver.FreshnessBound && (len(earlierTimes) == 0 || len(earlierTimes) < len(stored.answerTimes)):
		return
	}
	if key == 0 || !p.isCountWorthStoring(f, count) {
		return
	}
	answeredAt := p.estimateAnswerTime(f)
	ledger := schedule.EstimateLedger(count, min(f.DisplayedAt, answeredAt), answeredAt, earlierTimes)
	if e := f.Election; e != nil && e.Record.Compare(f.Record) == 0 && e.Ledger.CountAnswers(p.Now) >= count {
		ledger = e.Ledger
	}
	p.writeLedger(f, &ledger, &storedLedger{versionKey: key, dueAt: f.Notice.DueAt, report: report})
}

// estimateAnswerTime returns the time that the fetcher's ledger has for the request of f's notice. After a slow response checkedAt is
// much earlier, and AddRestoredAnswers would count the estimate and that ledger as different requests.
func (p *Protocol) estimateAnswerTime(f *Feed) wire.Time {
	if f.Notice.CheckSpan < minSlowCheckSpan || f.Descriptor.IsBatched() || f.Descriptor.Contract.Timing == record.TimingLongPoll {
		return f.Notice.CheckedAt
	}
	return min(f.Notice.CheckedAt+f.Notice.CheckSpan, p.Now)
}

// listTimesBefore returns the stored requests for the version with versionKey that precede that of f's notice. s may be nil.
// A long poll's notices are mostly heartbeats, so it has none.
func (s *storedLedger) listTimesBefore(f *Feed, versionKey uint64) []wire.Time {
	if s == nil || s.versionKey != versionKey || f.Descriptor.Contract.Timing == record.TimingLongPoll {
		return nil
	}
	count, _ := slices.BinarySearch(s.answerTimes, f.Notice.CheckedAt-feed.ConfirmationSpacing)
	return s.answerTimes[:count]
}

// isCountWorthStoring leaves out the counts of a healthy feed, which would take a write of each watcher for most versions.
func (p *Protocol) isCountWorthStoring(f *Feed, count int) bool {
	if f.Descriptor.IsBatched() {
		// No fetcher stores it, so each repeated request is written, and a first one in a run that has seen only a few versions.
		return count > 1 || (count > 0 && f.publications.sampleCount < shortRunIntervalCount)
	}
	return count >= resumedRequestCount || (count > 1 && schedule.IsOverdue(&f.Descriptor.Contract, f.Notice.CheckedAt-f.DisplayedAt))
}

// RestoreLedger takes in entry if it is a ledger, and reports whether it is.
func (p *Protocol) RestoreLedger(entry store.Entry) bool {
	id := wire.FeedID(binary.BigEndian.Uint64(entry.Key[:]))
	if entry.Key != BuildLedgerKey(id) {
		return false
	}
	if id == lastSplitID {
		p.restoreLastSplit(entry.Value)
		return true
	}
	r := wire.Reader{Bytes: entry.Value}
	checksum := r.GetRaw(ledgerChecksumBytes)
	isIntact := bytes.Equal(checksum, computeLedgerChecksum(entry.Key, r.Bytes))
	// Only the wall clock spans two runs. If it has gone back, no time counts.
	age := time.Duration(min(max(p.GetWallClock()-r.GetVarint(), 0), ElectionLifetime.Milliseconds())) * time.Millisecond
	stored := &storedLedger{expiresAt: p.Now - age + ElectionLifetime}
	stored.decode(&r, p.Now-age, p.Now)
	if !isIntact || r.HasFailed {
		stored = &storedLedger{}
	}
	if known := p.storedLedgers.byFeed[id]; known == nil || stored.expiresAt > known.expiresAt+time.Second {
		p.storedLedgers.put(id, stored)
	}
	return true
}

// RemoveStoredLedger deletes the request count that storage has for the feed with id.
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

// getRestoredLedger returns nil unless an earlier run has counted requests for f and the mesh has not supplied a version.
func (p *Protocol) getRestoredLedger(f *Feed) *storedLedger {
	if f.Election.Record != nil || f.IsPrivate || f.IsGroup() {
		return nil
	}
	if stored := p.findRestoredLedger(f.ID); stored == nil || !stored.isReported || !f.hasReplaced(stored.versionKey) {
		return stored
	}
	return nil
}

func (p *Protocol) findRestoredLedger(id wire.FeedID) *storedLedger {
	if stored := p.storedLedgers.byFeed[id]; stored != nil && stored.restored != nil && p.Now < stored.expiresAt {
		return stored
	}
	return nil
}

// getRestoredAllowedTime returns the time from which the requests of earlier runs allow one for f.
func (p *Protocol) getRestoredAllowedTime(f *Feed) wire.Time {
	if stored := p.getRestoredLedger(f); stored != nil {
		return stored.getAllowedTime(p.Now, &f.Descriptor.Contract, p.getElectionShare(f))
	}
	return p.Now
}

func (s *storedLedger) getAllowedTime(now wire.Time, contract *record.Contract, share float64) wire.Time {
	allowedAt := s.restored.GetNextRequestTime(now, contract, share)
	if s.requestCount >= resumedRequestCount || s.restored.HasExcess() {
		// Each run would start the search for the phase again.
		allowedAt = max(allowedAt, s.dueAt, s.restored.GetReplacedTime(contract))
	}
	return min(allowedAt, s.expiresAt)
}

// isNearRestoredLimit reports whether members that start together could exceed the limit of a version of an earlier run.
// selected is nil unless f is a group.
func (p *Protocol) isNearRestoredLimit(f *Feed, selected *batchRequest) bool {
	isNear := func(stored *storedLedger) bool { return stored != nil && stored.requestCount >= resumedRequestCount }
	if selected != nil {
		return slices.ContainsFunc(selected.items, func(item *batch.Item) bool { return isNear(p.findRestoredItem(f, item)) })
	}
	return isNear(p.getRestoredLedger(f))
}

// isRestoredVersion reports whether an earlier run has found current, which is the first record of f's round.
func (p *Protocol) isRestoredVersion(f *Feed, current *record.Record) bool {
	stored := p.getRestoredLedger(f)
	return stored != nil && stored.versionKey != 0 && stored.versionKey == schedule.ComputeVersionKey(&f.Descriptor.Contract, current)
}

// adoptRestoredLedger precedes the planning after this peer's own response, with the record current.
func (p *Protocol) adoptRestoredLedger(f *Feed, current *record.Record) {
	e, stored := f.Election, p.getRestoredLedger(f)
	if stored == nil || current == nil {
		return
	}
	stored.restored.Merge(&e.Ledger, p.Now)
	e.Ledger = *stored.restored
	if stored.requestCount >= resumedRequestCount && p.isRestoredVersion(f, current) {
		e.Plan.Resume(&f.Descriptor.Contract, &e.Ledger)
	}
}
