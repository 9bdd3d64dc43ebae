//go:build !wasm

package display

import (
	"fmt"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// CheckInvariants returns an error if a watched feed has a value without content, or is live without a lease.
func (p *Protocol) CheckInvariants() error {
	for _, entry := range p.feeds.Entries {
		switch f := feedOf(entry.Feed); {
		case !f.IsWatched:
		case f.Floor != nil && f.Displayed == nil:
			return fmt.Errorf("feed %x has a floor without a record", f.ID)
		case f.catchUpUntil == 0 && (f.Displayed == nil || !f.Displayed.HasContent):
			return fmt.Errorf("feed %x has caught up, and has no displayed content", f.ID)
		case f.catchUpUntil != 0 && f.Displayed != nil && f.Floor == nil:
			return fmt.Errorf("feed %x has not caught up, and its version %d is no floor", f.ID, f.Displayed.Version)
		case f.Status == driver.StatusLive && (f.Announcement == nil || f.StaleAt == 0):
			return fmt.Errorf("feed %x is live until %v, expected an announcement and the end of its lease", f.ID, f.StaleAt)
		}
	}
	return nil
}
