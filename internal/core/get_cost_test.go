package core

import (
	"testing"
	"time"
)

func TestRepeatedGetOfALargeVersionIsAnsweredAtOnce(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	n.loss, n.contentBytes = 0, 255<<10
	descriptor := newTestDescriptor("eth")
	descriptor.Contract.Period = 10 * time.Minute
	n.subscribeAll(descriptor)
	requester := n.addTab(Options{IsReceiveOnly: true})
	n.run(time.Minute)
	for range 6 {
		n.requireGet(requester, descriptor, 1, 3*time.Second)
	}
}

func TestConcurrentGetsVerifyEachAnswerOnce(t *testing.T) {
	t.Parallel()
	const callCount = 100
	n := newTestNetwork(t, 3)
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	requester := n.addTab(Options{IsReceiveOnly: true})
	n.run((callCount + 10) * descriptor.Contract.Period)
	// A retry would bring a second answer.
	n.loss = 0
	verifyRecord, verifiedCount := requester.peer.options.VerifyRecord, 0
	requester.peer.options.VerifyRecord = func(id FeedID, descriptor *Descriptor, encoded []byte) (*Record, error) {
		verifiedCount++
		return verifyRecord(id, descriptor, encoded)
	}
	for index := range uint64(callCount) {
		requester.call(func(now Time) { _, _ = requester.peer.Get(now, descriptor, n.getVersion(descriptor)-2-index) })
	}
	n.run(getTimeLimit)
	if len(requester.gets) != callCount || verifiedCount != callCount {
		t.Errorf("%d calls completed after %d verifications, expected %d of each", len(requester.gets), verifiedCount, callCount)
	}
}
