package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// versionRange is the versions from first to last, which a provider serves for 4 s each.
type versionRange struct{ first, last uint64 }

func TestReplicaWithAnEarlierStateDoesNotExpireTheLatestVersion(t *testing.T) {
	t.Parallel()
	renumbering := []versionRange{{100400, 100414}, {425, 442}}
	for name, c := range map[string]struct {
		isUnversioned bool
		// The provider serves published, and after restTime only a replica answers, with replayed.
		published []versionRange
		restTime  time.Duration
		replayed  versionRange
	}{
		"stuck in a withdrawn numbering":       {published: renumbering, replayed: versionRange{100413, 100413}},
		"stuck at a version that has expired":  {published: renumbering, restTime: 25 * time.Minute, replayed: versionRange{100413, 100413}},
		"stuck at a version that none fetched": {published: renumbering[1:], replayed: versionRange{443, 443}},
		"two that continue the numbering":      {published: renumbering[1:], replayed: versionRange{443, 444}},
		"lagging and continuing the numbering": {published: renumbering[1:], replayed: versionRange{443, 470}},
		"several in an unversioned feed":       {isUnversioned: true, published: renumbering[1:], replayed: versionRange{430, 432}},
		"lagging in a withdrawn numbering":     {published: renumbering, replayed: versionRange{100405, 100414}},
		"lagging as a new epoch":               {published: renumbering[:1], restTime: 12 * time.Minute, replayed: versionRange{425, 442}},
		"stuck in an unversioned feed":         {isUnversioned: true, published: renumbering[1:], replayed: versionRange{430, 430}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 4)
			s := coretest.NewOrderedSource(n, core.Contract{IsUnversioned: c.isUnversioned}, 0)
			s.Version = c.published[0].first
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				if c.isUnversioned {
					return driver.FetchResult{Content: fmt.Append(nil, s.Version)}
				}
				return driver.FetchResult{Version: s.Version, Content: fmt.Append(nil, s.Version)}
			}
			serveVersions := func(restTime time.Duration, ranges ...versionRange) *core.Record {
				for _, r := range ranges {
					for version := r.first; version <= r.last; version++ {
						s.Version = version
						n.Run(4 * time.Second)
					}
				}
				n.Run(20*time.Second + restTime)
				displayed := n.Tabs[0].Values[s.ID].Record
				if string(displayed.Content) != fmt.Sprint(s.Version) {
					t.Fatalf("the displayed content is %q, expected %d", displayed.Content, s.Version)
				}
				return displayed
			}
			s.Subscribe(n.Tabs)
			latest := serveVersions(c.restTime, c.published...)
			retention := n.Config.Retention + replication.RetentionSlack
			serveVersions(3*retention, c.replayed)
			s.RequireStoredContent(latest.Version, string(latest.Content))
			root := fetch.FeedOf(n.ListClosestTabs(s.ID)[0].Peer.Feeds.Get(s.ID)).Holding.History
			if inventory, _ := root.BuildInventory(n.ListClosestTabs(s.ID)[0].Peer.Env.Now, 0); len(inventory.Added) > 10 {
				t.Errorf("the root offers %d versions of the stopped feed to new holders, expected at most 10", len(inventory.Added))
			}

			// No replica lags by the retention, so a sequence that advances for longer is the provider's.
			serveVersions(0, versionRange{c.replayed.last + 1, c.replayed.last + 10 + uint64(retention/(4*time.Second))})
			if records, _ := root.ListRecords(latest.Version); len(records) > 0 && records[len(records)-1].Epoch == latest.Epoch {
				t.Errorf("the root has version %d after a retention of later publications, expected it to expire", latest.Version)
			}
		})
	}
}
