package lease

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sort"
	"testing"
	"time"
)

var (
	shouldUpdate  = flag.Bool("update", false, "rewrite the sequence file with this implementation's outcomes")
	sequenceFile  = flag.String("sequence-file", "../../../testdata/lease/sequences.json", "the file that TypeScript replays")
	sequenceCount = flag.Int("sequence-count", 60, "the number of sequences in that file")
)

const responsesPerSequence = 30

// sequence is a random provider, its responses to one tab, and when its versions really appeared.
type sequence struct {
	leaseCase
	random *rand.Rand
	// The times of publications are in milliseconds since time zero.
	publications                                 []struct{ stampedAt, visibleAt, dueAt int64 }
	hasPublishedAt, hasAsOf, hasDate, hasCaching bool
	// breaksContract means that some provider time is wrong, or that a replica lags by more than the declared maxLagMs.
	breaksContract bool
	// versionIndexes has the index in publications of each response.
	versionIndexes []int
}

func (s *sequence) draw(low, high int64) int64 { return low + s.random.Int64N(high-low+1) }

func (s *sequence) isDrawn(oneIn int) bool { return s.random.IntN(oneIn) == 0 }

func (s *sequence) drawContract() {
	c := &s.Contract
	switch c.Timing = []string{"none", "declared", "declared", "hint", "sampled", "sampled"}[s.random.IntN(6)]; c.Timing {
	case "declared":
		c.PeriodMs = s.draw(2, 12) * 1000
		c.JitterMs, c.HasSlotTimes = s.draw(0, c.PeriodMs/3), s.isDrawn(2)
	case "sampled":
		if c.PeriodMs = 2000; s.isDrawn(2) {
			c.BlockTimeMs, s.hasPublishedAt = s.draw(1, 7)*250, true
		}
	default:
		if c.MinIntervalMs = s.draw(1000, 4000); !s.isDrawn(3) {
			c.MaxIntervalMs = c.MinIntervalMs + 8000
		}
	}
	if s.isDrawn(3) {
		c.PublishDelayMs = s.draw(0, 3000)
	}
	if s.isDrawn(4) {
		c.MaxLagMs = new(s.draw(0, 2) * 1000)
	}
	c.IsUnversioned = c.BlockTimeMs == 0 && s.isDrawn(8)
}

func (s *sequence) drawPublications() {
	c := &s.Contract
	for dueAt := -s.draw(100_000, 120_000); dueAt < 300_000; {
		visibleAt := dueAt + s.draw(0, c.JitterMs)
		stampedAt := visibleAt
		if c.HasSlotTimes {
			stampedAt = dueAt
		}
		if c.Timing != "declared" || !s.isDrawn(25) {
			s.publications = append(s.publications, struct{ stampedAt, visibleAt, dueAt int64 }{stampedAt, visibleAt, dueAt})
		}
		switch {
		case c.Timing == "declared":
			dueAt += c.PeriodMs
		case c.BlockTimeMs != 0 && !s.isDrawn(40):
			dueAt += c.BlockTimeMs
		default:
			dueAt += max(c.MinIntervalMs, c.BlockTimeMs) + s.draw(300, 8000)
		}
	}
}

// drawLag returns the lag of the replica that answers at each time: none, that of some answers, a constant one, or a stall.
func (s *sequence) drawLag() func(at int64) int64 {
	lag, startAt, kind := s.draw(500, 40_000), s.draw(-30_000, 30_000), s.random.IntN(5)
	return func(at int64) int64 {
		switch {
		case at < startAt || kind <= 1 || (kind == 2 && !s.isDrawn(3)):
			return 0
		case kind == 4:
			return at - startAt
		}
		return lag
	}
}

// respond returns the response that a replica generates at generatedAt with the data of readAt. The provider's clock is clockError ahead.
func (s *sequence) respond(generatedAt, readAt, clockError int64) caseResponse {
	index := sort.Search(len(s.publications), func(index int) bool { return s.publications[index].visibleAt > readAt }) - 1
	s.versionIndexes = append(s.versionIndexes, index)
	response, origin := caseResponse{Version: uint64(1000 + index), Content: fmt.Sprint("v", index)}, providerOrigin+clockError-s.Contract.PublishDelayMs
	if s.hasPublishedAt {
		response.PublishedAt = origin + s.publications[index].stampedAt
	}
	if s.hasAsOf {
		response.AsOf = origin + readAt
	}
	if s.Contract.Timing == "hint" {
		response.NextAt = origin + s.publications[index+1].dueAt
	}
	if s.hasDate {
		response.Date = (providerOrigin + clockError + generatedAt) / 1000 * 1000
	}
	return response
}

