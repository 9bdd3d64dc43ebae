package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// getMinCalendarOffset returns the least offset of a provider's clock that the devices' calendars allow.
// Times that are further behind are from a node that has always lagged, or most of those devices are fast.
func (o *Observation) getMinCalendarOffset() time.Duration {
	return o.getWallOffset() - o.CalendarLead - record.WallClockTolerance
}

// raiseOffset returns offset, that of the times in o's record, or the least that the Date header or the calendars allow.
// tolerance is that of dateClock.raiseOffset.
func (e *Evidence) raiseOffset(offset, tolerance time.Duration, o *Observation) time.Duration {
	if o.Date == 0 && !o.IsDelayed {
		return max(offset, o.getMinCalendarOffset())
	}
	return e.date.raiseOffset(offset, tolerance, o)
}
