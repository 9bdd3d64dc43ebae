package lease

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	providerOrigin = int64(1_800_000_000_000)
	worldDuration  = 20 * time.Minute
	seedCount      = 400
)

// world is a random provider that keeps its contract, and the tabs that take turns to ask it.
type world struct {
	t        *testing.T
	seed     uint64
	random   *rand.Rand
	contract record.Contract
	// publications start before time zero.
	publications            []publication
	hasPublishedAt, hasAsOf bool
	maxServerTime, maxAge   time.Duration
	// conversionError is the largest error with which evidence passes to the next fetcher.
	conversionError time.Duration
	// referenceErrors are those of the upper bounds of the tabs' reference clocks.
	referenceErrors [3]time.Duration
	skews           [3]time.Duration
	tab             testTab
	now             wire.Time
}

type publication struct{ stampedAt, visibleAt, dueAt wire.Time }

func (w *world) draw(low, high time.Duration) time.Duration {
	return (low + time.Duration(w.random.Int64N(int64(high-low)+1))).Truncate(time.Millisecond)
}

func (w *world) toss() bool { return w.random.IntN(2) == 0 }

// isDrawnUsually is true three times in four.
func (w *world) isDrawnUsually() bool { return w.toss() || w.random.IntN(2) == 0 }

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 1))}
	c := &w.contract
	c.Timing = []record.Timing{record.TimingNone, record.TimingDeclared, record.TimingHint}[w.random.IntN(3)]
	w.hasPublishedAt, w.hasAsOf, w.maxServerTime = w.isDrawnUsually(), w.toss(), w.draw(0, 2*time.Second)
	if c.Timing == record.TimingDeclared {
		c.Period = w.draw(2*time.Second, 12*time.Second)
		c.Jitter = w.draw(0, c.Period/3)
	} else {
		c.MinInterval = w.draw(time.Second, 4*time.Second)
		c.MaxInterval = c.MinInterval + w.draw(0, 8*time.Second)
	}
	stampsSlot, missesSlots := w.toss(), c.Timing == record.TimingDeclared && w.toss()
	c.HasSlotTimes = stampsSlot && c.Timing == record.TimingDeclared
	for at := -time.Minute; at < worldDuration+time.Minute; at += c.Period + w.draw(c.MinInterval, c.MaxInterval) {
		p := publication{stampedAt: at, visibleAt: at + w.draw(0, c.Jitter), dueAt: at}
		if !stampsSlot {
			p.stampedAt = p.visibleAt
		}
		if !missesSlots || at < time.Minute || w.random.IntN(25) != 0 {
			w.publications = append(w.publications, p)
		}
	}
	for index := range w.skews {
		w.skews[index] = w.draw(-30*time.Second, 30*time.Second)
		w.referenceErrors[index] = time.Duration(1+index) * 150 * time.Millisecond
	}
	return w
}

func (w *world) findVersion(at wire.Time) int {
	return sort.Search(len(w.publications), func(index int) bool { return w.publications[index].visibleAt > at }) - 1
}

func (w *world) buildRecord(readAt wire.Time) *record.Record {
	index := w.findVersion(readAt)
	fetched := &record.Record{Version: uint64(1000 + index), Hash: sha256.Sum256(fmt.Append(nil, index))}
	if w.hasPublishedAt {
		fetched.PublishedAt = providerOrigin + w.publications[index].stampedAt.Milliseconds()
	}
	if w.hasAsOf {
		fetched.AsOf = providerOrigin + readAt.Milliseconds()
	}
	if w.contract.Timing == record.TimingHint {
		fetched.NextAt = providerOrigin + w.publications[index+1].dueAt.Milliseconds()
	}
	return fetched
}

// request sends one request from a random tab to a replica that lags by lag. rewrite may be nil.
func (w *world) request(lag time.Duration, rewrite func(*record.Record)) record.Verdict {
	w.now += w.draw(200*time.Millisecond, 3*time.Second)
	index, age := w.random.IntN(len(w.skews)), w.draw(0, w.maxAge)
	sentAt, readAt := w.now, w.now+w.draw(20*time.Millisecond, 100*time.Millisecond)
	w.now = readAt + w.draw(w.maxServerTime/2, w.maxServerTime) + w.draw(20*time.Millisecond, 100*time.Millisecond)
	fetched := w.buildRecord(readAt - lag - age)
	if rewrite != nil {
		rewrite(fetched)
	}
	o := Observation{
		Fetcher: wire.PeerID(index + 1), SentAt: localOrigin + sentAt, ReceivedAt: localOrigin + w.now,
		Age: age.Truncate(time.Second), HasAge: w.maxAge > 0, WallClock: providerOrigin + (w.now + w.skews[index]).Milliseconds(),
	}
	previous := w.tab.known
	w.tab.evidence = passEvidence(w.t, &w.tab.evidence, localOrigin+sentAt, w.draw(-w.conversionError, w.conversionError))
	w.tab.reference = ReferenceClock{}
	w.tab.setReference(o.ReceivedAt, w.referenceErrors[index]-500*time.Millisecond, w.referenceErrors[index])
	verdict := w.tab.observe(&w.contract, fetched, &o)
	if w.tab.known.Compare(previous) < 0 {
		w.fail("record %+v follows %+v", w.tab.known, previous)
	}
	return verdict
}

