package core

import (
	"crypto/sha256"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// HandleWriteResult completes Storage.WriteHeld. The Peer acknowledges no version of a failed write, and repeats it later.
func (p *Peer) HandleWriteResult(now Time, isSuccess bool) {
	if p.beginCall(now) {
		p.replication.HandleWriteResult(isSuccess)
		p.finishCall()
	}
}

// RestoreHeld passes in the entries that Storage had at the start, in one call or several.
// The Peer serves them to Get and offers them to the feeds' roots. It never displays or announces them,
// because it cannot know that they are the latest. A receive-only Peer does the same, because it may be their last holder.
// It returns the number of entries that it cannot read, which are damaged or of an unknown format.
func (p *Peer) RestoreHeld(now Time, entries []store.Entry) (damagedCount int) {
	if p.beginCall(now) {
		damagedCount = p.replication.RestoreHeld(slices.DeleteFunc(slices.Clone(entries), p.restoreRole))
		p.reconcileAllFeeds()
		p.finishCall()
	}
	return damagedCount
}

// Get asks the holders of a public feed for the contents of version, and never pays.
// Host.CompleteGet is called once, by a later call, unless CancelGet precedes that.
func (p *Peer) Get(now Time, descriptor *Descriptor, version uint64) (driver.RequestID, error) {
	return p.startGet(now, descriptor, version, nil)
}

// GetByHash is Get for the content of version that has hash. The first valid answer completes it.
func (p *Peer) GetByHash(now Time, descriptor *Descriptor, version uint64, hash [sha256.Size]byte) (driver.RequestID, error) {
	return p.startGet(now, descriptor, version, &hash)
}

func (p *Peer) startGet(now Time, descriptor *Descriptor, version uint64, hash *[sha256.Size]byte) (driver.RequestID, error) {
	if err := p.replication.ValidateGet(descriptor); err != nil {
		return 0, err
	}
	if !p.beginCall(now) {
		return 0, replication.ErrClosed
	}
	p.network.RequestRouter()
	p.finishCall()
	p.deadline = p.env.Now
	return p.replication.StartGet(descriptor, version, hash), nil
}

// BackdateGet makes a Get that has just started continue a call that another peer began elapsed ago, within that call's time limits.
func (p *Peer) BackdateGet(id driver.RequestID, elapsed Time) { p.replication.BackdateGet(id, elapsed) }

// CancelGet ends a pending Get without calling Host.CompleteGet. It does nothing for a call that has completed.
func (p *Peer) CancelGet(id driver.RequestID) { p.replication.CancelGet(id) }
