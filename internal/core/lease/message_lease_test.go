package lease

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const messageTestStart = 100 * 24 * time.Hour

// messageTest gives one Evidence the messages or responses of a feed. Its times are seconds, and UTC is providerOrigin at zero.
type messageTest struct {
	Evidence
	contract record.Contract
	known    *record.Record
	replicas Replicas
	isHeld   bool
	heldTime time.Duration
}

func toTestTime(second float64) wire.Time {
	return messageTestStart + time.Duration(second*float64(time.Second))
}

func buildTestRecord(version uint64, publishedSecond float64) record.Record {
	return record.Record{Version: version, Hash: [32]byte{byte(version)}, PublishedAt: providerOrigin + int64(publishedSecond*1000)}
}

func (m *messageTest) observe(second float64, fetched record.Record, message *Message) record.Verdict {
	verdict := m.Observe(&m.contract, m.known, &fetched, &Observation{
		SentAt: toTestTime(second) - m.heldTime, ReceivedAt: toTestTime(second), Message: message, IsShared: true, IsHeld: m.isHeld, Replicas: m.replicas,
		WallClock: providerOrigin + int64(second*1000), ReferenceOffset: toDuration(providerOrigin) - messageTestStart,
	})
	if verdict.IsAccepted() {
		m.known = &fetched
	}
	return verdict
}

func (m *messageTest) requireLease(t *testing.T, second float64) {
	t.Helper()
	if (m.LeaseAt - toTestTime(second)).Abs() > time.Millisecond {
		t.Errorf("the lease starts at %v, expected %v s", m.LeaseAt-messageTestStart, second)
	}
}

func TestHeartbeatIsNoSecondResponse(t *testing.T) {
	var m messageTest
	m.observe(1, buildTestRecord(5000, 1), &Message{})
	for second := 2.0; second < 20; second++ {
		if verdict := m.observe(second, buildTestRecord(1, 2), &Message{IsRepeated: second > 2}); verdict != record.VerdictHeld {
			t.Fatalf("one message with a lower version is %v at %v s, expected held", verdict, second)
		}
	}
	if verdict := m.observe(20, buildTestRecord(2, 20), &Message{}); verdict != record.VerdictNewEpoch {
		t.Errorf("a second message is %v, expected new_epoch", verdict)
	}
}

func TestMessageIsOlderByTheDeclaredLag(t *testing.T) {
	m := messageTest{contract: record.Contract{MaxLag: 7 * time.Second, HasMaxLag: true}}
	m.observe(10, record.Record{Version: 1}, &Message{})
	m.requireLease(t, 3)
}

func TestNewConnectionInheritsTheLagOfTheLast(t *testing.T) {
	var m messageTest
	m.observe(10, buildTestRecord(1, 0), &Message{Delivery: Delivery{IsPushed: true, Lag: 10 * time.Second}})
	m.observe(20, buildTestRecord(2, 8), &Message{})
	m.requireLease(t, 10)
	m.observe(30, buildTestRecord(3, 29.5), &Message{})
	m.requireLease(t, 30)
}

func TestFutureTimeOfOneMessageShortensNoLaterLease(t *testing.T) {
	var m messageTest
	for version := range uint64(30) {
		second := 2 * float64(version)
		m.observe(second, buildTestRecord(version+1, second+map[uint64]float64{5: 15}[version]), &Message{Delivery: Delivery{IsPushed: true}})
	}
	m.requireLease(t, 58)
}

func TestOnlyThePublishTimeCountsOnceAReplicaHasLagged(t *testing.T) {
	m := messageTest{contract: record.Contract{MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}}
	m.replicas.AddLag(toTestTime(0), toTestTime(0))
	for _, second := range []float64{3, 7, 11} {
		m.observe(second, buildTestRecord(1, 0), nil)
		m.requireLease(t, 2)
	}
}

func TestLongPollThatIsNotHeldCountsOnlyByItsPublishTime(t *testing.T) {
	m := messageTest{contract: record.Contract{Timing: record.TimingLongPoll, MinInterval: 2 * time.Second}}
	m.observe(12, buildTestRecord(1, 0), nil)
	m.requireLease(t, 2)
	m.isHeld = true
	m.observe(12.1, buildTestRecord(1, 0), nil)
	m.requireLease(t, 2)
	m.heldTime = 2 * time.Second
	m.observe(14.2, buildTestRecord(1, 0), nil)
	m.requireLease(t, 13.2)
}

func TestVersionFromAHolderWithoutEvidenceKeepsItsAge(t *testing.T) {
	m := messageTest{contract: record.Contract{MaxInterval: 3 * time.Second}, known: &record.Record{Version: 1}}
	m.History.Judge(&m.contract, nil, m.known, &record.Response{GeneratedAfter: toTestTime(1), GeneratedBefore: toTestTime(1), ReceivedAt: toTestTime(1)})
	if m.observe(21, record.Record{Version: 1}, &Message{}); m.LeaseAt > toTestTime(4) {
		t.Errorf("the lease of a version from 1 s starts at %v", m.LeaseAt-messageTestStart)
	}
}

func TestWatcherOfASignedFeedEndsATimedLeaseByThePublishTime(t *testing.T) {
	m := messageTest{contract: record.Contract{Timing: record.TimingLongPoll, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}}
	m.observe(6, buildTestRecord(1, 0), nil)
	var reference ReferenceClock
	reference.AddSample(toTestTime(0), time.UnixMilli(providerOrigin), time.UnixMilli(providerOrigin))
	var watch Watch
	claim := Claim{LeaseAt: m.LeaseAt, Basis: m.Basis, CheckedAt: m.CheckedAt}
	watch.Observe(&m.contract, m.known, claim, toTestTime(6))
	if leaseAt := watch.GetLeaseTime(&m.contract, m.known, claim, false, &reference, toTestTime(6)); leaseAt > toTestTime(2) {
		t.Errorf("the lease starts at %v, expected 2 s", leaseAt-messageTestStart)
	}
}
