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
	silenceTimeout = 3500 * time.Millisecond
	// maxSilenceTimeout applies to a stream with no heartbeats and no declared interval.
	maxSilenceTimeout = time.Minute
	// lagTolerance is the lag of the data that does not date the heartbeats: a retransmission, or times in whole seconds.
	lagTolerance = time.Second
	// An unchanged version is published again when its lease is confirmationAge old, if that gains minConfirmationGain.
	confirmationAge, minConfirmationGain = 2 * time.Second, time.Second
	// retryInterval is the time after a feed's last publication from which its failure is published. A root that lacks its content waits for a quarter of that.
	retryInterval = 2 * time.Second
)

// Item is what one connection has delivered for one feed.
type Item struct {
	Feed       wire.FeedID
	Descriptor *record.Descriptor
	// Result is the last content with the times and the signature of its last confirmation, or the last failure.
	Result driver.FetchResult
	// CurrentAt is a time at which Result was the provider's latest.
	CurrentAt wire.Time
	// IsWatched is false once the feed has left the group. The connection pays for its versions until it is removed.
	IsWatched bool
	// Report is nil in a tab's own group.
	Report *Report

	state        itemState
	hash         [sha256.Size]byte
	hasVersion   bool
	subscribedAt wire.Time
	// versionAt is the CurrentAt with which the version arrived.
	versionAt wire.Time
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

// getLongestInterval returns the time within which the contract requires a version, or zero.
func (i *Item) getLongestInterval() time.Duration {
	switch contract := &i.Descriptor.Contract; {
	case contract.Timing == record.TimingDeclared:
		return contract.Period + contract.Jitter
	case contract.MaxInterval != 0:
		return contract.MaxInterval + contract.Jitter
	}
	return 0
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
	case i.state == itemPending && i.Descriptor.Contract.Timing == record.TimingSampled:
		return i.pacedUntil
	case i.state == itemPending:
		return i.pacedUntil - i.getVersionGap(minGap)
	case i.state == itemFailed:
		// A feed whose next version follows in time shows no failure.
		return max(i.sentAt, i.sentCurrentAt) + retryInterval
	case i.state != itemPublished:
	case needsContent:
		return i.sentAt + retryInterval/4
	case i.CurrentAt-i.sentCurrentAt >= minConfirmationGain:
		return i.sentCurrentAt + confirmationAge
	}
	return wire.Never
}

// RecordPublication takes in that Result was published at now, or was refused and waits for a later confirmation.
func (i *Item) RecordPublication(minGap time.Duration, now wire.Time) {
	switch i.sentAt, i.sentCurrentAt = now, i.CurrentAt; i.state {
	case itemPending:
		i.state, i.contentSentAt, i.pacedUntil = itemPublished, now, max(i.pacedUntil, now)+i.getVersionGap(minGap)
	case itemFailed:
		i.state = itemFailurePublished
	}
}

// Fail makes result, a failure, the item's Result.
func (i *Item) Fail(result driver.FetchResult) {
	if !i.HasFailed() {
		i.state = itemFailed
	}
	i.Result = result
}

// Connection is one member's stream for a group.
type Connection struct {
	Items     []*Item
	StartedAt wire.Time

	// openedAt and heardAt are zero before the handshake and the first message.
	openedAt, heardAt wire.Time
	hasHeartbeats     bool
	// currentAt is a time until which the connection has delivered everything. lag is the age of its last dated version on arrival.
	currentAt wire.Time
	lag       time.Duration
	// lastDate is that of the last dated message. isBehind means that it was over the freshness bound old, and later than the one before.
	lastDate             wire.Time
	wasCurrent, isBehind bool
}

// NewConnection returns a connection that starts at now.
func NewConnection(now wire.Time) *Connection { return &Connection{StartedAt: now, currentAt: now} }

// Subscribe adds a feed that is requested at now, and returns its item.
func (c *Connection) Subscribe(feed wire.FeedID, descriptor *record.Descriptor, now wire.Time) *Item {
	c.Items = append(c.Items, &Item{Feed: feed, Descriptor: descriptor, IsWatched: true, subscribedAt: now})
	return c.Items[len(c.Items)-1]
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
}

// Receive takes in a message, and returns the versions in it that the connection did not have.
func (c *Connection) Receive(message *driver.StreamMessage, reference *lease.ReferenceClock, now wire.Time) (receipts []Receipt) {
	c.openedAt = cmp.Or(c.openedAt, now)
	var date wire.Time
	for index := range message.Items {
		item, result := c.Find(message.Items[index].Feed), &message.Items[index].Result
		if item == nil {
			continue
		}
		if result.Outcome > driver.OutcomeUnchanged {
			item.Fail(*result)
			continue
		}
		isFirst := !item.hasVersion
		isNew, itemDate := c.receiveResult(item, result, reference, now)
		if date = max(date, itemDate); isNew {
			receipts = append(receipts, Receipt{item, isFirst})
		}
	}
	if date != 0 {
		c.lag, c.currentAt = now-date, max(c.currentAt, date)
		c.recordDate(date, now)
	}
	if message.IsHeartbeat {
		c.receiveHeartbeat(message, reference, now)
	}
	return receipts
}

