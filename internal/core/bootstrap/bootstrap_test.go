package bootstrap

import (
	"math/rand/v2"
	"testing"
	"time"
)

const start = time.Hour

func newConnectedTracker(memberCount int) *Tracker {
	t := &Tracker{}
	t.StartConnecting(start)
	t.Open(start)
	t.RecordCount(start, memberCount)
	return t
}

func TestASlowTrackerGetsALongerTimeout(t *testing.T) {
	tracker := newConnectedTracker(1)
	now, expiryCount := start, 0
	for range 20 {
		tracker.RecordAnnounce(now)
		if now += 7 * time.Second; tracker.ExpireReply(now) {
			expiryCount++
		}
		tracker.RecordCount(now, 1)
	}
	if expiryCount != 2 {
		t.Errorf("got %d timeouts for replies after 7s, expected those at 2s and 4s", expiryCount)
	}
}

func TestEveryWaitForTheTrackerEnds(t *testing.T) {
	var tracker Tracker
	now := start
	for attempt := range 100 {
		if !tracker.MayConnect(now) {
			t.Fatalf("attempt %d may not connect %v after the last failure", attempt, maxTrackerBackoff)
		}
		tracker.StartConnecting(now)
		if tracker.HasTimedOut(now+connectTimeout-1) || !tracker.HasTimedOut(now+connectTimeout) {
			t.Fatalf("attempt %d does not time out at %v", attempt, connectTimeout)
		}
		now += connectTimeout
		tracker.Close()
		tracker.SetRetryTime(now + tracker.RecordFailure())
		if tracker.MayConnect(now) || !tracker.IsUnreachable() {
			t.Fatalf("attempt %d is not followed by a backoff and the unreachable status", attempt)
		}
		now += maxTrackerBackoff
	}
	tracker.StartConnecting(now)
	if wasDown := tracker.Open(now); !wasDown || !tracker.IsRecovering(now+maxTrackerBackoff) || tracker.IsUnreachable() {
		t.Errorf("the tracker is not recovering for the %v in which other tabs return", maxTrackerBackoff)
	}
}

func TestATabThatHadLinksRetriesSooner(t *testing.T) {
	for _, c := range []struct {
		failureCount int
		hadLinks     bool
		expected     time.Duration
	}{{1, false, time.Second}, {3, false, 16 * time.Second}, {50, false, time.Minute}, {50, true, 8 * time.Second}} {
		if backoff := GetJoinBackoff(c.failureCount, c.hadLinks); backoff != c.expected {
			t.Errorf("GetJoinBackoff(%d, %t) is %v, expected %v", c.failureCount, c.hadLinks, backoff, c.expected)
		}
	}
}

func TestAboutOneWaitingTabFoundsAMeshPerAttempt(t *testing.T) {
	const trialCount = 400
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct{ candidateCount, sleepingCount int }{{12, 0}, {1000, 0}, {50, 150}} {
		founderTotal, memberCount := 0, c.candidateCount+c.sleepingCount
		var attempts Attempts
		for range 4 {
			attempts.RecordAttempt(RetryOfferCount)
		}
		for range 4 * RetryOfferCount * c.candidateCount / memberCount {
			attempts.RecordCandidateOffer()
		}
		for range trialCount * c.candidateCount {
			if attempts.DrawFounder(memberCount, random.Float64) {
				founderTotal++
			}
		}
		if mean := float64(founderTotal) / trialCount; mean < 0.6 || mean > 1 {
			t.Errorf("%+v gives %.2f founders per attempt, expected 0.6 to 1", c, mean)
		}
	}
}

func TestTheTrackerKeepsABoundedNumberOfRouters(t *testing.T) {
	for _, c := range []struct{ routerCount, minCount, maxCount int }{{10, 10, 10}, {300, 24, 50}, {15_000, 1100, 1300}, {200_000, 1100, 1300}} {
		activeCount := 0
		for index := range c.routerCount {
			var term Term
			term.Draw(start+TermDuration, float64(index)/float64(c.routerCount), float64(c.routerCount), 10*float64(c.routerCount), index%2 == 0)
			if term.IsActive(start) {
				activeCount++
			}
		}
		if activeCount < c.minCount || activeCount > c.maxCount {
			t.Errorf("%d of %d routers stay, expected %d to %d", activeCount, c.routerCount, c.minCount, c.maxCount)
		}
	}
}

func TestReviewOfATerm(t *testing.T) {
	const routerCount, bootstrapTicket, hostTicket, otherTicket = 1200, 0.01, 0.1, 0.9
	for name, c := range map[string]struct {
		ticket      float64
		memberCount int
		at          Situation
		isActive    bool
	}{
		"a host with room stays":                 {hostTicket, 100, Situation{HasRoom: true}, true},
		"a full host leaves":                     {hostTicket, 100, Situation{}, false},
		"a full bootstrap peer stays":            {bootstrapTicket, 100, Situation{}, true},
		"a delegate stays":                       {otherTicket, 100, Situation{IsDelegate: true}, true},
		"any router stays on a near-empty swarm": {otherTicket, 5, Situation{}, true},
		"other routers leave although with room": {otherTicket, 100, Situation{HasRoom: true}, false},
	} {
		var term Term
		c.at.RouterCount = routerCount
		term.Draw(start+TermDuration, c.ticket, routerCount, 10*routerCount, true)
		if term.Review(start, newConnectedTracker(c.memberCount), c.at); term.IsActive(start) != c.isActive {
			t.Errorf("%s: IsActive is %t", name, !c.isActive)
		}
	}
}

func TestAPauseCountsTowardNoTimeout(t *testing.T) {
	const gap = time.Minute
	connected, connecting := newConnectedTracker(2), &Tracker{}
	connected.RecordAnnounce(start)
	connecting.StartConnecting(start)
	resumedAt := start + time.Second + gap
	connected.RecordPause(resumedAt, gap)
	connecting.RecordPause(resumedAt, gap)
	if expiresAt := start + gap + minReplyTimeout; connected.ExpireReply(expiresAt-1) || !connected.ExpireReply(expiresAt) {
		t.Errorf("the reply does not expire after %v outside the pause", minReplyTimeout)
	}
	if expiresAt := start + gap + connectTimeout; connecting.IsLate(resumedAt) || connecting.HasTimedOut(expiresAt-1) || !connecting.HasTimedOut(expiresAt) {
		t.Errorf("the connection does not time out after %v outside the pause", connectTimeout)
	}
}
