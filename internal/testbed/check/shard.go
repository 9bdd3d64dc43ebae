package check

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/prefetch"
)

// initialSubscriptionDelay is how long after a tab opens a subscription counts as made at opening.
const initialSubscriptionDelay = second

// Tab is the observed state of one tab. Its zero value is ready for a KindOpen
// event. A reload passes the Tab of PreviousTab with that event.
type Tab struct {
	// feeds is sorted, and has the feed of each element of watches.
	feeds    []int32
	watches  []watch
	id       int
	class    int
	openedAt int64

	isOpen, isPaused, isMisbehaving, isBlocked bool
	// isConnected means that the tab has displayed a live value.
	isConnected bool

	traffic trafficMeter
}

func (t *Tab) isCounted() bool { return !t.isPaused && !t.isMisbehaving && !t.isBlocked }

// watch is one feed of one tab. It outlives the subscription, to keep highestEpoch and highestVersion.
type watch struct {
	// highestEpoch and highestVersion are the highest displayed pair, ordered by epoch first.
	highestEpoch, highestVersion uint64
	// countFrom is when pairs and watched time start to count.
	countFrom int64
	// accruedUntil is when watched time was last added.
	accruedUntil int64
	// shownSince is the last display, change of status or resume.
	shownSince int64
	// requestedAt is the start of first_value_ms or subscribe_ms.
	requestedAt int64
	// nextIndex is the first of the feed's versions that is newer than every displayed one.
	nextIndex int32
	// newerIndex is the first of the feed's versions that is newer than the one on display.
	newerIndex int32
	// status is statusLoading until the first display.
	status driver.Status
	// cachedStatus is the reason for which a feed with a cached value is loading, or statusLoading.
	cachedStatus driver.Status

	isSubscribed, isInitial, isAwaitingValue, isAwaitingLive, hasStaleViolation bool
}

// getReportedStatus returns the key of w's time in stale_time_by_status.
func (w *watch) getReportedStatus() driver.Status {
	if w.status == statusLoading {
		return w.cachedStatus
	}
	return w.status
}

// Shard accumulates the observations of tabs. It is not safe for concurrent use.
type Shard struct {
	observer   *Observer
	totals     totals
	violations [violationKindCount]violationLog
	// listener may be nil.
	listener LatencyListener
}

// Observe processes one event of tab whose Kind.IsLocal. Each tab's events come in time order.
func (s *Shard) Observe(tab *Tab, event *Event) {
	now := event.Time.Microseconds()
	if event.Kind == KindOpen {
		s.openTab(tab, now, event)
		return
	}
	if !tab.isOpen {
		return
	}
	switch event.Kind {
	case KindClose:
		s.CloseTab(tab, event.Time)
	case KindPause:
		s.settleWatches(tab, now)
		tab.isPaused = true
	case KindMisbehave:
		s.settleWatches(tab, now)
		tab.isMisbehaving = true
	case KindResume:
		if tab.isPaused {
			s.settleWatches(tab, now)
			tab.isPaused = false
		}
	case KindSubscribe:
		tab.subscribe(now, event.Feed)
	case KindUnsubscribe:
		if w := tab.getWatch(event.Feed); w.isSubscribed {
			s.settleWatch(tab, w, now, event.Feed)
			w.isSubscribed = false
		}
	case KindDisplay:
		s.observeDisplay(tab, tab.subscribe(now, event.Feed), now, event)
	case KindStatus:
		if w := tab.getWatch(event.Feed); w.isSubscribed && w.status != statusLoading {
			s.checkFreshness(tab, w, now, event.Feed, false)
			s.setStatus(tab, w, now, event)
		} else if w.isSubscribed && w.highestVersion != 0 && event.Status != driver.StatusLive {
			s.addWatchedTime(tab, w, now, event.Feed)
			w.cachedStatus = event.Status
		}
	}
}

// CloseTab ends the observation of tab. A parallel driver calls it for every open tab at the end of the run.
func (s *Shard) CloseTab(tab *Tab, at time.Duration) {
	if tab.isOpen {
		s.settleWatches(tab, at.Microseconds())
		s.closeTraffic(tab, at.Microseconds())
		tab.isOpen = false
	}
}

func (s *Shard) openTab(tab *Tab, now int64, event *Event) {
	s.CloseTab(tab, event.Time)
	feeds, watches := tab.feeds, tab.watches
	if !event.IsReload {
		feeds, watches = feeds[:0], watches[:0]
	}
	for index := range watches {
		watches[index].isSubscribed = false
	}
	*tab = Tab{
		feeds: feeds, watches: watches, id: event.Tab, openedAt: now, isOpen: true,
		class: internName(&s.observer.classNames, event.Class), isBlocked: event.NAT == "blocked",
	}
}

// Prefetch loads the tab's watches into the cache.
func (t *Tab) Prefetch() {
	prefetch.Slice(t.feeds)
	prefetch.Slice(t.watches)
}

