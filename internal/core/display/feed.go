package display

import (
	"cmp"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Feed extends feed.Feed with this protocol's state.
type Feed struct {
	feed.Feed
	State
}

// feedOf returns the Feed that embeds f, or nil if f is nil.
func feedOf(f *feed.Feed) *Feed {
	if f == nil {
		return nil
	}
	return f.Owner.(interface{ AsDisplay() *Feed }).AsDisplay()
}

// AsDisplay returns f. Called on a later protocol's Feed, it returns the part that package display takes.
func (f *Feed) AsDisplay() *Feed { return f }

// Reset discards what the application has been told about f.
func (f *Feed) Reset() { f.State = State{Status: driver.StatusUnconfirmed} }

// CopyDisplayed gives a temporary feed the displayed record of own.
func (f *Feed) CopyDisplayed(own *Feed) { f.Displayed, f.DisplayedAt = own.Displayed, own.DisplayedAt }

// DemoteDisplayed makes a displayed record whose signers were removed an unsigned floor, which a current record can overrule.
func (p *Protocol) DemoteDisplayed(f *Feed) {
	f.Floor = cmp.Or(f.Floor, &Floor{RestoredAt: p.Now})
	f.Floor.isSigned = false
}

// RunFeedTimer evaluates f's status if that is due.
func (p *Protocol) RunFeedTimer(f *Feed) {
	if f.StaleAt != 0 && p.Now >= f.StaleAt {
		p.UpdateStatus(f)
	}
}

// GetDisplayDeadline returns the time at which RunFeedTimer is due.
func (f *Feed) GetDisplayDeadline() wire.Time { return cmp.Or(f.StaleAt, wire.Never) }
