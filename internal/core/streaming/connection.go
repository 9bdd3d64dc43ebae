package streaming

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// OpenTimeout is the time that a handshake may take.
	OpenTimeout = 5 * time.Second
	// firstMessageTimeout is how long an open connection without a message stays in StateOpening. Some providers send no current version.
	firstMessageTimeout = 2 * time.Second
	// silenceTimeout follows a heartbeat interval of 2 s by the retransmission of a few segments, and leaves a successor time to renew the leases.
	silenceTimeout = lease.MaxHeartbeatInterval + lease.SilenceMargin
	// maxSilenceTimeout applies to a stream with no heartbeats and no declared interval.
	maxSilenceTimeout = time.Minute
	// An unchanged version is published again when its lease is confirmationAge old, if that gains minConfirmationGain.
	confirmationAge, minConfirmationGain = 2 * time.Second, time.Second
	// retryInterval is the time after a feed's last publication from which its failure is published. A root that lacks its content waits for a quarter of that.
	retryInterval = 2 * time.Second
)

// Item is what one connection has delivered for one feed.
type Item struct {
	Feed       wire.FeedID
	Descriptor *record.Descriptor
	// Result is the last content with the times and the signature of the provider's last confirmation, or the last failure.
	Result driver.FetchResult
	lease.Subscription
	// IsWatched is false once the feed has left the group. The connection pays for its versions until it is removed.
	IsWatched bool
	// Report is nil in a tab's own group.
	Report *Report

	state itemState
	hash  [sha256.Size]byte
	// isJudged means that Result has been given to the feed's evidence, and accepted is the last record of the connection that this has accepted.
	isJudged bool
	accepted record.Position
	// isUnusable means that the evidence has given Result no lease. hasRefusal means that TakeRefusal has yet to report the failure.
	isUnusable, hasRefusal bool
	// failedAt is when the last failure arrived.
	failedAt wire.Time
	// sentAt is the time of the last publication, contentSentAt of the last with a new version, and sentCurrentAt is the CurrentAt that was published.
	sentAt, contentSentAt, sentCurrentAt wire.Time
	// pacedUntil is the end of the gaps of all published versions, each of which follows the one before.
	pacedUntil wire.Time
}

type itemState uint8

const (
	// itemPending has a version that is not published yet. The zero state has had no message.
	itemPending itemState = iota + 1
	itemPublished
	// itemFailed may have missed a version, so no heartbeat confirms it.
	itemFailed
	itemFailurePublished
)

// HasFailed reports whether Result is a failure.
func (i *Item) HasFailed() bool { return i.state >= itemFailed }

// IsPending reports whether Result is a version that was not published yet.
func (i *Item) IsPending() bool { return i.state == itemPending }

// MayDelegate reports whether the feed's root counts this connection, and has had a publication for which it still reserves requests.
func (i *Item) MayDelegate(now wire.Time) bool {
	return i.IsWatched && i.Report != nil && i.Report.IsDelegable && i.sentAt != 0 && now-i.sentAt <= maxDelegatedAge
}

// HasVersion reports whether the connection has had data for the feed.
func (i *Item) HasVersion() bool { return i.CurrentAt != 0 }

// BuildMessage describes Result for the feed's evidence, whose record is known or nil. RecordVerdict follows.
func (i *Item) BuildMessage(known *record.Record) *lease.Message {
	return &lease.Message{Delivery: i.Delivery, IsInOrder: known != nil && known.GetPosition() == i.accepted, IsRepeated: i.isJudged}
}

// RecordVerdict takes in the record that Result has become, or nil if it was not accepted.
func (i *Item) RecordVerdict(accepted *record.Record, isUnusable bool) {
	if i.isJudged, i.isUnusable = true, isUnusable; accepted != nil {
		i.accepted = accepted.GetPosition()
	}
}

// getVersionGap returns the mean time between published versions. A whole period would never make up for a delay.
func (i *Item) getVersionGap(minGap time.Duration) time.Duration {
	return max(i.Descriptor.Contract.Period*7/8, minGap)
}

// GetDueTime returns when the item must be published, or wire.Never. needsContent means that the feed's root lacks its version.
// A version may be one gap early, so that one which follows a late one does not wait. A sample has no such time.
func (i *Item) GetDueTime(needsContent bool, minGap time.Duration) wire.Time {
	switch {
	case !i.IsWatched:
	case i.state == itemPending && i.IsPacedReplay:
		return i.contentSentAt + minGap
	case i.state == itemPending && i.Descriptor.Contract.Timing == record.TimingSampled:
		return max(i.pacedUntil, i.ReadyAt)
	case i.state == itemPending:
		return max(i.pacedUntil-i.getVersionGap(minGap), i.ReadyAt)
	case i.state == itemFailed:
		// A feed whose next version follows in time shows no failure.
		return max(i.sentAt, i.sentCurrentAt) + retryInterval
	case i.state != itemPublished:
	case needsContent:
		return i.sentAt + retryInterval/4
	case i.CurrentAt-i.sentCurrentAt >= minConfirmationGain*9/10:
		// The dates of heartbeats that are minConfirmationGain apart vary a little.
		return i.sentCurrentAt + confirmationAge
	}
	return wire.Never
}

