package lease

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestDelayedReplyWithoutTimesHeartbeatsOrMaxIntervalIsNotLive(t *testing.T) {
	// Version 3 arrives 8 s after it was generated, and version 4 has existed since 3 s.
	const supersededAt = localOrigin + 3*time.Second
	contract, tab := &record.Contract{Timing: record.TimingLongPoll}, testTab{}
	for index, reply := range []heldReply{{0, 50, 100, 0, 1}, {100, 1000, 1050, 0, 2}, {1100, 2000, 10_000, 0, 3}} {
		tab.observe(contract, &record.Record{Version: reply.version, Hash: sha256.Sum256([]byte{byte(index)})}, &Observation{
			SentAt: localOrigin + toDuration(reply.sentAt), ReceivedAt: localOrigin + toDuration(reply.receivedAt), WallClock: providerOrigin + reply.receivedAt, IsHeld: index > 0,
		})
	}
	if excess := tab.evidence.LeaseAt - supersededAt; excess > 0 {
		t.Errorf("the lease ends %v too late", excess)
	}
}

func TestDelayedReplyWithoutTimesIsNotLiveWithinTheLongestInterval(t *testing.T) {
	// In each case the last version arrives 7 s after it was generated, and the next one exists 2 s after it.
	for name, replies := range map[string][]heldReply{
		"no heartbeats":      {{100, 2000, 2050, 0, 2}, {2100, 4000, 11_000, 0, 3}},
		"heartbeats of 25 s": {{100, 25_100, 25_150, 0, 1}, {25_200, 26_000, 26_050, 0, 2}, {26_100, 28_000, 35_000, 0, 3}},
	} {
		contract, tab := &record.Contract{Timing: record.TimingLongPoll, MinInterval: 2 * time.Second, MaxInterval: 30 * time.Second}, testTab{}
		for index, reply := range append([]heldReply{{0, 50, 100, 0, 1}}, replies...) {
			tab.observe(contract, &record.Record{Version: reply.version, Hash: sha256.Sum256([]byte{byte(reply.version)})}, &Observation{
				SentAt: localOrigin + toDuration(reply.sentAt), ReceivedAt: localOrigin + toDuration(reply.receivedAt), WallClock: providerOrigin + reply.receivedAt, IsHeld: index > 0,
			})
		}
		if excess := tab.evidence.LeaseAt - localOrigin - toDuration(replies[len(replies)-1].generatedAt) - contract.MinInterval; excess > 0 {
			t.Errorf("%s: the lease ends %v too late", name, excess)
		}
	}
}

func TestPromptRepliesWithoutTimesStayLive(t *testing.T) {
	for _, test := range []struct{ minInterval, interval time.Duration }{{0, 2 * time.Second}, {2 * time.Second, 2400 * time.Millisecond}, {3 * time.Second, 3 * time.Second}} {
		contract, tab := &record.Contract{Timing: record.TimingLongPoll, MinInterval: test.minInterval, MaxInterval: 12 * time.Second}, testTab{}
		for version := range uint64(20) {
			receivedAt := time.Duration(version)*test.interval + 100*time.Millisecond
			tab.observe(contract, &record.Record{Version: version + 1, Hash: sha256.Sum256([]byte{byte(version)})}, &Observation{
				SentAt: localOrigin + max(receivedAt-test.interval, 0), ReceivedAt: localOrigin + receivedAt, WallClock: providerOrigin + receivedAt.Milliseconds(), IsHeld: version > 0,
			})
			if gap := localOrigin + receivedAt + test.interval - tab.evidence.LeaseAt - FreshnessBound; gap > 0 {
				t.Errorf("interval %v: the lease of version %d ends %v before the next reply", test.interval, version+1, gap)
			}
		}
	}
}
