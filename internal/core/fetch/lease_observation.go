package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
)

// buildLeaseObservation returns the context of the response to q, without what the endpoint's other feeds have shown.
func (p *Protocol) buildLeaseObservation(q *request, result *driver.FetchResult) lease.Observation {
	return lease.Observation{
		SentAt: q.SentAt, ReceivedAt: p.Now, IsHeld: q.isLongPoll, IsShared: !q.Feed.IsPrivate,
		Age: result.Age, AgeBound: result.AgeBound, HasAge: result.HasAge, Date: result.Date, WallClock: p.GetWallClock(), ReferenceOffset: p.display.Reference.EstimateOffset(p.Now), IsOutdated: result.IsOutdated,
		BlockTime: max(result.BlockTime, 0), IsDelayed: result.IsDelayed, ProxyLag: result.Lag, ValidationTime: min(max(result.ValidationTime, 0), p.Now-q.SentAt),
	}
}

// listReadings returns the items that have content in result, the answer to b.
func (b *batchRequest) listReadings(result *driver.FetchResult) (readings []batch.Reading) {
	for index, item := range b.items {
		if part := &result.Items[index]; part.Outcome == driver.OutcomeContent {
			readings = append(readings, batch.Reading{Item: item, Version: part.Version, PublishedAt: part.PublishedAt})
		}
	}
	return readings
}
