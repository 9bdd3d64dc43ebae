package fetch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

const streamSeedCount = 2

// streamMesh is a mesh in which every tab watches three feeds of one group.
type streamMesh struct {
	*coretest.StreamNetwork
	names []string
}

func startStreamMesh(t *testing.T, seed uint64, tabCount int, source coretest.StreamSource) *streamMesh {
	m := &streamMesh{coretest.NewStreamNetwork(t, seed, tabCount, source), []string{"coin0", "coin1", "coin2"}}
	m.Watch(m.Tabs, m.names...)
	m.Run(15 * time.Second)
	m.requireOneConnection()
	return m
}

// runStreamCases runs test with a signed source that needs a new connection for a new feed, and with an unsigned one that does not.
func runStreamCases(t *testing.T, tabCount int, period time.Duration, test func(*testing.T, *streamMesh)) {
	for seed := range uint64(streamSeedCount) {
		for _, source := range []coretest.StreamSource{{Period: period, Stream: record.StreamFixed}, {Period: period, Stream: record.StreamExtensible, IsUnsigned: true}} {
			t.Run(fmt.Sprintf("seed=%d,unsigned=%t", seed, source.IsUnsigned), func(t *testing.T) {
				t.Parallel()
				m := startStreamMesh(t, seed, tabCount, source)
				if test(t, m); m.MaxVersionCost > ledger.MaxRequestsPerVersion {
					t.Errorf("one version cost %d requests", m.MaxVersionCost)
				}
			})
		}
	}
}

func (m *streamMesh) requireOneConnection() {
	m.T.Helper()
	if len(m.Connections) == 2 {
		// A member that has lost two heartbeats closes on the next.
		m.Run(time.Second)
	}
	if len(m.Connections) != 1 {
		m.T.Fatalf("%d connections are open at %v, expected 1", len(m.Connections), m.Now)
	}
	for _, name := range m.names {
		descriptor := m.Describe(name)
		for _, tab := range m.ListRunning() {
			// The network fails the test if a live value is outdated.
			if status := tab.Values[descriptor.ComputeID("test")].Status; status != driver.StatusLive {
				m.T.Fatalf("tab %d has status %v for %s at %v", tab.Index, status, name, m.Now)
			}
		}
	}
}

// requireAlwaysLive runs for duration, and calls visit every second.
func (m *streamMesh) requireAlwaysLive(duration time.Duration, visit func()) {
	m.T.Helper()
	staleCount := 0
	for end := m.Now + duration; m.Now < end; m.Run(time.Second) {
		visit()
		for _, tab := range m.ListRunning() {
			for _, value := range tab.Values {
				if value.Status != driver.StatusLive {
					staleCount++
				}
			}
		}
	}
	if staleCount > 0 {
		m.T.Errorf("values were stale for %d seconds in all", staleCount)
	}
}

// countUpdates returns the number of versions of all feeds in duration.
func (m *streamMesh) countUpdates(duration time.Duration) int {
	return len(m.names) * int(duration/m.Source.Period)
}

// measureDelivery runs until at least fraction of the running tabs show a version of each feed that is newer than the provider's current one.
func (m *streamMesh) measureDelivery(fraction float64) time.Duration {
	m.T.Helper()
	startedAt, version := m.Now, m.GetVersion(m.Describe(m.names[0]))
	for ; m.Now < startedAt+time.Minute; m.Run(50 * time.Millisecond) {
		updated := slices.DeleteFunc(m.ListRunning(), func(tab *coretest.Tab) bool {
			return slices.ContainsFunc(m.names, func(name string) bool {
				value := tab.Values[m.Describe(name).ComputeID("test")]
				return value.Record == nil || value.Record.Version <= version || value.Status != driver.StatusLive
			})
		})
		if float64(len(updated)) >= fraction*float64(len(m.ListRunning())) {
			return m.Now - startedAt
		}
	}
	m.T.Fatalf("no version after %d has arrived within a minute, with %d connections open", version, len(m.Connections))
	return 0
}

