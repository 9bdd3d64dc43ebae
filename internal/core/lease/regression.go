package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A response that lacks a known version of one item shows a lagging replica, so unchanged answers confirm no item of that batch.
// That has no time limit. It ends when the version returns, an epoch withdraws it, or a response proves to be later than it.

// sameRequestTolerance covers the different conversions of two items' times for one request.
const sameRequestTolerance = 150 * time.Millisecond

// Regression says whether responses since the last accepted one had an older version of a batched feed.
type Regression uint8

// The values of Evidence.Regression.
const (
	RegressionNone Regression = iota
	// RegressionOfOthers means that every accepted response was outdated, so that CheckedAt says nothing about the provider's state.
	RegressionOfOthers
	// RegressionSeen means that the feed's group may still be served by the replica that had the older version.
	RegressionSeen
	// RegressionRefuted means that another item has since shown a response to be later than the known version.
	RegressionRefuted
)

// BatchItem is one feed of a batch, whether or not a response names it.
type BatchItem struct {
	Contract *record.Contract
	Evidence *Evidence
	// Known is nil before the first version.
	Known *record.Record
	// Version and PublishedAt are those of the response, if IsAnswered.
	Version     uint64
	PublishedAt int64
	IsAnswered  bool
}

// ObserveBatch takes in one response before the Evidence of its items does, and reports whether it may be from a lagging replica.
func ObserveBatch(items []BatchItem) (isOutdated bool) {
	var generatedAfter wire.Time
	var lastPublishedAt int64
	for index := range items {
		generatedAfter, lastPublishedAt = max(generatedAfter, items[index].getGenerationBound()), max(lastPublishedAt, items[index].PublishedAt)
	}
	for index := range items {
		item, e := &items[index], items[index].Evidence
		if item.isOlder() && !e.HasOlderVersion() {
			// This response counts even if another item refutes it, because the two items may be from different replicas.
			e.Regression, isOutdated = RegressionSeen, true
		}
		if e.Regression != RegressionSeen {
			continue
		}
		if item.Known == nil || (item.Known.PublishedAt != 0 && lastPublishedAt > item.Known.PublishedAt) || (generatedAfter != 0 && e.getKnownTime() <= generatedAfter+sameRequestTolerance) {
			e.Regression = RegressionRefuted
		} else if !item.IsAnswered || item.isOlder() {
			isOutdated = true
		}
	}
	return isOutdated
}

func (i *BatchItem) isOlder() bool {
	return i.IsAnswered && i.Known != nil && !i.Contract.IsUnversioned && i.Version < i.Known.Version && i.PublishedAt <= i.Known.PublishedAt
}

// getGenerationBound returns a time at which the provider's state was no later than that of the response, or zero if i shows none.
func (i *BatchItem) getGenerationBound() wire.Time {
	switch e := i.Evidence; {
	case !i.IsAnswered || i.Known == nil || i.Contract.IsUnversioned || i.Version < i.Known.Version || e.Regression == RegressionOfOthers:
		return 0
	case i.Version > i.Known.Version:
		return e.CheckedAt
	case e.HasOlderVersion():
		// The replica that lacked the known version has caught up with it, or another one answers.
		return e.getKnownTime()
	}
	return 0
}

// HasOlderVersion reports whether a response since the last accepted one had an older version.
func (e *Evidence) HasOlderVersion() bool { return e.Regression >= RegressionSeen }

// getKnownTime returns when the request that first found the known version was answered, or a later one sent. It is zero if no response has had that version.
func (e *Evidence) getKnownTime() wire.Time {
	if e.CheckedAt == 0 {
		return 0
	}
	seenAt := e.History.GetSeenTime()
	// An outdated response can bring a new version, and leaves CheckedAt before it.
	return min(cmp.Or(seenAt, e.CheckedAt), max(e.CheckedAt, seenAt-e.roundTrip))
}
