package coretest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	streamTick              = 50 * time.Millisecond
	streamHeartbeatInterval = 2 * time.Second
)

// StreamSource declares the feeds of a StreamNetwork, whose names start with "coin".
type StreamSource struct {
	Period time.Duration
	Stream record.Stream
	// IsUnsigned replaces the signed confirmations with heartbeats that have no time.
	IsUnsigned bool
}

// Connection is a stream as the provider sees it.
type Connection struct {
	Tab *Tab
	// IsSilent stops its messages, and Lag delays them, while it stays open.
	IsSilent bool
	Lag      time.Duration

	id          driver.RequestID
	items       []driver.FetchItem
	versions    map[string]uint64
	heartbeatAt core.Time
}

// StreamNetwork is a Network whose provider pushes versions. It fails the test if a tab shows an outdated version as live.
type StreamNetwork struct {
	*Network
	Source StreamSource
	// Connections are the open ones.
	Connections []*Connection
	// Refuse returns the failure with which the provider answers a tab's handshake, or nil.
	Refuse func(*Tab) *driver.FetchResult
	// PaidCount counts connections, extensions and the versions that they were sent. MaxVersionCost is the most for one version.
	PaidCount, OpenedCount, MaxVersionCost int
	// OverlapTime is how long several connections were open.
	OverlapTime  time.Duration
	versionCosts map[streamedVersion]int
	watched      []*core.Descriptor
}

type streamedVersion struct {
	name    string
	version uint64
}

// NewStreamNetwork returns a settled mesh of tabCount tabs.
func NewStreamNetwork(t testing.TB, seed uint64, tabCount int, source StreamSource) *StreamNetwork {
	n := &StreamNetwork{Network: NewSeededNetwork(t, seed, 0), Source: source, versionCosts: map[streamedVersion]int{}}
	for range tabCount {
		n.AddStreamTab(driver.Options{})
		n.Run(max(3*time.Second/time.Duration(len(n.Tabs)), 50*time.Millisecond))
	}
	n.Run(15 * time.Second)
	n.runProvider()
	return n
}

// AddStreamTab is AddTab for a tab that can open streams.
func (n *StreamNetwork) AddStreamTab(options driver.Options) *Tab {
	host := &streamHost{network: n}
	options.Streams = host
	host.tab = n.AddTab(options)
	return host.tab
}

// RestartStreamTabs closes the tabs of disks, and starts a new one for each.
func (n *StreamNetwork) RestartStreamTabs(disks []*Disk) {
	for _, disk := range disks {
		if disk.Tab != nil {
			disk.closeTab()
		}
	}
	for _, disk := range disks {
		host := &streamHost{network: n}
		disk.Start(n.Network, driver.Options{Streams: host})
		host.tab = disk.Tab
		n.Run(200 * time.Millisecond)
	}
}

// Describe returns the feed called name, or nil if the source does not allow it.
func (n *StreamNetwork) Describe(name string) *core.Descriptor {
	if !strings.HasPrefix(name, "coin") {
		return nil
	}
	descriptor := NewDescriptor(name)
	descriptor.Contract.Period, descriptor.Batch = n.Source.Period, record.Batch{Limit: 100, Stream: n.Source.Stream}
	if n.Source.IsUnsigned {
		descriptor.PublicKey = nil
	}
	return descriptor
}

// Watch subscribes tabs to the feeds called names.
func (n *StreamNetwork) Watch(tabs []*Tab, names ...string) {
	for _, name := range names {
		descriptor := n.Describe(name)
		if !slices.ContainsFunc(n.watched, func(other *core.Descriptor) bool { return other.Name == name }) {
			n.watched = append(n.watched, descriptor)
		}
		for _, tab := range tabs {
			tab.Subscribe(descriptor, driver.SubscribeOptions{ResolveItem: n.Describe})
		}
	}
}

// CloseConnection ends c from the provider's side.
func (n *StreamNetwork) CloseConnection(c *Connection) {
	n.Connections = slices.DeleteFunc(n.Connections, func(other *Connection) bool { return other == c })
	c.Tab.CallAfter(Latency, func(now core.Time) {
		c.Tab.Peer.HandleStreamClosed(now, c.id, driver.FetchResult{Outcome: driver.OutcomeFailed})
	})
}