func TestStreamIsHandedOverWithoutStaleValues(t *testing.T) {
	runStreamCases(t, 12, time.Second, func(t *testing.T, m *streamMesh) {
		const duration = 2*streaming.TermLength + 2*time.Minute
		paidCount, openedCount, overlapTime, holders := m.PaidCount, m.OpenedCount, m.OverlapTime, map[int]bool{}
		m.requireAlwaysLive(duration, func() {
			if len(m.Connections) == 0 {
				t.Fatalf("no connection is open at %v", m.Now)
			}
			holders[m.Connections[0].Tab.Index] = true
		})
		openedCount, overlapTime = m.OpenedCount-openedCount, m.OverlapTime-overlapTime
		if len(holders) < 2 || openedCount > 10 || overlapTime > time.Duration(openedCount)*time.Second {
			t.Errorf("%d holders opened %d connections, which overlapped for %v", len(holders), openedCount, overlapTime)
		}
		if paidCount = m.PaidCount - paidCount; paidCount > m.countUpdates(duration)*102/100 {
			t.Errorf("%d updates cost %d requests", m.countUpdates(duration), paidCount)
		}
	})
}

func TestStreamOfCrashedHolderIsTakenOver(t *testing.T) {
	runStreamCases(t, 24, 500*time.Millisecond, func(t *testing.T, m *streamMesh) {
		for range 4 {
			crashedAt, openedCount := m.Now, m.OpenedCount
			m.Connections[0].Tab.IsStopped = true
			m.RunUntil("a takeover", func() bool { return m.OpenedCount > openedCount })
			if m.Now-crashedAt > 2*time.Second {
				t.Errorf("the next connection was opened after %v", m.Now-crashedAt)
			}
			// The holder may also have been a feed's root or a relay.
			m.measureDelivery(1)
			m.Run(15 * time.Second)
			if m.requireOneConnection(); m.OpenedCount > openedCount+2 {
				t.Errorf("a takeover opened %d connections", m.OpenedCount-openedCount)
			}
		}
	})
}

func TestFaultyStreamIsReplaced(t *testing.T) {
	for _, c := range []struct {
		name     string
		inject   func(*streamMesh, *coretest.Connection)
		maxDelay time.Duration
	}{
		{"closed", (*streamMesh).CloseConnection, 2 * time.Second},
		{"silent", func(_ *streamMesh, c *coretest.Connection) { c.IsSilent = true }, 5 * time.Second},
		{"delayed", func(_ *streamMesh, c *coretest.Connection) { c.Lag = 10 * time.Second }, 5 * time.Second},
		{"falling behind", func(m *streamMesh, c *coretest.Connection) {
			for step := range 100 {
				m.After(time.Duration(step)*100*time.Millisecond, func() { c.Lag += 200 * time.Millisecond })
			}
			m.Run(7 * time.Second)
		}, 4 * time.Second},
		{"holder closes its peer", func(_ *streamMesh, c *coretest.Connection) {
			c.Tab.Call(c.Tab.Peer.Close)
			c.Tab.IsStopped = true
		}, 3 * time.Second},
		{"holder is paused", func(m *streamMesh, c *coretest.Connection) { m.PauseTabs(8*time.Second, c.Tab) }, 4 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			runStreamCases(t, 12, 500*time.Millisecond, func(t *testing.T, m *streamMesh) {
				faulty := m.Connections[0]
				c.inject(m, faulty)
				if delay := m.measureDelivery(0.5); delay > c.maxDelay {
					t.Errorf("the next versions arrived after %v, expected at most %v", delay, c.maxDelay)
				}
				m.Run(15 * time.Second)
				if m.requireOneConnection(); m.Connections[0] == faulty {
					t.Error("the faulty connection is still open")
				}
			})
		})
	}
}

func TestQuietStreamStaysLiveAndCostsOnlyItsVersions(t *testing.T) {
	runStreamCases(t, 12, time.Minute, func(t *testing.T, m *streamMesh) {
		paidCount, openedCount := m.PaidCount, m.OpenedCount
		m.requireAlwaysLive(3*time.Minute, func() {})
		// Two lost heartbeats in a row make a member open a connection.
		paidCount, openedCount = m.PaidCount-paidCount, m.OpenedCount-openedCount
		if paidCount > m.countUpdates(3*time.Minute)+openedCount*(len(m.names)+1) || openedCount > 2 {
			t.Errorf("%d updates cost %d requests and %d connections", m.countUpdates(3*time.Minute), paidCount, openedCount)
		}
	})
}

