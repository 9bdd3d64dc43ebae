package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// MaxHeartbeatInterval is the longest that a source may declare. It leaves 3 s of a lease for delivery and for a change of the connection's holder.
	MaxHeartbeatInterval = 2 * time.Second
	// SilenceMargin is how much later than its interval a message may arrive: the retransmission of a few segments.
	SilenceMargin = 1500 * time.Millisecond
	// lagTolerance is the age of a message that shows no lag: a retransmission, or times in whole seconds.
	lagTolerance = resolution
	// swapWindow is how long after a message an earlier one counts as swapped with it.
	swapWindow = time.Second
	// A provider may answer a subscription with its recent versions, oldest first. They are at most replayGap apart for up to FreshnessBound,
	// or else at most maxReplayGap and replaySpeedup times closer than their publish times, or FreshnessBound after two that were.
	replayGap, maxReplayGap, replaySpeedup = 50 * time.Millisecond, time.Second, 4
	// maxUndatedBurstTime takes the place of that FreshnessBound without dates, when a busy feed looks like a replay that never ends.
	maxUndatedBurstTime = 250 * time.Millisecond
	// maxReplayTime is how long a connection that has never been current may take to replay its way to the present.
	maxReplayTime = 30 * time.Second
)

// Stream dates the messages of one connection. It gives each the earliest time at which a response with the same content can have been generated.
type Stream struct {
	startedAt wire.Time
	// currentAt is a time until which the connection has delivered everything. dataAt is the latest date of any data, and heartbeatAt that of the last heartbeat or zero.
	currentAt, dataAt, heartbeatAt wire.Time
	// lag is how far the data of all feeds may be behind the heartbeats, as of lagSeenAt.
	lag       time.Duration
	lagSeenAt wire.Time
	// lastDate is that of the last dated message, or zero.
	lastDate             wire.Time
	wasCurrent, isBehind bool
	// isReplayLag means that lag is that of a version for which Subscription.mayBeSlowReplay holds.
	isReplayLag bool
	// slowSince is when the heartbeats without a time became too old to renew a lease, or zero.
	slowSince wire.Time
	// wallClock stands in for a missing reference clock, only to show that a message is late.
	wallClock ReferenceClock
}

// Subscription is what one connection has shown of one feed.
type Subscription struct {
	// CurrentAt is a time at which the last version was the provider's latest, or did not exist yet. It is zero before the first.
	CurrentAt wire.Time
	// ReceivedAt is when the last data arrived, or else when the feed was requested.
	ReceivedAt wire.Time
	// ReadyAt is the time before which the last version must not be used, because only a successor could show that it is part of a replay.
	ReadyAt wire.Time
	// IsInDoubt means that a message was ignored as swapped. It may have been the provider's latest, so no heartbeat confirms the feed until further data.
	IsInDoubt bool
	// IsPacedReplay means that the answer to the subscription has had a gap of over replayGap. Its versions are used at once, to end
	// the lease of the one before, and only a heartbeat that follows the last by maxReplayGap confirms that.
	IsPacedReplay bool
	// Stalled is the version at which an earlier subscription has stalled, or nil. A replay may repeat the message that followed it, so it waits for that.
	// It has only the start of its hash.
	Stalled *record.Record
	Delivery

	// last has the version, the hash and the times of the last data, or is nil.
	last *record.Record
	// subscribedAt precedes every message. versionAt is the earliest time at which last can have been published, and latestDate that of all data.
	subscribedAt, versionAt, latestDate wire.Time
	// firstReceivedAt is when the first data arrived, and hintedAt the time that the last has given for its successor. Both may be zero.
	firstReceivedAt, hintedAt wire.Time
	// fastStepAt is when a version last arrived at the speed of a replay, or zero.
	fastStepAt wire.Time
	// unconfirmedAt is the CurrentAt of the last data if that is not the end of the answer to the subscription.
	unconfirmedAt wire.Time
	// ownDelay is how far the dates of this feed have been behind those that the connection had delivered for others.
	ownDelay time.Duration
}