func (w *world) fail(format string, arguments ...any) {
	w.t.Helper()
	w.t.Fatalf("seed %d at %v, contract %+v, PublishedAt %v, AsOf %v: %s",
		w.seed, w.now, w.contract, w.hasPublishedAt, w.hasAsOf, fmt.Sprintf(format, arguments...))
}

func (w *world) getLeaseTime() wire.Time { return w.tab.getLeaseTime(&w.contract, localOrigin+w.now) }

func (w *world) isLive() bool { return w.getLeaseTime()+FreshnessBound > localOrigin+w.now }

func (w *world) requireSafeLease(tolerance time.Duration) {
	w.t.Helper()
	if w.tab.known == nil {
		return
	}
	nextAt := w.publications[w.tab.known.Version-1000+1].visibleAt
	if leaseAt := w.getLeaseTime() - localOrigin; leaseAt > nextAt+tolerance && w.isLive() {
		w.fail("LeaseAt is %v, expected at most %v", leaseAt, nextAt)
	}
}

func TestLeasesAreSafeBehindSlowServersAndCaches(t *testing.T) {
	for seed := range uint64(seedCount) {
		w := newWorld(t, seed)
		w.conversionError = 10 * time.Millisecond
		if w.toss() {
			w.maxAge = w.draw(0, 4*time.Second)
		}
		liveCount, requestCount := 0, 0
		for ; w.now < worldDuration; requestCount++ {
			if verdict := w.request(0, nil); verdict == record.VerdictNewEpoch || verdict == record.VerdictAmended {
				w.fail("verdict is %v", verdict)
			}
			if w.requireSafeLease(80 * time.Millisecond); w.isLive() {
				liveCount++
			}
		}
		if w.maxAge == 0 && liveCount < requestCount*3/4 {
			w.fail("%d of %d responses were live, expected 75%%", liveCount, requestCount)
		}
	}
}

func TestLaggingReplicaWithTimesNeverExtendsLeaseOrStartsEpoch(t *testing.T) {
	for seed := range uint64(seedCount) {
		w := newWorld(t, seed)
		w.hasAsOf = true
		for w.now < time.Minute {
			w.request(0, nil)
		}
		lag, lagFraction := w.draw(time.Second, 50*time.Second), w.random.Float64()*1.5
		for w.now < worldDuration {
			if w.random.Float64() < lagFraction {
				w.request(lag, nil)
			} else {
				w.request(0, nil)
			}
			if w.requireSafeLease(80 * time.Millisecond); w.tab.known.Epoch != 0 {
				w.fail("a lag of %v started an epoch", lag)
			}
		}
	}
}

func TestEarlyPublicationIsUnsafeOnlyOnce(t *testing.T) {
	for seed := range uint64(seedCount) {
		w := newWorld(t, seed)
		if w.contract.Timing == record.TimingNone {
			continue
		}
		w.hasPublishedAt, w.maxServerTime = true, 0
		// A publication that is early by less than the jitter can look like a punctual one.
		earliness := w.contract.Jitter + w.draw(100*time.Millisecond, max(w.contract.Period/6, w.contract.MinInterval/2))
		for index := 0; index < len(w.publications); index += 3 {
			p := &w.publications[index]
			p.stampedAt, p.visibleAt = p.dueAt-earliness, p.dueAt-earliness
		}
		lateVersions := map[uint64]bool{}
		for w.now < worldDuration {
			if w.request(0, nil); w.now > 5*time.Minute {
				w.requireSafeLease(80 * time.Millisecond)
			} else if known := w.tab.known; known != nil && w.isLive() && w.getLeaseTime()-localOrigin > w.publications[known.Version-1000+1].visibleAt+80*time.Millisecond {
				lateVersions[known.Version] = true
			}
		}
		if len(lateVersions) > 1 {
			w.fail("the versions %v had too long a lease, expected at most one", lateVersions)
		}
	}
}

