package overlay

import "math"

// UplinkClass is the rate of an uplink on a scale of doublings, in three bits. Zero means unknown, and is what release 0.4.0 reports.
type UplinkClass uint8

// baseUplinkRate is 1 Mbit/s in bytes per second.
const baseUplinkRate = 125_000

const (
	// ClassLongPath is that of a peer whose links are much longer than those between others, whatever its rate.
	ClassLongPath UplinkClass = 1
	// baseUplinkClass has baseUplinkRate.
	baseUplinkClass UplinkClass = 4
	// ampleUplinkClass carries a router's load several times, so a higher class is no better.
	ampleUplinkClass = baseUplinkClass + 2
	// weakClassGap classes are more than the error of a measurement.
	weakClassGap UplinkClass = 2
)

// ClassifyUplink returns the class of a rate in bytes per second.
func ClassifyUplink(rate float64) UplinkClass {
	return UplinkClass(min(max(float64(baseUplinkClass)+math.Round(math.Log2(rate/baseUplinkRate)), float64(ClassLongPath+1)), float64(ampleUplinkClass)))
}

// UplinkCounts counts routers by their class.
type UplinkCounts [ampleUplinkClass + 1]int

// Add counts one router.
func (c *UplinkCounts) Add(class UplinkClass) { c[min(class, ampleUplinkClass)]++ }

// GetReference returns the highest class that a third of the routers reach, which is enough to do the work of the others.
func (c *UplinkCounts) GetReference() UplinkClass {
	totalCount, count := 0, 0
	for _, classCount := range c {
		totalCount += classCount
	}
	for class := ampleUplinkClass; class > 0; class-- {
		if count += c[class]; count > 0 && 3*count >= totalCount {
			return class
		}
	}
	return 0
}

// IsAmple reports whether c carries a router's load several times.
func (c UplinkClass) IsAmple() bool { return c >= ampleUplinkClass }

// IsWeakerThan reports whether c is known, and at most about a quarter of reference.
func (c UplinkClass) IsWeakerThan(reference UplinkClass) bool {
	return c != 0 && c+weakClassGap <= reference
}
