package workload

import (
	"crypto/ed25519"
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// ProviderName is the core.Descriptor.Provider of every feed.
const ProviderName = "mock"

const (
	// rankShufflePassCount is the mean number of swaps that a feed with Ranks tries.
	rankShufflePassCount = 16
	// maxZipfAttemptCount bounds the draws for a feed that a tab does not watch yet.
	maxZipfAttemptCount = 64
)

// Feed is one feed of the mock provider.
type Feed struct {
	Index int
	// GroupIndex is the index of Group in the scenario's Feeds.Groups.
	GroupIndex int
	Group      *scenario.Group
	// Rank is 1 for the most popular feed. Feeds of groups with Watchers have the last ranks.
	Rank int
	// Period, Phase and Jitter are zero for an irregular feed. A periodic feed
	// is due at Phase plus a multiple of Period, and late by up to Jitter.
	Period, Phase, Jitter time.Duration
	PayloadBytes          int
	Descriptor            *core.Descriptor
	// ID is the feed's id in Namespace.
	ID core.FeedID
}

// GetFeedByRank returns the feed whose Rank is rank.
func (w *Workload) GetFeedByRank(rank int) *Feed { return &w.Feeds[w.feedByRank[rank-1]] }

// FindBatchedFeed returns the feed that name stands for in a request for the source of sibling, or nil.
func (w *Workload) FindBatchedFeed(sibling *Feed, name string) *Feed {
	index, err := strconv.Atoi(name)
	if err != nil || index < 0 || index >= len(w.Feeds) || w.Feeds[index].GroupIndex != sibling.GroupIndex || w.Feeds[index].Descriptor.Name != name {
		return nil
	}
	return &w.Feeds[index]
}

func (w *Workload) drawFeeds() {
	for groupIndex := range w.Scenario.Feeds.Groups {
		group := &w.Scenario.Feeds.Groups[groupIndex]
		groupPhaseHash := w.ComputeHash("group phase", uint64(groupIndex), 0)
		for range group.Count {
			feed := Feed{Index: len(w.Feeds), GroupIndex: groupIndex, Group: group}
			random := w.NewRandom("feed", uint64(feed.Index), 0)
			feed.PayloadBytes = int(min(max(math.Round(DrawLogNormal(random, group.PayloadBytes)), 1), record.MaxContentBytes))
			if group.Cadence == scenario.CadencePeriodic {
				feed.Period, feed.Jitter = ScaleToMilliseconds(random.Uint64(), group.Interval.Min, group.Interval.Max), group.Jitter
				feed.Phase = ScaleToMilliseconds(random.Uint64(), time.Millisecond, feed.Period)
				if group.IsAligned {
					feed.Phase = ScaleToMilliseconds(groupPhaseHash, time.Millisecond, group.Interval.Min)
				}
			}
			feed.Descriptor = w.buildDescriptor(&feed)
			feed.ID = feed.Descriptor.ComputeID(Namespace)
			w.Feeds = append(w.Feeds, feed)
		}
	}
}

// getEndpoint returns the core.Descriptor.Endpoint of every feed: that of a source with the
// response "envelope" in the endpoint group ProviderName, whatever URL a tab requests.
var getEndpoint = sync.OnceValue(func() [record.EndpointBytes]byte {
	source, err := provider.ParseSource([]byte(`{"key":"k","scope":"private","url":"/feeds","response":"envelope","endpointGroup":"` + ProviderName + `"}`))
	if err != nil {
		panic(err)
	}
	return source.Endpoint
})

// DeclareBatch returns the keys with which a source document declares the batches or the stream of group, served at providerURL.
func DeclareBatch(group *scenario.Group, providerURL string, isSigned bool) map[string]any {
	response := map[string]string{
		"version": "{name}.version", "content": "{name}.content", "encoding": "base64", "publishedAt": "{name}.published_at",
		"asOf": "{name}.as_of", "nextAt": "{name}.next_at", "signature": "{name}.signature",
	}
	keys := map[string]any{
		"batch":    map[string]any{"parameter": "name", "limit": min(group.BatchLimit, record.MaxBatchLimit), "allowedPattern": "[0-9]{1,9}"},
		"response": response, "url": providerURL + "/batch?ids={name}",
	}
	if group.Timing == scenario.TimingStream {
		stream := map[string]any{"subscribe": map[string]any{"subscribe": []string{"{name}"}}, "unsubscribe": map[string]any{"unsubscribe": []string{"{name}"}}}
		if response["unchanged"] = "{name}.unchanged"; !isSigned {
			stream["heartbeat"], stream["heartbeatTime"] = map[string]bool{"heartbeat": true}, "time"
		}
		keys["stream"], keys["url"] = stream, "ws"+strings.TrimPrefix(providerURL, "http")+"/stream?ids={name}"
	}
	return keys
}

// describeBatchedFeed returns a descriptor with the Batch and the Endpoint of the feed name of a group with batches or a stream.
func (w *Workload) describeBatchedFeed(group *scenario.Group, name string) *core.Descriptor {
	keys := DeclareBatch(group, "http://provider", w.ProviderKey != nil)
	maps.Copy(keys, map[string]any{"key": "k", "scope": "private", "feed": "{name}", "endpointGroup": ProviderName})
	document, _ := json.Marshal(keys) // It has only strings and numbers.
	source, err := provider.ParseSource(document)
	if err != nil {
		panic(err)
	}
	feed, err := source.NewFeed(map[string]string{"name": name})
	if err != nil {
		panic(err)
	}
	return feed.Descriptor
}

func (w *Workload) buildDescriptor(feed *Feed) *core.Descriptor {
	// The contract bounds the time between versions, which jitter moves either way.
	contract := core.Contract{MinInterval: feed.Group.Interval.Min - feed.Jitter, MaxInterval: feed.Group.Interval.Max + feed.Jitter}
	contract.MaxVersionsPerSecond = uint64((time.Second + contract.MinInterval - 1) / contract.MinInterval)
	contract.PublishDelay = feed.Group.TimestampLag
	switch feed.Group.Timing {
	case scenario.TimingDeclared:
		contract.Timing, contract.Period, contract.Jitter = record.TimingDeclared, feed.Period, feed.Jitter
		contract.HasSlotTimes = feed.Group.PublishDelay != nil
	case scenario.TimingHint:
		contract.Timing = record.TimingHint
	case scenario.TimingLongPoll:
		contract.Timing = record.TimingLongPoll
	case scenario.TimingNone, scenario.TimingStream:
		contract.Timing = record.TimingNone
	}
	descriptor := &core.Descriptor{Source: feed.Group.Name, Name: strconv.Itoa(feed.Index), Provider: ProviderName, Contract: contract, Endpoint: getEndpoint()}
	if feed.Group.BatchLimit > 1 || feed.Group.Timing == scenario.TimingStream {
		declared := w.describeBatchedFeed(feed.Group, descriptor.Name)
		descriptor.Batch, descriptor.Endpoint = declared.Batch, declared.Endpoint
	}
	if w.ProviderKey != nil {
		descriptor.PublicKey = w.ProviderKey.Public().(ed25519.PublicKey)
	}
	return descriptor
}

func (w *Workload) drawRanks() {
	random := w.NewRandom("ranks", 0, 0)
	const freeRank, afterZipf = -1, -2
	// pending maps a value of groupByRank to the feeds that it stands for, in random order.
	pending := map[int][]int{}
	for _, index := range random.Perm(len(w.Feeds)) {
		feed, key := &w.Feeds[index], freeRank
		if feed.Group.Ranks != nil {
			key = feed.GroupIndex
		} else if feed.Group.Watchers != nil {
			key = afterZipf
		}
		pending[key] = append(pending[key], index)
	}
	groupByRank, _ := w.Scenario.Feeds.AssignRanks()
	weight := 0.0
	for index, key := range groupByRank {
		w.feedByRank, pending[key] = append(w.feedByRank, pending[key][0]), pending[key][1:]
		weight += math.Pow(float64(index+1), -w.Scenario.Feeds.ZipfExponent)
		w.zipfWeights = append(w.zipfWeights, weight)
	}
	for range rankShufflePassCount {
		w.shuffleConstrainedRanks(random)
	}
	w.feedByRank = append(w.feedByRank, pending[afterZipf]...)
	for index, feed := range w.feedByRank {
		w.Feeds[feed].Rank = index + 1
	}
}

// shuffleConstrainedRanks swaps random feeds that have Ranks with a random feed
// in that range, unless that would move the other feed out of its own. Visiting
// the ranks in order instead would bias the feeds toward low ranks.
func (w *Workload) shuffleConstrainedRanks(random *rand.Rand) {
	for range w.feedByRank {
		rank := 1 + random.IntN(len(w.feedByRank))
		ranks := w.GetFeedByRank(rank).Group.Ranks
		if ranks == nil {
			continue
		}
		otherRank := ranks.Min + random.IntN(min(ranks.Max, len(w.feedByRank))-ranks.Min+1)
		if other := w.GetFeedByRank(otherRank).Group.Ranks; other == nil || (rank >= other.Min && rank <= other.Max) {
			w.feedByRank[rank-1], w.feedByRank[otherRank-1] = w.feedByRank[otherRank-1], w.feedByRank[rank-1]
		}
	}
}

// drawWatchers pins the feeds of groups with Watchers to initial slots, so that
// the replacement of a watcher watches the feed too.
func (w *Workload) drawWatchers() {
	w.pinnedFeeds = map[int][]int{}
	for _, feed := range w.Feeds {
		watchers := feed.Group.Watchers
		if watchers == nil {
			continue
		}
		random := w.NewRandom("watchers", uint64(feed.Index), 0)
		for remaining := min(watchers.Min+random.IntN(watchers.Max-watchers.Min+1), w.Scenario.Tabs.Count); remaining > 0; {
			slot := random.IntN(w.Scenario.Tabs.Count)
			if pinned := w.pinnedFeeds[slot]; len(pinned) == 0 || pinned[len(pinned)-1] != feed.Index {
				w.pinnedFeeds[slot] = append(pinned, feed.Index)
				remaining--
			}
		}
	}
}

// drawZipfFeed returns a feed that is not in sortedFeeds, which must lack at
// least one feed of the Zipf draw. If those have almost no weight, it is the
// next such feed by rank.
func (w *Workload) drawZipfFeed(random *rand.Rand, sortedFeeds []int) int {
	for attempt, index := 0, 0; ; attempt++ {
		if attempt < maxZipfAttemptCount {
			index = sort.SearchFloat64s(w.zipfWeights, random.Float64()*w.zipfWeights[len(w.zipfWeights)-1])
		} else {
			index = (index + 1) % len(w.zipfWeights)
		}
		if _, isWatched := slices.BinarySearch(sortedFeeds, w.feedByRank[index]); !isWatched {
			return w.feedByRank[index]
		}
	}
}
