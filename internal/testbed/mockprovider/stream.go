package mockprovider

import (
	"net/http"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// StatusOpened is the status recorded for a request that has opened a stream, or has added feeds to one. It returns no version.
const StatusOpened = http.StatusSwitchingProtocols

// Stream is the provider's side of one connection. It is not safe for concurrent use.
type Stream struct {
	model                 *Model
	feeds                 []streamedFeed
	openedAt, heartbeatAt time.Duration
	// endsAt is the start of the next outage.
	endsAt time.Duration
}

type streamedFeed struct {
	index int
	// sentVersion is zero before the first message. The next is due at dueAt, if the feed has a new version by then.
	sentVersion uint64
	dueAt       time.Duration
}

// OpenStream returns a connection without feeds that opens at now.
func (m *Model) OpenStream(now time.Duration) *Stream {
	return &Stream{model: m, openedAt: now, heartbeatAt: now + HeartbeatInterval, endsAt: m.findOutage(now)}
}

// Subscribe adds feeds, whose current versions are due at now. It ignores those that the stream has.
func (s *Stream) Subscribe(feeds []int, now time.Duration) {
	for _, index := range feeds {
		if !slices.ContainsFunc(s.feeds, func(feed streamedFeed) bool { return feed.index == index }) {
			s.feeds = append(s.feeds, streamedFeed{index: index, dueAt: now})
		}
	}
}

// Unsubscribe removes feeds.
func (s *Stream) Unsubscribe(feeds []int) {
	s.feeds = slices.DeleteFunc(s.feeds, func(feed streamedFeed) bool { return slices.Contains(feeds, feed.index) })
}

// CountFeeds returns the number of subscribed feeds.
func (s *Stream) CountFeeds() int { return len(s.feeds) }

// GetNextTime returns when TakeNext is due.
func (s *Stream) GetNextTime() time.Duration {
	at := min(s.heartbeatAt, s.endsAt)
	for _, feed := range s.feeds {
		at = min(at, feed.dueAt)
	}
	return at
}

// TakeNext returns the message of GetNextTime: versions as Items, a heartbeat, or status 503 when an outage ends the stream.
// The heartbeat of a provider that signs or reports its time has each feed's confirmation as Items. A reply without items that is no heartbeat is not sent.
func (s *Stream) TakeNext() Reply {
	now := s.GetNextTime()
	reply := Reply{SentAt: now, Status: http.StatusOK, readAt: now}
	if now == s.endsAt {
		return Reply{SentAt: now, Status: http.StatusServiceUnavailable}
	}
	for index := range s.feeds {
		feed := &s.feeds[index]
		if feed.dueAt != now {
			continue
		}
		if item := s.model.readFeed(Reply{SentAt: now, Status: http.StatusOK, readAt: now}, feed.index, false); item.Version != feed.sentVersion {
			reply.Items, feed.sentVersion = append(reply.Items, item), item.Version
		}
		feed.dueAt = min(s.model.FindPublishTime(feed.index, feed.sentVersion+1, now+lookahead), now+lookahead)
	}
	if reply.Items != nil || now != s.heartbeatAt {
		return reply
	}
	s.heartbeatAt += HeartbeatInterval
	reply.Status, reply.IsHeartbeat = http.StatusNotModified, true
	for _, feed := range s.feeds {
		if s.model.workload.ProviderKey != nil || s.model.workload.Scenario.Provider.ReportsTime {
			reply.Items = append(reply.Items, Reply{Feed: feed.index, SentAt: now, Status: http.StatusNotModified, Version: feed.sentVersion, readAt: now})
		}
	}
	return reply
}

// IsEmpty reports whether r, a result of Stream.TakeNext, is no message.
func (r *Reply) IsEmpty() bool { return r.Status == http.StatusOK && r.Items == nil }

// BuildStreamMessage is BuildResult for a message of a stream that has the feed first.
func (m *Model) BuildStreamMessage(reply Reply, first *workload.Feed) (message driver.StreamMessage) {
	for _, item := range reply.Items {
		message.Items = append(message.Items, driver.StreamItem{Feed: m.workload.Feeds[item.Feed].ID, Result: m.BuildResult(item)})
	}
	if message.IsHeartbeat = reply.IsHeartbeat && m.workload.ProviderKey == nil; message.IsHeartbeat {
		message.SentAt = m.convertToUnixMilliseconds(reply.SentAt - first.Group.TimestampLag)
	}
	return message
}
