package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const testSlotLength = 2 * second

// withSlotCounts makes each interval one of slotCounts times testSlotLength.
func (w world) withSlotCounts(slotCounts ...time.Duration) world {
	w.drawInterval = func(random *rand.Rand, _ time.Duration) time.Duration {
		return testSlotLength * slotCounts[random.IntN(len(slotCounts))]
	}
	return w
}

// withIntervalChange draws the intervals from before until changedAt, and from after since.
func (w world) withIntervalChange(before span, changedAt time.Duration, after span) world {
	w.drawInterval = func(random *rand.Rand, elapsed time.Duration) time.Duration {
		if elapsed < changedAt {
			return before.draw(random)
		}
		return after.draw(random)
	}
	return w
}

func (w world) withVersionNumbers(getVersionNumber func(index int, slotAt wire.Time) uint64) world {
	w.getVersionNumber = getVersionNumber
	return w
}

func getEvenNumber(index int, _ wire.Time) uint64          { return uint64(2 + 2*index) }
func getNumberInStepsOf1Or3(index int, _ wire.Time) uint64 { return uint64(2 + 2*index + index%2) }
func getNumberInStepsOf1Or2(index int, _ wire.Time) uint64 { return uint64(2 + index*3/2) }
func getSlotNumber(_ int, slotAt wire.Time) uint64         { return uint64(slotAt / testSlotLength) }

type namedWorld struct {
	name string
	world
}

// listIrregularWorlds returns providers that never fail, and whose versions are fewer than their contracts or their numbers suggest.
func listIrregularWorlds() []namedWorld {
	declared, blind := newDeclaredWorld(testSlotLength, 200*millisecond), newIrregularWorld(record.TimingNone, 2*second, 12*second)
	undeclared := blind.with(func(w *world) { w.contract = record.Contract{} })
	longPoll := newIrregularWorld(record.TimingLongPoll, 2*second, 12*second).with(func(w *world) { w.holdTime = 5 * second })
	fast, slow := span{2 * second, 2500 * millisecond}, span{10 * second, 12 * second}
	return []namedWorld{
		{"skipped slots/every second slot", declared.withSlotCounts(2)},
		{"skipped slots/every sixth slot", declared.withSlotCounts(6)},
		{"skipped slots/every 30th slot", declared.withSlotCounts(30)},
		{"skipped slots/1 to 3 slots", declared.withSlotCounts(1, 2, 3)},
		{"skipped slots/1 to 6 slots", declared.withSlotCounts(1, 2, 3, 4, 5, 6)},
		{"skipped slots/1 to 20 slots", declared.withSlotCounts(1, 1, 1, 2, 2, 3, 5, 20)},
		{"skipped slots/beyond the longest interval", blind.withSlotCounts(10, 15, 20)},
		{"sparse numbers/steps of 2", blind.withSlotCounts(4, 5, 6).withVersionNumbers(getEvenNumber)},
		{"sparse numbers/steps of 1 or 3", blind.withSlotCounts(4, 5, 6).withVersionNumbers(getNumberInStepsOf1Or3)},
		{"sparse numbers/steps of 1 or 2", blind.withSlotCounts(4, 5, 6).withVersionNumbers(getNumberInStepsOf1Or2)},
		{"sparse numbers/occasional gaps", blind.withVersionNumbers(func(index int, _ wire.Time) uint64 { return uint64(2 + index*5/4) })},
		{"sparse numbers/slot numbers", blind.withSlotCounts(4, 5, 6).withVersionNumbers(getSlotNumber)},
		{"sparse numbers/slot numbers beyond the longest interval", blind.withSlotCounts(10, 15, 20).withVersionNumbers(getSlotNumber)},
		{"sparse numbers/slot numbers of a period", declared.withSlotCounts(1, 2, 3, 4, 5, 6).withVersionNumbers(getSlotNumber)},
		{"sparse numbers/slot numbers of every sixth slot", declared.withSlotCounts(6).withVersionNumbers(getSlotNumber)},
		{"slowdown/blind", blind.withIntervalChange(fast, 14*minute+20*second, slow)},
		{"slowdown/blind in the first minutes", blind.withIntervalChange(span{2 * second, 4 * second}, 200*second, slow)},
		{"slowdown/without a contract", undeclared.withIntervalChange(fast, 14*minute, slow)},
		{"slowdown/long poll", longPoll.withIntervalChange(fast, 14*minute+40*second, slow)},
		{"slowdown/period", declared.withIntervalChange(span{2 * second, 2 * second}, 14*minute, span{12 * second, 12 * second})},
	}
}

