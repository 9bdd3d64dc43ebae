package group

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
)

type testGroup struct {
	*Group
	t       *testing.T
	now     core.Time
	effects []string
}

func (g *testGroup) Dial(index int) { g.effects = append(g.effects, fmt.Sprint("dial ", index)) }

func (g *testGroup) Send(index int, message []byte) {
	g.effects = append(g.effects, fmt.Sprintf("send %d offers=%d", index, strings.Count(string(message), `"offer":`)))
}

func connectGroup(t *testing.T, peer core.PeerID, trackerCount int) *testGroup {
	g := &testGroup{t: t, now: time.Second}
	g.Group = Connect(g.now, wire.NewCodec("a", peer), trackerCount, g)
	return g
}

func (g *testGroup) expect(event, expectedEvent wire.Message, expectedEffects ...string) {
	g.t.Helper()
	if !reflect.DeepEqual(event, expectedEvent) || !slices.Equal(g.effects, expectedEffects) {
		g.t.Fatalf("got %+v and %q, expected %+v and %q", event, g.effects, expectedEvent, expectedEffects)
	}
	g.effects = nil
}

func (g *testGroup) announce(offerCount int, isRouter bool) wire.Message {
	g.Announce(g.now, make([]driver.Signal, offerCount), isRouter)
	return wire.Message{}
}

func (g *testGroup) replyCount(index, peerCount int) wire.Message {
	infoHash, _ := jsonparser.GetString(g.codec.EncodeAnnounce(nil), "info_hash")
	return g.HandleMessage(g.now, index, fmt.Appendf(nil, `{"action":"announce","info_hash":%q,"complete":0,"incomplete":%d}`, infoHash, peerCount))
}

func (g *testGroup) runTimer() wire.Message {
	g.now = max(g.now, g.GetDeadline())
	return g.HandleTimer(g.now)
}

var (
	noEvent     = wire.Message{}
	openEvent   = wire.Message{Kind: wire.KindOpen}
	closedEvent = wire.Message{Kind: wire.KindClosed}
)

func newCountEvent(peerCount int) wire.Message {
	return wire.Message{Kind: wire.KindCount, PeerCount: peerCount}
}

// joinFirstTracker returns a newcomer that has sent three offers to the first of three trackers.
func joinFirstTracker(t *testing.T) *testGroup {
	g := connectGroup(t, 7, 3)
	g.expect(g.HandleOpen(g.now, 0), openEvent, "dial 0")
	g.expect(g.announce(3, false), noEvent, "send 0 offers=3")
	return g
}

func TestNewcomersAreDividedAmongTheTrackers(t *testing.T) {
	// Every id is odd, and a count of trackers may be even.
	for serial := range 24 {
		trackerCount := 2 + serial/8
		index := serial % trackerCount
		g := connectGroup(t, core.PeerID(2*serial+1), trackerCount)
		g.expect(g.HandleOpen(g.now, index), openEvent, fmt.Sprint("dial ", index))
		g.expect(g.announce(3, false), noEvent, fmt.Sprintf("send %d offers=3", index))
		g.expect(g.replyCount(index, 20), newCountEvent(20))
		if g.GetDeadline() < time.Hour {
			t.Errorf("the deadline is %v, expected none", g.GetDeadline())
		}
	}
}

func TestRouterUsesAllTrackersAndReportsTheHighestCount(t *testing.T) {
	g := joinFirstTracker(t)
	g.replyCount(0, 20)
	g.expect(g.announce(3, true), noEvent, "dial 1", "dial 2", "send 0 offers=1")
	g.expect(g.replyCount(0, 20), noEvent)
	for _, index := range []int{1, 2} {
		g.expect(g.HandleOpen(g.now, index), noEvent, fmt.Sprintf("send %d offers=1", index))
	}
	g.expect(g.replyCount(1, 30), noEvent)
	g.expect(g.replyCount(2, 5), newCountEvent(30))

	g.expect(g.HandleClosed(g.now, 1), noEvent)
	g.expect(g.runTimer(), noEvent, "dial 1")
	g.expect(g.HandleOpen(g.now, 1), noEvent, "send 1 offers=0")
}

