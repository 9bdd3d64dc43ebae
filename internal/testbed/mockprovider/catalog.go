package mockprovider

import (
	"net/http"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// Catalog is the body of GET /catalog: what an application needs to declare its sources.
type Catalog struct {
	// Epoch is time zero in Unix milliseconds. Versions of different epochs are not comparable.
	Epoch int64 `json:"epoch"`
	// PublicKey is absent if the provider does not sign.
	PublicKey []byte        `json:"public_key,omitempty"`
	Feeds     []CatalogFeed `json:"feeds"`
}

// CatalogFeed describes one feed with the values of its core.Contract.
type CatalogFeed struct {
	Name                 string          `json:"name"`
	Group                string          `json:"group"`
	Rank                 int             `json:"rank"`
	Kind                 string          `json:"kind"`
	Label                string          `json:"label"`
	Timing               scenario.Timing `json:"timing"`
	PeriodMs             int64           `json:"period_ms,omitempty"`
	JitterMs             int64           `json:"jitter_ms,omitempty"`
	MinIntervalMs        int64           `json:"min_interval_ms"`
	MaxIntervalMs        int64           `json:"max_interval_ms"`
	PublishDelayMs       int64           `json:"publish_delay_ms,omitempty"`
	HasSlotTimes         bool            `json:"has_slot_times,omitempty"`
	MaxVersionsPerSecond uint64          `json:"max_versions_per_second"`
	BatchLimit           int             `json:"batch_limit,omitempty"`
}

func (s *Server) serveCatalog(writer http.ResponseWriter, _ *http.Request) {
	writeJSON(writer, "application/json", s.GetCatalog())
}

// GetCatalog returns the description of every feed.
func (s *Server) GetCatalog() Catalog {
	feeds := s.model.workload.Feeds
	catalog := Catalog{Epoch: s.model.options.Epoch.UnixMilli(), PublicKey: feeds[0].Descriptor.PublicKey}
	for index := range feeds {
		feed, contract := &feeds[index], feeds[index].Descriptor.Contract
		catalog.Feeds = append(catalog.Feeds, CatalogFeed{
			Name:                 feed.Descriptor.Name,
			Group:                feed.Group.Name,
			Rank:                 feed.Rank,
			Kind:                 string(s.model.getContentKind(feed)),
			Label:                s.model.buildLabel(feed),
			Timing:               feed.Group.Timing,
			PeriodMs:             contract.Period.Milliseconds(),
			JitterMs:             contract.Jitter.Milliseconds(),
			MinIntervalMs:        contract.MinInterval.Milliseconds(),
			MaxIntervalMs:        contract.MaxInterval.Milliseconds(),
			PublishDelayMs:       contract.PublishDelay.Milliseconds(),
			HasSlotTimes:         contract.HasSlotTimes,
			MaxVersionsPerSecond: contract.MaxVersionsPerSecond,
			BatchLimit:           feed.Descriptor.Batch.Limit,
		})
	}
	return catalog
}
