package share

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// testComponent is represented by one router on the tracker. Components never link.
type testComponent struct {
	*Account
	size float64
}

func newComponent(level, size float64) testComponent {
	if level == 0 {
		return testComponent{newAccount(State{}), size}
	}
	a := newAccount(grantedState)
	a.RecordLoss(testStart, &Loss{LinkCount: 1000, LostCount: int(1000 * (1 - level)), RouterCount: math.Inf(1)})
	return testComponent{a, size}
}

func newCensus(memberCount int, countedAt wire.Time, size float64, minContenderCount int) Census {
	return Census{ConnectedAt: testStart, MemberCount: memberCount, CountedAt: countedAt, Size: size, MinContenderCount: minContenderCount}
}

// runTracker lets each component send four offers every 2.5 s to random members, of which sleeperCount ignore them.
// It returns when the first share rose to 1, or zero.
func runTracker(seed uint64, duration time.Duration, sleeperCount int, components ...testComponent) (claimedAfter time.Duration) {
	random, memberCount := rand.New(rand.NewPCG(seed, 0)), len(components)+sleeperCount
	countedAt := wire.Time(0)
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Second / 2 {
		now := testStart + elapsed
		isAnnouncing := elapsed == 0 || elapsed%(5*time.Second/2) == time.Second
		if isAnnouncing {
			countedAt = now
		}
		for index, c := range components {
			if c.ReconcileClaim(now, newCensus(memberCount, countedAt, c.size, 1), random.Uint32()) && c.GetState().GetShare() == 1 && claimedAfter == 0 {
				claimedAfter = elapsed
			}
			if !isAnnouncing {
				continue
			}
			c.RecordOffers(4, memberCount)
			for _, position := range random.Perm(memberCount - 1)[:min(4, memberCount-1)] {
				if position = (index + 1 + position) % memberCount; position < len(components) {
					other := components[position]
					other.Observe(now, c.Advertise(c.size), other.size)
					c.Observe(now, other.Advertise(other.size), c.size)
				}
			}
		}
	}
	return claimedAfter
}

func TestTimeToClaimFollowsTheEvidence(t *testing.T) {
	afterOutage := newComponent(0, 1)
	afterOutage.RecordDisruption(testStart)
	for _, test := range []struct {
		name             string
		component        testComponent
		sleeperCount     int
		minTime, maxTime time.Duration
	}{
		{"alone", newComponent(0, 1), 0, RecountDelay, time.Second},
		{"beside the socket of a crashed tab", newComponent(0, 1), 1, newMeshClaimTime, 4 * time.Second},
		{"among four sleepers", newComponent(0, 1), 4, newMeshClaimTime, 10 * time.Second},
		{"among 100 sleepers", newComponent(0, 1), 100, 5 * time.Minute, 6 * time.Minute},
		{"after a tracker outage", afterOutage, 0, claimTime, claimTime + time.Second},
		{"after a mass departure", newComponent(0.1, 300), 30, 9 * time.Second, 11 * time.Second},
	} {
		if elapsed := runTracker(1, 7*time.Minute, test.sleeperCount, test.component); elapsed < test.minTime || elapsed > test.maxTime {
			t.Errorf("%s: claimed after %v, expected %v to %v", test.name, elapsed, test.minTime, test.maxTime)
		}
	}
}

func TestComponentsThatCannotLinkSettleOnSharesOfAtMostOne(t *testing.T) {
	type side struct{ level, size, expected float64 }
	for name, sides := range map[string][]side{
		"sides of a partition keep theirs":      {{0.7, 700, 0.7}, {0.3, 300, 0.3}},
		"a side without a share does not claim": {{0.5, 50, 0.5}, {0.2, 20, 0.2}, {0.1, 10, 0}, {0, 1, 0}},
		"lone tabs do not block a claim":        {{0.5, 50, 1}, {0, 1, 0}, {0, 1, 0}},
		"a lone fetcher yields to a mesh":       {{1, 1, 0}, {0, 3, 1}},
		"the smaller of two fetchers yields":    {{1, 10, 0}, {1, 100, 1}},
	} {
		for seed := range uint64(20) {
			var components []testComponent
			for index, s := range sides {
				c := newComponent(s.level, s.size)
				if s.level == 1 {
					c.Inherit(testStart, State{Label: Label{Component: uint32(index + 1)}, Grant: uint32(index + 1)}, Limit{})
				}
				components = append(components, c)
			}
			runTracker(seed, 2*time.Minute, 0, components...)
			for index, c := range components {
				if value := c.GetState().GetShare(); math.Abs(value-sides[index].expected) > 0.01 {
					t.Errorf("%s, seed %d: side %d has a share of %.2f, expected %v", name, seed, index, value, sides[index].expected)
				}
			}
		}
	}
}

func TestExactlyOneOfManyEqualComponentsClaims(t *testing.T) {
	for seed := range uint64(100) {
		for _, level := range []float64{0, 0.05} {
			var components []testComponent
			for range 12 {
				components = append(components, newComponent(level, 1))
			}
			runTracker(seed, time.Minute, int(seed%5), components...)
			sum := 0.0
			for _, c := range components {
				sum += c.GetState().GetShare()
			}
			if sum != 1 {
				t.Errorf("seed %d, level %v: the shares add up to %v, expected 1", seed, level, sum)
			}
		}
	}
}

