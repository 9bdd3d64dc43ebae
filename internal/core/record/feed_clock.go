package record

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// agreementMilliseconds is the distance within which a device's wall clock is more exact than a reading that has crossed links.
	agreementMilliseconds = 100
	// slewDivisor limits the rate at which a feed's clock follows a wall clock that disagrees with it.
	slewDivisor = 512
	// maxReading keeps a forged revision from overflowing the clock.
	maxReading = 1 << 62
)

// feedClock dates the requests of one feed, in Unix milliseconds. It starts at the first fetcher's wall clock and
// then travels with the round, so the errors of other devices' clocks cannot change the order of two requests.
type feedClock struct {
	// offset is the reading less the local time. Unless isSet, it is a lower bound, or zero.
	offset int64
	isSet  bool
}

func (c *feedClock) getReading(at wire.Time) uint64 {
	return uint64(max(c.offset+at.Milliseconds(), 1))
}

// followWallClock moves the clock toward the fetcher's. elapsed is the time since the previous response.
func (c *feedClock) followWallClock(response *Response, elapsed time.Duration) {
	difference := response.WallClock - response.ReceivedAt.Milliseconds() - c.offset
	switch limit := max(elapsed.Milliseconds()/slewDivisor, 1); {
	case !c.isSet && c.offset != 0:
		difference = max(difference, 0)
	case c.isSet && max(difference, -difference) > agreementMilliseconds:
		difference = min(max(difference, -limit), limit)
	}
	c.offset, c.isSet = c.offset+difference, true
}

// raiseReading makes the clock read at least reading at the given time.
func (c *feedClock) raiseReading(reading uint64, at wire.Time) {
	if offset := int64(reading) - at.Milliseconds(); reading != 0 && reading < maxReading && (offset > c.offset || *c == feedClock{}) {
		c.offset = offset
	}
}

// getFetchTime returns the reading of the feed's clock that dates r, or zero.
func getFetchTime(contract *Contract, r *Record) uint64 {
	if contract.IsUnversioned {
		return r.Version
	}
	return r.Revision
}
