package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestReplicasDoNotTakeBackExpiredVersionsFromARootThatWasStopped(t *testing.T) {
	t.Parallel()
	n, _, id := coretest.NewDiskNetwork(t, 1, driver.HolderCount)
	tabs := n.ListClosestTabs(id)
	getHistory := func(tab *coretest.Tab) *store.History {
		return fetch.FeedOf(tab.Peer.Feeds.GetPublic(id)).Holding.History
	}
	firstVersion := getHistory(tabs[0]).Versions()[0].Record.Version
	var earlyEntries []store.Entry
	for key, value := range coretest.GetDisk(tabs[1]).Entries {
		if entry := (store.Entry{Key: key, Value: value}); entry.IsOfNamespace("test") {
			earlyEntries = append(earlyEntries, entry)
		}
	}
	n.Run(n.Config.Retention + 2*replication.RetentionSlack)
	restoreEntries(coretest.GetDisk(tabs[0]), earlyEntries)
	n.Run(30 * time.Second)
	for index, tab := range tabs {
		if hasFirst := getHistory(tab).Versions()[0].Record.Version == firstVersion; hasFirst != (index == 0) {
			t.Errorf("holder %d has the expired version %d: %t, expected that only of the root", index, firstVersion, hasFirst)
		}
	}
	if saved := n.ListSaved(); saved[len(saved)-1].Version+2 < getHistory(tabs[0]).GetLatest().Version {
		t.Errorf("version %d is the last saved, expected one of the latest", saved[len(saved)-1].Version)
	}
}
