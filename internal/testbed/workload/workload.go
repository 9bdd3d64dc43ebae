// Package workload draws the feeds, tabs and event targets of a scenario. Every
// result depends only on the scenario and its seed, so separate processes agree.
//
// All times count from the start of the run, which is the start of warmup. A
// slot is a position in the population that one tab occupies at a time; the
// tab that replaces it has the next generation.
package workload

import (
	"crypto/ed25519"
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// Never is a time or duration beyond every run. Adding a time of the run to it does not overflow.
const Never time.Duration = math.MaxInt64 / 2

// Namespace is the core.Options.Namespace of every tab.
const Namespace = "scenario"

// Workload is immutable and safe for concurrent use.
type Workload struct {
	Scenario *scenario.Scenario
	// MeasureStart is the end of warmup and MeasureEnd the end of the run.
	MeasureStart, MeasureEnd time.Duration
	// Feeds is indexed by Feed.Index.
	Feeds []Feed
	// Slots has the scenario's Tabs.Count initial slots, then those of join events.
	Slots []Slot
	// Events has the events that occur, ordered by Start.
	Events []Event
	// ProviderKey signs the mock provider's responses. It is nil if the provider does not sign.
	ProviderKey ed25519.PrivateKey

	// feedByRank has the index of the feed of rank i+1 at i.
	feedByRank []int
	// zipfWeights has the cumulative weights of the ranks in the Zipf draw.
	zipfWeights []float64
	// pinnedFeeds maps a slot to its feeds from groups with Watchers.
	pinnedFeeds    map[int][]int
	classFractions []float64
}

// New draws the workload of a scenario returned by package scenario.
func New(source *scenario.Scenario) *Workload {
	w := &Workload{Scenario: source, MeasureStart: source.Warmup, MeasureEnd: source.Warmup + source.Duration}
	if source.Provider.IsSigned {
		seed := drawSeed(w.NewRandom("provider key", 0, 0))
		w.ProviderKey = ed25519.NewKeyFromSeed(seed[:])
	}
	for _, class := range source.Tabs.Classes {
		w.classFractions = append(w.classFractions, class.Fraction)
	}
	w.drawFeeds()
	w.drawRanks()
	w.drawWatchers()
	w.scheduleArrivals()
	w.drawEvents()
	return w
}
