package delivery_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// standbyMesh is a mesh without loss in which child has both a parent and a standby, of which neither is the root.
type standbyMesh struct {
	*coretest.Network
	descriptor             *core.Descriptor
	id                     core.FeedID
	child, parent, standby *coretest.Tab
}

func getFeed(tab *coretest.Tab, id core.FeedID) *delivery.Feed {
	return delivery.FeedOf(tab.Peer.Feeds.GetPublic(id))
}

func newStandbyMesh(t *testing.T) *standbyMesh {
	return startStandbyMesh(t, coretest.NewNetwork(t, 40))
}

func startStandbyMesh(t *testing.T, n *coretest.Network) *standbyMesh {
	m := &standbyMesh{Network: n, descriptor: coretest.NewDescriptor("eth")}
	m.Loss, m.id = 0, m.SubscribeAll(m.descriptor)
	m.Run(70 * time.Second)
	for _, tab := range m.Tabs {
		f := getFeed(tab, m.id)
		if f.Standby == nil || f.HasChildren() || slices.Contains(m.ListMembers(m.ListRoots(m.id)[0], m.id), tab) {
			continue
		}
		m.child, m.parent, m.standby = tab, m.FindTab(f.Parent.Peer), m.FindTab(f.Standby.Peer)
		if source := getFeed(m.standby, m.id); getFeed(m.parent, m.id).Root == nil && source.Root == nil && source.Parent.Peer != f.Parent.Peer {
			return m
		}
	}
	t.Fatal("no tab has a standby and a parent below the root, expected one")
	return nil
}

// measureLag returns the longest time for which the child lacks a version that the root has, in the next versionCount versions.
func (m *standbyMesh) measureLag(versionCount int) (longest time.Duration) {
	const step = 10 * time.Millisecond
	root, lag := getFeed(m.ListRoots(m.id)[0], m.id), time.Duration(0)
	for end := m.Now + time.Duration(versionCount)*m.descriptor.Contract.Period; m.Now < end; m.Run(step) {
		if lag += step; m.child.Values[m.id].Record.Version >= root.Record.Version {
			lag = 0
		}
		longest = max(longest, lag)
	}
	return longest
}

// maxStandbyLag is three hops. A repair takes over a second.
const maxStandbyLag = 3*coretest.Latency + 50*time.Millisecond

func withholdRecords(tab *coretest.Tab) {
	tab.Peer.SetFaults(driver.Faults{RewriteRecord: func(core.FeedID, []byte) []byte { return nil }})
}

func TestStandbyHidesTheFailureOfAParent(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(m *standbyMesh){
		"crash":    func(m *standbyMesh) { m.parent.IsStopped = true },
		"close":    func(m *standbyMesh) { m.parent.Call(m.parent.Peer.Close); m.parent.IsStopped = true },
		"withhold": func(m *standbyMesh) { withholdRecords(m.parent) },
		"cut": func(m *standbyMesh) {
			m.IsCut = func(from, to *coretest.Tab) bool { return from == m.parent && to == m.child }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newStandbyMesh(t)
			fail(m)
			if lag := m.measureLag(4); lag > maxStandbyLag {
				t.Errorf("the child was %v behind the root, expected at most %v", lag, maxStandbyLag)
			}
			if parent := getFeed(m.child, m.id).Parent; name != "withhold" && parent.Peer == m.parent.Peer.ID() {
				t.Error("the child keeps its failed parent after 4 versions, expected another")
			}
		})
	}
}

func TestStandbySendsDeltasThatItsParentWithholds(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 40)
	n.ContentBytes, n.HasSimilarVersions = similarContentBytes/3, true
	m := startStandbyMesh(t, n)
	withholdRecords(m.parent)
	if lag := m.measureLag(4); lag > maxStandbyLag || !getFeed(m.child, m.id).Record.HasDelta() {
		t.Errorf("the child was %v behind the root, expected deltas within %v", lag, maxStandbyLag)
	}
}