// Delivery is how a version has arrived.
type Delivery struct {
	// IsPushed is false for the version with which the provider answers a subscription, however old that is.
	IsPushed bool
	// Lag is how late a pushed version was, if that is over lagTolerance.
	Lag time.Duration
	// MayBeReplayed means that it has no date, and the subscription has not had a gap of maxReplayGap within maxReplayTime. A busy feed looks the same.
	MayBeReplayed bool
}

// Arrival says how a message relates to the last one of its Subscription.
type Arrival uint8

// The results of Stream.Receive.
const (
	ArrivalNew Arrival = iota
	ArrivalSame
	// ArrivalSwapped precedes the last message, which stays the feed's latest.
	ArrivalSwapped
)

// NewStream returns the Stream of a connection that starts at now.
func NewStream(now wire.Time) Stream { return Stream{startedAt: now, currentAt: now} }

// StreamLag is how far the data of all feeds of a connection was behind its heartbeats at SeenAt.
type StreamLag struct {
	Duration time.Duration
	SeenAt   wire.Time
}

// GetLag returns what the next connection must allow for.
func (s *Stream) GetLag() StreamLag { return StreamLag{s.lag, s.lagSeenAt} }

// InheritLag takes in the lag of an earlier connection, which counts until the messages of this one refute it. It precedes them.
func (s *Stream) InheritLag(lag StreamLag) {
	if s.startedAt-lag.SeenAt <= lastingLagMemory && lag.Duration > s.lag {
		s.lag, s.lagSeenAt, s.currentAt = lag.Duration, lag.SeenAt, s.startedAt-lag.Duration
	}
}

// SetWallClock takes in the device's clock at now, in Unix milliseconds.
func (s *Stream) SetWallClock(wallClock int64, now wire.Time) {
	s.wallClock = ReferenceClock{}
	s.wallClock.AddSample(now, time.UnixMilli(wallClock), time.UnixMilli(wallClock))
}

// Subscribe starts a subscription that is requested at now. isRepeated means that the messages of an earlier one may still be in transit.
func (s *Stream) Subscribe(isRepeated bool, now wire.Time) Subscription {
	if isRepeated {
		return Subscription{ReceivedAt: now, subscribedAt: s.currentAt}
	}
	return Subscription{ReceivedAt: now, subscribedAt: now}
}

// convertTime returns the earliest local time that providerTime can stand for, or zero if the reference clock cannot date it.
// A provider's clock that is ahead could hide any lag.
func convertTime(providerTime int64, contract *record.Contract, reference *ReferenceClock, now wire.Time) wire.Time {
	_, offset, hasReference := reference.GetOffsets(now)
	at := toDuration(min(providerTime, record.MaxUnixMilliseconds)) + contract.PublishDelay - offset
	if providerTime <= 0 || !hasReference || at > now+maxClockLead {
		return 0
	}
	return max(min(at, now), 1)
}