func TestNoWrongVersionIsPermanent(t *testing.T) {
	faults := map[string]func(w *world, r *record.Record){
		"huge version": func(_ *world, r *record.Record) { r.Version = 9e12 },
		"time ahead": func(_ *world, r *record.Record) {
			r.Version += 3_600_000
			for _, field := range []*int64{&r.PublishedAt, &r.AsOf, &r.NextAt} {
				if *field != 0 {
					*field += time.Hour.Milliseconds()
				}
			}
		},
		"restart": nil,
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(seedCount) {
				w := newWorld(t, seed)
				w.maxServerTime = 0
				for startAt := w.draw(0, 1000*time.Millisecond) * time.Duration(30*w.random.IntN(2)); w.now < startAt; {
					w.request(0, nil)
				}
				var base uint64
				if fault == nil {
					w.request(0, nil)
					base = w.tab.known.Version + 1
					w.now = w.publications[base-1000].visibleAt
				} else {
					for range 1 + w.random.IntN(3) {
						w.request(0, func(r *record.Record) { fault(w, r) })
					}
				}
				for deadline := w.now + 30*time.Second; ; {
					if w.request(0, func(r *record.Record) { r.Version -= base }).IsAccepted() && w.isLive() {
						break
					}
					if w.now > deadline {
						w.fail("not live with the provider's version after 30 s: %+v", w.tab)
					}
				}
			}
		})
	}
}

func TestUnversionedContentNeverGoesBackward(t *testing.T) {
	for seed := range uint64(seedCount) {
		w := newWorld(t, seed)
		w.contract.IsUnversioned, w.maxAge = true, w.draw(time.Second, 20*time.Second)
		var shownVersion, trueVersion uint64
		for w.now < worldDuration/4 {
			if w.request(0, func(r *record.Record) { trueVersion, r.Version = r.Version, 0 }) == record.VerdictNew {
				if trueVersion <= shownVersion {
					w.fail("content %d follows %d", trueVersion, shownVersion)
				}
				shownVersion = trueVersion
			}
		}
		if expected := uint64(1000 + w.findVersion(w.now-time.Minute)); shownVersion < expected {
			w.fail("content is %d, expected at least %d", shownVersion, expected)
		}
	}
}

func TestArrivalsOfSiblingsRefuteAPhaseFromLaggingResponses(t *testing.T) {
	contract := &record.Contract{Timing: record.TimingDeclared, Period: 12 * time.Second, Jitter: 4 * time.Second}
	var arrivals Arrivals
	arrivals.Add(1, providerOrigin, localOrigin+2*time.Second)
	if at := arrivals.GetExistenceTime(providerOrigin, localOrigin); at != 0 {
		t.Errorf("one feed gives the time %v, expected none", at)
	}
	arrivals.Add(2, providerOrigin, localOrigin+3*time.Second)
	var tab testTab
	tab.setReference(localOrigin, 0, 0)
	// Each slot is requested twice, 10 s after its start, and the first answer lags.
	for index := range 8 {
		slot, version := index/2, (index-1)>>1
		sentAt := localOrigin + time.Duration(slot)*contract.Period + 10*time.Second + time.Duration(index%2)*500*time.Millisecond
		fetched := &record.Record{Version: uint64(100 + version), PublishedAt: providerOrigin + int64(version)*12_000}
		tab.observe(contract, fetched, &Observation{
			SentAt: sentAt, ReceivedAt: sentAt + 100*time.Millisecond, WallClock: providerOrigin + (sentAt - localOrigin).Milliseconds(),
			IsShared: true, ExistedAt: arrivals.GetExistenceTime(fetched.PublishedAt, sentAt),
		})
		if nextAt := localOrigin + time.Duration(version+1)*contract.Period; tab.evidence.LeaseAt > nextAt {
			t.Errorf("response %d gives a lease from %v after the next slot", index, tab.evidence.LeaseAt-nextAt)
		}
	}
}

func TestSameContentUnderTwoVersionsDoesNotExtendTheLease(t *testing.T) {
	const period, firstAt = 4 * time.Second, localOrigin + time.Minute
	contract := &record.Contract{Timing: record.TimingDeclared, Period: period, IsUnversioned: true}
	var tab testTab
	request := func(sentAt wire.Time, content string) {
		tab.observe(contract, &record.Record{Hash: sha256.Sum256([]byte(content))}, &Observation{
			SentAt: sentAt, ReceivedAt: sentAt + 80*time.Millisecond, WallClock: providerOrigin + (sentAt - localOrigin).Milliseconds(),
		})
	}
	request(firstAt-300*time.Millisecond, "old")
	request(firstAt, "new")
	// A second fetcher has numbered the same content by its own, later request.
	duplicate := *tab.known
	duplicate.Version += 15
	tab.evidence.Adopt(contract, tab.known, &duplicate, Claim{CheckedAt: firstAt + 15*time.Millisecond}, firstAt+200*time.Millisecond)
	tab.known = &duplicate
	request(firstAt+time.Second, "new")
	if excess := tab.evidence.LeaseAt - (firstAt - 300*time.Millisecond + period); excess != 0 {
		t.Errorf("the lease starts %v after the earliest next version, expected 0s", excess)
	}
}