func TestFailedStandbyIsReplacedAndDelaysNothing(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(m *standbyMesh){
		"crash":    func(m *standbyMesh) { m.standby.IsStopped = true },
		"withhold": func(m *standbyMesh) { withholdRecords(m.standby) },
		"corrupt": func(m *standbyMesh) {
			m.standby.Peer.SetFaults(driver.Faults{RewriteRecord: func(_ core.FeedID, encoded []byte) []byte {
				corrupted := slices.Clone(encoded)
				corrupted[len(corrupted)-1] ^= 1
				return corrupted
			}})
		},
		"unsubscribe": func(m *standbyMesh) { m.standby.Call(func(now core.Time) { m.standby.Peer.Unsubscribe(now, m.id) }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newStandbyMesh(t)
			usualLag := m.measureLag(3)
			fail(m)
			if lag := m.measureLag(6); lag > max(usualLag+2*coretest.Latency, maxStandbyLag) {
				t.Errorf("the child was %v behind the root, and %v before the failure; expected at most two hops more", lag, usualLag)
			}
			isCarried := name == "unsubscribe" && getFeed(m.standby, m.id) != nil && getFeed(m.standby, m.id).IsCarried()
			if l := getFeed(m.child, m.id).Standby; l != nil && l.Peer == m.standby.Peer.ID() && !isCarried {
				t.Error("the child keeps its failed standby after 6 versions, expected another or none")
			}
		})
	}
}

func TestChildOfAPausedStandbyAndParentRecovers(t *testing.T) {
	t.Parallel()
	m := newStandbyMesh(t)
	m.PauseTabs(8*time.Second, m.parent, m.standby)
	m.RequireLive([]*coretest.Tab{m.child}, m.descriptor)
	m.Run(10 * time.Second)
	m.RequireLive(m.Tabs, m.descriptor)
}

func TestFalseFeedListCostsOneRequest(t *testing.T) {
	t.Parallel()
	m := newStandbyMesh(t)
	index := slices.IndexFunc(m.child.Peer.Network.Links.All, func(l *network.Link) bool {
		return l.IsUsable() && l.Via == nil && l != getFeed(m.child, m.id).Backup && l.Peer != m.parent.Peer.ID() && l.Peer != m.standby.Peer.ID()
	})
	liar := m.FindTab(m.child.Peer.Network.Links.All[index].Peer)
	// A receive-only tab refuses each request.
	liar.Peer.Env.Options.IsReceiveOnly = true
	var w wire.Writer
	w.PutFlags()
	(&tree.Listing{Prefix: tree.GetPrefix(m.id), Branch: 7, OffersSlot: true, OffersStandby: true}).Encode(&w)
	requestCount := 0
	m.OnPacket = func(from, to *coretest.Tab, packet []byte) {
		if from == m.child && to == liar && wire.MessageType(packet[0]) == wire.MsgStandby {
			requestCount++
		}
	}
	m.child.RunAction(func(p *core.Internals) {
		// The review follows at once, because the liar's next true list would replace this one.
		p.DispatchMessage(p.Network.Links.All[index], wire.MsgFeedList, w.Bytes)
		p.Delivery.ReviewStandbys()
	})
	m.Run(10 * time.Second)
	if l := getFeed(m.child, m.id).Standby; requestCount != 1 || l == nil || l.Peer == liar.Peer.ID() {
		t.Errorf("the child sent %d requests to the false standby and has a standby: %t, expected 1 request and another standby", requestCount, l != nil)
	}
}

func TestStandbyCannotChangeTheNoticeOfAKnownVersion(t *testing.T) {
	t.Parallel()
	m := newStandbyMesh(t)
	m.Run(m.descriptor.Contract.Period*3/2 - m.Now%m.descriptor.Contract.Period)
	f, source := getFeed(m.child, m.id), getFeed(m.standby, m.id)
	// A later announcement with a valid signature would otherwise bring its notice along.
	later := m.ForgeCurrentRecord(m.standby, m.descriptor, func(*record.Record) {})
	dueAt, forged := f.Notice.DueAt, source.Notice
	forged.DueAt += time.Minute
	var w wire.Writer
	m.standby.Peer.Delivery.PutUpdateHead(&w, source, &forged, m.standby.Peer.Env.Now)
	coretest.FloodTab(m.standby, m.child, 1, func(int) network.Message { return network.Message{Kind: wire.MsgUpdate, Head: w.Bytes, Record: later} })
	if f.Notice.DueAt != dueAt {
		t.Errorf("the standby has moved the due time by %v, expected no change", f.Notice.DueAt-dueAt)
	}
}

