package delivery

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// simultaneousSpan bounds the difference between the times in the notices of two fetchers of one round. It is under the delay of any retry.
const simultaneousSpan = 200 * time.Millisecond

// isSimultaneousAnswer reports whether n, which came with f's version, is from the second of two requests that were sent together.
// It has no news, and forwarding it as a confirmation would cost a packet per watcher.
func (f *Feed) isSimultaneousAnswer(n *feed.Notice, now wire.Time) bool {
	known := &f.Notice
	return f.Announcement != nil && n.Failure == driver.StatusLive && known.Failure == driver.StatusLive && now < known.DueAt && n.Basis.IsTimed == known.Basis.IsTimed &&
		max((n.CheckedAt-known.CheckedAt).Abs(), (n.DueAt-known.DueAt).Abs(), (n.LeaseAt-known.LeaseAt).Abs()) < simultaneousSpan
}
