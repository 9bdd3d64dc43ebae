package streammodel_test

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// maxMessagesPerSecond is the limit of Binance for the messages of a client.
const maxMessagesPerSecond = 5

// model is the provider of a sequence, in the virtual time of a network. It exchanges text with the real parser.
type model struct {
	*sequence
	*coretest.Network
	startedAt core.Time
	feed      *provider.Feed
	sockets   []*socket
	delisted  string
	// allowsOneConnection makes the provider close any further one.
	allowsOneConnection bool
	// paidCount counts connections, subscriptions and the versions that were sent.
	paidCount int
}

type socket struct {
	*provider.Connection
	tab                          *coretest.Tab
	id                           driver.RequestID
	symbols                      map[string]bool
	isClosed, dropsNextHeartbeat bool
	// sentTimes are those of the client's messages in the last second.
	sentTimes []core.Time
	unread    [][]byte
}

func toDuration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func (m *model) getTimeMs() int64 { return (m.Now - m.startedAt).Milliseconds() }

func (m *model) toUTC(atMs int64) int64 { return coretest.Epoch + m.startedAt.Milliseconds() + atMs }

// start schedules the publications and the faults.
func (m *model) start() {
	m.startedAt = m.Now
	for _, feed := range m.Feeds {
		for index, v := range feed.Versions {
			if v.SentAtMs > 0 {
				m.After(toDuration(v.SentAtMs), func() { m.publish(&feed, index) })
			}
		}
	}
	for _, e := range m.Events {
		m.After(toDuration(e.AtMs), func() { m.applyEvent(e) })
	}
}

func (m *model) publish(feed *modelFeed, index int) {
	for _, s := range m.sockets {
		if s.symbols[feed.Symbol] {
			m.sendVersion(s, feed, index)
		}
	}
}

func (m *model) applyEvent(e event) {
	if e.Kind == "delist" {
		m.delisted = e.Symbol
	}
	for _, s := range slices.Clone(m.sockets) {
		switch e.Kind {
		case "close":
			m.closeSocket(s)
		case "loseHeartbeat":
			s.dropsNextHeartbeat = true
		case "endWithError", "endSilently":
			if s.symbols[e.Symbol] && e.Kind == "endWithError" {
				m.send(s, object{"error": "subscription to " + e.Symbol + " has ended"})
			}
			delete(s.symbols, e.Symbol)
		}
	}
}

func (m *model) sendVersion(s *socket, feed *modelFeed, index int) {
	stampedAt, next := m.toUTC(feed.Versions[index].StampedAtMs), feed.Versions[min(index+1, len(feed.Versions)-1)]
	m.paidCount++
	number := 1000 + index
	if m.versionNumbers != nil {
		number = m.versionNumbers[index]
	}
	m.send(s, object{"symbol": feed.Symbol, "sequence": index + 1, "version": number, "publishedAt": stampedAt, "asOf": stampedAt, "nextAt": m.toUTC(next.StampedAtMs)})
}

func (m *model) sendHeartbeat(s *socket) {
	if !s.dropsNextHeartbeat {
		m.send(s, object{"type": "heartbeat", "time": m.toUTC(m.getTimeMs())})
	}
	s.dropsNextHeartbeat = false
}

func (m *model) subscribe(s *socket, symbols []string) {
	m.T.Logf("%d ms: tab %d subscribes to %v on connection %d", m.getTimeMs(), s.tab.Index, symbols, s.id)
	if slices.Contains(symbols, m.delisted) {
		if m.Refusal == "closed" {
			m.closeSocket(s)
		} else {
			m.send(s, object{"error": cmp.Or(map[string]string{"named": m.delisted}[m.Refusal], "a symbol") + " is not listed"})
		}
		return
	}
	for _, feed := range m.Feeds {
		if !slices.Contains(symbols, feed.Symbol) {
			continue
		}
		s.symbols[feed.Symbol] = true
		current := len(feed.Versions) - 1
		for feed.Versions[current].SentAtMs > m.getTimeMs() {
			current--
		}
		m.replayVersions(s, &feed, max(current-m.ReplayCount, 0), current)
	}
}

func (m *model) replayVersions(s *socket, feed *modelFeed, first, last int) {
	for index := first; index <= last && s.symbols[feed.Symbol]; index++ {
		if m.sendVersion(s, feed, index); m.replayGapsMs != nil && m.replayGapsMs[index%len(m.replayGapsMs)] > 0 {
			m.After(toDuration(m.replayGapsMs[index%len(m.replayGapsMs)]), func() { m.replayVersions(s, feed, index+1, last) })
			return
		}
	}
}

