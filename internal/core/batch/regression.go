package batch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Reading is the position of one item in a response.
type Reading struct {
	Item        *Item
	Version     uint64
	PublishedAt int64
}

// ObserveVersions applies lease.ObserveBatch to the readings of one response.
func (t *Table) ObserveVersions(readings []Reading) (isOutdated bool) {
	items := make([]lease.BatchItem, len(t.items))
	for index, i := range t.items {
		items[index] = lease.BatchItem{Contract: &i.Contract, Evidence: &i.Evidence, Known: i.known}
	}
	for _, r := range readings {
		if index, isFound := t.search(r.Item.Feed); isFound {
			items[index].Version, items[index].PublishedAt, items[index].IsAnswered = r.Version, r.PublishedAt, true
		}
	}
	return lease.ObserveBatch(items)
}

// IsSampledWithoutRegression reports whether the feed is requested in every period, also while its batch is outdated.
func (i *Item) IsSampledWithoutRegression() bool {
	return i.Contract.Timing == record.TimingSampled && i.known != nil && !i.hasFailed && !i.Evidence.HasOlderVersion()
}

// HasLastingRegression reports whether the feed's older versions have outlasted its lease, and no other item has refuted them.
func (i *Item) HasLastingRegression(now wire.Time) bool {
	return i.Evidence.Regression == lease.RegressionSeen && now-i.Evidence.CheckedAt > lease.FreshnessBound
}
