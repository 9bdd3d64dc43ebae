package transport

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// getClockError returns how much too late a time of the remote node is converted at end.
func (end *testEnd) getClockError() time.Duration {
	actual := wire.ToStamp(end.remote.node.clockOffset) - wire.ToStamp(end.node.clockOffset)
	return time.Duration(int32(actual-end.GetClockOffset())) * time.Millisecond
}

func TestClockOffsetIsUnbiasedAtAnyLatency(t *testing.T) {
	for _, latency := range []time.Duration{5 * time.Millisecond, 80 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		n, hub := newStar(20, latency)
		for _, end := range hub.ends {
			end.jitter, end.remote.jitter = latency/5, latency/5
		}
		n.runWithTraffic(30*time.Second, hub.ends...)
		var sum time.Duration
		for _, end := range hub.ends {
			sum += end.getClockError() + end.GetClockUncertainty()
			if clockError := end.getClockError(); clockError.Abs() > 2*time.Millisecond+latency/5 {
				t.Errorf("latency %v: the error is %v, expected at most the jitter", latency, clockError)
			}
		}
		if mean := sum / time.Duration(len(hub.ends)); mean.Abs() > time.Millisecond+latency/20 {
			t.Errorf("latency %v: the mean error is %v, expected about 0", latency, mean)
		}
	}
}

func TestConvertedTimeIsNotLateWithAQueueInOneDirection(t *testing.T) {
	const queueDelay = 3 * time.Second
	for name, test := range map[string]struct {
		forward, back time.Duration
		// isNearNew and isFarNew mean that the node has no other link to compare with.
		isNearNew, isFarNew bool
	}{
		"return path":                 {back: queueDelay},
		"forward path":                {forward: queueDelay},
		"return path of a newcomer":   {back: queueDelay, isNearNew: true},
		"return path from a newcomer": {back: queueDelay, isFarNew: true},
	} {
		n, near := newStar(4, testLatency)
		far := near.ends[0].remote.node
		if test.isNearNew {
			near = n.addNode()
		} else if test.isFarNew {
			far = n.addNode()
		}
		end := n.connect(near, far, testLatency+test.forward, testLatency+test.back)
		for range 20 {
			if n.runWithTraffic(time.Second, end); end.HasClock() && end.getClockError() > 20*time.Millisecond {
				t.Fatalf("%s: times are converted %v late, expected at most 20ms", name, end.getClockError())
			}
		}
		if !end.HasClock() {
			t.Errorf("%s: the link has no clock offset", name)
		}
	}
}

func TestUncertaintyRestoresTheUnbiasedTimeOfADistantNeighbor(t *testing.T) {
	n, hub := newStar(4, 20*time.Millisecond)
	end := n.connect(hub, n.addNode(), 300*time.Millisecond, 300*time.Millisecond)
	n.runWithTraffic(5*time.Second, end)
	if clockError := end.getClockError(); clockError > 0 || (clockError+end.GetClockUncertainty()).Abs() > 2*time.Millisecond {
		t.Errorf("the error is %v and the uncertainty %v, expected that they cancel", clockError, end.GetClockUncertainty())
	}
}

func TestClockOffsetIgnoresAPassingQueueAndFollowsAStoppedClock(t *testing.T) {
	n, hub := newStar(4, testLatency)
	end := hub.ends[0]
	end.remote.latency += 500 * time.Millisecond
	if n.runWithTraffic(20*time.Second, end); end.getClockError().Abs() > 5*time.Millisecond {
		t.Errorf("the error is %v after 20s of queueing, expected at most 5ms", end.getClockError())
	}
	end.remote.latency = testLatency
	end.remote.node.clockOffset += 700 * time.Millisecond
	if n.runWithTraffic(2*time.Second, end); end.getClockError().Abs() > 5*time.Millisecond {
		t.Errorf("the error is %v after the clocks moved apart, expected at most 5ms", end.getClockError())
	}
}

func TestNoMessageIsDeliveredWithTheClockOffsetFromBeforeASleep(t *testing.T) {
	n, hub := newStar(1, testLatency)
	end := hub.ends[0]
	hub.onMessage = func(*testEnd) {
		if clockError := end.getClockError(); clockError.Abs() > 5*time.Millisecond {
			t.Errorf("a message was delivered with a clock error of %v, expected at most 5ms", clockError)
		}
	}
	end.remote.send([]byte("sent during the sleep"), ClassControl)
	n.run(testLatency / 2)
	end.remote.node.clockOffset += 100 * time.Millisecond
	hub.ForgetClocks()
	hub.SendNow(&end.Link, Message{Type: wire.MsgHello})
	if n.run(time.Second); len(end.received) != 1 {
		t.Errorf("%d messages were delivered, expected 1", len(end.received))
	}
}
