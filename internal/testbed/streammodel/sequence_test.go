// Package streammodel_test runs a mesh against a model of a provider that streams, with random declarations and faults.
// js/test/stream-model.test.ts runs direct mode against the same sequences.
package streammodel_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

var (
	shouldUpdate  = flag.Bool("update", false, "rewrite the sequence file")
	sequenceFile  = flag.String("sequence-file", "../../../testdata/stream-sequences.json", "the file that TypeScript replays")
	sequenceCount = flag.Uint64("sequence-count", 48, "the number of sequences")
)

// All times are milliseconds since the first subscription.
const (
	faultStartMs, faultEndMs = 15_000, 45_000
	// From recoveryMs to durationMs each feed that the provider knows must be live.
	recoveryMs, durationMs = 105_000, 120_000
	freshnessBoundMs       = 5000
	// unbounded is the LiveUntilMs of a version whose successor no message reveals in time.
	unbounded = 10 * durationMs
)

type object = map[string]any

// version is one publication. Its number is its index plus one.
type version struct {
	// The gateway has it at SentAtMs. It may be live until LiveUntilMs. Its message has the time StampedAtMs.
	PublishedAtMs, SentAtMs, LiveUntilMs, StampedAtMs int64
}

func (v version) MarshalJSON() ([]byte, error) {
	return json.Marshal([]int64{v.SentAtMs, v.LiveUntilMs, v.StampedAtMs})
}

type modelFeed struct {
	Symbol   string    `json:"symbol"`
	Versions []version `json:"versions"`
}

// event is a fault of all open connections: "close", "loseHeartbeat", "endSilently" or "endWithError" for Symbol, or "delist" for Symbol from then on.
type event struct {
	AtMs   int64  `json:"atMs"`
	Kind   string `json:"kind"`
	Symbol string `json:"symbol,omitempty"`
}

type sequence struct {
	Name   string      `json:"name"`
	Source object      `json:"source"`
	Feeds  []modelFeed `json:"feeds"`
	Events []event     `json:"events"`
	// Heartbeat is "none", "ping", "time" or "interval". Refusal is the answer to a list with a delisted symbol: "named", "unnamed" or "closed".
	Heartbeat string `json:"heartbeat"`
	Refusal   string `json:"refusal"`
	// ReplayCount earlier versions precede the current one at each subscription.
	ReplayCount int `json:"replayCount"`

	random                                      *rand.Rand
	mode                                        string
	hasVersion, hasPublishedAt, hasAsOf         bool
	minIntervalMs, maxIntervalMs, declaredMaxMs int64
	maxLagMs                                    int64
	// replayGapsMs are the gaps of a replay, repeated, and versionNumbers those of each feed's versions. Both may be nil.
	replayGapsMs   []int64
	versionNumbers []int
}

func (s *sequence) draw(low, high int64) int64 { return low + s.random.Int64N(high-low+1) }

func (s *sequence) isDrawn(oneIn int) bool { return s.random.IntN(oneIn) == 0 }

func (s *sequence) choose(choices ...string) string { return choices[s.random.IntN(len(choices))] }

func (s *sequence) hasUsableTimes() bool {
	return s.hasAsOf || s.mode == "hint" || (s.hasPublishedAt && s.mode == "declared")
}

func (s *sequence) drawTiming() object {
	s.mode, s.minIntervalMs, s.maxIntervalMs = s.choose("none", "none", "declared", "declared", "hint", "sampled"), 1000, 3000
	if s.Heartbeat != "none" && !s.hasAsOf && s.isDrawn(2) {
		s.maxIntervalMs = 9000
	}
	timing := object{"mode": s.mode}
	switch {
	case s.mode == "declared":
		s.minIntervalMs = s.draw(5, s.maxIntervalMs/100) * 100
		s.maxIntervalMs, s.declaredMaxMs, timing["periodMs"], timing["jitterMs"] = s.minIntervalMs, s.minIntervalMs+200, s.minIntervalMs, 200
	case !s.isDrawn(3):
		s.declaredMaxMs, timing["maxIntervalMs"] = s.maxIntervalMs, s.maxIntervalMs
	}
	if s.mode == "sampled" {
		timing["periodMs"] = 1000
	}
	if s.Heartbeat != "none" && !s.hasAsOf && s.isDrawn(5) {
		s.maxLagMs, timing["maxLagMs"] = 1000, 1000
	}
	return timing
}

