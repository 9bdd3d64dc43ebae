package node

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// agedStore returns every value as a minute old.
type agedStore struct {
	store
	isIntact bool
}

func (s agedStore) load(feed, format1ID core.FeedID) (storedValue, error) {
	value, err := s.store.load(feed, format1ID)
	value.age, value.isIntact = time.Minute, s.isIntact
	return value, err
}

// admin-4. A value that is not known to be intact may be below one that an earlier run has shown.
func TestIntactValueShowsWhileItsSuccessorCannotBeWritten(t *testing.T) {
	t.Parallel()
	for _, isIntact := range []bool{true, false} {
		t.Run(fmt.Sprint("isIntact ", isIntact), func(t *testing.T) {
			t.Parallel()
			var version atomic.Int64
			version.Store(7)
			url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintf(writer, `{"v":%d}`, version.Load()) }))
			document := `{"key":"k","scope":"private","url":"` + url + `","response":{"version":"v"},"timing":{"mode":"sampled","periodMs":200}}`
			n := startNode(t, meshtest.StartTracker(t), Options{})
			first, _ := subscribeDocument(t, n, document)
			waitUntilLive(t, first, 7)
			first.Close()
			version.Store(8)
			disk := &faultyStore{store: agedStore{n.store, isIntact}}
			disk.isFailing.Store(true)
			n.call(func(core.Time) { n.store = disk })
			second, _ := subscribeDocument(t, n, document)
			meshtest.WaitUntil(t, "the failure is reported", func() bool { return second.GetState().Err != nil })
			state := second.GetState()
			if hasValue := state.Record != nil; hasValue != isIntact || state.Status == driver.StatusLive || (hasValue && state.Record.Version != 7) {
				t.Errorf("got a value: %t, with status %v, expected only an intact version 7, not live", hasValue, state.Status)
			}
			disk.isFailing.Store(false)
			waitUntilLive(t, second, 8)
		})
	}
}
