package lease

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// heldReply is one line of a long poll. Its times are in milliseconds.
type heldReply struct {
	sentAt, generatedAt, receivedAt, validationTime int64
	version                                         uint64
}

func TestDelayedReplyToALongPollIsAsOldAsItsDelay(t *testing.T) {
	for name, test := range map[string]struct {
		hasPublishedAt bool
		maxInterval    time.Duration
		replies        []heldReply
	}{
		"a version with a publish time": {true, 0, []heldReply{{100, 1000, 1050, 0, 2}, {1100, 3000, 10_000, 0, 3}}},
		"an overdue version":            {false, 2500 * time.Millisecond, []heldReply{{100, 1000, 1050, 0, 2}, {1100, 3000, 10_000, 0, 3}}},
		"a version after heartbeats":    {false, 0, []heldReply{{100, 2100, 2150, 0, 1}, {100, 3000, 10_000, 0, 2}}},
		"buffered heartbeats":           {false, 0, []heldReply{{100, 2100, 11_000, 0, 1}, {100, 4100, 11_000, 0, 1}, {100, 5000, 11_010, 0, 2}}},
		"a slow validation":             {false, 0, []heldReply{{100, 1000, 7050, 6000, 2}}},
		"heartbeats every 2 s":          {false, 0, []heldReply{{100, 2100, 2150, 0, 1}, {100, 4100, 4150, 0, 1}, {100, 5900, 5950, 0, 2}}},
		"no heartbeats":                 {true, 12 * time.Second, []heldReply{{100, 9000, 9050, 0, 2}, {9100, 20_000, 20_050, 0, 3}}},
	} {
		t.Run(name, func(t *testing.T) {
			contract, tab := &record.Contract{Timing: record.TimingLongPoll, MaxInterval: test.maxInterval}, testTab{}
			publishTimes := map[uint64]int64{}
			for index, reply := range append([]heldReply{{0, 50, 100, 0, 1}}, test.replies...) {
				if test.hasPublishedAt && publishTimes[reply.version] == 0 {
					publishTimes[reply.version] = providerOrigin + reply.generatedAt
				}
				tab.evidence = passEvidence(t, &tab.evidence, localOrigin+toDuration(reply.receivedAt), 0)
				tab.observe(contract, &record.Record{Version: reply.version, Hash: sha256.Sum256(fmt.Append(nil, reply.version)), PublishedAt: publishTimes[reply.version]}, &Observation{
					SentAt: localOrigin + toDuration(reply.sentAt), ReceivedAt: localOrigin + toDuration(reply.receivedAt), WallClock: providerOrigin + reply.receivedAt,
					IsHeld: index > 0, ValidationTime: toDuration(reply.validationTime),
				})
				excess, isDelayed := tab.evidence.LeaseAt-localOrigin-toDuration(reply.generatedAt), reply.receivedAt-reply.generatedAt > 1000
				if excess > 80*time.Millisecond || (!isDelayed && excess < -time.Second) {
					t.Errorf("reply %d gives a lease from %v after it was generated, expected at most 80ms and, without a delay, at least -1s", index, excess)
				}
			}
		})
	}
}

func TestBacklogOfALongPollIsNotLive(t *testing.T) {
	const period = 2 * time.Second
	for _, hasPublishedAt := range []bool{false, true} {
		contract, tab := &record.Contract{Timing: record.TimingLongPoll}, testTab{}
		request := func(version uint64, sentAt time.Duration, isHeld bool) {
			fetched := &record.Record{Version: version, Hash: sha256.Sum256(fmt.Append(nil, version))}
			if hasPublishedAt {
				fetched.PublishedAt = providerOrigin + int64(version)*period.Milliseconds()
			}
			tab.observe(contract, fetched, &Observation{SentAt: localOrigin + sentAt, ReceivedAt: localOrigin + sentAt + 100*time.Millisecond, WallClock: providerOrigin + sentAt.Milliseconds(), IsHeld: isHeld})
			tab.evidence = passEvidence(t, &tab.evidence, localOrigin+sentAt, 0)
		}
		request(1, period, false)
		request(2, 16*period, true)
		if excess := tab.evidence.LeaseAt - localOrigin - 3*period; excess > 0 || !tab.evidence.NeedsCurrentVersion(localOrigin+16*period) {
			t.Errorf("PublishedAt %t: the lease starts %v after the next version, expected a shorter one and a request for the current version", hasPublishedAt, excess)
		}
		request(16, 16*period+time.Second, false)
		if now := localOrigin + 17*period; tab.evidence.LeaseAt < now-period || tab.evidence.NeedsCurrentVersion(now) {
			t.Errorf("PublishedAt %t: the current version has a lease from %v ago, expected at most %v and a long poll", hasPublishedAt, now-tab.evidence.LeaseAt, period)
		}
	}
}
