package main

import (
	"slices"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// The promise is that no private feed's name or content is sent to a peer. A leak that its receiver ignores
// leaves the same record as no leak, so a record without traffic cannot show that the promise holds.
func TestScopeFailsForARecordWithoutTraffic(t *testing.T) {
	knownbug.ExpectFailure(t, "K31", "scope passes", func(t *testing.T) {
		if !slices.Contains(listFailedChecks(buildValidRecord()), "scope") {
			t.Error("scope passes, although the record has no packet of the client with the private feed")
		}
	})
}
