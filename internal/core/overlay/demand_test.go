package overlay

import (
	"math"
	"testing"
	"time"
)

func TestDemandCountsTheAttachmentsThatLeavesWaitFor(t *testing.T) {
	const offerInterval, waitingCount = 5 * time.Second, 10
	var demand Demand
	var missingCount float64
	for range 20 {
		for range waitingCount * time.Second / offerInterval {
			demand.AddOffer(true)
		}
		missingCount = demand.TakeSample(offerInterval)
	}
	if math.Abs(missingCount-waitingCount*AttachmentCount) > 0.1 {
		t.Errorf("the demand is %.1f, expected %d", missingCount, waitingCount*AttachmentCount)
	}
}