// RecordPublication takes in that Result was published at now, or was refused and waits for a later confirmation.
func (i *Item) RecordPublication(minGap time.Duration, now wire.Time) {
	switch i.sentAt, i.sentCurrentAt = now, i.CurrentAt; i.state {
	case itemPending:
		if i.IsPacedReplay {
			i.pacedUntil = now
		}
		i.state, i.contentSentAt, i.pacedUntil = itemPublished, now, max(i.pacedUntil, now)+i.getVersionGap(minGap)
	case itemFailed:
		i.state = itemFailurePublished
	}
}

// Fail makes result, a failure, the item's Result.
func (i *Item) Fail(result driver.FetchResult, now wire.Time) {
	if !i.HasFailed() {
		i.state = itemFailed
	}
	i.Result, i.failedAt = result, now
}

// Connection is one member's stream for a group.
type Connection struct {
	Items     []*Item
	StartedAt wire.Time

	// openedAt and heardAt are zero before the handshake and the first message.
	openedAt, heardAt wire.Time
	// subscribedAt is when a feed was last requested, and errorAt when one last failed.
	subscribedAt, errorAt wire.Time
	hasHeartbeats         bool
	// Stream dates the messages.
	Stream lease.Stream
	// removedFeeds are those that the connection has had and has unsubscribed from.
	removedFeeds map[wire.FeedID]bool
}

// NewConnection returns a connection that starts at now.
func NewConnection(now wire.Time) *Connection {
	return &Connection{StartedAt: now, Stream: lease.NewStream(now), removedFeeds: map[wire.FeedID]bool{}}
}

// Subscribe adds a feed that is requested at now, and returns its item.
func (c *Connection) Subscribe(feed wire.FeedID, descriptor *record.Descriptor, now wire.Time) *Item {
	c.subscribedAt = now
	c.Items = append(c.Items, &Item{Feed: feed, Descriptor: descriptor, IsWatched: true, Subscription: c.Stream.Subscribe(c.removedFeeds[feed], now)})
	return c.Items[len(c.Items)-1]
}

// Unsubscribe removes feeds.
func (c *Connection) Unsubscribe(feeds []wire.FeedID) {
	c.Items = slices.DeleteFunc(c.Items, func(i *Item) bool { return slices.Contains(feeds, i.Feed) })
	for _, feed := range feeds {
		c.removedFeeds[feed] = true
	}
}

// Find returns the item of feed, or nil.
func (c *Connection) Find(feed wire.FeedID) *Item {
	if index := slices.IndexFunc(c.Items, func(i *Item) bool { return i.Feed == feed }); index >= 0 {
		return c.Items[index]
	}
	return nil
}

// IsOpen reports whether the handshake has succeeded.
func (c *Connection) IsOpen() bool { return c.openedAt != 0 }

// GetDeliveryTime returns the time from which the connection counts as delivering, or wire.Never.
func (c *Connection) GetDeliveryTime() wire.Time {
	if !c.IsOpen() {
		return wire.Never
	}
	return cmp.Or(c.heardAt, c.openedAt+firstMessageTimeout)
}

// Receipt is a version that a connection has received, and must pay for.
type Receipt struct {
	Item *Item
	// IsFirst marks the item's first version, which an earlier connection may have had too.
	IsFirst bool
	// IsSwapped marks one that has arrived after its successor.
	IsSwapped bool
}

// Receive takes in a message, and returns the versions in it that the connection did not have.
func (c *Connection) Receive(message *driver.StreamMessage, reference *lease.ReferenceClock, now wire.Time) (receipts []Receipt) {
	c.openedAt = cmp.Or(c.openedAt, now)
	for index := range message.Items {
		item, result := c.Find(message.Items[index].Feed), &message.Items[index].Result
		if item == nil {
			continue
		}
		if isFirst := !item.HasVersion(); result.Outcome > driver.OutcomeUnchanged {
			item.Fail(*result, now)
			item.hasRefusal, c.errorAt = result.ItemError == driver.ItemErrorUnknown, now
		} else if arrival := c.receiveResult(item, result, reference, now); arrival != lease.ArrivalSame && result.Outcome == driver.OutcomeContent {
			receipts = append(receipts, Receipt{item, isFirst, arrival == lease.ArrivalSwapped})
		}
	}
	if message.IsHeartbeat {
		c.receiveHeartbeat(message, reference, now)
	}
	return receipts
}