func TestPhonesListNoFeedsAndAreNoStandbys(t *testing.T) {
	t.Parallel()
	m := newStandbyMesh(t)
	phone := m.AddTab(driver.Options{IsMobile: true})
	phone.Subscribe(m.descriptor, driver.SubscribeOptions{})
	m.Run(30 * time.Second)
	l := phone.Peer.Network.Links.All[0]
	var w wire.Writer
	w.PutUint64(uint64(m.id))
	w.PutFlags(false, false)
	coretest.FloodTab(m.FindTab(l.Peer), phone, 1, func(int) network.Message { return network.Message{Kind: wire.MsgStandby, Head: w.Bytes} })
	m.Run(6 * time.Second)
	m.RequireLive([]*coretest.Tab{phone}, m.descriptor)
	if sent := phone.Peer.Env.Stats.SentPacketsByMessage; sent[wire.MsgFeedList] != 0 || sent[wire.MsgUpdate] != 0 {
		t.Errorf("the phone has sent %d feed lists and %d updates, expected none", sent[wire.MsgFeedList], sent[wire.MsgUpdate])
	}
}

// A sampled oracle's lease ends about 1.9 s after its next request is due, so the root's children must not wait for a ping first.
// The modified tab is the root with about a quarter of the seeds. It does not watch, so it spends none of the feed's requests.
func TestWatchersStayLiveUnderARootThatRepeatsAnOldRecord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		t.Run(strconv.Itoa(int(seed)), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewSeededNetwork(t, seed, 3)
			n.ExtraDelay = 12*time.Millisecond - coretest.Latency
			descriptor := n.ServeOracle(0)
			id := n.SubscribeAll(descriptor)
			n.Run(6*time.Second + time.Duration(seed)*37*time.Millisecond)
			honest, first := slices.Clone(n.Tabs), getFeed(n.Tabs[0], id).Record
			n.AddTab(driver.Options{}).Peer.SetFaults(driver.Faults{RewriteRecord: func(_ core.FeedID, encoded []byte) []byte {
				if original, _ := record.Decode(encoded); !original.HasContent {
					return first.Announcement
				}
				return first.Encoded
			}})
			for step := range 2500 {
				if step == 1000 {
					n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
				}
				n.Run(10 * time.Millisecond)
				for _, tab := range honest {
					if status := tab.Values[id].Status; status != driver.StatusLive {
						t.Fatalf("tab %d has status %v at %v, expected live", tab.Index, status, n.Now)
					}
				}
			}
		})
	}
}

func TestChildThatAcknowledgesNothingRecoversTheLossOfBothCopies(t *testing.T) {
	t.Parallel()
	n, descriptor, watchers := newLeafNetwork(t, 100, 300)
	for _, name := range []string{"btc", "sol"} {
		for _, index := range n.Random.Perm(len(watchers)) {
			watchers[index].Subscribe(coretest.NewDescriptor(name), driver.SubscribeOptions{})
		}
	}
	n.Loss = 0
	id, period := descriptor.ComputeID("test"), descriptor.Contract.Period
	n.Run(30*period - n.Now%period - period/4)
	covered := slices.DeleteFunc(slices.Clone(watchers), func(tab *coretest.Tab) bool {
		parent := n.FindTab(getFeed(tab, id).Parent.Peer)
		child := getFeed(parent, id).Node.FindChild(parent.Peer.Network.Links.GetByPeer(tab.Peer.ID()))
		// After 20 s the parent asks for an acknowledgement again.
		return child == nil || !child.HasStandby || parent.Peer.Env.Now-child.Link.GetAckTime() > 18*time.Second
	})
	if len(covered) < 5 {
		t.Fatalf("%d watchers have told their parent of a timely standby, expected at least 5", len(covered))
	}
	n.IsCut = func(_, to *coretest.Tab) bool { return slices.Contains(covered, to) }
	n.Run(period/4 + 450*time.Millisecond)
	n.IsCut = nil
	n.Run(600 * time.Millisecond)
	for _, tab := range covered {
		if version := tab.Values[id].Record.Version; version != n.GetVersion(descriptor) {
			t.Errorf("tab %d shows version %d 1,050 ms after a publication, expected %d", tab.Index, version, n.GetVersion(descriptor))
		}
	}
}
