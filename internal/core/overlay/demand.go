package overlay

import "time"

const (
	// Under minDemandRouterCount routers, a crowd is live sooner if they keep their roots, unless hugeDemand attachments wait for each.
	minDemandRouterCount = 800
	hugeDemand           = 20
	// demandWeight is about the factor by which a fast crowd grows while a table is built.
	demandWeight = 3.0
	// From minFastGrowthDemand missing attachments per router, the crowd outgrows maxLoadGrowthRate.
	minFastGrowthDemand = 4.0
)

// Demand measures the attachments that the leaves behind a router wait for, by their repeated offers. The zero value has none.
type Demand struct{ tickCount, meanCount float64 }

// AddOffer counts the offer of a leaf that can wait. lacksRouter means that it has no attachment yet.
func (d *Demand) AddOffer(lacksRouter bool) {
	if d.tickCount++; lacksRouter {
		d.tickCount += AttachmentCount - 1
	}
}

// NeedsGrowth reports whether routerCount routers must multiply, if each has the result demand of TakeSample.
func NeedsGrowth(demand, routerCount float64) bool {
	return routerCount >= minDemandRouterCount || demand >= hugeDemand
}

// TakeSample is called once a second, and returns the missing attachments if each leaf makes one offer per offerInterval.
func (d *Demand) TakeSample(offerInterval time.Duration) float64 {
	const sampleCount = 3
	d.meanCount, d.tickCount = d.meanCount+(d.tickCount-d.meanCount)/sampleCount, 0
	return d.meanCount * offerInterval.Seconds()
}