func (c *Connection) receiveResult(item *Item, result *driver.FetchResult, reference *lease.ReferenceClock, now wire.Time) lease.Arrival {
	fetched := &record.Record{Version: result.Version, Hash: item.hash, PublishedAt: result.PublishedAt, AsOf: result.AsOf, NextAt: result.NextAt}
	if c.heardAt = now; result.Outcome == driver.OutcomeContent {
		fetched.Hash = sha256.Sum256(result.Content)
	} else if c.hasHeartbeats = true; !item.IsLast(fetched) || item.HasFailed() {
		// The message with that version was lost.
		item.Fail(driver.FetchResult{Outcome: driver.OutcomeFailed, ItemError: driver.ItemErrorInvalid}, now)
		return lease.ArrivalSame
	}
	arrival := c.Stream.Receive(&item.Subscription, &item.Descriptor.Contract, fetched, reference, now)
	if arrival == lease.ArrivalSwapped {
		return arrival
	}
	content := item.Result.Content
	if arrival == lease.ArrivalNew || item.HasFailed() {
		arrival, content, item.state, item.hash = lease.ArrivalNew, slices.Clone(result.Content), itemPending, fetched.Hash
	}
	item.Result, item.isJudged = *result, false
	item.Result.Outcome, item.Result.Content = driver.OutcomeContent, content
	return arrival
}

func (c *Connection) receiveHeartbeat(message *driver.StreamMessage, reference *lease.ReferenceClock, now wire.Time) {
	c.heardAt, c.hasHeartbeats = now, true
	if len(c.Items) == 0 || c.Items[0].Descriptor.IsSigned() || !c.Stream.ReceiveHeartbeat(&c.Items[0].Descriptor.Contract, message.SentAt, message.Age, reference, now) {
		return
	}
	for _, item := range c.Items {
		if !item.HasFailed() {
			c.Stream.Confirm(&item.Subscription, &item.Descriptor.Contract)
		}
	}
}

// getLongestSilence returns the time within which a working connection sends a message, or zero if that is unknown.
func (c *Connection) getLongestSilence() (silence time.Duration) {
	if c.hasHeartbeats {
		return confirmationAge
	}
	for _, item := range c.Items {
		if interval := cmp.Or(lease.GetMaxInterval(&item.Descriptor.Contract), item.Descriptor.Contract.Period); interval != 0 && (silence == 0 || interval < silence) {
			silence = interval
		}
	}
	return silence
}

// Fault is why a connection that the provider has not closed must be given up.
type Fault uint8

// The faults.
const (
	FaultHandshake Fault = iota
	FaultSilence
	FaultBacklog
	FaultSlowHeartbeats
)

// String describes f for an application.
func (f Fault) String() string {
	return [...]string{
		"stream did not open in time", "stream is open, but sent neither data nor a heartbeat in time", "stream is over 5 s behind its provider",
		"stream has lost heartbeats, or they are too late to keep a feed live",
	}[f]
}

// GetDeadline returns when the connection has failed unless a further message arrives, and why.
func (c *Connection) GetDeadline() (wire.Time, Fault) {
	switch {
	case !c.IsOpen():
		return c.StartedAt + OpenTimeout, FaultHandshake
	case c.Stream.IsBehind():
		return c.heardAt, FaultBacklog
	case c.Stream.HasSlowHeartbeats(c.heardAt):
		return c.heardAt, FaultSlowHeartbeats
	}
	timeout := maxSilenceTimeout
	if silence := c.getLongestSilence(); silence != 0 {
		timeout = max(silence, confirmationAge) + silenceTimeout - confirmationAge
	}
	return max(c.heardAt, c.openedAt) + timeout, FaultSilence
}

// PredictNextPublication returns the time by which item, which is being published at now, will be published again.
func (c *Connection) PredictNextPublication(item *Item, now wire.Time) wire.Time {
	contract := &item.Descriptor.Contract
	interval, confirmationDelay := cmp.Or(max(lease.GetMaxInterval(contract), contract.Period), maxSilenceTimeout), confirmationAge
	if item.contentSentAt == now {
		// The heartbeat that follows a version may gain too little.
		confirmationDelay += minConfirmationGain
	}
	if (c.hasHeartbeats || now-c.openedAt < confirmationAge) && contract.Timing != record.TimingSampled {
		// A watcher that misses a confirmation must repair its tree before its lease ends.
		interval = min(interval, confirmationDelay)
	}
	return now + interval
}
