package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func newUnsignedRecord(epoch, version uint64, content string) *record.Record {
	return decodeWithContent(record.Record{Epoch: epoch, Version: version, Signer: []byte{1}}, content)
}

// publish adds records to feed 1 as the provider serves them, a second apart, and writes them.
func (p *testPeer) publish(records ...*record.Record) {
	for _, added := range records {
		p.now += time.Second
		p.getHistory(1).Add(added, Times{StoredAt: p.now, CurrentAt: p.now}, p.now)
	}
	p.flush()
}

// copyTo sends all versions of feed 1 to receiver as a holder does, the newest first.
func (p *testPeer) copyTo(receiver *testPeer) {
	versions := p.getHistory(1).Versions()
	for index := len(versions) - 1; index >= 0; index-- {
		var w wire.Writer
		EncodeTimes(&w, versions[index].Times, p.now)
		receiver.getHistory(1).Add(versions[index].Record, DecodeTimes(&wire.Reader{Bytes: w.Bytes}, receiver.now, receiver.now), receiver.now)
	}
	receiver.flush()
}

func (p *testPeer) requireContentsAfter(t *testing.T, delay time.Duration, expected string) {
	t.Helper()
	p.now += delay
	p.getHistory(1).DropExpired(p.now)
	if actual := p.getHistory(1).listContents(); actual != expected {
		t.Fatalf("the history has %q after %v, expected %q", actual, delay, expected)
	}
	if err := p.CheckInvariants(); err != nil {
		t.Fatal(err)
	}
	p.flush()
}

// requireExpiryAfterAdvance publishes version and the next one, without times, and fails unless only they remain after the retention.
func (p *testPeer) requireExpiryAfterAdvance(t *testing.T, epoch, version uint64) {
	t.Helper()
	p.publish(newUnsignedRecord(epoch, version, "previous"), newUnsignedRecord(epoch, version+1, "last"))
	p.requireContentsAfter(t, testRetention, "previous,last")
}

func TestCopyOfARestoredNumberingSupersedesNothingAfterAnyRestart(t *testing.T) {
	returning, holder := newTestPeer(), newTestPeer()
	returning.publish(newUnsignedRecord(0, 1009, "old 1009"), newUnsignedRecord(0, 1010, "old 1010"))
	returning.restart(time.Hour)
	holder.publish(newUnsignedRecord(0, 519, "519"), newUnsignedRecord(0, 520, "520"))
	holder.now += time.Minute
	returning.copyTo(holder)
	for range 2 {
		holder.requireContentsAfter(t, 100*testRetention, "520,old 1009,old 1010")
		holder.restart(time.Hour)
	}
	holder.publish(newUnsignedRecord(1, 1011, "next"))
	holder.requireContentsAfter(t, testRetention-time.Second, "520,old 1010,next")
	holder.requireExpiryAfterAdvance(t, 1, 1012)
}

func TestPublicationFromBeforeASleepSupersedesNothingThatWasStoredSince(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		sleeper, holder := newTestPeer(), newTestPeer()
		sleeper.publish(newUnsignedRecord(0, 1010, "old 1010"))
		holder.publish(newUnsignedRecord(0, 520, "520"))
		holder.now, sleeper.now = holder.now+time.Minute, sleeper.now+time.Second
		sleeper.RecordSleep(sleeper.now)
		if holder.copyTo(sleeper); isRestarted {
			sleeper.restart(time.Hour)
		}
		sleeper.requireContentsAfter(t, 100*testRetention, "520,old 1010")
	}
}

func TestLowerNumberOfAHigherEpochSupersedesOnlyBeyondTheLagOfAReplica(t *testing.T) {
	p := newTestPeer()
	p.publish(newUnsignedRecord(0, 101, "101"), newUnsignedRecord(1, 99, "lagging 99"))
	p.requireContentsAfter(t, 100*testRetention, "101,lagging 99")
	p.publish(newUnsignedRecord(1, 100, "100"))
	p.requireContentsAfter(t, testRetention, "101,lagging 99,100")
	p.requireExpiryAfterAdvance(t, 1, 101)
}

