package display

import "github.com/fetchmesh/fetchmesh/internal/core/lease"

func (f *Feed) getBatchFeed() lease.BatchFeed {
	return lease.BatchFeed{ID: f.ID, Endpoint: uint64(f.Clock)}
}

func (f *Feed) isVersionedItem() bool {
	return f.Descriptor.IsBatched() && !f.Descriptor.Contract.IsUnversioned
}

// updateMissingVersions follows an update of the display of f, and updates the other items of its endpoint if that has begun or ceased to lag.
func (p *Protocol) updateMissingVersions(f *Feed) {
	if f.Floor == nil {
		f.leaseWatch.ClearFloor()
	}
	if !f.isVersionedItem() || f.Announcement == nil {
		return
	}
	wasLagging := p.missingVersions.IsLagging(uint64(f.Clock))
	if p.missingVersions.Observe(f.getBatchFeed(), &f.leaseWatch); p.missingVersions.IsLagging(uint64(f.Clock)) == wasLagging {
		return
	}
	for _, entry := range p.feeds.Entries {
		if entry.Feed.Clock == f.Clock {
			p.UpdateStatus(feedOf(entry.Feed))
			p.feeds.Schedule(entry.Feed)
		}
	}
}

// RecordUnsubscribedItem precedes the end of the subscription of f. A public feed stays in its group, but a private one leaves at once.
func (p *Protocol) RecordUnsubscribedItem(f *Feed) {
	if f.isVersionedItem() {
		p.missingVersions.Unsubscribe(f.getBatchFeed(), &f.leaseWatch, p.handler.HasPrivateRegression(f), p.Now)
	}
}