// Receive takes in fetched, the data of a message for u that arrives at now. u keeps fetched.
func (s *Stream) Receive(u *Subscription, contract *record.Contract, fetched *record.Record, reference *ReferenceClock, now wire.Time) Arrival {
	last, isSame := u.last, u.IsLast(fetched)
	if last != nil && now-u.ReceivedAt <= swapWindow && record.IsSwapped(contract, last, fetched) {
		if u.IsInDoubt = true; !u.IsPushed || now < u.ReadyAt {
			u.CurrentAt = min(u.CurrentAt, u.unconfirmedAt)
		}
		return ArrivalSwapped
	}
	_, _, hasReference := reference.GetOffsets(now)
	if u.IsInDoubt = false; !hasReference {
		reference = &s.wallClock
	}
	publishedAt, currentAt := convertTime(fetched.PublishedAt, contract, reference, now), max(s.currentAt, u.subscribedAt-s.lag)
	date := publishedAt
	if fetched.AsOf != 0 {
		date = convertTime(fetched.AsOf, contract, reference, now)
	}
	if u.firstReceivedAt = cmp.Or(u.firstReceivedAt, now); !isSame {
		u.IsPushed = date > u.subscribedAt || !s.mayAnswerSubscription(u, date, now)
		u.MayBeReplayed = date == 0 && now < u.firstReceivedAt+maxReplayTime && (last == nil || (u.MayBeReplayed && now-u.ReceivedAt <= maxReplayGap))
		u.awaitSuccessor(contract, fetched, now)
	}
	undatedAt := currentAt
	switch isRepetition := isSame && getClockReading(fetched) == getClockReading(last); {
	case date == 0:
	case isRepetition:
		currentAt = 0
	case u.IsPushed || fetched.AsOf != 0:
		currentAt = date
		minOffset, maxOffset, _ := reference.GetOffsets(now)
		s.observeDate(u, date, maxOffset-minOffset, now)
	default:
		// The provider is no further behind than the age of any version that it has.
		s.lag = ignoreShortLag(min(s.lag, now-date), 0)
		currentAt = max(date, u.subscribedAt-s.lag)
	}
	if !hasReference {
		currentAt = min(currentAt, undatedAt)
	}
	if u.unconfirmedAt = max(date, u.subscribedAt-FreshnessBound); u.IsPacedReplay {
		currentAt = min(currentAt, u.unconfirmedAt)
	}
	if u.last, u.ReceivedAt = fetched, now; !isSame {
		if u.CurrentAt, u.versionAt = 0, publishedAt; publishedAt == 0 {
			u.versionAt = currentAt
		}
	}
	if minOffset, _, hasClock := reference.GetOffsets(now); hasClock && hasHint(contract, fetched) {
		u.hintedAt = max(toDuration(min(fetched.NextAt, record.MaxUnixMilliseconds))+contract.PublishDelay-minOffset, now)
	} else {
		u.hintedAt = 0
	}
	if fetched.AsOf == 0 {
		currentAt = u.limitByContract(contract, currentAt)
	}
	if u.CurrentAt = max(u.CurrentAt, currentAt); isSame {
		return ArrivalSame
	}
	return ArrivalNew
}

// mayAnswerSubscription reports whether a new version from before the subscription u, whose date may be zero, is no sign of lag.
func (s *Stream) mayAnswerSubscription(u *Subscription, date, now wire.Time) bool {
	if u.last == nil {
		// A provider that sends no current version is likelier to lag than to answer late, unless the lag would be long.
		return s.heartbeatAt <= u.subscribedAt+FreshnessBound || now-date > lastingLagMemory
	}
	gap := now - u.ReceivedAt
	isBurst := gap <= replayGap && now < u.firstReceivedAt+FreshnessBound && (date != 0 || now < u.firstReceivedAt+maxUndatedBurstTime)
	if date-u.versionAt > replaySpeedup*max(gap, replayGap) {
		u.fastStepAt = now
	}
	return !u.IsPushed && (isBurst || (gap <= maxReplayGap && now < u.fastStepAt+FreshnessBound))
}

// mayBeSlowReplay reports whether a version with date that has arrived at receivedAt may continue a replay after a pause.
// It counts as late, but a further subscription would pay for the same messages.
func (u *Subscription) mayBeSlowReplay(date, receivedAt wire.Time) bool {
	return u.fastStepAt != 0 && date < u.subscribedAt && receivedAt < u.firstReceivedAt+maxReplayTime
}

// isStalledVersion reports whether an earlier subscription has stalled at fetched.
func (u *Subscription) isStalledVersion(contract *record.Contract, fetched *record.Record) bool {
	return u.Stalled != nil && [2]byte(u.Stalled.Hash[:]) == [2]byte(fetched.Hash[:]) && (contract.IsUnversioned || u.Stalled.Version == fetched.Version)
}

// mayBeReplaced reports whether only a successor can show that fetched, the latest data of u, was outdated when the provider sent it.
func (u *Subscription) mayBeReplaced(contract *record.Contract, fetched *record.Record) bool {
	return !u.IsPushed && (!hasUsableTimes(contract, fetched, false) || contract.HasMaxLag)
}

