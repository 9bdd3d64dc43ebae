package record

import (
	"math"
	"time"
)

// MaxReplicaLag is the age from which a stored record of an unknown user can yield to a lower one.
const MaxReplicaLag = maxReplicaLag

// MayBeEarlierState reports whether a lagging replica can have returned fetched to the user of shown, which was stored age ago.
// Otherwise a lower record that was requested with other credentials is another user's. utc is in Unix milliseconds.
//
// A renewed token and the next user give the same responses, so this has the bounds with which History tells a replica from a restart.
func MayBeEarlierState(contract *Contract, shown, fetched *Record, age time.Duration, utc int64) bool {
	isLower := fetched.Version < shown.Version
	if contract.IsUnversioned {
		isLower = fetched.PublishedAt != 0 && fetched.PublishedAt < shown.PublishedAt
	}
	switch {
	case !isLower || fetched.IsPublishedAfter(shown):
		return false
	case shown.AsOf != 0 && fetched.AsOf != 0:
		return fetched.AsOf <= shown.AsOf
	case contract.IsUnversioned:
		return utc-shown.PublishedAt < maxReplicaLag.Milliseconds()
	}
	return age < maxReplicaLag && isWithinReplicaLag(shown, fetched, math.Inf(1))
}