func (c *Connection) recordDate(date, now wire.Time) {
	isOld := now-date > lease.FreshnessBound
	c.isBehind, c.wasCurrent, c.lastDate = isOld && c.lastDate != 0 && date > c.lastDate, c.wasCurrent || !isOld, date
}

// convertTime returns the earliest local time that providerTime can stand for, or zero if the reference clock cannot date it.
// A provider's clock that is ahead could hide any lag.
func convertTime(providerTime int64, contract *record.Contract, reference *lease.ReferenceClock, now wire.Time) wire.Time {
	_, offset, hasReference := reference.GetOffsets(now)
	at := time.Duration(min(providerTime, record.MaxUnixMilliseconds))*time.Millisecond + contract.PublishDelay - offset
	if providerTime <= 0 || !hasReference || at > now+lagTolerance {
		return 0
	}
	return max(min(at, now), 1)
}

// receiveResult returns whether result has a new version, and the time at which it shows that the message was sent, or zero.
func (c *Connection) receiveResult(item *Item, result *driver.FetchResult, reference *lease.ReferenceClock, now wire.Time) (isNew bool, date wire.Time) {
	contract, hash := &item.Descriptor.Contract, item.hash
	if result.Outcome == driver.OutcomeContent {
		hash = sha256.Sum256(result.Content)
	}
	isSame := item.hasVersion && hash == item.hash && result.Version == item.Result.Version && !item.HasFailed()
	if c.heardAt = now; result.Outcome == driver.OutcomeUnchanged {
		if c.hasHeartbeats = true; !isSame {
			// The message with that version was lost.
			item.Fail(driver.FetchResult{Outcome: driver.OutcomeFailed, ItemError: driver.ItemErrorInvalid})
			return false, 0
		}
	}
	date = convertTime(cmp.Or(result.AsOf, result.PublishedAt), contract, reference, now)
	currentAt := date
	switch {
	case result.AsOf != 0:
	case result.PublishedAt == 0:
		currentAt = max(c.currentAt, item.subscribedAt)
	case !item.hasVersion || item.HasFailed():
		// The provider sends the current version at a subscription, however old it is.
		currentAt, date = max(date, item.subscribedAt), 0
	case isSame && result.PublishedAt == item.Result.PublishedAt:
		date = 0
	}
	content := item.Result.Content
	if item.Result = *result; isSame {
		item.Result.Outcome, item.Result.Content, item.CurrentAt = driver.OutcomeContent, content, max(item.CurrentAt, currentAt)
		return false, date
	}
	item.Result.Content = slices.Clone(result.Content)
	item.state, item.hash, item.hasVersion, item.CurrentAt, item.versionAt = itemPending, hash, true, currentAt, currentAt
	return true, date
}

func (c *Connection) receiveHeartbeat(message *driver.StreamMessage, reference *lease.ReferenceClock, now wire.Time) {
	c.heardAt, c.hasHeartbeats = now, true
	if len(c.Items) == 0 || c.Items[0].Descriptor.IsSigned() {
		return
	}
	date := now - max(message.Age, 0)
	if message.SentAt != 0 {
		date = convertTime(message.SentAt, &c.Items[0].Descriptor.Contract, reference, now)
	}
	if date == 0 {
		return
	}
	// A gateway can answer while the data behind it lags.
	date = min(date, now-c.lag+lagTolerance)
	c.currentAt = max(c.currentAt, date)
	c.recordDate(date, now)
	for _, item := range c.Items {
		confirmedAt := date
		if longest := item.getLongestInterval(); longest != 0 && message.SentAt == 0 {
			// A subscription that has ended would look like a feed that has paused.
			confirmedAt = min(date, item.versionAt+longest)
		}
		if !item.hasVersion || item.HasFailed() || confirmedAt <= item.CurrentAt {
			continue
		}
		if item.Result.AsOf != 0 && item.CurrentAt != 0 {
			item.Result.AsOf += (confirmedAt - item.CurrentAt).Milliseconds()
		}
		item.CurrentAt = confirmedAt
	}
}

// getLongestSilence returns the time within which a working connection sends a message, or zero if that is unknown.
func (c *Connection) getLongestSilence() (silence time.Duration) {
	if c.hasHeartbeats {
		return confirmationAge
	}
	for _, item := range c.Items {
		if interval := cmp.Or(item.getLongestInterval(), item.Descriptor.Contract.Period); interval != 0 && (silence == 0 || interval < silence) {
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
)

// String describes f for an application.
func (f Fault) String() string {
	return [...]string{"stream did not open in time", "stream is open, but sent neither data nor a heartbeat in time", "stream is over 5 s behind its provider"}[f]
}

// GetDeadline returns when the connection has failed unless a further message arrives, and why.
func (c *Connection) GetDeadline() (wire.Time, Fault) {
	switch {
	case !c.IsOpen():
		return c.StartedAt + OpenTimeout, FaultHandshake
	case c.isBehind && c.wasCurrent:
		return c.heardAt, FaultBacklog
	case c.isBehind && c.heardAt > c.openedAt+maxSilenceTimeout/2:
		// One that was never current may only be replaying its way to the present.
		return c.heardAt, FaultBacklog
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
	interval, confirmationDelay := cmp.Or(max(item.getLongestInterval(), contract.Period), maxSilenceTimeout), confirmationAge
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
