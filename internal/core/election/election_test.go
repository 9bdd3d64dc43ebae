package election

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	dueAt = time.Hour
	step  = 400 * time.Millisecond
)

var (
	testSeed   = Seed{Feed: 7, Version: 3}
	testTiming = Timing{StartAt: dueAt, Step: step}
)

func toAddress(peer wire.PeerID) wire.Address { return wire.Address{Peer: peer, Gateway: peer} }

// newRankedList returns a round of five members that began 10 s before dueAt, and their ids in rank order.
func newRankedList() (*Shortlist, []wire.PeerID) {
	list := &Shortlist{}
	for peer := range wire.PeerID(ShortlistSize) {
		list.Hear(toAddress(peer+1), dueAt-time.Minute, dueAt-time.Minute)
	}
	list.RankAll()
	list.StartRound(testSeed, dueAt, dueAt-10*time.Second)
	var peers []wire.PeerID
	for _, m := range list.ListMembers() {
		peers = append(peers, m.Peer)
	}
	return list, peers
}

func TestAttemptTimes(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(list *Shortlist, peers []wire.PeerID)
		expected [3]time.Duration // Of ranks 1 to 3, from dueAt.
	}{
		"no news": {func(*Shortlist, []wire.PeerID) {}, [3]time.Duration{step, 2 * step, 3 * step}},
		"the first announces a request": {
			func(list *Shortlist, peers []wire.PeerID) {
				list.Announce(peers[0], 0, dueAt+time.Second, dueAt, testTiming)
			},
			[3]time.Duration{time.Second + step, time.Second + 2*step, time.Second + 3*step},
		},
		"the first resigns early": {
			func(list *Shortlist, peers []wire.PeerID) {
				list.Remove(peers[0], dueAt-5*time.Second, dueAt-5*time.Second)
			},
			[3]time.Duration{0, step, 2 * step},
		},
		"the last resigns late": {
			func(list *Shortlist, peers []wire.PeerID) { list.Remove(peers[4], dueAt+step/2, dueAt+step/2) },
			[3]time.Duration{step, 2 * step, 3 * step},
		},
		"the first defers when due": {
			func(list *Shortlist, peers []wire.PeerID) { list.Defer(peers[0], dueAt+time.Minute, dueAt+step/2) },
			[3]time.Duration{step / 2, step/2 + 2*step, step/2 + 3*step},
		},
		"the last announces a request out of order": {
			func(list *Shortlist, peers []wire.PeerID) {
				list.Announce(peers[4], 0, dueAt-step, dueAt-step, testTiming)
			},
			[3]time.Duration{step, 2 * step, 3 * step},
		},
		"a list omits all but one": {
			func(list *Shortlist, peers []wire.PeerID) {
				list.Merge([]Member{{Address: toAddress(peers[3]), IsRanked: true}}, true, dueAt-time.Second)
			},
			[3]time.Duration{step, 2 * step, 3 * step},
		},
		"a member's list has invented names": {
			func(list *Shortlist, _ []wire.PeerID) {
				for peer := range wire.PeerID(50) {
					list.Merge([]Member{{Address: toAddress(100 + peer), IsRanked: true}}, true, dueAt-time.Second)
				}
			},
			[3]time.Duration{step, 2 * step, 3 * step},
		},
	} {
		list, peers := newRankedList()
		test.change(list, peers)
		for index, expected := range test.expected {
			if delay := list.GetAttemptTime(peers[index+1], testTiming) - dueAt; delay != expected {
				t.Errorf("%s: rank %d starts after %v, expected %v", name, index+1, delay, expected)
			}
		}
	}
}