func TestOrphanDoesNotOutlastTheOtherContentOfItsNumber(t *testing.T) {
	for _, epoch := range []uint64{0, 1} {
		p := newTestPeer()
		p.publish(newUnsignedRecord(0, 100, "block"))
		if epoch == 0 {
			// The orphan is from a late response.
			p.publish(newUnsignedRecord(0, 101, "101"), newUnsignedRecord(0, 100, "orphan"))
		} else {
			// The orphan is from the other side of a split.
			p.publish(newUnsignedRecord(1, 100, "orphan"), newUnsignedRecord(0, 101, "101"))
		}
		p.now += 100 * testRetention
		p.getHistory(1).DropExpired(p.now)
		if records, _ := p.getHistory(1).ListRecords(100); len(records) != 2 {
			t.Fatalf("epoch %d: the history has %q, expected both contents of version 100", epoch, p.getHistory(1).listContents())
		}
		p.publish(newUnsignedRecord(1, 102, "102"))
		p.now += testRetention
		p.requireExpiryAfterAdvance(t, 1, 103)
	}
}

func TestRepeatedNumberDoesNotProlongItsEarlierNumbering(t *testing.T) {
	p := newTestPeer()
	p.publish(newUnsignedRecord(0, 1, "old 1"), newUnsignedRecord(0, 2, "old 2"))
	p.now += time.Minute
	p.publish(newUnsignedRecord(1, 1, "new 1"))
	p.requireContentsAfter(t, testRetention, "old 2,new 1")
}

func TestNoClaimOfACopyDeletesTheLastVersion(t *testing.T) {
	p := newTestPeer()
	p.getHistory(1).Add(newSignedRecord(1, 1000, "1"), Times{StoredAt: 1, SupersededAt: 1}, p.now)
	p.requireContentsAfter(t, 100*testRetention, "1")
	p.publish(newSignedRecord(2, 2000, "2"))
	p.requireContentsAfter(t, testRetention-time.Second, "1,2")
}

func TestFormerHolderIsSupersededOnlyByAPublicationAfterItsOwn(t *testing.T) {
	root, former := newTestPeer(), newTestPeer()
	root.publish(newUnsignedRecord(0, 1010, "1010"))
	former.now += time.Minute
	former.publish(newUnsignedRecord(0, 520, "520"))
	inventory, _ := former.getHistory(1).BuildInventory(former.now, 0)
	if root.getHistory(1).Supersedes(&inventory) {
		t.Error("a version that was served before the holder's supersedes it")
	}
	root.now = former.now
	if root.publish(newUnsignedRecord(0, 1011, "1011")); !root.getHistory(1).Supersedes(&inventory) {
		t.Error("a later publication does not supersede the holder's version")
	}
}

func TestLastVersionOfARunExpiresAcrossRunsThatAreShorterThanTheRetention(t *testing.T) {
	p := newTestPeer()
	for index := range wire.FeedID(largeHistoryBytes/len(largeRecord.Encoded) + 1) {
		p.getHistory(2+index).addCurrent(largeRecord, p.now)
	}
	for version := range uint64(12) {
		p.publish(newUnsignedRecord(0, version, fmt.Sprint(version)))
		for end := p.now + testRetention*3/10; p.now < end; p.now += runAgeInterval {
			p.getHistory(1).DropExpired(p.now)
			p.WriteRunAges(p.now)
			p.flush()
		}
		p.restart(time.Hour)
	}
	p.requireContentsAfter(t, 0, "7,8,9,10,11")
}

func TestVersionBeforeAReplicasSequenceIsKeptAcrossRestartsAndCopies(t *testing.T) {
	p, receiver := newTestPeer(), newTestPeer()
	for _, version := range []uint64{440, 441, 442, 100411, 100412, 100413} {
		p.publish(newUnsignedRecord(1, version, fmt.Sprint(version)))
	}
	for range 3 {
		p.requireContentsAfter(t, 100*testRetention, "442,100412,100413")
		// The replica's last response repeats, and reaches a new holder before the copies do.
		receiver.now = p.now
		receiver.publish(newUnsignedRecord(1, 100413, "100413"))
		p.copyTo(receiver)
		receiver.requireContentsAfter(t, 100*testRetention, "442,100412,100413")
		p.restart(time.Hour)
	}
	p.now += testRetention
	p.requireExpiryAfterAdvance(t, 1, 100414)
}