func TestNewcomerIsAloneOnlyAfterAllTrackersHadTheirTime(t *testing.T) {
	g := joinFirstTracker(t)
	g.expect(g.replyCount(0, 1), noEvent, "dial 1", "dial 2")
	g.expect(g.HandleOpen(g.now, 1), noEvent, "send 1 offers=0")
	g.expect(g.replyCount(1, 1), noEvent)
	g.expect(g.runTimer(), newCountEvent(1))
	g.expect(g.HandleOpen(g.now, 2), noEvent, "send 2 offers=0")
	g.expect(g.replyCount(2, 9), newCountEvent(9))
}

func TestOffersMoveToTheNextTrackerIfTheFirstClosesOrDoesNotReply(t *testing.T) {
	for name, fail := range map[string]func(*testGroup) wire.Message{
		"closes": func(g *testGroup) wire.Message { return g.HandleClosed(g.now, 0) },
		"silent": (*testGroup).runTimer,
	} {
		t.Run(name, func(t *testing.T) {
			g := joinFirstTracker(t)
			g.expect(fail(g), noEvent, "dial 1")
			g.expect(g.HandleOpen(g.now, 1), noEvent, "send 1 offers=3")
			g.expect(g.replyCount(1, 20), newCountEvent(20))
		})
	}
}

func TestConnectionFailsOnlyWithTheLastTracker(t *testing.T) {
	g := connectGroup(t, 5, 3)
	g.expect(g.runTimer(), noEvent, "dial 2", "dial 0")
	g.expect(g.HandleClosed(g.now, 0), noEvent, "dial 1")
	g.expect(g.HandleClosed(g.now, 1), noEvent)
	g.expect(g.HandleClosed(g.now, 2), closedEvent)
}

func TestEachRepeatedAttemptAddsATracker(t *testing.T) {
	g := joinFirstTracker(t)
	g.replyCount(0, 20)
	g.expect(g.announce(4, false), noEvent, "dial 1", "send 0 offers=2")
}

func TestSlowReplyOfTheOnlyTrackerRepeatsNoOffer(t *testing.T) {
	g := connectGroup(t, 1, 1)
	g.HandleOpen(g.now, 0)
	g.announce(3, false)
	g.expect(g.runTimer(), noEvent, "dial 0", "send 0 offers=3")
	g.expect(g.replyCount(0, 1), newCountEvent(1))
}

// checkedSockets fails the test on a call that a driver could not carry out.
type checkedSockets struct {
	t      *testing.T
	states []string
}

func (c *checkedSockets) Dial(index int) {
	if c.states[index] != "" {
		c.t.Fatalf("socket %d is dialed while it is %s", index, c.states[index])
	}
	c.states[index] = "dialing"
}

func (c *checkedSockets) Send(index int, _ []byte) {
	if c.states[index] != "open" {
		c.t.Fatalf("socket %d sends while it is %q", index, c.states[index])
	}
}

func TestRandomEventsUseOnlyOpenSocketsAndLeaveNoDueTimer(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		sockets := &checkedSockets{t, make([]string, 1+random.IntN(4))}
		g := &testGroup{now: time.Second}
		g.Group = Connect(g.now, wire.NewCodec("a", core.PeerID(2*seed+3)), len(sockets.states), sockets)
		for event, step := noEvent, 0; event.Kind != wire.KindClosed && step < 100; step++ {
			g.now += time.Duration(random.IntN(800)) * time.Millisecond
			switch index, draw := random.IntN(len(sockets.states)), random.IntN(8); {
			case g.GetDeadline() <= g.now:
				if event = g.HandleTimer(g.now); g.GetDeadline() <= g.now {
					t.Fatalf("seed %d: the timer is still due", seed)
				}
			case draw == 0 && sockets.states[index] != "":
				sockets.states[index] = ""
				event = g.HandleClosed(g.now, index)
			case draw < 3:
				g.announce(random.IntN(5), draw == 1 && seed%2 == 0)
			case sockets.states[index] == "dialing":
				sockets.states[index] = "open"
				event = g.HandleOpen(g.now, index)
			case sockets.states[index] == "open":
				event = g.replyCount(index, 1+random.IntN(3))
			}
			if event.Kind == wire.KindCount && event.PeerCount == 1 && slices.ContainsFunc(g.sockets, func(s socket) bool { return s.state == stateUnused }) {
				t.Fatalf("seed %d: got a count of 1, although a tracker was not dialed", seed)
			}
		}
	}
}