func TestResultRemovesOnlyMembersWhoseTimeHasPassed(t *testing.T) {
	list, peers := newRankedList()
	list.Complete(peers[4], 0, dueAt+step, testTiming)
	if list.Contains(peers[0]) || len(list.ListMembers()) != ShortlistSize-1 {
		t.Fatalf("got members %v, expected all but the first", list.ListMembers())
	}
	if list.Merge([]Member{{Address: toAddress(peers[0])}}, false, dueAt+time.Second); list.Contains(peers[0]) {
		t.Error("another peer's list added a removed member")
	}
	if !list.Hear(toAddress(peers[0]), dueAt, dueAt+time.Second) {
		t.Error("the member's own message did not add it")
	}
}

// Whatever other peers send, in any order, no two waiting members of one list start together.
func TestWaitingMembersStayAStepApart(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		list, _ := newRankedList()
		for now := dueAt - time.Second; now < dueAt+3*time.Second; now += time.Duration(random.Int64N(int64(step))) {
			switch peer := wire.PeerID(1 + random.IntN(9)); random.IntN(6) {
			case 0:
				list.Hear(toAddress(peer), now, now)
			case 1:
				list.Remove(peer, now, now)
			case 2:
				list.Defer(peer, now+time.Minute, now)
			case 3:
				list.Announce(peer, 0, now+step, now, testTiming)
			case 4:
				list.Complete(peer, 0, now, testTiming)
			default:
				list.Merge([]Member{{Address: toAddress(peer), IsRanked: true}}, random.IntN(2) == 0, now)
			}
			if err := list.CheckInvariants(testSeed); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			previous := dueAt - step
			for _, m := range list.ListMembers() {
				if at := list.GetAttemptTime(m.Peer, testTiming); m.state == attemptWaiting {
					if at < previous+step || at < list.GetEarliestAttemptTime(m.Peer, step) {
						t.Fatalf("seed %d: member %d starts at %v, and the one before it at %v", seed, m.Peer, at, previous)
					}
					previous = at
				}
			}
		}
	}
}

func TestShortlistSurvivesEncoding(t *testing.T) {
	list, _ := newRankedList()
	list.Hear(wire.Address{Peer: 20, Gateway: 21}, dueAt, dueAt)
	var w wire.Writer
	list.Encode(&w)
	r := wire.Reader{Bytes: w.Bytes}
	if decoded := DecodeMembers(&r); r.HasFailed || !slices.EqualFunc(decoded, list.ListMembers(), func(a, b Member) bool { return a.Address == b.Address && a.IsRanked == b.IsRanked }) {
		t.Errorf("decoded %v, expected %v", decoded, list.ListMembers())
	}
}

func TestCallFindsAboutOneAndAHalfVolunteersPerVacancy(t *testing.T) {
	const watcherCount, roundCount = 2000, 100
	threshold, count := ComputeCallLevel(watcherCount, ShortlistSize-2, 0).GetThreshold(), 0
	for version := range uint64(roundCount) {
		for peer := range wire.PeerID(watcherCount) {
			if (Seed{Version: version}).DrawTicket(peer) < threshold {
				count++
			}
		}
	}
	if mean := float64(count) / roundCount; math.Abs(mean-3) > 0.6 {
		t.Errorf("two vacancies drew %.2f volunteers, expected about 3", mean)
	}
	if level := ComputeCallLevel(watcherCount, ShortlistSize, 9); level != 0 {
		t.Errorf("a full shortlist has call level %d, expected 0", level)
	}
}

func TestFailureBelongsToItsFetcherUntilAnotherDeviceHasIt(t *testing.T) {
	for name, test := range map[string]struct {
		failures []Failure
		expected bool
	}{
		"one device, twice":      {[]Failure{{1, 0, true, false, false, false}, {1, 0, true, false, false, false}}, false},
		"another feed fails too": {[]Failure{{1, 0, false, true, false, false}}, true},
		"two devices":            {[]Failure{{1, 0, true, false, false, false}, {2, 0, false, false, false, false}}, true},
		"two causes":             {[]Failure{{1, 0, true, false, false, false}, {2, 1, true, false, false, false}}, false},
		"two unproven devices":   {[]Failure{{1, 0, false, false, false, false}, {2, 0, false, false, false, false}}, false},
		"three unproven devices": {[]Failure{{1, 0, false, false, false, false}, {2, 0, false, false, false, false}, {3, 0, false, false, false, false}}, true},
		"four devices":           {[]Failure{{1, 0, false, false, false, false}, {2, 1, false, false, false, false}, {3, 2, false, false, false, false}, {4, 0, false, false, false, false}}, true},
	} {
		var log FailureLog
		var isFeedFailure bool
		for _, failure := range test.failures {
			isFeedFailure = log.Add(failure)
		}
		if isFeedFailure != test.expected {
			t.Errorf("%s: Add returned %t, expected %t", name, isFeedFailure, test.expected)
		}
	}
}

