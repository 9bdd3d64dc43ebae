package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// maxCalendarVoteCount responses in a row must be old by their fetchers' calendars to outweigh any number that were not.
const maxCalendarVoteCount = 3

// addCalendarVote compares the times of an accepted response with the device's calendar. It follows carryBounds.
func (e *Evidence) addCalendarVote(fetched *record.Record, o *Observation) {
	offset := toDuration(fetched.PublishedAt) - e.publishedBefore
	if fetched.AsOf != 0 {
		offset = toDuration(fetched.AsOf) - o.ReceivedAt
	}
	if offset >= o.getWallOffset()-record.WallClockTolerance {
		e.calendarVoteCount = min(e.calendarVoteCount+1, maxCalendarVoteCount)
	} else {
		e.calendarVoteCount = max(e.calendarVoteCount, 1) - 1
	}
}

// isBehindCalendar reports whether only the device's calendar can date o, and puts the provider's times over
// record.WallClockTolerance in the past. Either the node has always lagged or the device is fast, unless other devices have outvoted it.
func (e *Evidence) isBehindCalendar(o *Observation) bool {
	return o.Date == 0 && !o.IsDelayed && e.calendarVoteCount == 0
}

// raiseOffset returns offset, that of the times in o's record, or the least that the Date header or the calendar allows.
// tolerance is that of dateClock.raiseOffset.
func (e *Evidence) raiseOffset(offset, tolerance time.Duration, o *Observation) time.Duration {
	if e.isBehindCalendar(o) {
		return max(offset, o.getWallOffset()-record.WallClockTolerance)
	}
	return e.date.raiseOffset(offset, tolerance, o)
}
