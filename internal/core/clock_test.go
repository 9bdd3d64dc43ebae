package core

import (
	"testing"
	"time"
)

func TestInventedProvidersDoNotEvictTheClockOfAWatchedFeed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	id := n.subscribeAll(newTestDescriptor("eth"))
	n.run(10 * time.Second)
	peer := n.tabs[0].peer
	for index := range 2 * maxClockCount {
		peer.changeClock(providerKey(2*index), func(c *providerClock) { c.addReport(clockReport{1, time.Hour, peer.now}) })
	}
	if c := peer.findClock(peer.feeds.get(id).clock); c == nil || len(peer.clocks) > maxClockCount {
		t.Errorf("the feed's clock is %v among %d, expected it among at most %d", c, len(peer.clocks), maxClockCount)
	}
}

func TestUnsignedDescriptorCannotNameTheClockOfASignedFeed(t *testing.T) {
	t.Parallel()
	signed := newTestDescriptor("eth")
	unsigned := &Descriptor{Provider: signed.Provider + string(signed.PublicKey), Endpoint: signed.Endpoint}
	if key := computeClockKey(signed, false); key == computeClockKey(unsigned, false) || key>>32 == 0 {
		t.Errorf("the signed feed has the clock key %x, expected one of 64 bits that the unsigned feed lacks", key)
	}
}
