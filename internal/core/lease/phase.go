package lease

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// location tells the phase of a declared feed without publish times from one that lagging replicas suggest. They give a share of misses at any time, so misses
// among hits prove nothing however many there are. Only a real phase makes every request before some time miss.
// Like Evidence.publishedAfter, its times are carried forward to the known version.
type location struct {
	// misses holds the latest misses of different versions that no hit has preceded, latest first.
	misses [3]wire.Time
	// nextMiss is the latest request that lacked the next version before any hit's time.
	nextMiss wire.Time
	// locatedAt is the latest time that all of misses have ever reached.
	locatedAt wire.Time
}

// Phase is what the responses show of the time at which the known version of a timed feed without AsOf appeared.
type Phase struct {
	// FoundAt is the earliest time at which a version has arrived.
	FoundAt wire.Time
	// HitAt is the earliest time at which a request has found a version, and MissedAt the latest miss before that.
	HitAt, MissedAt wire.Time
	// TimestampAt is the version's publish time by the reference clock, or zero if there is none or the responses refute it.
	TimestampAt wire.Time
	// TrustedMissAt is the latest miss on which a shared lease relies. It is HitAt if the lease needs none.
	TrustedMissAt wire.Time
}

// GetPhase returns the phase of known, or the zero Phase if it has no publish time and no request has found a new version.
func (e *Evidence) GetPhase(known *record.Record) Phase {
	phase := Phase{FoundAt: e.publishedBefore, HitAt: e.limitFoundTime(e.publishedBefore), MissedAt: e.misses[0], TimestampAt: e.timestampAt}
	switch {
	case known.PublishedAt != 0 && e.locatedAt == 0:
		phase.TrustedMissAt = phase.HitAt
	case e.hitSentAt != 0:
		phase.TrustedMissAt = e.locatedAt
	default:
		return Phase{}
	}
	return phase
}

// carry moves l on by shift to a version that existed at foundAt.
// limit is the latest time at which a current response can have lacked it.
func (l *location) carry(shift time.Duration, foundAt, limit, unknown wire.Time) {
	candidates := [...]wire.Time{l.misses[0] + shift, l.misses[1] + shift, l.misses[2] + shift, l.nextMiss}
	for index, at := range candidates {
		if at >= foundAt {
			candidates[index] = unknown
		}
	}
	slices.Sort(candidates[:])
	l.misses, l.nextMiss = [...]wire.Time{candidates[3], candidates[2], candidates[1]}, unknown
	if l.locatedAt += shift; l.locatedAt > limit {
		l.locatedAt = unknown
	}
	l.locatedAt = max(l.locatedAt, l.misses[2])
}

// getWindow returns how much the time from a version's PublishedAt to its appearance can vary.
func (e *Evidence) getWindow() time.Duration { return e.maxDelay - e.minDelay }
