package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const testRetention = 10 * time.Minute

// testID names a record of newRecord.
type testID struct{ Epoch, Version, Revision uint64 }

var cachedIDs = map[testID]ID{}

func (id testID) toID() ID {
	if _, isCached := cachedIDs[id]; !isCached {
		cachedIDs[id] = GetID(newRecord(id, 0))
	}
	return cachedIDs[id]
}

func getTestID(held *record.Record) testID { return testID{held.Epoch, held.Version, held.Revision} }

func newRecord(id testID, contentBytes int) *record.Record {
	content := fmt.Appendf(make([]byte, contentBytes), "%v", id)
	source := record.Record{Epoch: id.Epoch, Version: id.Version, Revision: id.Revision, Hash: sha256.Sum256(content), HasContent: true, Content: content}
	decoded, err := record.Decode(source.Encode())
	if err != nil {
		panic(err)
	}
	return decoded
}

// newTimedRecord is newRecord with a publish time that is in the order of the ids.
func newTimedRecord(id testID) *record.Record {
	timed := *newRecord(id, 0)
	timed.PublishedAt = int64(1 + id.Epoch<<24 + id.Version)
	return decodeWithContent(timed, string(timed.Content))
}

// addCurrent adds a record that the provider served at now, whatever the limits.
func (h *History) addCurrent(added *record.Record, now wire.Time) {
	v := Version{ID: GetID(added), Record: added, Times: Times{StoredAt: now, CurrentAt: now}}
	if !h.store.hasStorage {
		v.state = stateDurable
	}
	h.insert(v)
}

// listContents returns the held contents in the order of their ids, separated by commas.
func (h *History) listContents() string {
	var contents []string
	for _, v := range h.versions {
		contents = append(contents, string(v.Record.Content))
	}
	return strings.Join(contents, ",")
}

// testPeer is a store, its storage and its clock.
type testPeer struct {
	*Store
	now       wire.Time
	runCount  uint64
	disk      map[Key][]byte
	histories map[wire.FeedID]*History
	// hasRoom is false in the tests of what even a full store keeps.
	hasRoom bool
}

func newTestPeer() *testPeer {
	p := &testPeer{disk: map[Key][]byte{}}
	p.restart(time.Hour)
	return p
}

func (p *testPeer) getHistory(feed wire.FeedID) *History {
	if p.histories[feed] == nil {
		p.histories[feed] = p.Open(feed, &record.Descriptor{Source: "prices"})
	}
	return p.histories[feed]
}

// restart starts a run whose clock reads now.
func (p *testPeer) restart(now wire.Time) {
	p.runCount++
	p.now, p.histories = now, map[wire.FeedID]*History{}
	p.Store = New(Options{Retention: testRetention, HasStorage: true, Run: p.runCount})
	if !p.hasRoom {
		p.maxSurplusBytes = 0
	}
	var entries []Entry
	for _, key := range slices.SortedFunc(maps.Keys(p.disk), func(a, b Key) int { return bytes.Compare(a[:], b[:]) }) {
		entries = append(entries, Entry{key, p.disk[key]})
	}
	p.Restore(now, entries, func(feed wire.FeedID, _ []byte) *History { return p.getHistory(feed) })
}

func (p *testPeer) apply(batch *Batch) {
	for _, key := range batch.Deletes {
		delete(p.disk, key)
	}
	for _, entry := range batch.Puts {
		p.disk[entry.Key] = entry.Value
	}
}

// flush completes all writes, including the delayed ones.
func (p *testPeer) flush() {
	for p.GetWriteTime() != wire.Never {
		p.now = max(p.now, p.GetWriteTime())
		if batch := p.StartWrite(p.now); batch != nil {
			p.apply(batch)
			p.FinishWrite(p.now, true)
		}
	}
}

