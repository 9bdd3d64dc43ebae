// Package gossipsub runs the unmodified go-libp2p-pubsub on a scenario's
// subscriptions, payloads and publish times, over the simulator's link model, in
// virtual time. Tabs never leave or change feeds. bench/README.md gives the method.
package gossipsub

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing/synctest"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

const (
	// The meshes form from meshLeadTime before the measurement, and carry messages from publishLeadTime before it.
	meshLeadTime    = 25 * time.Second
	publishLeadTime = 10 * time.Second
	// idealPublisherLinkCount is the number of watchers to which an ideal publisher sends: the default mesh degree.
	idealPublisherLinkCount = 6
)

// Options configures a run.
type Options struct {
	Tuning Tuning
	// IsPublisherWatcher makes one watcher publish each feed over its own uplink, as
	// a fetchmesh fetcher does. Otherwise an extra node publishes at no cost to any tab, which is
	// the default because it is gossipsub's best case. Turn it on to compare equal uplinks; see journal/gossipsub.md.
	IsPublisherWatcher bool
}

type world struct {
	options  Options
	workload *workload.Workload
	provider *mockprovider.Model
	path     linkmodel.Path
	// epoch is time zero of the workload on the virtual clock.
	epoch time.Time
	// nodes has the tabs, then the ideal publishers.
	nodes, tabs []*node
	// publishers is indexed by feed, and nil for a feed with no watcher.
	publishers []*node
	allStarted chan struct{}

	mutex     sync.Mutex
	random    *rand.PCG
	observer  *check.Observer
	shard     *check.Shard
	isStopped bool
}

// Run returns the report of gossipsub on source. It must be called inside a synctest bubble.
// Runs differ slightly, because gossipsub draws from an unseeded generator.
func Run(source *scenario.Scenario, options Options) (*check.Report, error) {
	if len(source.Events) > 0 {
		return nil, fmt.Errorf("scenario %s has %d events, expected none", source.Name, len(source.Events))
	}
	if source.Warmup < meshLeadTime {
		return nil, fmt.Errorf("warmup is %v, expected at least %v", source.Warmup, meshLeadTime)
	}
	w, err := newWorld(workload.New(source), options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer func() {
		cancel()
		w.stop()
	}()
	if err := w.start(ctx); err != nil {
		return nil, err
	}
	return w.measure(ctx)
}

func newWorld(source *workload.Workload, options Options) (*world, error) {
	w := &world{
		options: options, workload: source, provider: mockprovider.NewModel(source, mockprovider.Options{}),
		path: linkmodel.NewNetwork(source).GetPath(0, 0, 0), epoch: time.Now().Add(meshLeadTime - source.MeasureStart),
		publishers: make([]*node, len(source.Feeds)), allStarted: make(chan struct{}), random: rand.NewPCG(source.Scenario.Seed, 0),
	}
	var feeds []check.FeedInfo
	for _, feed := range source.Feeds {
		feeds = append(feeds, check.FeedInfo{Group: feed.Group.Name, Rank: feed.Rank})
	}
	w.observer = check.NewObserver(check.Options{Feeds: feeds})
	w.shard = w.observer.NewShard()

	watchersByFeed := make([][]int, len(source.Feeds))
	for slot := range source.Slots {
		class := source.DrawTab(slot, 0).Class
		tab, err := w.addNode(source.DrawTabFeeds(slot, 0), class.UploadKbps)
		if err != nil {
			return nil, err
		}
		w.tabs = append(w.tabs, tab)
		w.shard.Observe(&tab.tab, &check.Event{Time: w.getTime(), Kind: check.KindOpen, Tab: slot, Class: class.Name})
		for _, feed := range tab.feeds {
			watchersByFeed[feed] = append(watchersByFeed[feed], slot)
			w.shard.Observe(&tab.tab, &check.Event{Time: w.getTime(), Kind: check.KindSubscribe, Tab: slot, Feed: feed})
		}
	}
	random := source.NewRandom("gossipsub discovery", 0, 0)
	for _, link := range planTopology(len(w.tabs), watchersByFeed, options.Tuning.Params.D, random).links {
		w.connect(w.tabs[link[0]], w.tabs[link[1]])
	}
	for feed, watchers := range watchersByFeed {
		random.Shuffle(len(watchers), func(i, j int) { watchers[i], watchers[j] = watchers[j], watchers[i] })
		if err := w.addPublisher(feed, watchers); err != nil {
			return nil, err
		}
	}
	return w, nil
}

func (w *world) addNode(feeds []int, uploadKbps float64) (*node, error) {
	key, _, err := crypto.GenerateKeyPair(crypto.Ed25519, 0)
	if err != nil {
		return nil, err
	}
	id, err := peer.IDFromPrivateKey(key)
	n := &node{
		index: len(w.nodes), feeds: feeds, topics: map[int]*pubsub.Topic{}, uplink: linkmodel.NewUplink(w.getTime(), uploadKbps),
		host: &memoryHost{
			id: id, key: key, bus: eventbus.NewBus(), allStarted: w.allStarted,
			connections: map[peer.ID]*connection{}, handlers: map[protocol.ID]network.StreamHandler{},
		},
	}
	w.nodes = append(w.nodes, n)
	return n, err
}

// addPublisher chooses or adds the publisher of feed. watchers is in random order.
func (w *world) addPublisher(feed int, watchers []int) error {
	if len(watchers) == 0 {
		return nil
	}
	if w.options.IsPublisherWatcher {
		w.publishers[feed] = w.tabs[watchers[0]]
		return nil
	}
	publisher, err := w.addNode([]int{feed}, 1) // Its channels bypass the uplink.
	if err != nil {
		return err
	}
	publisher.isIdealPublisher, w.publishers[feed] = true, publisher
	for _, watcher := range watchers[:min(len(watchers), idealPublisherLinkCount)] {
		w.connect(publisher, w.tabs[watcher])
	}
	return nil
}

func (w *world) connect(dialer, listener *node) {
	forward, backward := newChannel(w, dialer, listener), newChannel(w, listener, dialer)
	forward.reverse, backward.reverse = backward, forward
	dialer.host.connections[listener.host.id] = &connection{outgoing: forward, direction: network.DirOutbound}
	listener.host.connections[dialer.host.id] = &connection{outgoing: backward, direction: network.DirInbound}
	if !forward.isFree() {
		dialer.uplink.AddLinks(w.getTime(), 1)
		listener.uplink.AddLinks(w.getTime(), 1)
	}
}

func (w *world) getTime() time.Duration { return time.Since(w.epoch) }

func (w *world) sleepUntil(at time.Duration) { time.Sleep(at - w.getTime()) }

// schedule calls action at the given time with w.mutex held, unless the run has stopped.
func (w *world) schedule(at time.Duration, action func()) {
	time.AfterFunc(at-w.getTime(), func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if !w.isStopped {
			action()
		}
	})
}

