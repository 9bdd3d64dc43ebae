package share

import "slices"

// Averaging conserves the sum of all routers' deficits, so a loss that is undone leaves nothing behind. A router that pauses replaces
// its deficit by a neighbor's and forgets its losses, which changes that sum for good unless a claim cancels it.

// correction is what a paused router has taken from that sum, under grant. The zero value is none.
type correction struct {
	grant   uint32
	deficit float64
	// losses are those that it has forgotten.
	losses []*Loss
}

// StartCorrection precedes the Inherit of a router that has paused. It continues an earlier correction.
func (a *Account) StartCorrection() {
	if a.state.Grant != 0 && a.state.Grant != a.correction.grant {
		a.correction = correction{grant: a.state.Grant}
	}
}

// recordInherit precedes the replacement of the state by other.
func (a *Account) recordInherit(other State) {
	switch c := &a.correction; {
	case c.grant == 0:
	case (other.Grant != 0 && other.Grant != c.grant) || (a.state.Grant != 0 && a.state.Grant != c.grant):
		*c = correction{}
	default:
		c.deficit += a.state.Deficit - other.Deficit
		c.losses = append(slices.DeleteFunc(c.losses, func(loss *Loss) bool { return loss.LostCount == 0 }), a.losses...)
	}
}

// AddToCorrection is AddTransfer for a router that has paused since its request.
func (a *Account) AddToCorrection(other State, t Transfer) {
	if a.HasCorrection() && other.Grant == a.correction.grant {
		a.correction.deficit += t.Deficit
	}
}

// HasCorrection reports whether a correction has started and not ended.
func (a *Account) HasCorrection() bool { return a.correction.grant != 0 }

// ApplyCorrection restores the sum, and the router's losses. Each router that it had a link to must have answered
// since the pause, or be in one of those losses: the deficit that it took over is otherwise all that it knows of a split.
func (a *Account) ApplyCorrection() {
	if c := &a.correction; c.grant == a.state.Grant {
		a.addDeficits(Transfer{Deficit: c.deficit})
		a.losses = append(c.losses, a.losses...)
	}
	a.CancelCorrection()
}

// CancelCorrection keeps the deficit that the router has taken over.
func (a *Account) CancelCorrection() { a.correction = correction{} }
