package overlay

import (
	"math"
	"testing"
	"time"
)

func TestBusyRoutersWithFewLeavesGrowForTheLeavesThatWait(t *testing.T) {
	const offerInterval, waitingCount, routerCount = 5 * time.Second, 10, 2000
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
	var sample Sample
	if sample.Add(Load{LeafCount: 5, FreeLinkCount: 25}); sample.GetPromotionRate(routerCount) != 0 {
		t.Errorf("the rate without demand is %.2f, expected 0", sample.GetPromotionRate(routerCount))
	}
	if sample.AddDemand(missingCount, false); sample.GetPromotionRate(routerCount) != maxGrowthRate {
		t.Errorf("the rate is %.2f, expected %.2f", sample.GetPromotionRate(routerCount), maxGrowthRate)
	}
}
