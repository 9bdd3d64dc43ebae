package check

// decileCount is the number of popularity ranges in worst_decile_latency_p99_ms.
const decileCount = 10

type pairCounts struct{ total, late int64 }

func (c *pairCounts) merge(other *pairCounts) {
	c.total, c.late = c.total+other.total, c.late+other.late
}

// displayTotals accumulates the display keys of one group, class or timeline interval.
type displayTotals struct {
	latency      histogram
	deciles      [decileCount]histogram
	feeds        []pairCounts
	skippedCount int64
	// watchedTime is in microseconds, by status.
	watchedTime [statusCount]int64
}

// pair is one (update, watching tab) pair.
type pair struct {
	feed      int
	latency   int64
	isSkipped bool
}

// addPair adds p. decile is negative if the feed's rank is unknown.
func (t *displayTotals) addPair(p pair, decile, digits int) {
	t.latency.addMicroseconds(p.latency, digits)
	if decile >= 0 {
		t.deciles[decile].addMicroseconds(p.latency, coarseDigits)
	}
	counts := getElement(&t.feeds, p.feed)
	counts.total++
	if p.latency > freshnessBound {
		counts.late++
	}
	if p.isSkipped {
		t.skippedCount++
	}
}

func (t *displayTotals) merge(other *displayTotals) {
	t.latency.merge(&other.latency)
	for index := range t.deciles {
		t.deciles[index].merge(&other.deciles[index])
	}
	mergeSlices(&t.feeds, other.feeds, (*pairCounts).merge)
	t.skippedCount += other.skippedCount
	for status, duration := range other.watchedTime {
		t.watchedTime[status] += duration
	}
}

type groupTotals struct {
	displayTotals
	publishToFetched, fetchedToDisplay histogram
}

func (t *groupTotals) merge(other *groupTotals) {
	t.displayTotals.merge(&other.displayTotals)
	t.publishToFetched.merge(&other.publishToFetched)
	t.fetchedToDisplay.merge(&other.fetchedToDisplay)
}

// classTotals accumulates the keys of one tab class.
type classTotals struct {
	displayTotals
	firstValue, firstLiveValue, subscribe histogram
	// upload and uploadBurst are in units of 100 bit/s, and queueDelay in milliseconds.
	upload, uploadBurst, queueDelay histogram
	// unqueuedPacketCount counts the packets with no queue delay, which queueDelay omits.
	unqueuedPacketCount              int64
	uploadBitRateSum                 int64
	uploadedBytes, displayedBytes    int64
	tabMilliseconds                  int64
	linkMilliseconds, maxLinkCount   int64
	linkAttemptCount, signalingCount int64
	epochChangeCount                 int64
	// signalingConnections is indexed by the second of the measurement.
	signalingConnections []int64
}

func (t *classTotals) merge(other *classTotals) {
	t.displayTotals.merge(&other.displayTotals)
	t.firstValue.merge(&other.firstValue)
	t.firstLiveValue.merge(&other.firstLiveValue)
	t.subscribe.merge(&other.subscribe)
	t.upload.merge(&other.upload)
	t.uploadBurst.merge(&other.uploadBurst)
	t.queueDelay.merge(&other.queueDelay)
	t.unqueuedPacketCount += other.unqueuedPacketCount
	t.uploadBitRateSum += other.uploadBitRateSum
	t.uploadedBytes += other.uploadedBytes
	t.displayedBytes += other.displayedBytes
	t.tabMilliseconds += other.tabMilliseconds
	t.linkMilliseconds += other.linkMilliseconds
	t.maxLinkCount = max(t.maxLinkCount, other.maxLinkCount)
	t.linkAttemptCount += other.linkAttemptCount
	t.signalingCount += other.signalingCount
	t.epochChangeCount += other.epochChangeCount
	mergeSlices(&t.signalingConnections, other.signalingConnections, func(count, other *int64) { *count += *other })
}

type messageTotals struct{ bytes, packetCount int64 }

func (t *messageTotals) merge(other *messageTotals) {
	t.bytes, t.packetCount = t.bytes+other.bytes, t.packetCount+other.packetCount
}

// totals is what a Shard accumulates during the measurement.
type totals struct {
	groups   []groupTotals
	classes  []classTotals
	timeline []displayTotals
	// feedLatencies is used only if the ranks are not known in advance.
	feedLatencies []histogram
	messages      []messageTotals
}

func (t *totals) merge(other *totals) {
	mergeSlices(&t.groups, other.groups, (*groupTotals).merge)
	mergeSlices(&t.classes, other.classes, (*classTotals).merge)
	mergeSlices(&t.timeline, other.timeline, (*displayTotals).merge)
	mergeSlices(&t.feedLatencies, other.feedLatencies, (*histogram).merge)
	mergeSlices(&t.messages, other.messages, (*messageTotals).merge)
}