// The feeds of a deployment change their intervals together. None is new after the first minute, so the sum has no allowance.
func TestIrregularProvidersKeepTheAverageInEveryWindow(t *testing.T) {
	const feedCount = 8
	for _, test := range listIrregularWorlds() {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for _, w := range []world{test.world, test.withClock()} {
				var traces []*trace
				for seed := range uint64(feedCount) {
					result := w.run(seed)
					traces = append(traces, result)
					if from, excess := findWorstWindow(span{0, w.duration}, result); excess > ledger.MaxRequestsPerVersion {
						t.Errorf("seed %d: %v requests beyond 1.5 per update from %v, expected at most 8", seed, excess, from)
					}
					// No feed may stop to save requests.
					maxInterval := time.Duration(0)
					for index, v := range result.versions[1:] {
						maxInterval = max(maxInterval, v.slotAt-result.versions[index].slotAt)
					}
					if delays := result.listDelays(span{0, w.duration - 5*minute}); delays[len(delays)-1] > 3*maxInterval+5*second {
						t.Errorf("seed %d: a version was found after %v, with intervals of up to %v", seed, delays[len(delays)-1], maxInterval)
					}
				}
				// A feed whose first versions are a minute apart is new for longer.
				measured := span{max(minute, 3*(traces[0].versions[5].slotAt-traces[0].versions[4].slotAt)), w.duration}
				if from, excess := findWorstWindow(measured, traces...); excess > 0 {
					t.Errorf("%d feeds made %v requests beyond 1.5 per update from %v, expected none", feedCount, excess, from)
				}
			}
		})
	}
}

func TestHealthyFeedWithoutAContractDoesNotStopInDeficit(t *testing.T) {
	w := newIrregularWorld(record.TimingNone, 2*second, 12*second)
	w.contract = record.Contract{IsUnversioned: true}
	// The split leaves a deficit.
	w.split, w.shares = span{5 * minute, 7 * minute}, []float64{0.7, 0.3}
	w.crashFraction = 0.05
	for seed := range uint64(100) {
		if delays := w.run(seed).listDelays(span{8 * minute, w.duration - 5*minute}); delays[len(delays)-1] > minute {
			t.Errorf("seed %d: a version was found after %v, expected at most 1m", seed, delays[len(delays)-1])
		}
	}
}

// Without version numbers the versions between two requests repay nothing.
func TestFeedThatSpeedsUpAgainIsSoonPrompt(t *testing.T) {
	const changedAt = 25 * minute
	blind := newIrregularWorld(record.TimingNone, 2*second, 12*second)
	for _, base := range []world{newDeclaredWorld(testSlotLength, 200*millisecond), blind, blind.with(func(w *world) { w.contract = record.Contract{} })} {
		for _, slow := range []span{{10 * second, 14 * second}, {30 * second, 90 * second}, {2 * minute, 6 * minute}} {
			w := base.withIntervalChange(slow, changedAt, span{testSlotLength, testSlotLength})
			w.contract.IsUnversioned, w.duration = true, changedAt+45*minute
			var worst time.Duration
			for seed := range uint64(20) {
				result := w.run(seed)
				// The last slow interval ends after changedAt.
				from := result.versions[result.findVersion(testStart+changedAt)+1].slotAt
				for index, r := range result.requests[1:] {
					if r.at > from && r.at-result.requests[index].at > 20*second {
						worst = max(worst, r.at-from)
					}
				}
			}
			maxDelay := 8 * minute
			if w.contract.GetLongestInterval() == 0 {
				// The plan has learned the long intervals.
				maxDelay = 15 * minute
			}
			if worst > maxDelay {
				t.Errorf("contract %+v after intervals of %v to %v: requests were over 20s apart for %v, expected at most %v", w.contract, slow.from, slow.until, worst, maxDelay)
			}
		}
	}
}