// awaitSuccessor sets ReadyAt and IsPacedReplay for fetched, a new version that arrives at now.
func (u *Subscription) awaitSuccessor(contract *record.Contract, fetched *record.Record, now wire.Time) {
	mayBeReplaced := u.mayBeReplaced(contract, fetched)
	u.IsPacedReplay = mayBeReplaced && u.last != nil && (u.IsPacedReplay || now-u.ReceivedAt > replayGap)
	switch u.ReadyAt = now; {
	case u.IsPacedReplay:
	case u.isStalledVersion(contract, fetched) && now < u.firstReceivedAt+FreshnessBound:
		u.ReadyAt += maxReplayGap
	case mayBeReplaced:
		u.ReadyAt += replayGap
	}
}

// GetFinalTime is ReadyAt for a caller that cannot withdraw the last version, which waits for the successor of an old one in a paced replay too.
func (u *Subscription) GetFinalTime(contract *record.Contract) wire.Time {
	if u.mayBeReplaced(contract, u.last) && u.versionAt < u.subscribedAt-FreshnessBound {
		return u.ReceivedAt + maxReplayGap
	}
	return u.ReadyAt
}

// observeDate takes in that a message for u was sent at date, or up to uncertainty later.
func (s *Stream) observeDate(u *Subscription, date wire.Time, uncertainty time.Duration, now wire.Time) {
	lag := now - date
	if s.heartbeatAt != 0 {
		// A stall of the connection has delayed the heartbeats too, and their own dates show that.
		lag = min(lag, s.heartbeatAt+MaxHeartbeatInterval-date)
	}
	if date > u.latestDate {
		// A connection delivers in order, so a message that is older than another feed's was late before it was sent.
		u.latestDate, u.ownDelay = date, min(max(u.ownDelay, s.dataAt-date), now-date)
	}
	u.Lag, s.lag, s.lagSeenAt, s.dataAt = ignoreShortLag(lag, uncertainty), ignoreShortLag(lag-u.ownDelay, uncertainty), now, max(s.dataAt, date)
	s.isReplayLag = u.mayBeSlowReplay(date, now)
	s.recordDate(date, now)
}

func ignoreShortLag(lag, uncertainty time.Duration) time.Duration {
	if lag <= lagTolerance+uncertainty {
		return 0
	}
	return lag
}

// recordDate takes in that the connection has delivered everything until date.
func (s *Stream) recordDate(date, now wire.Time) {
	s.currentAt = max(s.currentAt, date)
	s.wasCurrent = s.wasCurrent || now-date <= FreshnessBound
	hasAdvanced := s.isBehind || (s.lastDate != 0 && date > s.lastDate)
	// Like a silent connection, it is given up in time for a successor to renew the leases.
	isOld := now-max(date, s.dataAt) > FreshnessBound && now-s.currentAt > MaxHeartbeatInterval+SilenceMargin
	s.isBehind = isOld && hasAdvanced && (!s.isReplayLag || s.lag == 0) && (s.wasCurrent || now-s.startedAt > maxReplayTime)
	s.lastDate = date
}

// ReceiveHeartbeat takes in a heartbeat that has the provider's time sentAt or, if that is zero, is at most age old. It reports whether it has a date, and Confirm must follow.
func (s *Stream) ReceiveHeartbeat(contract *record.Contract, sentAt int64, age time.Duration, reference *ReferenceClock, now wire.Time) bool {
	date := now - max(age, 0)
	if sentAt != 0 {
		date = convertTime(sentAt, contract, reference, now)
	} else if s.heartbeatAt == 0 || now-s.heartbeatAt <= MaxHeartbeatInterval+SilenceMargin {
		s.slowSince = 0
	} else if s.slowSince == 0 {
		s.slowSince = now
	}
	if date == 0 {
		return false
	}
	if s.heartbeatAt = date; now-s.lagSeenAt > lastingLagMemory {
		s.lag = 0
	}
	// A gateway can answer while the data behind it lags.
	s.recordDate(date-s.lag, now)
	return true
}