func TestStreamThatKeepsFailingStaysWithinVersionLimit(t *testing.T) {
	runStreamCases(t, 12, 2*time.Minute, func(_ *testing.T, m *streamMesh) {
		for range 180 {
			for m.Run(time.Second); len(m.Connections) > 0; {
				m.CloseConnection(m.Connections[0])
			}
		}
		for end := m.Now + ledger.MaxPauseGap; len(m.Connections) == 0 && m.Now < end; {
			m.Run(time.Second)
		}
		m.Run(10 * time.Second)
		m.requireOneConnection()
	})
}

func TestRefusedStreamBacksOffAndRecovers(t *testing.T) {
	runStreamCases(t, 12, time.Second, func(t *testing.T, m *streamMesh) {
		openedCount := m.OpenedCount
		m.Refuse = func(*coretest.Tab) *driver.FetchResult { return &driver.FetchResult{Outcome: driver.OutcomeFailed} }
		m.CloseConnection(m.Connections[0])
		m.Run(time.Minute)
		for _, tab := range m.Tabs {
			if status := tab.Values[m.Describe("coin0").ComputeID("test")].Status; status != driver.StatusProviderFailed {
				t.Errorf("tab %d has status %v during the outage", tab.Index, status)
			}
		}
		if m.OpenedCount-openedCount > 12 {
			t.Errorf("%d handshakes in an outage of a minute", m.OpenedCount-openedCount)
		}
		m.Refuse = nil
		if delay := m.measureDelivery(1); delay > 35*time.Second {
			t.Errorf("the feeds recovered %v after the provider", delay)
		}
	})
}

func TestStreamMovesToTabWithValidCredentials(t *testing.T) {
	runStreamCases(t, 12, time.Second, func(t *testing.T, m *streamMesh) {
		m.Refuse = func(tab *coretest.Tab) *driver.FetchResult {
			if tab.Index%4 == 0 {
				return nil
			}
			return &driver.FetchResult{Outcome: driver.OutcomeRejected, IsUnauthorized: true}
		}
		m.CloseConnection(m.Connections[0])
		if delay := m.measureDelivery(1); delay > 15*time.Second {
			t.Errorf("a tab with valid credentials delivered after %v", delay)
		}
	})
}

func TestStreamFollowsWatchedFeeds(t *testing.T) {
	runStreamCases(t, 12, time.Second, func(t *testing.T, m *streamMesh) {
		openedCount, tab := m.OpenedCount, m.Tabs[5]
		m.Watch([]*coretest.Tab{tab}, "coin3")
		m.Run(3 * time.Second)
		m.RequireLive([]*coretest.Tab{tab}, m.Describe("coin3"))
		if m.requireOneConnection(); (m.OpenedCount == openedCount) != (m.Source.Stream == record.StreamExtensible) {
			t.Errorf("a further feed opened %d connections", m.OpenedCount-openedCount)
		}
		unwatch := func(tab *coretest.Tab, name string) {
			id := m.Describe(name).ComputeID("test")
			tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
			delete(tab.Descriptors, id)
		}
		unwatch(tab, "coin3")
		m.Run(fetch.WithdrawalDelay + 5*time.Second)
		paidCount := m.PaidCount
		if m.Run(20 * time.Second); m.PaidCount-paidCount > m.countUpdates(22*time.Second) {
			t.Errorf("%d updates of the watched feeds cost %d requests", m.countUpdates(20*time.Second), m.PaidCount-paidCount)
		}
		for _, tab := range m.Tabs {
			for _, name := range m.names {
				unwatch(tab, name)
			}
		}
		if m.Run(time.Second); len(m.Connections) > 0 {
			t.Error("a connection is open with no watcher")
		}
	})
}

