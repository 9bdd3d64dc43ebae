//go:build !wasm

package replication

import (
	"fmt"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// CheckInvariants returns an error unless the store's invariants hold, no root counts a device twice, and every pending Get is within its limits.
func (p *Protocol) CheckInvariants() error {
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if f.Root == nil || f.Holding == nil {
			continue
		}
		devices := []uint32{p.Options.Device}
		for _, r := range f.listReplicas() {
			if r.Link.Device != 0 && slices.Contains(devices, r.Link.Device) {
				return fmt.Errorf("feed %x has two holders on device %x, expected one", f.ID, r.Link.Device)
			}
			devices = append(devices, r.Link.Device)
		}
	}
	for _, get := range p.Gets {
		if len(get.Contents) > store.MaxContentCount || (len(get.Contents) > 0 && get.hash != nil) {
			return fmt.Errorf("get %d is pending with %d contents, expected at most %d, and none if it has a hash", get.id, len(get.Contents), store.MaxContentCount)
		}
	}
	return p.Store.CheckInvariants()
}