func (n *StreamNetwork) runProvider() {
	for _, c := range slices.Clone(n.Connections) {
		if c.Tab.IsStopped {
			n.CloseConnection(c)
		} else if !c.IsSilent {
			n.sendDueMessage(c)
		}
	}
	if len(n.Connections) > 1 {
		n.OverlapTime += streamTick
	}
	for _, descriptor := range n.watched {
		id := descriptor.ComputeID("test")
		for _, tab := range n.Tabs {
			value := tab.Values[id]
			if !tab.IsStopped && tab.Descriptors[id] != nil && value.Record != nil && value.Status == driver.StatusLive &&
				n.Now > time.Duration(value.Record.Version)*n.Source.Period+driver.FreshnessBound {
				n.T.Fatalf("tab %d shows version %d of %s as live at %v, when the provider has %d", tab.Index, value.Record.Version, descriptor.Name, n.Now, n.GetVersion(descriptor))
			}
		}
	}
	n.After(streamTick, n.runProvider)
}

func (n *StreamNetwork) sendDueMessage(c *Connection) {
	isHeartbeatDue := n.Now >= c.heartbeatAt
	if isHeartbeatDue {
		c.heartbeatAt = n.Now + streamHeartbeatInterval
	}
	message := driver.StreamMessage{IsHeartbeat: isHeartbeatDue && n.Source.IsUnsigned, Age: 2*Latency + c.Lag}
	for _, item := range c.items {
		descriptor := n.Describe(item.Parameter)
		key := streamedVersion{item.Parameter, n.GetVersion(descriptor)}
		isNew := c.versions[key.name] != key.version
		if !isNew && (!isHeartbeatDue || n.Source.IsUnsigned) {
			continue
		}
		result := n.BuildResponse(descriptor)
		if n.Source.IsUnsigned {
			result.Signature, result.AsOf = nil, 0
		}
		if isNew {
			c.versions[key.name] = key.version
			n.PaidCount++
			n.versionCosts[key]++
			n.MaxVersionCost = max(n.MaxVersionCost, n.versionCosts[key])
		} else {
			result.Outcome, result.Content = driver.OutcomeUnchanged, nil
		}
		message.Items = append(message.Items, driver.StreamItem{Feed: item.Feed, Result: result})
	}
	if message.IsHeartbeat || len(message.Items) > 0 {
		c.Tab.CallAfter(Latency+c.Lag, func(now core.Time) { c.Tab.Peer.HandleStreamMessage(now, c.id, message) })
	}
}

// streamHost implements driver.StreamHost.
type streamHost struct {
	network *StreamNetwork
	tab     *Tab
}

func (h *streamHost) OpenStream(request driver.FetchRequest) {
	n, tab := h.network, h.tab
	n.After(Latency, func() {
		n.PaidCount++
		n.OpenedCount++
		if n.Refuse != nil {
			if failure := n.Refuse(tab); failure != nil {
				tab.CallAfter(Latency, func(now core.Time) { tab.Peer.HandleStreamClosed(now, request.ID, *failure) })
				return
			}
		}
		n.Connections = append(n.Connections, &Connection{Tab: tab, id: request.ID, items: request.Items, versions: map[string]uint64{}})
		tab.CallAfter(Latency, func(now core.Time) { tab.Peer.HandleStreamMessage(now, request.ID, driver.StreamMessage{}) })
	})
}

// update calls change when a message of the tab reaches the provider, if the connection with id is open then.
func (h *streamHost) update(id driver.RequestID, change func(index int)) {
	h.network.After(Latency, func() {
		if index := slices.IndexFunc(h.network.Connections, func(c *Connection) bool { return c.Tab == h.tab && c.id == id }); index >= 0 {
			change(index)
		}
	})
}

func (h *streamHost) ExtendStream(id driver.RequestID, items []driver.FetchItem) {
	h.update(id, func(index int) {
		h.network.PaidCount++
		h.network.Connections[index].items = slices.Concat(h.network.Connections[index].items, items)
	})
}

// ReduceStream succeeds for an extensible source.
func (h *streamHost) ReduceStream(id driver.RequestID, feeds []wire.FeedID) bool {
	if h.network.Source.Stream != record.StreamExtensible {
		return false
	}
	h.update(id, func(index int) {
		c := h.network.Connections[index]
		c.items = slices.DeleteFunc(slices.Clone(c.items), func(item driver.FetchItem) bool {
			if slices.Contains(feeds, item.Feed) {
				delete(c.versions, item.Parameter)
			}
			return slices.Contains(feeds, item.Feed)
		})
	})
	return true
}

func (h *streamHost) CloseStream(id driver.RequestID) {
	h.update(id, func(index int) { h.network.Connections = slices.Delete(h.network.Connections, index, index+1) })
}
