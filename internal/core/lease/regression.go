package lease

import (
	"cmp"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Regression says whether responses since the last accepted one had an older version of a batched feed.
type Regression uint8

// The values of Evidence.Regression.
const (
	RegressionNone Regression = iota
	// RegressionOfOthers means that every accepted response was outdated, so that CheckedAt says nothing about the provider's state.
	RegressionOfOthers
	// RegressionSeen means that the feed's group may still be served by the replica that had the older version.
	RegressionSeen
	// RegressionRefuted means that another item has since shown a response to be later than the known version.
	RegressionRefuted
)

// NoteOlderVersion takes in a batch's response with an older version than the known one.
func (e *Evidence) NoteOlderVersion() { e.Regression = max(e.Regression, RegressionSeen) }

// HasOlderVersion reports whether a response since the last accepted one had an older version.
func (e *Evidence) HasOlderVersion() bool { return e.Regression >= RegressionSeen }

// GetKnownTime returns when the request that first found the known version was answered, or a later one sent. It is zero if no response has had that version.
func (e *Evidence) GetKnownTime() wire.Time {
	seenAt := e.History.GetSeenTime()
	// An outdated response can bring a new version, and leaves CheckedAt before it.
	return min(cmp.Or(seenAt, e.CheckedAt), max(e.CheckedAt, seenAt-e.roundTrip))
}

// IsKnownSince reports whether the known version had been found by the request at sentAt, or was adopted without a response.
func (e *Evidence) IsKnownSince(sentAt wire.Time) bool {
	return e.CheckedAt == 0 || e.GetKnownTime() <= sentAt
}
