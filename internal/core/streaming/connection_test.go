package streaming

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const epochMs = 1_700_000_000_000

// testConnection has two feeds, and opens at startTime. Its methods take and return seconds since then.
type testConnection struct {
	*Connection
	reference lease.ReferenceClock
}

func toTime(second float64) wire.Time { return startTime + time.Duration(second*float64(time.Second)) }

func toProviderTime(second float64) int64 { return epochMs + int64(second*1000) }

func openTestConnection(descriptor record.Descriptor) *testConnection {
	c := &testConnection{Connection: NewConnection(startTime)}
	c.reference.AddSample(startTime, time.UnixMilli(epochMs), time.UnixMilli(epochMs))
	c.Subscribe(0, &descriptor, startTime)
	c.Subscribe(1, &descriptor, startTime)
	c.receive(0, driver.StreamMessage{})
	return c
}

func (c *testConnection) receive(second float64, message driver.StreamMessage) []Receipt {
	return c.Receive(&message, &c.reference, toTime(second))
}

func (c *testConnection) receiveResult(second float64, result driver.FetchResult) []Receipt {
	return c.receive(second, driver.StreamMessage{Items: []driver.StreamItem{{Result: result}}})
}

func (c *testConnection) receiveVersion(second float64, version uint64, publishedSecond float64) []Receipt {
	return c.receiveResult(second, driver.FetchResult{Version: version, Content: []byte{byte(version)}, PublishedAt: toProviderTime(publishedSecond)})
}

func TestCurrentTime(t *testing.T) {
	heartbeat := driver.StreamMessage{IsHeartbeat: true, Age: 500 * time.Millisecond}
	for _, test := range []struct {
		name       string
		descriptor record.Descriptor
		run        func(*testConnection)
		expected   float64
	}{
		{name: "a version is as old as its time", run: func(c *testConnection) { c.receiveVersion(9, 2, 2) }, expected: 2},
		{name: "a repeated version confirms nothing", run: func(c *testConnection) { c.receiveVersion(9, 1, -60) }},
		{name: "a version without a time is as old as the last heartbeat", expected: 2.5, run: func(c *testConnection) {
			c.receive(3, heartbeat)
			c.receiveResult(9, driver.FetchResult{Version: 2})
		}},
		{name: "a heartbeat confirms", run: func(c *testConnection) { c.receive(3, heartbeat) }, expected: 2.5},
		{name: "a heartbeat is as old as its time", expected: 1, run: func(c *testConnection) {
			c.receive(9, driver.StreamMessage{IsHeartbeat: true, SentAt: toProviderTime(1)})
		}},
		{name: "a heartbeat from the future confirms nothing", run: func(c *testConnection) {
			c.receive(3, driver.StreamMessage{IsHeartbeat: true, SentAt: toProviderTime(60)})
		}},
		{name: "a heartbeat lags with the data", expected: 1, run: func(c *testConnection) {
			c.receiveVersion(9, 2, 1)
			c.receive(9.5, heartbeat)
		}},
		{name: "a heartbeat does not confirm a signed feed", descriptor: record.Descriptor{PublicKey: []byte{1}}, run: func(c *testConnection) { c.receive(3, heartbeat) }},
		{name: "a heartbeat does not confirm an overdue version", descriptor: record.Descriptor{Contract: record.Contract{Timing: record.TimingDeclared, Period: time.Second}},
			run: func(c *testConnection) { c.receive(9, heartbeat) }, expected: -59},
		{name: "a heartbeat with a time does not either", descriptor: record.Descriptor{Contract: record.Contract{MaxInterval: 62 * time.Second}}, expected: 2,
			run: func(c *testConnection) {
				c.receive(9, driver.StreamMessage{IsHeartbeat: true, SentAt: toProviderTime(9)})
			}},
		{name: "a stall of the whole connection is no lag of the feed", expected: 9, run: func(c *testConnection) {
			c.receive(1, driver.StreamMessage{IsHeartbeat: true})
			c.receiveVersion(5, 2, 2.5)
			c.receive(9.5, heartbeat)
		}},
		{name: "a heartbeat does not confirm a feed that has lost a message", run: func(c *testConnection) {
			c.receiveResult(1, driver.FetchResult{Outcome: driver.OutcomeFailed})
			c.receive(3, heartbeat)
		}},
		{name: "a confirmation of the version counts", expected: 2, run: func(c *testConnection) {
			c.receiveResult(3, driver.FetchResult{Outcome: driver.OutcomeUnchanged, Version: 1, AsOf: toProviderTime(2)})
		}},
		{name: "a confirmation of another version does not", run: func(c *testConnection) {
			c.receiveResult(3, driver.FetchResult{Outcome: driver.OutcomeUnchanged, Version: 2, AsOf: toProviderTime(2)})
		}},
	} {
		c := openTestConnection(test.descriptor)
		c.receiveVersion(0.1, 1, -60)
		test.run(c)
		if lead := toTime(test.expected) - c.Items[0].CurrentAt; lead < 0 || lead > 20*time.Millisecond || c.Items[1].CurrentAt != 0 {
			t.Errorf("%s: the feeds are current at %v and %v, expected %v and 0", test.name, c.Items[0].CurrentAt, c.Items[1].CurrentAt, toTime(test.expected))
		}
	}
}