func TestSplitStreamStaysWithinCostLimits(t *testing.T) {
	for _, sideCount := range []int{2, 4} {
		t.Run(fmt.Sprint(sideCount, " sides"), func(t *testing.T) {
			runStreamCases(t, 24, time.Second, func(t *testing.T, m *streamMesh) {
				const duration = 5 * time.Minute
				paidCount := m.PaidCount
				m.Partition(func(tab *coretest.Tab) int { return tab.Index % sideCount })
				m.Run(duration)
				m.IsCut = nil
				if paidCount = m.PaidCount - paidCount; paidCount > m.countUpdates(duration)*3/2 {
					t.Errorf("%d updates cost %d requests", m.countUpdates(duration), paidCount)
				}
				m.Run(2 * time.Minute)
				// The feeds may now be in several groups.
				paidCount = m.PaidCount
				if m.requireAlwaysLive(time.Minute, func() {}); m.PaidCount-paidCount > m.countUpdates(time.Minute)*12/10 {
					t.Errorf("after the split %d updates cost %d requests", m.countUpdates(time.Minute), m.PaidCount-paidCount)
				}
			})
		})
	}
}

func TestLoneTabReadsStream(t *testing.T) {
	runStreamCases(t, 1, time.Second, func(t *testing.T, m *streamMesh) {
		if m.Run(2 * streaming.TermLength); m.OpenedCount != 1 {
			t.Errorf("%d connections were opened", m.OpenedCount)
		}
		m.CloseConnection(m.Connections[0])
		if delay := m.measureDelivery(1); delay > 3*time.Second {
			t.Errorf("the tab recovered after %v", delay)
		}
	})
}

func TestRestartsStayWithinVersionLimitOfStream(t *testing.T) {
	for _, tabCount := range []int{1, 5} {
		n := coretest.NewStreamNetwork(t, 1, 0, coretest.StreamSource{Period: time.Hour, Stream: record.StreamFixed})
		disks := coretest.NewDisks(tabCount)
		for range 15 {
			n.RestartStreamTabs(disks)
			n.Watch(n.ListRunning(), "coin0", "coin1")
			n.Run(20 * time.Second)
		}
		if n.MaxVersionCost < 2 || n.MaxVersionCost > ledger.MaxRequestsPerVersion {
			t.Errorf("%d tabs: one version cost %d requests", tabCount, n.MaxVersionCost)
		}
	}
}

func TestReloadsDoNotStopAStreamThatKeepsChanging(t *testing.T) {
	for _, runTime := range []time.Duration{3 * time.Second, 6 * time.Second} {
		n := coretest.NewStreamNetwork(t, 1, 0, coretest.StreamSource{Period: 3 * time.Second, Stream: record.StreamFixed})
		disks, id, startedAt := coretest.NewDisks(1), n.Describe("coin0").ComputeID("test"), n.Now
		for load := range 60 {
			n.RestartStreamTabs(disks)
			n.Watch(n.ListRunning(), "coin0")
			for loadedAt := n.Now; disks[0].Tab.Values[id].Record == nil; n.Run(100 * time.Millisecond) {
				if n.Now > loadedAt+20*time.Second {
					t.Fatalf("runs of %v: load %d has no value after 20 s", runTime, load)
				}
			}
			n.Run(runTime)
			// A page that is unloaded writes nothing more.
			disks[0].Tab.IsStopped = true
		}
		if updateCount := int((n.Now - startedAt) / n.Source.Period); n.PaidCount > updateCount*3/2+ledger.MaxRequestsPerVersion {
			t.Errorf("runs of %v: %d updates cost %d requests", runTime, updateCount, n.PaidCount)
		}
	}
}

func TestStreamWhoseRestartsHaveUsedUpItsRequestsSaysWhyItHasNoValue(t *testing.T) {
	n := coretest.NewStreamNetwork(t, 1, 0, coretest.StreamSource{Period: time.Hour, Stream: record.StreamFixed})
	disks, cappedCount := coretest.NewDisks(1), 0
	for run := range 12 {
		openedCount := n.OpenedCount
		n.RestartStreamTabs(disks)
		n.Watch(n.ListRunning(), "coin0")
		n.Run(10 * time.Second)
		if status := disks[0].Tab.Values[n.Describe("coin0").ComputeID("test")].Status; status == driver.StatusRequestCapped {
			cappedCount++
		} else if n.OpenedCount == openedCount {
			t.Errorf("run %d has opened no connection and has the status %v, expected request_capped", run, status)
		}
	}
	if cappedCount == 0 {
		t.Error("no run was capped, expected the cost limit to stop one")
	}
}