func (s *sequence) drawSource() {
	s.Heartbeat, s.hasVersion, s.hasAsOf = s.choose("none", "ping", "ping", "time", "interval"), !s.isDrawn(4), s.isDrawn(4)
	s.hasPublishedAt = !s.isDrawn(3) || (s.Heartbeat == "none" && !s.hasAsOf)
	timing, response, url := s.drawTiming(), object{"content": "sequence", "error": "error"}, "wss://provider.test/ws"
	for key, isMapped := range map[string]bool{"version": s.hasVersion, "publishedAt": s.hasPublishedAt, "asOf": s.hasAsOf, "nextAt": s.mode == "hint"} {
		if isMapped {
			response[key] = key
		}
	}
	stream := object{"match": object{"symbol": "{symbol}"}}
	switch s.Refusal = s.choose("named", "unnamed", "closed"); s.choose("url", "subscribe", "unsubscribe", "unsubscribe") {
	case "url":
		url += "?symbols={symbol}"
	case "unsubscribe":
		stream["unsubscribe"] = object{"unsubscribe": []string{"{symbol}"}}
		fallthrough
	default:
		stream["subscribe"] = object{"subscribe": []string{"{symbol}"}}
	}
	switch stream["heartbeat"] = (object{"type": "heartbeat"}); s.Heartbeat {
	case "ping":
		stream["ping"] = object{"send": object{"ping": true}}
	case "time":
		stream["heartbeatTime"] = "time"
	case "interval":
		stream["heartbeatIntervalMs"] = 1000
	default:
		delete(stream, "heartbeat")
	}
	s.Source = object{
		"key": "model", "scope": "public", "trust": "trustPeers", "url": url, "timing": timing, "response": response, "stream": stream,
		"batch": object{"parameter": "symbol", "limit": 20, "allowedPattern": "[A-Z]{3}"},
	}
}

func (s *sequence) drawFeed(symbol string) (feed modelFeed) {
	for dueAt := -s.draw(20_000, 30_000); dueAt < durationMs+2*s.maxIntervalMs; dueAt += s.draw(s.minIntervalMs, s.maxIntervalMs) {
		feed.Versions = append(feed.Versions, version{PublishedAtMs: dueAt, SentAtMs: dueAt + s.maxLagMs, StampedAtMs: dueAt})
	}
	feed.Symbol = symbol
	return feed
}

// addFault draws one that the declaration lets a client detect in the end, and returns its name.
func (s *sequence) addFault() string {
	isBounded, atMs, feed := s.declaredMaxMs != 0 || s.mode == "hint", s.draw(faultStartMs, faultEndMs-15_000), &s.Feeds[s.random.IntN(len(s.Feeds))]
	index := slices.IndexFunc(feed.Versions, func(v version) bool { return v.PublishedAtMs >= atMs })
	fault := s.choose("stall", "lag", "swap", "futureTime", "replay", "close", "loseHeartbeat", "endSilently", "endWithError", "delist")
	switch {
	case (fault == "stall" || fault == "lag") && s.maxLagMs == 0:
		s.delayVersions(feed, atMs, fault == "stall")
	case fault == "swap" && (s.hasVersion || s.hasPublishedAt || s.hasAsOf):
		feed.Versions[index].SentAtMs = feed.Versions[index+1].SentAtMs + 20
	case fault == "futureTime" && s.hasVersion && s.hasPublishedAt && !s.hasAsOf && s.mode != "hint":
		feed.Versions[index].StampedAtMs += 15_000
	case fault == "replay" && len(s.Events) == 0 && (s.hasVersion || s.hasPublishedAt || s.hasAsOf):
		s.ReplayCount = 5
	case fault == "loseHeartbeat" && s.Heartbeat != "none":
		for count := range int64(4) {
			s.Events = append(s.Events, event{AtMs: atMs + 4000*count, Kind: fault})
		}
	case fault == "endWithError" || (fault == "endSilently" && isBounded):
		s.Events = append(s.Events, event{atMs, fault, feed.Symbol})
	case fault == "delist" && s.ReplayCount == 0:
		// The replays of the connections that find it would exceed the cost limit.
		s.Events = append(s.Events, event{atMs, fault, s.Feeds[1].Symbol}, event{AtMs: atMs, Kind: "close"})
	case fault == "close":
		s.Events = append(s.Events, event{AtMs: atMs, Kind: fault})
	default:
		return s.addFault()
	}
	return fault
}

