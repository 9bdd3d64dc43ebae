package core

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// maxTurnsPerVersion is the cost promise's limit on the requests for one version.
const maxTurnsPerVersion = 8

// turnLog holds the times of the last turns to fetch that may all have returned one
// version. A fetcher that crashed after its request reported nothing, but has paid.
type turnLog struct {
	turnTimes []Time
	// missedTurnCount is the number of last turns that had no result.
	missedTurnCount int
}

func (t *turnLog) addTurn(at Time) {
	t.turnTimes = appendBounded(t.turnTimes, at, maxTurnsPerVersion)
}

func (t *turnLog) addMissedTurn(at Time) {
	t.addTurn(at)
	t.missedTurnCount++
}

// addAnsweredTurn forgets the turns that are known to have returned a version before a new one.
func (t *turnLog) addAnsweredTurn(at Time, isNewVersion bool) {
	if isNewVersion {
		t.turnTimes = t.turnTimes[max(0, len(t.turnTimes)-t.missedTurnCount):]
	}
	t.addTurn(at)
	t.missedTurnCount = 0
}

// getNextTurnTime returns when the version of the first turn must have been replaced, or zero below the limit.
func (t *turnLog) getNextTurnTime(contract *Contract) Time {
	if len(t.turnTimes) < maxTurnsPerVersion || contract.Timing == record.TimingSampled {
		return 0
	}
	return t.turnTimes[0] + min(cmp.Or(contract.Period, contract.MaxInterval)+contract.Jitter, time.Minute)
}
