//go:build !wasm

package delivery

import (
	"fmt"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// CheckInvariants returns an error if a tree has an invalid list of children, a child on a closed link or an invalid standby, or a private feed is in one.
func (p *Protocol) CheckInvariants() error {
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if err := f.Node.CheckInvariants(); err != nil {
			return fmt.Errorf("feed %x: %w", f.ID, err)
		}
		if f.IsPrivate && (f.Parent != nil || f.Backup != nil || f.Placed != nil || f.Standby != nil || f.HasChildren()) {
			return fmt.Errorf("private feed %x has a parent or a child, expected none", f.ID)
		}
		if l := f.Standby; l != nil && (l == f.Parent || l == f.Backup || l.State == network.LinkClosed) {
			return fmt.Errorf("the standby of feed %x is on link %d, which is closed or leads to another of its parents", f.ID, l.ID)
		}
		if slices.ContainsFunc(f.standbyChildren, func(l *network.Link) bool { return l.State == network.LinkClosed }) {
			return fmt.Errorf("a standby child of feed %x is on a closed link", f.ID)
		}
		for _, c := range f.Node.ListChildren() {
			if c.Link.State == network.LinkClosed {
				return fmt.Errorf("a child of feed %x is on the closed link %d", f.ID, c.Link.ID)
			}
		}
	}
	return nil
}