// start spreads the nodes' starts over one heartbeat interval, so that their heartbeats are not aligned.
func (w *world) start(ctx context.Context) error {
	defer close(w.allStarted)
	for _, index := range w.workload.NewRandom("gossipsub start", 0, 0).Perm(len(w.nodes)) {
		if err := w.startNode(ctx, w.nodes[index]); err != nil {
			return fmt.Errorf("start node %d: %w", index, err)
		}
		time.Sleep(w.options.Tuning.Params.HeartbeatInterval / time.Duration(len(w.nodes)))
	}
	return nil
}

func (w *world) measure(ctx context.Context) (*check.Report, error) {
	start, end := w.workload.MeasureStart, w.workload.MeasureEnd
	cursor := w.provider.NewPublishCursor(start - publishLeadTime)
	cursor.ListUntil(start - publishLeadTime)
	for from := start - publishLeadTime; from < end; from += time.Second {
		until := min(from+time.Second, end)
		for _, event := range cursor.ListUntil(until) {
			w.sleepUntil(event.Time)
			if err := w.publish(ctx, event); err != nil {
				return nil, fmt.Errorf("publish version %d of feed %d: %w", event.Version, event.Feed, err)
			}
		}
		w.sleepUntil(until)
		w.collectTraffic(from, until)
	}
	synctest.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopped = true
	for _, tab := range w.tabs {
		w.shard.CloseTab(&tab.tab, end)
	}
	w.observer.ObserveGlobal(&check.Event{Time: end, Kind: check.KindMeasureEnd})
	return w.observer.Finish(), nil
}

// collectTraffic reports the interval that ends now, and starts the measurement when it is due.
func (w *world) collectTraffic(from, now time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, tab := range w.tabs {
		traffic := check.Traffic{DisplayedBytes: tab.displayedBytes, MaxLinkCount: tab.uplink.AddLinks(now, 0)}
		traffic.UploadedBytes, traffic.LinkTime = tab.uplink.Collect(now)
		tab.displayedBytes = 0
		w.shard.AddTraffic(&tab.tab, from, traffic)
	}
	if now == w.workload.MeasureStart {
		w.observer.ObserveGlobal(&check.Event{Time: now, Kind: check.KindMeasureStart})
	}
}

// stop unblocks every reader, because a synctest bubble ends only with its last goroutine.
func (w *world) stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopped = true
	for _, n := range w.nodes {
		for _, c := range n.host.connections {
			c.outgoing.readable.Broadcast()
		}
	}
}