// delayVersions holds back the versions of feed, or of all feeds, from atMs to faultEndMs: all that time, or by a growing lag.
func (s *sequence) delayVersions(feed *modelFeed, atMs int64, isStall bool) {
	feeds := []modelFeed{*feed}
	if s.isDrawn(2) {
		feeds = s.Feeds
	}
	for _, delayed := range feeds {
		for index := range delayed.Versions {
			if v := &delayed.Versions[index]; v.PublishedAtMs >= atMs && isStall {
				v.SentAtMs = max(v.SentAtMs, faultEndMs)
			} else if v.PublishedAtMs >= atMs {
				v.SentAtMs = max(v.SentAtMs, min(2*v.PublishedAtMs-atMs, faultEndMs))
			}
		}
	}
}

// setLiveLimits gives each version 5 s after its successor. Without usable times no message reveals that the successor is late, which only the longest interval bounds (U2).
func (s *sequence) setLiveLimits(feed *modelFeed) {
	for index := range feed.Versions {
		v := &feed.Versions[index]
		if v.LiveUntilMs = unbounded; index+1 == len(feed.Versions) {
			break
		}
		next := feed.Versions[index+1]
		isEnded := slices.ContainsFunc(s.Events, func(e event) bool {
			return e.Kind == "endSilently" && e.Symbol == feed.Symbol && e.AtMs >= v.SentAtMs-100 && e.AtMs <= next.SentAtMs+100
		})
		// A declared maxLagMs lets a heartbeat count beyond the times too.
		isHidden := (isEnded || next.SentAtMs > next.PublishedAtMs+s.maxLagMs) && (!s.hasUsableTimes() || s.maxLagMs != 0)
		switch {
		case !isHidden:
			v.LiveUntilMs = next.PublishedAtMs + freshnessBoundMs
		case s.declaredMaxMs != 0 && s.hasPublishedAt && v.StampedAtMs == v.PublishedAtMs:
			v.LiveUntilMs = v.PublishedAtMs + s.declaredMaxMs + freshnessBoundMs
		case s.declaredMaxMs != 0:
			// A peer may have received it first on a later connection.
			v.LiveUntilMs = v.SentAtMs + 2*s.declaredMaxMs + freshnessBoundMs
		}
	}
}

func generateSequence(seed uint64) *sequence {
	s := &sequence{random: rand.New(rand.NewPCG(seed, 45))}
	s.drawSource()
	for _, symbol := range []string{"AAA", "BBB", "CCC", "DDD"}[:s.draw(3, 4)] {
		s.Feeds = append(s.Feeds, s.drawFeed(symbol))
	}
	s.Name = fmt.Sprintf("seed=%d,%s,%s,%s", seed, s.mode, s.Heartbeat, s.addFault())
	if s.isDrawn(2) {
		s.Name += "," + s.addFault()
	}
	for index := range s.Feeds {
		s.setLiveLimits(&s.Feeds[index])
	}
	return s
}

// listSeeds returns the first sequenceCount seeds, and those that have found a bug.
func listSeeds() []uint64 {
	seeds := []uint64{254, 313, 470, 591}
	for seed := range *sequenceCount {
		seeds = append(seeds, seed)
	}
	slices.Sort(seeds)
	return slices.Compact(seeds)
}

func TestSequenceFileIsCurrent(t *testing.T) {
	var expected bytes.Buffer
	fmt.Fprintf(&expected, `{"description":"Generated by: go test ./internal/testbed/streammodel -run TestSequenceFile -update. A version is [sentAtMs, liveUntilMs, stampedAtMs].",`+
		`"recoveryMs":%d,"durationMs":%d,"sequences":[`, recoveryMs, durationMs)
	for _, seed := range listSeeds() {
		line, err := json.Marshal(generateSequence(seed))
		if err != nil {
			t.Fatal(err)
		}
		if seed > 0 {
			expected.WriteByte(',')
		}
		fmt.Fprintf(&expected, "\n%s", line)
	}
	if expected.WriteString("\n]}\n"); *shouldUpdate {
		if err := os.WriteFile(*sequenceFile, expected.Bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if actual, err := os.ReadFile(*sequenceFile); err != nil || !bytes.Equal(actual, expected.Bytes()) {
		t.Errorf("%s differs from the generated sequences (read error: %v): run this test with -update, and then the TypeScript tests", *sequenceFile, err)
	}
}
