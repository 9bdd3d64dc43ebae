//go:build !wasm

package delivery

import (
	"fmt"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// CheckInvariants returns an error if a tree has an invalid list of children or a child on a closed link, or a private feed is in one.
func (p *Protocol) CheckInvariants() error {
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if err := f.Node.CheckInvariants(); err != nil {
			return fmt.Errorf("feed %x: %w", f.ID, err)
		}
		if f.IsPrivate && (f.Parent != nil || f.Backup != nil || f.Placed != nil || f.HasChildren()) {
			return fmt.Errorf("private feed %x has a parent or a child, expected none", f.ID)
		}
		for _, c := range f.Node.ListChildren() {
			if c.Link.State == network.LinkClosed {
				return fmt.Errorf("a child of feed %x is on the closed link %d", f.ID, c.Link.ID)
			}
		}
	}
	return nil
}