func TestEachVersionHasOneReceipt(t *testing.T) {
	c := openTestConnection(record.Descriptor{})
	first, repeated, second := c.receiveVersion(1, 1, 1), c.receiveVersion(2, 1, 1), c.receiveVersion(3, 2, 3)
	if len(first) != 1 || !first[0].IsFirst || len(repeated) != 0 || len(second) != 1 || second[0].IsFirst {
		t.Errorf("receipts are %v, %v and %v", first, repeated, second)
	}
}

func TestPublicationsKeepTheDeclaredPeriodAndTheLeastGap(t *testing.T) {
	const minGap, tickCount = 100 * time.Millisecond, 1000
	for name, test := range map[string]struct {
		contract record.Contract
		// A version arrives after every versionTicks ticks of 10 ms, and the first is the provider's current one.
		versionTicks, minCount, maxCount int
		mayWait                          bool
	}{
		"no period":          {record.Contract{}, 1, 99, 101, true},
		"faster than period": {record.Contract{Timing: record.TimingDeclared, Period: time.Second}, 10, 10, 13, true},
		"sampled":            {record.Contract{Timing: record.TimingSampled, Period: time.Second}, 10, 10, 12, true},
		"on time":            {record.Contract{Timing: record.TimingDeclared, Period: time.Second}, 100, 11, 11, false},
	} {
		c, count := openTestConnection(record.Descriptor{Contract: test.contract}), 0
		for tick := range tickCount {
			second, item := 1+float64(tick)/100, c.Items[0]
			if tick == 0 || tick%test.versionTicks == 1%test.versionTicks {
				c.receiveVersion(second, uint64(tick+1), second)
			}
			if item.IsPending() && item.GetDueTime(false, minGap) <= toTime(second) {
				item.RecordPublication(minGap, toTime(second))
				count++
			} else if item.IsPending() && !test.mayWait {
				t.Fatalf("%s: a version waits at %v s", name, second)
			}
		}
		if count < test.minCount || count > test.maxCount {
			t.Errorf("%s: %d publications in 10 s, expected %d to %d", name, count, test.minCount, test.maxCount)
		}
	}
}

func TestDeadline(t *testing.T) {
	if deadline, fault := NewConnection(startTime).GetDeadline(); deadline != startTime+OpenTimeout || fault != FaultHandshake {
		t.Errorf("a handshake ends at %v with %q", deadline, fault)
	}
	c := openTestConnection(record.Descriptor{})
	c.receive(1, driver.StreamMessage{IsHeartbeat: true})
	if deadline, fault := c.GetDeadline(); deadline != toTime(1)+silenceTimeout || fault != FaultSilence {
		t.Errorf("a silent connection ends at %v with %q", deadline, fault)
	}
	c.receiveVersion(2, 1, 2)
	c.receiveVersion(9, 2, 3)
	if deadline, fault := c.GetDeadline(); deadline != toTime(9) || fault != FaultBacklog {
		t.Errorf("a connection that is 6 s behind ends at %v with %q", deadline, fault)
	}
}

func (c *testConnection) receiveOtherVersion(second float64, version uint64, publishedSecond float64) {
	c.receive(second, driver.StreamMessage{Items: []driver.StreamItem{{Feed: 1, Result: driver.FetchResult{Version: version, PublishedAt: toProviderTime(publishedSecond)}}}})
}

func TestLagOfOneFeedIsItsOwn(t *testing.T) {
	c := openTestConnection(record.Descriptor{})
	c.receiveVersion(0.1, 1, -600)
	for second := 1.0; second < 30; second++ {
		if int(second)%3 == 0 {
			c.receiveVersion(second-0.2, uint64(second), second-60)
		}
		if int(second)%2 == 1 {
			c.receiveOtherVersion(second-0.1, uint64(second), second-0.1)
		}
		c.receive(second, driver.StreamMessage{IsHeartbeat: true})
		delayed, current := toTime(second)-c.Items[0].CurrentAt, toTime(second)-c.Items[1].CurrentAt
		if deadline, _ := c.GetDeadline(); (second >= 3 && delayed < 59*time.Second) || current > 2*time.Second || deadline <= toTime(second) {
			t.Fatalf("at %v s the delayed feed is %v old and the current one %v, and the connection ends at %v", second, delayed, current, deadline)
		}
	}
}