func TestStreamStaysWithinEachTabsCap(t *testing.T) {
	for _, perMinute := range []float64{2, 30} {
		n := coretest.NewStreamNetwork(t, 1, 3, coretest.StreamSource{Period: time.Second, Stream: record.StreamFixed})
		for _, tab := range n.Tabs {
			for _, name := range []string{"coin0", "coin1", "coin2"} {
				tab.Subscribe(n.Describe(name), driver.SubscribeOptions{ResolveItem: n.Describe, MaxRequestsPerMinute: perMinute})
			}
		}
		// Each tab starts with a minute's tokens.
		if n.Run(10 * time.Minute); float64(n.PaidCount) > 11*perMinute*3+3*4 || (perMinute > 2 && float64(n.PaidCount) < 5*perMinute*3) {
			t.Errorf("three tabs with a cap of %v a minute paid %d requests in 10 minutes", perMinute, n.PaidCount)
		}
	}
}

func TestPrivateStreamIsNotShared(t *testing.T) {
	n := coretest.NewStreamNetwork(t, 1, 6, coretest.StreamSource{Period: time.Second, Stream: record.StreamFixed})
	for _, tab := range n.Tabs[:2] {
		tab.Subscribe(n.Describe("coin0"), driver.SubscribeOptions{IsPrivate: true, ResolveItem: n.Describe})
	}
	n.Run(20 * time.Second)
	if n.RequireLive(n.Tabs[:2], n.Describe("coin0")); n.OpenedCount != 2 || len(n.ListRoots(n.Describe("coin0").ComputeID("test"))) > 2 {
		t.Errorf("two tabs opened %d connections", n.OpenedCount)
	}
}

func TestForgedHeartbeatsDoNotStopStream(t *testing.T) {
	runStreamCases(t, 12, time.Second, func(t *testing.T, m *streamMesh) {
		holder, forger := m.Connections[0].Tab, m.AddVisitor()
		group := m.findGroup(holder)
		w := network.NewWriter()
		(&streaming.Heartbeat{State: streaming.StateHolding, Number: 1000, Timeout: time.Hour, IsShort: true}).Encode(&w)
		body := holder.Peer.Fetch.BuildEnvelope(group, fetch.Envelope{}, w.Bytes)
		for second := range 40 {
			m.After(time.Duration(second)*time.Second, func() {
				for _, tab := range m.Tabs[:12] {
					forger.RunAction(func(p *core.Internals) {
						p.Network.SendToPeer(tab.GetAddress(), wire.MsgHeartbeat, group.ID, body, nil)
					})
				}
			})
		}
		m.Run(2 * time.Second)
		if delay := m.measureDelivery(0.9); delay > 15*time.Second {
			t.Errorf("a peer without a connection stopped the feeds for %v", delay)
		}
	})
}

func TestForgedPermitsNeitherStopStreamNorOpenConnections(t *testing.T) {
	runStreamCases(t, 12, time.Second, func(t *testing.T, m *streamMesh) {
		forger, paidCount := m.AddVisitor(), m.PaidCount
		m.requireAlwaysLive(time.Minute, func() {
			forger.RunAction(func(p *core.Internals) {
				for _, name := range m.names {
					id := m.Describe(name).ComputeID("test")
					for _, tab := range m.Tabs[:12] {
						payload := fetch.EncodeForgedPermit(m.Random.Uint32(), forger.GetAddress())
						p.Network.ForwardRouted(p.Network.NewRouted(wire.MsgPermit, id, payload))
						p.Network.SendToPeer(tab.GetAddress(), wire.MsgPermit, id, payload, nil)
					}
				}
			})
		})
		if paidCount = m.PaidCount - paidCount; paidCount > m.countUpdates(time.Minute)*105/100 {
			t.Errorf("%d updates cost %d requests", m.countUpdates(time.Minute), paidCount)
		}
	})
}

