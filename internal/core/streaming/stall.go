package streaming

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// refusalGrace is the time after an error from which the feeds without a version count as refused with it.
const refusalGrace = time.Second

// TakeRefusal reports whether an error of the provider has named the feed since the last call, and no version has followed.
func (i *Item) TakeRefusal() (isRefused bool) {
	isRefused, i.hasRefusal = i.hasRefusal && i.HasFailed(), false
	return isRefused
}

// IsIgnored reports whether item has had no answer although another feed has had an error. A provider may ignore a whole list for one value.
func (c *Connection) IsIgnored(item *Item, now wire.Time) bool {
	return !item.HasVersion() && !item.HasFailed() && c.errorAt >= item.ReceivedAt && now >= c.errorAt+refusalGrace
}

// IsEnded reports whether the provider has shown that it has no subscription to item.
func (c *Connection) IsEnded(item *Item, now wire.Time) bool {
	return c.IsIgnored(item, now) || (item.HasFailed() && item.Result.ItemError == driver.ItemErrorUnknown)
}

// IsStalled reports whether only a further request is likely to make item live.
func (c *Connection) IsStalled(item *Item, now wire.Time) bool {
	if item.HasFailed() {
		return now >= item.failedAt+retryInterval
	}
	return c.IsIgnored(item, now) || now >= item.GetOverdueTime(&item.Descriptor.Contract) || (item.isUnusable && now >= item.ReceivedAt+silenceTimeout)
}

// IsSettled reports whether the provider has answered each subscription, or has had the time to refuse it.
func (c *Connection) IsSettled(now wire.Time) bool {
	return c.IsOpen() && (now >= max(c.subscribedAt, c.openedAt)+firstMessageTimeout || !slices.ContainsFunc(c.Items, func(i *Item) bool { return !i.HasVersion() }))
}

// ListUnanswered returns the feeds of the last request that have had no version, unless that request was sent before since.
func (c *Connection) ListUnanswered(since wire.Time) []*Item {
	return slices.DeleteFunc(slices.Clone(c.Items), func(i *Item) bool { return i.HasVersion() || i.ReceivedAt < max(since, c.subscribedAt) })
}
