package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// Without publish times, a lagging replica that rests at the lower version gives the same inputs, and must not be displayed.
func TestRestoredPeerShowsARestartedNumberingThatRests(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "restored-numbering", "has no value", func(t *testing.T) {
		n := coretest.NewNetwork(t, 4)
		s := coretest.NewOrderedSource(n, core.Contract{}, 0)
		s.Subscribe(n.Tabs)
		n.Run(20 * time.Second)
		restored := n.Tabs[0].Values[s.ID].Record
		for version := range uint64(20) {
			s.Publish(version + 1)
			n.Run(2 * time.Second)
		}
		if shown := n.Tabs[0].Values[s.ID].Record.Version; shown != s.Version {
			t.Fatalf("the running tabs show version %d, expected %d", shown, s.Version)
		}
		tab := n.AddTab(driver.Options{})
		tab.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: restored.Encoded, RestoredAge: time.Minute})
		if n.Run(2 * time.Minute); tab.Values[s.ID].Record == nil {
			t.Errorf("the restored tab has no value after 2m, expected version %d", s.Version)
		}
	})
}
