package display

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// Handler receives the calls to the protocols after this one. They are synchronous, and may call back.
type Handler interface {
	// MergePause takes in a pause that a neighbor has seen or heard of. Few members watch a second feed that has paused.
	MergePause(c *ProviderClock, pause schedule.Pause)
	// RecordPublication follows the display of a new version of f. The end of a pause in f makes
	// the provider's other paused feeds due, because the cause is likely to be the same.
	RecordPublication(f *Feed)
	// HasPrivateRegression reports whether f is a private item whose last response had an older version, which no sibling has refuted.
	HasPrivateRegression(f *Feed) bool
	// GetOwnFailure returns the failure that keeps this peer from fetching f, or StatusLive.
	GetOwnFailure(f *Feed) driver.Status
}