func (t *Tab) getWatch(feed int) *watch {
	index, isFound := slices.BinarySearch(t.feeds, int32(feed))
	if !isFound {
		t.feeds, t.watches = slices.Insert(t.feeds, index, int32(feed)), slices.Insert(t.watches, index, watch{})
	}
	return &t.watches[index]
}

// subscribe returns the watch of feed, which it starts unless it is already subscribed.
func (t *Tab) subscribe(now int64, feed int) *watch {
	w := t.getWatch(feed)
	if w.isSubscribed {
		return w
	}
	*w = watch{
		highestEpoch: w.highestEpoch, highestVersion: w.highestVersion, countFrom: now + freshnessBound, requestedAt: now, status: statusLoading, cachedStatus: statusLoading,
		isSubscribed: true, isInitial: !t.isConnected, isAwaitingValue: t.isCounted(), isAwaitingLive: t.isCounted(),
	}
	if now-t.openedAt <= initialSubscriptionDelay {
		w.requestedAt, w.isInitial = t.openedAt, true
	}
	return w
}

func (s *Shard) observeDisplay(tab *Tab, w *watch, now int64, event *Event) {
	f := s.observer.getFeed(event.Feed)
	index, isPublished := f.findVersion(event.Version)
	isPublished = isPublished && f.versions[index].publishedAt <= now
	isRegression := cmp.Or(cmp.Compare(event.Epoch, w.highestEpoch), cmp.Compare(event.Version, w.highestVersion)) < 0
	// A trace's provider withdraws no version, so a new epoch excuses only leaving one that it never published.
	isRegression = isRegression || event.Version < w.highestVersion && f.getVersion(w.highestVersion) != nil
	if !tab.isMisbehaving {
		sample := Sample{TimeMicroseconds: now, Tab: tab.id, Feed: event.Feed, Version: event.Version}
		switch log := &s.violations[hashMismatch]; {
		case event.HasWrongAnnouncement:
			log.add(sample, "the content differs from the announced hash")
		case !isPublished:
			log.add(sample, "the provider has not published this version")
		case f.versions[index].hash != event.Hash:
			log.add(sample, "the content differs from what the provider published")
		}
		// A driver raises the epoch at each start.
		isStart := w.status == statusLoading && event.Version >= w.highestVersion
		if event.Epoch > w.highestEpoch && !isStart && now >= s.observer.start {
			getElement(&s.totals.classes, tab.class).epochChangeCount++
		}
		if isRegression {
			s.violations[versionRegression].add(sample, "the tab had displayed version %d of epoch %d", w.highestVersion, w.highestEpoch)
		}
	}
	s.checkFreshness(tab, w, now, event.Feed, false)

	if w.status == statusLoading {
		w.countFrom = min(w.countFrom, now)
		if w.isAwaitingValue {
			w.isAwaitingValue = false
			s.addFirstValue(tab, w, now)
		}
	}
	if isPublished {
		index++
		s.addPairs(tab, w, now, event.Feed, index, event)
	}
	if int32(index) != w.newerIndex {
		w.newerIndex, w.hasStaleViolation = int32(index), false
	}
	if !isRegression {
		w.highestEpoch, w.highestVersion = event.Epoch, event.Version
	}
	s.setStatus(tab, w, now, event)
}

func (s *Shard) setStatus(tab *Tab, w *watch, now int64, event *Event) {
	if w.status != event.Status {
		s.addWatchedTime(tab, w, now, event.Feed)
	}
	w.status, w.shownSince = event.Status, now
	if w.status != driver.StatusLive {
		return
	}
	tab.isConnected = true
	if w.isAwaitingLive {
		w.isAwaitingLive = false
		s.addFirstLiveValue(tab, w, now, event.Feed)
	}
	s.checkFreshness(tab, w, now, event.Feed, true)
}

// checkFreshness reports an unmarked_stale violation between w.shownSince and now, once per
// displayed version. An empty interval counts only if the tab has just declared the value live.
func (s *Shard) checkFreshness(tab *Tab, w *watch, now int64, feed int, isDeclared bool) {
	if w.status != driver.StatusLive || w.hasStaleViolation || tab.isPaused || tab.isMisbehaving || (now == w.shownSince && !isDeclared) {
		return
	}
	versions := s.observer.getFeed(feed).versions
	if int(w.newerIndex) >= len(versions) {
		return
	}
	if newer := &versions[w.newerIndex]; now-newer.publishedAt > freshnessBound {
		w.hasStaleViolation = true
		sample := Sample{TimeMicroseconds: max(w.shownSince, newer.publishedAt+freshnessBound), Tab: tab.id, Feed: feed, Version: w.highestVersion}
		s.violations[unmarkedStale].add(sample, "live until %d ms after version %d was published", (now-newer.publishedAt)/1000, newer.number)
	}
}