func TestDurableVersionsSurviveCrashesAndFailedWrites(t *testing.T) {
	type feedVersion struct {
		feed wire.FeedID
		id   testID
	}
	for seed := range uint64(60) {
		random, p := rand.New(rand.NewPCG(seed, 0)), newTestPeer()
		var elapsed time.Duration // True time, which includes the time between runs.
		var batch *Batch
		var latest [3]testID
		supersededAt := map[feedVersion]time.Duration{}
		var acknowledged []feedVersion
		for step := range 1200 {
			delay := time.Duration(random.IntN(4000)) * time.Millisecond
			elapsed, p.now = elapsed+delay, p.now+delay
			feed := wire.FeedID(random.IntN(len(latest)))
			switch draw := random.IntN(100); {
			case draw < 45:
				id := latest[feed]
				if draw >= 8 {
					supersededAt[feedVersion{feed, testID{id.Epoch, id.Version, 0}}] = elapsed
				}
				switch {
				case draw < 8:
					id.Revision++
				case draw < 9:
					id = testID{Epoch: id.Epoch + 1}
				default:
					id = testID{id.Epoch, id.Version + 1 + random.Uint64N(2), 0}
				}
				latest[feed] = id
				p.getHistory(feed).addCurrent(newTimedRecord(id), p.now)
			case draw < 60:
				p.getHistory(feed).DropExpired(p.now)
			case draw < 98 && batch != nil:
				// A write that is reported as failed may have been applied.
				isSuccess := random.IntN(5) > 0
				if isSuccess || random.IntN(2) == 0 {
					p.apply(batch)
				}
				for _, written := range p.FinishWrite(p.now, isSuccess) {
					for _, held := range written.Records {
						acknowledged = append(acknowledged, feedVersion{written.History.Feed(), getTestID(held)})
					}
				}
				batch = nil
			case draw >= 98:
				if batch != nil && random.IntN(2) == 0 {
					p.apply(batch)
				}
				elapsed, batch = elapsed+time.Duration(random.IntN(60))*time.Second, nil
				p.restart(time.Hour + time.Duration(random.Int64N(int64(100*time.Hour))))
			}
			if batch == nil {
				batch = p.StartWrite(p.now)
			}
			if err := p.CheckInvariants(); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
			acknowledged = slices.DeleteFunc(acknowledged, func(v feedVersion) bool {
				at, isSuperseded := supersededAt[feedVersion{v.feed, testID{v.id.Epoch, v.id.Version, 0}}]
				return isSuperseded && elapsed >= at+testRetention
			})
			for _, v := range acknowledged {
				if p.getHistory(v.feed).Get(v.id.toID()) == nil {
					t.Fatalf("seed %d, step %d: the acknowledged version %+v is lost", seed, step, v)
				}
			}
		}
		if len(acknowledged) == 0 {
			t.Fatalf("seed %d: no version was acknowledged", seed)
		}
		if batch != nil {
			p.FinishWrite(p.now, false)
		}
		p.restart(time.Hour)
		for feed, h := range p.histories {
			h.addCurrent(newTimedRecord(testID{Epoch: latest[feed].Epoch + 1, Version: 1 << 20}), p.now)
			h.DropExpired(p.now + testRetention)
		}
		p.flush()
		if len(p.disk) != len(latest) {
			t.Errorf("seed %d: storage has %d entries after the retention, expected one per feed", seed, len(p.disk))
		}
	}
}

func TestVersionIsDurableOnlyAfterItsWrite(t *testing.T) {
	p := newTestPeer()
	h := p.getHistory(1)
	h.addCurrent(newRecord(testID{Version: 1}, 0), p.now)
	p.StartWrite(p.now)
	h.addCurrent(newRecord(testID{Version: 2}, 0), p.now)
	h.addCurrent(newRecord(testID{Version: 3}, 0), p.now)
	if ids := h.ListDurable(MaxVersionCount); len(ids) != 0 || p.StartWrite(p.now) != nil {
		t.Fatalf("versions %v are durable, or a second write has started, during the first write", ids)
	}
	p.FinishWrite(p.now, true)
	if ids := h.ListDurable(MaxVersionCount); !slices.Equal(ids, []ID{testID{Version: 1}.toID()}) {
		t.Errorf("versions %v are durable, expected version 1", ids)
	}
	if batch := p.StartWrite(p.now); len(batch.Puts) != 2 {
		t.Errorf("the second write has %d puts, expected 2", len(batch.Puts))
	}
}

func TestFullStorageGetsItsDeletesWithoutPuts(t *testing.T) {
	p := newTestPeer()
	h := p.getHistory(1)
	h.addCurrent(newTimedRecord(testID{Version: 1}), p.now)
	p.flush()
	h.addCurrent(newTimedRecord(testID{Version: 2}), p.now)
	p.StartWrite(p.now)
	p.FinishWrite(p.now, false)
	if p.StartWrite(p.now) != nil {
		t.Error("a failed write is repeated without a delay")
	}
	p.now += testRetention
	h.DropExpired(p.now)
	if batch := p.StartWrite(p.now); len(batch.Deletes) != 1 || len(batch.Puts) != 0 {
		t.Fatalf("the write has %d deletes and %d puts, expected 1 and 0", len(batch.Deletes), len(batch.Puts))
	}
	p.FinishWrite(p.now, true)
	if p.flush(); !h.Get(testID{Version: 2}.toID()).IsDurable() {
		t.Error("version 2 is not durable after storage has recovered")
	}
}

func TestLatestVersionExpiresOnlyOnceItIsSuperseded(t *testing.T) {
	p := newTestPeer()
	h := p.getHistory(1)
	h.addCurrent(newRecord(testID{Version: 1}, 0), p.now)
	p.now += 1000 * time.Hour
	h.MarkSuperseded(p.now)
	if h.DropExpired(p.now + testRetention - 1); h.GetLatest() == nil {
		t.Fatal("the version expired before its retention")
	}
	if h.DropExpired(p.now + testRetention); !p.IsEmpty() {
		t.Error("the version is kept after its retention")
	}
}

func TestIDsSurviveEncodingAndRespectTheLimit(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		ids := make([]ID, 1+random.IntN(100))
		for index := range ids {
			for field := range ids[index] {
				ids[index][field] = random.Uint64() >> random.IntN(65)
			}
		}
		slices.SortFunc(ids, ID.Compare)
		var w wire.Writer
		PutIDs(&w, ids)
		r := wire.Reader{Bytes: w.Bytes}
		if decoded := ReadIDs(&r, len(ids)); r.HasFailed || !slices.Equal(decoded, ids) {
			t.Fatalf("seed %d: decoded %v, expected %v", seed, decoded, ids)
		}
		r = wire.Reader{Bytes: w.Bytes}
		if ReadIDs(&r, len(ids)-1); !r.HasFailed {
			t.Fatalf("seed %d: %d ids were accepted over the limit", seed, len(ids))
		}
	}
}