// Confirm applies the last heartbeat to u. The caller knows of no message for u that was lost.
func (s *Stream) Confirm(u *Subscription, contract *record.Contract) {
	if u.last != nil && !u.IsInDoubt && (!u.IsPacedReplay || s.heartbeatAt >= u.ReceivedAt+maxReplayGap) {
		u.CurrentAt = max(u.CurrentAt, u.limitByContract(contract, min(s.currentAt, s.heartbeatAt-u.Lag)))
	}
}

// IsBehind reports whether the connection's messages advance, but are over FreshnessBound old.
func (s *Stream) IsBehind() bool { return s.isBehind }

// HasSlowHeartbeats reports whether the heartbeats have been too old to renew a lease for FreshnessBound. Each lost one ages all later ones.
func (s *Stream) HasSlowHeartbeats(now wire.Time) bool {
	return s.slowSince != 0 && now-s.slowSince >= FreshnessBound
}

// IsLast reports whether the last data had the version and the content of fetched.
func (u *Subscription) IsLast(fetched *record.Record) bool {
	return u.last != nil && u.last.Version == fetched.Version && u.last.Hash == fetched.Hash
}

// limitByContract caps currentAt by the time at which the contract requires a later version. A subscription that has ended would look like a feed that rests.
func (u *Subscription) limitByContract(contract *record.Contract, currentAt wire.Time) wire.Time {
	if interval := u.getMaxInterval(contract); interval != 0 {
		return min(currentAt, u.versionAt+interval)
	}
	return currentAt
}

func (u *Subscription) getMaxInterval(contract *record.Contract) time.Duration {
	if u.last == nil {
		return GetMaxInterval(contract)
	}
	interval, _ := getMaxInterval(contract, dropRefutedTimes(contract, u.last))
	return interval
}

// GetMaxInterval returns the time within which contract requires a version, whatever the last one says, or zero.
func GetMaxInterval(contract *record.Contract) time.Duration {
	interval, _ := getMaxInterval(contract, &record.Record{})
	return interval
}

// GetOverdueTime returns when the provider must have sent further data for u, or wire.Never. Only data ends a lag that leaves no lease.
func (u *Subscription) GetOverdueTime(contract *record.Contract) wire.Time {
	if u.IsInDoubt {
		return u.ReceivedAt + swapWindow
	}
	if u.Lag > MaxHeartbeatInterval && (!u.mayBeSlowReplay(u.latestDate, u.ReceivedAt) || !u.isStalledVersion(contract, u.last)) {
		return u.ReceivedAt + FreshnessBound
	}
	if interval := u.getMaxInterval(contract); interval != 0 {
		return u.ReceivedAt + interval + SilenceMargin
	}
	if u.hintedAt != 0 {
		return u.hintedAt + contract.Jitter + SilenceMargin
	}
	return wire.Never
}

// GetLeaseTime returns the latest start of a lease that the messages of u allow without any other evidence. u has had data.
func (u *Subscription) GetLeaseTime(contract *record.Contract, reference *ReferenceClock, now wire.Time) wire.Time {
	current := dropRefutedTimes(contract, u.last)
	if !hasUsableTimes(contract, current, false) {
		return u.CurrentAt - contract.MaxLag
	}
	_, offset, _ := reference.GetOffsets(now)
	return min(GetContractBound(contract, current)-offset, u.CurrentAt)
}

// IsCurrent reports whether the messages of u, without any other evidence, exclude a later version that is FreshnessBound old at now.
func (u *Subscription) IsCurrent(contract *record.Contract, reference *ReferenceClock, now wire.Time) bool {
	if u.last == nil {
		return false
	}
	if current := dropRefutedTimes(contract, u.last); hasUsableTimes(contract, current, false) {
		_, offset, hasReference := reference.GetOffsets(now)
		return hasReference && IsCurrentAt(contract, current, (now+offset).Milliseconds())
	}
	return now-u.CurrentAt+contract.MaxLag <= FreshnessBound
}