func (s *Shard) settleWatches(tab *Tab, now int64) {
	for index := range tab.watches {
		if w := &tab.watches[index]; w.isSubscribed {
			s.settleWatch(tab, w, now, int(tab.feeds[index]))
		}
	}
}

// settleWatch accounts for everything up to now as if the tab left, and counts from now again.
func (s *Shard) settleWatch(tab *Tab, w *watch, now int64, feed int) {
	s.checkFreshness(tab, w, now, feed, false)
	s.addWatchedTime(tab, w, now, feed)
	s.addPairs(tab, w, now, feed, s.observer.getFeed(feed).countPublished(now), nil)
	if now-w.requestedAt > freshnessBound {
		if w.isAwaitingValue {
			s.addFirstValue(tab, w, now)
		}
		if w.isAwaitingLive {
			s.addFirstLiveValue(tab, w, now, feed)
		}
	}
	w.isAwaitingValue, w.isAwaitingLive = false, false
	w.countFrom, w.shownSince = max(w.countFrom, now), now
}

// addPairs counts the pairs of the feed's versions from w.nextIndex up to endIndex,
// which is exclusive. display is the display of version endIndex-1 at now, or nil.
func (s *Shard) addPairs(tab *Tab, w *watch, now int64, feed, endIndex int, display *Event) {
	o, firstIndex, isDisplayed := s.observer, int(w.nextIndex), display != nil
	w.nextIndex = max(w.nextIndex, int32(endIndex))
	if !tab.isCounted() {
		return
	}
	f, from := o.getFeed(feed), max(w.countFrom, o.start)
	for index := endIndex - 1; index >= firstIndex && f.versions[index].publishedAt >= from; index-- {
		v := &f.versions[index]
		if atomic.LoadUint32(&v.isUpdate) == 0 {
			atomic.StoreUint32(&v.isUpdate, 1)
		}
		p := pair{feed: feed, latency: now - v.publishedAt, isSkipped: isDisplayed && index < endIndex-1}
		if !isDisplayed && p.latency <= freshnessBound {
			continue
		}
		if s.listener != nil {
			s.notifyPair(tab, w, feed, now, v, &f.versions[endIndex-1], isDisplayed)
		}
		group := getElement(&s.totals.groups, f.group)
		group.addPair(p, f.groupDecile, fineDigits)
		getElement(&s.totals.classes, tab.class).addPair(p, f.decile, fineDigits)
		getElement(&s.totals.timeline, int((v.publishedAt-o.start)/timelineStep)).addPair(p, f.decile, coarseDigits)
		if f.decile < 0 {
			getElement(&s.totals.feedLatencies, feed).addMicroseconds(p.latency, coarseDigits)
		}
		// The fetcher displays before a parallel driver has passed on its KindFetched.
		if fetchedAt := f.versions[endIndex-1].fetchedAt; isDisplayed && (fetchedAt <= now || display.IsOwnFetch) {
			fetchedAt = min(fetchedAt, now)
			group.publishToFetched.addMicroseconds(fetchedAt-v.publishedAt, fineDigits)
			group.fetchedToDisplay.addMicroseconds(now-fetchedAt, fineDigits)
		}
	}
}

func (s *Shard) addWatchedTime(tab *Tab, w *watch, now int64, feed int) {
	o := s.observer
	from := max(w.accruedUntil, w.countFrom, o.start)
	w.accruedUntil = now
	if from >= now || !tab.isCounted() {
		return
	}
	getElement(&s.totals.groups, o.getFeed(feed).group).watchedTime[w.getReportedStatus()] += now - from
	getElement(&s.totals.classes, tab.class).watchedTime[w.getReportedStatus()] += now - from
	for interval := (from - o.start) / timelineStep; from < now; interval++ {
		until := min(now, o.start+(interval+1)*timelineStep)
		getElement(&s.totals.timeline, int(interval)).watchedTime[w.getReportedStatus()] += until - from
		from = until
	}
}

func (s *Shard) addFirstValue(tab *Tab, w *watch, now int64) {
	if w.requestedAt < s.observer.start {
		return
	}
	if class := getElement(&s.totals.classes, tab.class); w.isInitial {
		class.firstValue.addMicroseconds(now-w.requestedAt, fineDigits)
	} else {
		class.subscribe.addMicroseconds(now-w.requestedAt, fineDigits)
	}
}

func (s *Shard) addFirstLiveValue(tab *Tab, w *watch, now int64, feed int) {
	if w.requestedAt >= s.observer.start && w.isInitial {
		getElement(&s.totals.classes, tab.class).firstLiveValue.addMicroseconds(now-w.requestedAt, fineDigits)
		if s.listener != nil {
			s.listener.AddFirstLiveValue(tab.id, feed, toDuration(w.requestedAt), toDuration(now))
		}
	}
}