func (m *model) removeSocket(s *socket) {
	m.sockets = slices.DeleteFunc(m.sockets, func(other *socket) bool { return other == s })
}

func (m *model) closeSocket(s *socket) {
	m.removeSocket(s)
	s.tab.CallAfter(coretest.Latency, s.fail)
}

func (s *socket) fail(now core.Time) {
	if !s.isClosed {
		s.isClosed = true
		s.tab.Peer.HandleStreamClosed(now, s.id, driver.FetchResult{Outcome: driver.OutcomeFailed})
	}
}

func (m *model) send(s *socket, message object) {
	text, _ := json.Marshal(message)
	m.After(coretest.Latency, func() {
		s.unread = append(s.unread, text)
		m.readMessages(s)
	})
}

// readMessages passes on the messages that have arrived, unless the tab is paused.
func (m *model) readMessages(s *socket) {
	for ; len(s.unread) > 0 && !s.tab.IsStopped; s.unread = s.unread[1:] {
		s.tab.Call(func(now core.Time) {
			if parsed := s.ParseMessage(m.Now, s.unread[0]); parsed.Err != nil {
				m.removeSocket(s)
				s.fail(now)
			} else if !s.isClosed && !parsed.IsEmpty() {
				s.tab.Peer.HandleStreamMessage(now, s.id, parsed.StreamMessage)
			}
		})
	}
}

// receiveOutgoing delivers the messages that the client of s has queued.
func (m *model) receiveOutgoing(s *socket) {
	for _, text := range s.TakeOutgoing() {
		var message struct {
			Subscribe, Unsubscribe []string
			Ping                   bool
		}
		if err := json.Unmarshal(text, &message); err != nil {
			m.T.Fatal(err)
		}
		s.sentTimes = append(slices.DeleteFunc(s.sentTimes, func(sentAt core.Time) bool { return m.Now-sentAt >= time.Second }), m.Now)
		if len(s.sentTimes) > maxMessagesPerSecond {
			m.T.Fatalf("tab %d has sent %d messages in a second, expected at most %d", s.tab.Index, len(s.sentTimes), maxMessagesPerSecond)
		}
		m.After(coretest.Latency, func() {
			for _, symbol := range message.Unsubscribe {
				delete(s.symbols, symbol)
			}
			switch {
			case !slices.Contains(m.sockets, s):
			case message.Ping:
				m.sendHeartbeat(s)
			case message.Subscribe != nil:
				m.subscribe(s, message.Subscribe)
			}
		})
	}
}

// runHeartbeats sends a ping or a periodic heartbeat every second.
func (m *model) runHeartbeats(s *socket) {
	m.After(time.Second, func() {
		if !slices.Contains(m.sockets, s) {
			return
		}
		if m.Heartbeat == "ping" && !s.tab.IsStopped {
			s.Ping(m.Now)
			m.receiveOutgoing(s)
		} else if m.Heartbeat == "time" || m.Heartbeat == "interval" {
			m.sendHeartbeat(s)
		}
		m.runHeartbeats(s)
	})
}

// streamHost implements driver.StreamHost.
type streamHost struct {
	*model
	tab     *coretest.Tab
	streams map[driver.RequestID]*socket
}

func (h *streamHost) OpenStream(request driver.FetchRequest) {
	s := &socket{Connection: h.feed.NewConnection(h.Now, request.Items), tab: h.tab, id: request.ID, symbols: map[string]bool{}}
	h.streams[s.id], h.sockets, h.paidCount = s, append(h.sockets, s), h.paidCount+1
	if h.allowsOneConnection && len(h.sockets) > 1 {
		h.closeSocket(s)
	}
	h.tab.CallAfter(2*coretest.Latency, func(now core.Time) {
		if s.isClosed {
			return
		}
		s.Open(h.Now)
		h.tab.Peer.HandleStreamMessage(now, s.id, driver.StreamMessage{})
		if _, symbols, hasSymbols := strings.Cut(s.BuildRequest().URL, "symbols="); hasSymbols {
			h.subscribe(s, strings.Split(symbols, ","))
		}
		h.receiveOutgoing(s)
		h.runHeartbeats(s)
	})
}

func (h *streamHost) ExtendStream(id driver.RequestID, items []driver.FetchItem) {
	h.paidCount++
	h.streams[id].Extend(items)
	h.receiveOutgoing(h.streams[id])
}

func (h *streamHost) ReduceStream(id driver.RequestID, feeds []wire.FeedID) bool {
	defer h.receiveOutgoing(h.streams[id])
	return h.streams[id].Reduce(feeds)
}

func (h *streamHost) CloseStream(id driver.RequestID) {
	if s := h.streams[id]; s != nil {
		s.isClosed = true
		h.removeSocket(s)
	}
}
