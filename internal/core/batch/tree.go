package batch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// sharedBits is the Tree.Popularity from which a fast feed takes two places of its group. A shorter response fits TCP's
	// initial window, loses fewer segments and leaves the fetcher's uplink sooner, which is worth more requests when several tabs wait.
	sharedBits = 4
	// PopularBits is that from which a feed counts as popular.
	PopularBits = 6
	// HotBits is that from which a fast feed takes four places.
	HotBits = 12
)

// Tree is what a feed's root has last said about itself.
type Tree struct {
	Root wire.PeerID
	// Popularity is the number of bits in the feed's watcher count.
	Popularity uint8
	At         wire.Time
}

// SetTree takes in tree if it is later than the known one, and reports whether it differs.
func (i *Item) SetTree(tree Tree) (hasChanged bool) {
	if tree.At > i.Tree.At {
		hasChanged, i.Tree = tree.Root != i.Tree.Root || tree.Popularity != i.Tree.Popularity, tree
	}
	return hasChanged
}

// ComputeLoad returns the number of places that a feed takes in its group.
// One that is slower than the freshness bound gains little from a fraction of a second, and one with unknown publish times is requested twice as often.
func ComputeLoad(contract *record.Contract, popularity uint8) int {
	switch {
	case contract.Period == 0 || contract.Period > lease.FreshnessBound || popularity < sharedBits:
		return 1
	case popularity < HotBits:
		return 2
	}
	return 4
}

// Capacity limits the watched feeds of a group, and the places that they take.
type Capacity struct{ FeedCount, Load int }

// getUsage returns how much of a Capacity the watched feeds use.
func (t *Table) getUsage() (usage Capacity) {
	for _, i := range t.items {
		if i.IsWatched() {
			usage.FeedCount, usage.Load = usage.FeedCount+1, usage.Load+ComputeLoad(&i.Contract, i.Tree.Popularity)
		}
	}
	return usage
}

// Exceeds reports whether the watched feeds need more than capacity and slackEighths eighths of it.
func (t *Table) Exceeds(capacity Capacity, slackEighths int) bool {
	usage := t.getUsage()
	return 8*usage.FeedCount > (8+slackEighths)*capacity.FeedCount || 8*usage.Load > (8+slackEighths)*capacity.Load
}
