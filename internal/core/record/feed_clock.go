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
	// MaxClockReading keeps a forged revision from overflowing the clock.
	MaxClockReading = 1 << 62
	maxRecordAge    = 30 * 24 * time.Hour
)

// feedClock dates the requests of one feed, in Unix milliseconds. It starts at the first fetcher's wall clock and
// then travels with the round and the updates, so the errors of other devices' clocks cannot change the order of two requests.
type feedClock struct {
	// offset is the reading less the local time.
	offset int64
	isSet  bool
}

func (c *feedClock) getReading(at wire.Time) uint64 {
	return uint64(max(c.offset+at.Milliseconds(), 1))
}

// followWallClock moves the clock toward the fetcher's. elapsed is the time since the previous response.
func (c *feedClock) followWallClock(response *Response, elapsed time.Duration) {
	difference := response.WallClock - response.ReceivedAt.Milliseconds() - c.offset
	if limit := max(elapsed.Milliseconds()/slewDivisor, 1); c.isSet && max(difference, -difference) > agreementMilliseconds {
		difference = min(max(difference, -limit), limit)
	}
	c.offset, c.isSet = c.offset+difference, true
}

// raiseReading makes the clock read at least reading at the given time.
func (c *feedClock) raiseReading(reading uint64, at wire.Time) {
	if offset := int64(reading) - at.Milliseconds(); reading != 0 && reading < MaxClockReading && (offset > c.offset || !c.isSet) {
		c.offset, c.isSet = offset, true
	}
}

// GetRecordAge returns the time on the feed's clock from the request that dates known to checkedAt. It is zero for the request itself, or if unknown.
func (h *History) GetRecordAge(contract *Contract, known *Record, checkedAt wire.Time) time.Duration {
	fetchTime := getFetchTime(contract, known)
	age := int64(h.clock.getReading(checkedAt)) - int64(fetchTime)
	if !h.clock.isSet || fetchTime == 0 || fetchTime >= MaxClockReading || age <= 1 {
		return 0
	}
	return time.Duration(min(age, maxRecordAge.Milliseconds())) * time.Millisecond
}

// SyncClock continues the clock of the fetchers of adopted. age is their GetRecordAge for checkedAt.
func (h *History) SyncClock(contract *Contract, adopted *Record, checkedAt wire.Time, age time.Duration) {
	var synced feedClock
	if synced.raiseReading(getFetchTime(contract, adopted), checkedAt-age); synced.isSet && checkedAt != 0 {
		h.clock = synced
	}
}

// HasClock reports whether the next response is dated by an earlier one's clock, and not by the fetcher's wall clock.
func (h *History) HasClock() bool { return h.clock.isSet }

// getFetchTime returns the reading of the feed's clock that dates r, or zero.
func getFetchTime(contract *Contract, r *Record) uint64 {
	if contract.IsUnversioned {
		return r.Version
	}
	return r.Revision
}