func generateSequence(seed uint64) *sequence {
	s := &sequence{random: rand.New(rand.NewPCG(seed, 3))}
	s.hasPublishedAt, s.hasAsOf, s.hasDate, s.hasCaching = !s.isDrawn(5), s.isDrawn(3), s.isDrawn(2), s.isDrawn(6)
	s.Name, s.DeviceErrorMs, s.HasNoReference = fmt.Sprint("seed ", seed), s.draw(-120_000, 120_000), s.isDrawn(20)
	s.ReferenceEarliestMs, s.ReferenceLatestMs = -s.draw(0, 600), s.draw(0, 600)
	s.drawContract()
	s.drawPublications()
	getLag, clockError, faultAt := s.drawLag(), int64(0), s.draw(0, 50_000)
	if s.breaksContract = s.isDrawn(6); s.breaksContract {
		clockError = s.draw(-5000, 20_000)
	}
	var now int64
	for range responsesPerSequence {
		sentAt, age := now+s.draw(200, 3500), int64(0)
		generatedAt := sentAt + s.draw(20, 100)
		if now = generatedAt + s.draw(20, 100); s.isDrawn(10) {
			now += s.draw(0, 2000)
		}
		if s.hasCaching {
			age = s.draw(0, 4000)
		}
		lag, activeError := getLag(generatedAt), clockError
		if sentAt < faultAt-20_000 || sentAt > faultAt {
			activeError = 0
		}
		s.breaksContract = s.breaksContract || (s.Contract.MaxLagMs != nil && lag > *s.Contract.MaxLagMs)
		response := s.respond(generatedAt-age, generatedAt-age-lag, activeError)
		if response.SentAtMs, response.ReceivedAtMs = sentAt, now; s.hasCaching && seed%2 == 0 {
			response.AgeSeconds = new(age / 1000)
		} else if s.hasCaching {
			response.AgeBoundMs = 4000
		}
		s.Responses = append(s.Responses, response)
	}
	for index, outcome := range s.run() {
		s.Responses[index].Expected = outcome
	}
	return s
}

func (s *sequence) hasUsableTimes() bool {
	return s.hasAsOf || s.Contract.Timing == "hint" || (s.hasPublishedAt && (s.Contract.Timing == "declared" || s.Contract.BlockTimeMs != 0))
}

func TestNoLagAndNoWallClockMakesATimedLeaseTooLong(t *testing.T) {
	checkedCount, liveCount := 0, 0
	for seed := range uint64(20_000) {
		s := generateSequence(seed)
		if s.breaksContract || !s.hasUsableTimes() {
			continue
		}
		var shownIndex int
		for index, response := range s.Responses {
			if verdict := response.Expected.Verdict; verdict != "lagging" && verdict != "held" {
				shownIndex = s.versionIndexes[index]
			}
			checkedCount++
			if response.Expected.LeaseEndMs == nil {
				continue
			}
			liveCount++
			if excess := toDuration(*response.Expected.LeaseEndMs-s.publications[shownIndex+1].visibleAt) - FreshnessBound; excess > time.Millisecond {
				t.Fatalf("seed %d, contract %+v: the lease after response %d is %v too long", seed, s.Contract, index, excess)
			}
			if s.HasNoReference && s.Contract.MaxLagMs == nil {
				t.Fatalf("seed %d: response %d has a lease without a reference clock", seed, index)
			}
		}
	}
	if liveCount < checkedCount/2 {
		t.Errorf("%d of %d responses had a lease, expected half", liveCount, checkedCount)
	}
}

func TestSequenceFileHasThisImplementationsOutcomes(t *testing.T) {
	var expected bytes.Buffer
	fmt.Fprintf(&expected, `{"description":["Generated by: go test ./internal/core/lease -run TestSequenceFile -update. cases.json describes the format."],`+
		`"wallClockAtZeroMs":%d,"toleranceMs":2,"cases":[`, providerOrigin)
	for seed := range uint64(*sequenceCount) {
		line, err := json.Marshal(generateSequence(seed).leaseCase)
		if err != nil {
			t.Fatal(err)
		}
		if seed > 0 {
			expected.WriteByte(',')
		}
		fmt.Fprintf(&expected, "\n%s", line)
	}
	expected.WriteString("\n]}\n")
	if *shouldUpdate {
		if err := os.WriteFile(*sequenceFile, expected.Bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if actual, err := os.ReadFile(*sequenceFile); err != nil || !bytes.Equal(actual, expected.Bytes()) {
		t.Errorf("%s differs from the generated sequences (read error: %v): run this test with -update, and then the TypeScript tests", *sequenceFile, err)
	}
}
