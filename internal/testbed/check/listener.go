package check

import "time"

// LatencyListener receives each value of a Shard's latency_ms and first_live_value_ms. Times are whole microseconds.
type LatencyListener interface {
	AddPair(pair Pair)
	AddFirstLiveValue(tab, feed int, start, end time.Duration)
}

// Pair is one version on one tab that watches its feed.
type Pair struct {
	Tab, Feed int
	// End is when the tab displayed this version or a later one or, unless IsDisplayed, stopped waiting.
	PublishedAt, End time.Duration
	// IsAwaitingLive means that the subscription has had no live value yet.
	IsAwaitingLive bool
	// IsFetched means that some tab has received this version from the provider.
	IsFetched, IsDisplayed bool
	// DisplayedVersion and DisplayedPublishedAt are set if IsDisplayed.
	DisplayedVersion     uint64
	DisplayedPublishedAt time.Duration
}

// SetListener makes s pass its latencies to listener.
func (s *Shard) SetListener(listener LatencyListener) { s.listener = listener }

func toDuration(microseconds int64) time.Duration {
	return time.Duration(microseconds) * time.Microsecond
}

// notifyPair passes on the pair of v. latest is the version that the tab displays at now, if isDisplayed.
func (s *Shard) notifyPair(tab *Tab, w *watch, feed int, now int64, v, latest *version, isDisplayed bool) {
	s.listener.AddPair(Pair{
		Tab: tab.id, Feed: feed, PublishedAt: toDuration(v.publishedAt), End: toDuration(now),
		IsAwaitingLive: w.isAwaitingLive, IsFetched: v.fetchedAt <= now, IsDisplayed: isDisplayed,
		DisplayedVersion: latest.number, DisplayedPublishedAt: toDuration(latest.publishedAt),
	})
}