func TestSwappedMessageDoesNotReplaceItsSuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		second          float64
		version         uint64
		publishedSecond float64
		expected        uint64
	}{
		"swapped":                 {2.01, 12, 1.9, 13},
		"restarted numbering":     {2.01, 1, 2.01, 1},
		"from a lagging provider": {4, 12, 1.9, 12},
	} {
		c := openTestConnection(record.Descriptor{})
		c.receiveVersion(2, 13, 2)
		if receipts := c.receiveVersion(test.second, test.version, test.publishedSecond); c.Items[0].Result.Version != test.expected || len(receipts) != 1 {
			t.Errorf("%s: the version is %d with %d receipts, expected %d with one", name, c.Items[0].Result.Version, len(receipts), test.expected)
		}
	}
}

func TestHeartbeatKeepsTheAsOfOfTheProvider(t *testing.T) {
	c := openTestConnection(record.Descriptor{})
	c.receiveResult(1, driver.FetchResult{Version: 1, AsOf: toProviderTime(1)})
	if c.receive(3, driver.StreamMessage{IsHeartbeat: true}); c.Items[0].Result.AsOf != toProviderTime(1) {
		t.Errorf("AsOf is %d, expected %d", c.Items[0].Result.AsOf, toProviderTime(1))
	}
}

func TestHeartbeatsThatStayTooOldEndTheConnection(t *testing.T) {
	for age, isEnded := range map[time.Duration]bool{2 * time.Second: false, 4 * time.Second: true} {
		c := openTestConnection(record.Descriptor{})
		for second := 5.0; second <= 12; second++ {
			c.receive(second, driver.StreamMessage{IsHeartbeat: true, Age: age})
		}
		if _, fault := c.GetDeadline(); (fault == FaultSlowHeartbeats) != isEnded {
			t.Errorf("heartbeats that are %v old lead to %q", age, fault)
		}
	}
}

func TestNoHeartbeatConfirmsAFeedAfterASwappedMessage(t *testing.T) {
	c := openTestConnection(record.Descriptor{})
	c.receiveVersion(2, 101, 2)
	c.receiveVersion(2.5, 100, 1.9)
	if c.receive(4, driver.StreamMessage{IsHeartbeat: true}); c.Items[0].CurrentAt > toTime(2) || !c.IsStalled(c.Items[0], toTime(4)) {
		t.Errorf("the feed is current at %v, expected 2 s and a further request", c.Items[0].CurrentAt-startTime)
	}
}

func TestWallClockShowsLagWithoutAReferenceClock(t *testing.T) {
	c := openTestConnection(record.Descriptor{})
	c.reference = lease.ReferenceClock{}
	c.Stream.SetWallClock(epochMs, startTime)
	c.receiveVersion(0.1, 1, -30)
	c.receiveVersion(2, 2, -28)
	if c.receive(3, driver.StreamMessage{IsHeartbeat: true}); c.Items[0].CurrentAt > toTime(-26) {
		t.Errorf("a version that was 30 s late is current at %v", c.Items[0].CurrentAt-startTime)
	}
}

func TestOldVersionsThatAnswerASubscriptionAreNoLag(t *testing.T) {
	for name, seconds := range map[string][]float64{"slow": {7}, "paced replay": {7, 7.1, 7.2}} {
		c := openTestConnection(record.Descriptor{})
		c.receive(6, driver.StreamMessage{IsHeartbeat: true})
		for index, second := range seconds {
			c.receiveVersion(second, uint64(index+1), float64(10*index-600))
		}
		if c.receive(8.25, driver.StreamMessage{IsHeartbeat: true}); c.Items[0].CurrentAt != toTime(8.25) {
			t.Errorf("%s: the feed is current at %v, expected 8.25 s", name, c.Items[0].CurrentAt-startTime)
		}
	}
}

func TestOnlyAnOldFirstVersionWaitsForAPacedReplayBeforeItIsFinal(t *testing.T) {
	for publishedSecond, expected := range map[float64]float64{-600: 2, -1: 1.05} {
		c := openTestConnection(record.Descriptor{})
		c.receiveVersion(1, 1, publishedSecond)
		if finalAt := c.Items[0].GetFinalTime(&record.Contract{}); (finalAt - toTime(expected)).Abs() > time.Millisecond {
			t.Errorf("a version from %v s is final at %v, expected %v s", publishedSecond, finalAt-startTime, expected)
		}
	}
}
