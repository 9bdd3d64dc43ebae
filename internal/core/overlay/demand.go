package overlay

import "time"

// Demand measures the attachments that the leaves behind a router wait for, by their repeated offers. The zero value has none.
type Demand struct{ tickCount, meanCount float64 }

// AddOffer counts the offer of a leaf that can wait. lacksRouter means that it has no attachment yet.
func (d *Demand) AddOffer(lacksRouter bool) {
	if d.tickCount++; lacksRouter {
		d.tickCount += AttachmentCount - 1
	}
}

// TakeSample is called once a second, and returns the missing attachments if each leaf makes one offer per offerInterval.
func (d *Demand) TakeSample(offerInterval time.Duration) float64 {
	const sampleCount = 3
	d.meanCount, d.tickCount = d.meanCount+(d.tickCount-d.meanCount)/sampleCount, 0
	return d.meanCount * offerInterval.Seconds()
}