func TestLossAbortsAnAttemptAndRenamesTheComponent(t *testing.T) {
	c := newComponent(0.5, 10)
	runTracker(1, watchTime, 0, c)
	previous, now := c.GetState().Label, testStart+watchTime
	c.RecordLoss(now, &Loss{LinkCount: 9, LostCount: 5})
	for _, at := range []wire.Time{now, now + averagingTime} {
		c.ReconcileClaim(at, newCensus(1, at, c.size, 1), 77)
	}
	if state := c.GetState(); state.GetShare() > 0.26 || state.Component == previous.Component || !state.isAfter(previous) {
		t.Errorf("got %+v after %+v, expected a share of 0.25 and a later label with another component", state, previous)
	}
}

func TestLossThatIsRestoredDoesNotAbortAnAttempt(t *testing.T) {
	c := newComponent(0.5, 10)
	runTracker(1, watchTime, 0, c)
	now, loss := testStart+claimTime, &Loss{LinkCount: 9, LostCount: 1}
	c.RecordLoss(now, loss)
	c.RestoreLink(loss)
	if c.ReconcileClaim(now+averagingTime, newCensus(1, now, c.size, 1), 77); c.GetState().GetShare() != 1 {
		t.Errorf("got %+v, expected a share of 1", c.GetState())
	}
}

func TestClaimCancelsOnlyTheLossesThatAreOlderThanTheID(t *testing.T) {
	for name, test := range map[string]struct {
		// The loss's sample starts at this time after the id was drawn.
		startTime time.Duration
		expected  float64
	}{"older": {-time.Second, 1}, "later": {time.Second, 0.7}} {
		// The claimant is on the tracker. The neighbor hears of the id only after it has recorded its own part of the loss.
		claimant, neighbor, drawnAt := newComponent(0.5, 10), newComponent(0.5, 10), testStart+averagingTime
		claimant.ReconcileClaim(drawnAt, newCensus(1, drawnAt, 10, 1), 77)
		now := drawnAt + 2*time.Second
		for _, c := range []testComponent{claimant, neighbor} {
			c.RecordLoss(now, &Loss{LinkCount: 10, LostCount: 3, RouterCount: math.Inf(1), SampleTime: now - drawnAt - test.startTime})
		}
		neighbor.Merge(now, claimant.GetState(), 10)
		now = drawnAt + claimTime
		claimant.ReconcileClaim(now, newCensus(1, now, 10, 1), 78)
		neighbor.Merge(now, claimant.GetState(), 10)
		for _, c := range []testComponent{claimant, neighbor} {
			if level := c.GetLevel(now); math.Abs(level-test.expected) > 1e-9 {
				t.Errorf("%s: the level is %v, expected %v", name, level, test.expected)
			}
		}
	}
}

func TestSidesThatSplitDuringAnAttemptKeepSharesOfAtMostOne(t *testing.T) {
	for splitTime := time.Duration(0); splitTime < 2*claimTime; splitTime += time.Second {
		first, second := newComponent(0.3, 50), newComponent(0.3, 50)
		for elapsed := time.Duration(0); elapsed < 2*time.Minute; elapsed += time.Second {
			now, sides := testStart+elapsed, []testComponent{first, second}
			for index, c := range sides {
				if elapsed == splitTime {
					c.RecordLoss(now, &Loss{LinkCount: 10, LostCount: 3 + 4*index, RouterCount: math.Inf(1)})
				}
				c.RecordOffers(1, 2)
				c.Observe(now, sides[1-index].Advertise(c.size), c.size)
				if c.ReconcileClaim(now, newCensus(2, now, c.size, 1), uint32(elapsed/time.Second)*2+uint32(index)+10); elapsed < splitTime {
					sides[1-index].Merge(now, c.GetState(), c.size)
				}
			}
			// A side without a share lets the other claim all of it.
			if sum := first.GetState().GetShare() + second.GetState().GetShare(); elapsed >= splitTime && sum > 1+1e-9 {
				t.Fatalf("split after %v: the shares add up to %v after %v, expected at most 1", splitTime, sum, elapsed)
			}
		}
	}
}

func TestSteadyLossDoesNotKeepTheShareFromReturning(t *testing.T) {
	c := newComponent(1, 100)
	for elapsed := time.Duration(0); elapsed < 10*time.Minute; elapsed += time.Second {
		now := testStart + elapsed
		if elapsed%(5*time.Second) == 0 {
			c.RecordLoss(now, &Loss{LinkCount: 10, LostCount: 1, RouterCount: math.Inf(1), SampleTime: time.Second})
		}
		if c.ReconcileClaim(now, newCensus(1, now, c.size, 1), uint32(elapsed/time.Second)+10); c.GetLevel(now) < 0.4 {
			t.Fatalf("the level is %v after %v of losing 2%% a second, expected at least 0.4", c.GetLevel(now), elapsed)
		}
	}
}

func TestClaimAmongWaitingTabsNeedsOffersOnlyForTheSmallestContender(t *testing.T) {
	const memberCount, size = 1500, 30
	for minContenderCount, isExpected := range map[int]bool{1: false, 24: true} {
		c := newComponent(0, size)
		for now := testStart; now < testStart+10*time.Second; now += 5 * time.Second / 2 {
			c.ReconcileClaim(now, newCensus(memberCount, now, size, minContenderCount), 77)
			c.RecordOffers(10, memberCount)
		}
		if hasClaimed := c.GetState().GetShare() == 1; hasClaimed != isExpected {
			t.Errorf("MinContenderCount %d: hasClaimed is %v after 10 s, expected %v", minContenderCount, hasClaimed, isExpected)
		}
	}
}
