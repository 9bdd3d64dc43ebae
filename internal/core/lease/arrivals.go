package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// arrivalMemory is how long one arrival counts, so that a wrong publish time is forgotten.
const arrivalMemory = 2 * time.Minute

// Arrivals bounds a provider's clock from below by how soon after their publish times versions of its feeds have
// arrived. It exposes a feed that has learned a wrong phase from a lagging replica. Its zero value has no arrival.
type Arrivals struct {
	// earliest holds the two highest offsets, of different feeds.
	earliest [2]arrival
}

type arrival struct {
	feed   wire.FeedID
	offset time.Duration
	at     wire.Time
}

// Add notes that feed's version with the given PublishedAt exists at now.
func (a *Arrivals) Add(feed wire.FeedID, publishedAt int64, now wire.Time) {
	added, slot := arrival{feed, toDuration(publishedAt) - now, now}, &a.earliest[0]
	if other := &a.earliest[1]; other.feed == feed || (slot.feed != feed && other.getOffset(now) < slot.getOffset(now)) {
		slot = other
	}
	if added.offset > slot.getOffset(now) {
		*slot = added
	}
}

func (a *arrival) getOffset(now wire.Time) time.Duration {
	if now-a.at > arrivalMemory {
		return -wire.Never
	}
	return a.offset
}

// GetExistenceTime returns a local time at which a version with the given PublishedAt was due, by two feeds' arrivals, or zero.
func (a *Arrivals) GetExistenceTime(publishedAt int64, now wire.Time) wire.Time {
	offset := min(a.earliest[0].getOffset(now), a.earliest[1].getOffset(now))
	if publishedAt == 0 || offset == -wire.Never {
		return 0
	}
	return toDuration(publishedAt) - offset
}