func TestNamesFromOtherListsDoNotKeepOutAMemberThatIsHeard(t *testing.T) {
	var list Shortlist
	for peer := range wire.PeerID(MaxMemberCount) {
		list.Merge([]Member{{Address: toAddress(peer + 1)}}, true, dueAt)
	}
	for peer := wire.PeerID(100); peer <= 100+MaxMemberCount; peer++ {
		if isMember, expected := list.Hear(toAddress(peer), dueAt, dueAt), peer < 100+MaxMemberCount; isMember != expected {
			t.Errorf("Hear(%d) returned %t, expected %t", peer, isMember, expected)
		}
	}
}

func TestNameThatNoFetcherHasHeardFillsNoVacancyAndIsNotPassedOn(t *testing.T) {
	var list Shortlist
	list.Hear(toAddress(1), dueAt, dueAt)
	list.Merge([]Member{{Address: toAddress(2), IsRanked: true}, {Address: toAddress(3)}}, false, dueAt)
	var w wire.Writer
	list.Encode(&w)
	decoded := DecodeMembers(&wire.Reader{Bytes: w.Bytes})
	if count := list.CountAvailable(dueAt); count != 2 || len(decoded) != 2 || slices.ContainsFunc(decoded, func(m Member) bool { return m.Peer == 3 }) {
		t.Errorf("%d members are available and %v are encoded, expected peers 1 and 2", count, decoded)
	}
}

func TestUnlistedMemberStaysOnlyIfRecentOrHeardAndRanked(t *testing.T) {
	for name, test := range map[string]struct {
		member           Member
		isListed, isKept bool
	}{
		"only named":       {Member{}, false, false},
		"only heard":       {Member{isHeard: true}, false, false},
		"only ranked":      {Member{IsRanked: true}, false, false},
		"heard and ranked": {Member{isHeard: true, IsRanked: true}, false, true},
		"recent":           {Member{heardAt: dueAt}, false, true},
		"listed":           {Member{}, true, true},
	} {
		test.member.Address = toAddress(1)
		list, listed := Shortlist{members: []Member{test.member}}, []Member{{Address: toAddress(2)}}
		if test.isListed {
			listed = append(listed, test.member)
		}
		list.RemoveUnlisted(listed, dueAt, dueAt+time.Second)
		if isKept := list.find(1) >= 0; isKept != test.isKept {
			t.Errorf("%s: isKept is %t, expected %t", name, isKept, test.isKept)
		}
	}
}

func TestWithholderFillsNoVacancyUntilTheNextResult(t *testing.T) {
	list, peers := newRankedList()
	now := dueAt + 5*time.Second
	list.Announce(peers[0], 0, dueAt+time.Second, dueAt, testTiming)
	list.MarkWithholders(now)
	list.RemoveAvailable(0, now)
	list.Hear(toAddress(peers[0]), now, now)
	list.Hear(toAddress(peers[1]), now, now)
	if count := list.CountAvailable(now); count != 1 {
		t.Errorf("CountAvailable is %d after a withholder has returned, expected 1", count)
	}
	list.Complete(peers[0], 0, now, testTiming)
	if count := list.CountAvailable(now); count != 2 {
		t.Errorf("CountAvailable is %d after a result, expected 2", count)
	}
}