func (m *streamMesh) findGroup(tab *coretest.Tab) *fetch.Feed {
	for _, entry := range tab.Peer.Feeds.Entries {
		if f := fetch.FeedOf(entry.Feed); f.IsStreamedGroup() && f.IsConfirmedMember() {
			return f
		}
	}
	return nil
}

func TestStreamStaysWithinVersionLimitIfNoMemberCounts(t *testing.T) {
	runStreamCases(t, 24, 2*time.Minute, func(t *testing.T, m *streamMesh) {
		openedCount := m.OpenedCount
		for range 600 {
			for _, tab := range m.Tabs {
				if group := m.findGroup(tab); group != nil {
					tab.RunAction(func(p *core.Internals) { p.Fetch.ForgetOtherConnections(group) })
				}
			}
			m.Run(100 * time.Millisecond)
		}
		if m.OpenedCount == openedCount {
			t.Error("no member has opened a second connection")
		}
	})
}

func TestStreamIsTakenOverWhenHolderAndRootCrashTogether(t *testing.T) {
	runStreamCases(t, 24, time.Second, func(t *testing.T, m *streamMesh) {
		m.Connections[0].Tab.IsStopped = true
		for _, root := range m.ListRoots(m.Describe("coin0").ComputeID("test")) {
			root.IsStopped = true
		}
		if delay := m.measureDelivery(1); delay > 8*time.Second {
			t.Errorf("the next versions arrived after %v", delay)
		}
		m.Run(15 * time.Second)
		m.requireOneConnection()
	})
}

func TestStreamStaysOpenAfterTwoFifthsOfTheTabsCrash(t *testing.T) {
	runStreamCases(t, 10, 500*time.Millisecond, func(_ *testing.T, m *streamMesh) {
		for range 4 {
			m.Connections[0].Tab.IsStopped = true
			m.measureDelivery(1)
			m.Run(2 * time.Second)
		}
		m.Run(5 * time.Second)
		m.requireAlwaysLive(time.Minute, func() {})
	})
}

func TestStreamsStayWithinTotalCap(t *testing.T) {
	const perMinute, feedCount = 600, 40
	for name, hasCrashes := range map[string]bool{"no fault": false, "crashing holders": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := coretest.NewStreamNetwork(t, 1, 0, coretest.StreamSource{Period: time.Second, Stream: record.StreamExtensible})
			n.Config.MaxTotalRequestsPerMinute = perMinute
			for range 16 {
				n.AddStreamTab(driver.Options{})
				n.Run(time.Second)
			}
			for index := range feedCount {
				n.Watch(n.Tabs[:2+index%14], fmt.Sprint("coin", index))
			}
			n.Run(time.Minute)
			cappedCount := 0
			for minute := range 4 {
				if hasCrashes && len(n.Connections) > 0 {
					n.Connections[0].Tab.IsStopped = true
				}
				paidCount := n.PaidCount
				if n.Run(time.Minute); n.PaidCount-paidCount > perMinute*11/10 || n.PaidCount-paidCount < perMinute*8/10 {
					t.Errorf("minute %d cost %d requests, expected about %d of %d versions", minute, n.PaidCount-paidCount, perMinute, 60*feedCount)
				}
				for _, value := range n.ListRunning()[0].Values {
					cappedCount += driver.CompareBools(value.Status == driver.StatusRequestCapped, false)
				}
			}
			if cappedCount == 0 {
				t.Error("no feed has the status request_capped")
			}
			for _, tab := range n.ListRunning() {
				if err := tab.Peer.SetRequestLimits(0, n.Config.OptionalRequestBudget); err != nil {
					t.Fatal(err)
				}
			}
			// The cap that a crashed tab has reported lasts for most of a minute.
			n.Run(time.Minute)
			for _, tab := range n.ListRunning() {
				for _, descriptor := range tab.Descriptors {
					n.RequireLive([]*coretest.Tab{tab}, descriptor)
				}
			}
		})
	}
}
