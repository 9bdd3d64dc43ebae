package store

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// damagedDeleteDelay leaves time to restore an intact copy of a damaged entry. A browser can have one under the same key, and a delete removes both.
const damagedDeleteDelay = time.Minute

// damagedEntry is a version in storage whose content fails its hash.
type damagedEntry struct {
	key      Key
	feed     wire.FeedID
	id       ID
	deleteAt wire.Time
}

// DeleteDamagedEntries deletes those that are due, unless the store has their version by now, whose expiry deletes them.
func (s *Store) DeleteDamagedEntries(now wire.Time) {
	for ; len(s.damaged) > 0 && now >= s.damaged[0].deleteAt; s.damaged = s.damaged[1:] {
		entry := &s.damaged[0]
		if !slices.ContainsFunc(s.histories, func(h *History) bool { return h.feed == entry.feed && h.Get(entry.id) != nil }) {
			s.queueDeletes(entry.key)
		}
	}
}
