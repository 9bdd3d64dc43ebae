package linkmodel

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

const latency = 80 * time.Millisecond

func TestWindowMatchesMeasuredRoundTrips(t *testing.T) {
	path := Path{Latency: latency, LossBurst: 1}
	var link Link
	// The transfers are far apart, so each starts from an idle link.
	for index, test := range []struct{ bytes, expectedWaits int }{{600, 0}, {64 << 10, 4}, {16 << 10, 2}} {
		now, uplink := time.Duration(index+1)*time.Minute, NewUplink(0, 1e6)
		var releaseAt time.Duration
		for remaining := test.bytes; remaining > 0; remaining -= driver.MaxPacketBytes {
			releaseAt, _ = link.Admit(now, min(remaining, driver.MaxPacketBytes), &uplink, &path, rand.NewPCG(1, 1))
		}
		if expected := time.Duration(test.expectedWaits) * 2 * latency; releaseAt-now != expected {
			t.Errorf("the last packet of %d bytes waits %v, expected %v", test.bytes, releaseAt-now, expected)
		}
	}
}

func TestLossRateAndBurstLength(t *testing.T) {
	for burst, expectedRun := range map[float64]float64{1: 1 / 0.9, 4: 4} {
		path, random := Path{Loss: 0.1, LossBurst: burst}, rand.NewPCG(1, 2)
		var link Link
		const packetCount = 1_000_000
		var lossCount, runCount float64
		for range packetCount {
			if wasLost := link.isInLossBurst; link.drawLoss(&path, random) {
				if lossCount++; !wasLost {
					runCount++
				}
			}
		}
		if math.Abs(lossCount/packetCount-0.1) > 0.003 || math.Abs(lossCount/runCount/expectedRun-1) > 0.03 {
			t.Errorf("loss_burst %v: rate is %v and mean run %v, expected 0.1 and %v", burst, lossCount/packetCount, lossCount/runCount, expectedRun)
		}
	}
}

func TestUplinkQueuesAndCountsKeepalives(t *testing.T) {
	uplink := NewUplink(0, 1000)
	uplink.Enqueue(0, 125_000)
	if departure := uplink.Enqueue(0, 125_000); departure != 2*time.Second {
		t.Errorf("250,000 bytes leave at %v, expected 2s", departure)
	}
	if bytes, _ := uplink.Collect(time.Second); bytes != 125_000 {
		t.Errorf("%d bytes left in the first second, expected 125000", bytes)
	}
	uplink.AddLinks(2*time.Second, 40)
	if bytes, linkTime := uplink.Collect(4 * time.Second); bytes != 125_000+7000 || linkTime != 80*time.Second {
		t.Errorf("got %d bytes and %v of link time, expected 132000 and 80s", bytes, linkTime)
	}
}

func TestDensePacketsShareAcknowledgements(t *testing.T) {
	for gap, expected := range map[time.Duration]int64{10 * time.Millisecond: 5, time.Second: 10} {
		var link Link
		uplink := NewUplink(0, 1000)
		for index := range 10 {
			link.Acknowledge(time.Duration(index)*gap, &uplink)
		}
		if bytes, _ := uplink.Collect(time.Minute); bytes != expected*AcknowledgementBytes {
			t.Errorf("gap %v: acknowledgements cost %d bytes, expected %d", gap, bytes, expected*AcknowledgementBytes)
		}
	}
}

func TestStreamChargesLossAndKeepsOrder(t *testing.T) {
	path, random := Path{Latency: latency, Loss: 0.2}, rand.NewPCG(1, 3)
	var ordered Stream
	var previous time.Duration
	delayCounts := map[time.Duration]int{}
	for index := range 10_000 {
		delayCounts[new(Stream).DrawArrival(0, 100, &path, random)]++
		arrival := ordered.DrawArrival(time.Duration(index)*time.Millisecond, 100, &path, random)
		if arrival < previous {
			t.Fatalf("message %d arrives at %v, before its predecessor at %v", index, arrival, previous)
		}
		previous = arrival
	}
	if direct, once := delayCounts[latency], delayCounts[3*latency+200*time.Millisecond]; direct < 7800 || direct > 8200 || once < 1450 || once > 1750 {
		t.Errorf("%d messages had no loss and %d one, expected about 8000 and 1600", direct, once)
	}
}

func TestProviderConnectionIsColdAfterIdleTimeout(t *testing.T) {
	path, uplink := Path{Latency: latency}, NewUplink(0, 1e8)
	var connection ProviderConnection
	for _, test := range []struct{ now, expectedWait time.Duration }{
		{0, 6 * latency}, {latency, 5 * latency}, {59 * time.Second, 0}, {118 * time.Second, 0}, {179 * time.Second, 6 * latency},
	} {
		if wait := connection.Use(test.now, 3, &uplink, &path, rand.NewPCG(1, 4)) - test.now; wait.Round(time.Millisecond) != test.expectedWait {
			t.Errorf("a request at %v waits %v, expected %v", test.now, wait, test.expectedWait)
		}
	}
}

func TestNetworkAppliesEventsAndNAT(t *testing.T) {
	source, err := scenario.Parse([]byte(`{warmup: 0s, tabs: {count: 1000}, network: {unlinkable_pair_fraction: 0.1}, events: [
		{at: 10s, type: partition, fractions: [0.5, 0.5], for: 10s}, {at: 30s, type: network, latency: 40ms, fraction: 0.2, for: 10s}]}`), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	network := NewNetwork(workload.New(source))
	countSlots := func(isMatch func(slot int) bool) (count int) {
		for slot := range 1000 {
			if isMatch(slot) {
				count++
			}
		}
		return count
	}
	countLinkable := func(a, b scenario.NAT) int {
		return countSlots(func(slot int) bool { return network.CanLink(Endpoint{0, a}, Endpoint{slot, b}) })
	}
	for name, test := range map[string]struct{ actual, min, max int }{
		"cut during the partition": {countSlots(func(slot int) bool { return network.GetPath(15*time.Second, 0, slot).IsCut }), 495, 505},
		"cut after the partition":  {countSlots(func(slot int) bool { return network.GetPath(20*time.Second, 0, slot).IsCut }), 0, 0},
		"cut from the servers":     {countSlots(func(slot int) bool { return network.GetServerPath(15*time.Second, slot).IsCut }), 0, 0},
		"changed latency":          {countSlots(func(slot int) bool { return network.GetServerPath(35*time.Second, slot).Latency != latency }), 200, 200},
		"symmetric with cone":      {countLinkable(scenario.NATSymmetric, scenario.NATCone), 870, 930},
		"symmetric with symmetric": {countLinkable(scenario.NATSymmetric, scenario.NATSymmetric), 0, 0},
		"blocked with open":        {countLinkable(scenario.NATBlocked, scenario.NATOpen), 0, 0},
		"lowest latency in ms":     {int(network.GetMinLatency().Milliseconds()), 30, 30},
	} {
		if test.actual < test.min || test.actual > test.max {
			t.Errorf("%s: got %d, expected %d to %d", name, test.actual, test.min, test.max)
		}
	}
}
