package coretest

import (
	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// recordFloor makes Display compare the feed's next value with the restored one in options.
func (tab *Tab) recordFloor(id core.FeedID, options *driver.SubscribeOptions) {
	if restored, err := record.Decode(options.Restored); err == nil {
		if tab.Floors == nil {
			tab.Floors = map[core.FeedID]driver.Value{}
		}
		tab.Floors[id] = driver.Value{Record: restored, Epoch: options.RestoredEpoch}
		// A new subscription has this status without a call of SetStatus.
		value := tab.Values[id]
		value.Status = driver.StatusUnconfirmed
		tab.Values[id] = value
	}
}

// checkFirstValue compares version numbers across a restart. Only a test whose provider withdraws versions may have a lower one, in the next epoch.
func (tab *Tab) checkFirstValue(floor, first driver.Value) {
	expectedEpoch := floor.Epoch
	if first.Record.Version < floor.Record.Version {
		expectedEpoch++
	}
	if first.Epoch != expectedEpoch || (first.Epoch != floor.Epoch && !tab.Network.AllowsNewEpochs) || first.Origin == driver.OriginStorage {
		tab.Network.T.Errorf("tab %d displayed version %d in epoch %d from origin %d, after the stored version %d in epoch %d",
			tab.Index, first.Record.Version, first.Epoch, first.Origin, floor.Record.Version, floor.Epoch)
	}
}
