package mockprovider

import (
	"maps"
	"net/http"
	"sync"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockstream"
)

// retainedVersionCount is the number of recent versions per feed whose requests Stats lists.
const retainedVersionCount = 256

// Stats is the body of GET /stats.
type Stats struct {
	// RequestCount counts every request for a feed when it arrives, invalid ones too.
	RequestCount uint64 `json:"requests"`
	// Statuses counts the requests that have ended, by RequestRecord.Status.
	Statuses map[int]uint64 `json:"statuses"`
	// Feeds has the feeds that were requested, by name.
	Feeds map[int]FeedStats `json:"feeds"`
	// Streams describes the WebSockets and the event streams.
	Streams mockstream.Stats `json:"streams"`
}

// FeedStats counts the requests for one feed.
type FeedStats struct {
	RequestCount uint64 `json:"requests"`
	// Version is the current version, and FirstVersion the lowest that was requested.
	Version      uint64 `json:"version"`
	FirstVersion uint64 `json:"first_version"`
	// LastTab is the tab query parameter of the request that arrived last.
	LastTab string `json:"last_tab"`
	// Versions counts the requests answered with each recent version.
	Versions map[uint64]uint64 `json:"versions"`
}

// counters is safe for concurrent use.
type counters struct {
	mutex sync.Mutex
	stats Stats
}

func newCounters() *counters {
	return &counters{stats: Stats{Statuses: map[int]uint64{}, Feeds: map[int]FeedStats{}}}
}

// countArrival returns the number of requests so far.
func (c *counters) countArrival() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stats.RequestCount++
	return c.stats.RequestCount
}

func (c *counters) countStatus(status int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stats.Statuses[status]++
}

func (c *counters) countRequest(feed int, tab string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stats := c.stats.Feeds[feed]
	if stats.Versions == nil {
		stats.Versions = map[uint64]uint64{}
	}
	stats.RequestCount++
	stats.LastTab = tab
	c.stats.Feeds[feed] = stats
}

func (c *counters) countVersion(record RequestRecord) {
	if record.Version == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stats := c.stats.Feeds[record.Feed]
	if stats.FirstVersion == 0 || record.Version < stats.FirstVersion {
		stats.FirstVersion = record.Version
	}
	if stats.Versions[record.Version]++; len(stats.Versions) > retainedVersionCount {
		maps.DeleteFunc(stats.Versions, func(version, _ uint64) bool { return version+retainedVersionCount <= record.Version })
	}
	c.stats.Feeds[record.Feed] = stats
}

// GetStats returns a snapshot of the counters.
func (s *Server) GetStats() Stats {
	s.counters.mutex.Lock()
	defer s.counters.mutex.Unlock()
	stats := s.counters.stats
	stats.Streams = s.streams.GetStats()
	stats.Statuses, stats.Feeds = maps.Clone(stats.Statuses), maps.Clone(stats.Feeds)
	for index, feed := range stats.Feeds {
		feed.Version, feed.Versions = s.model.GetVersion(index, s.getTime()), maps.Clone(feed.Versions)
		stats.Feeds[index] = feed
	}
	return stats
}

func (s *Server) serveStats(writer http.ResponseWriter, _ *http.Request) {
	writeJSON(writer, "application/json", s.GetStats())
}
