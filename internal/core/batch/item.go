package batch

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// hashPrefixBytes of a content's hash travel with its summary.
	hashPrefixBytes = 8
	// settledAnswerCount answers end a new feed's exemption from the spacing. A lease can need two.
	settledAnswerCount = 2
	// spareCount requests of a version's limit are not used for early polls: they cover a duplicate, or find the end of a pause.
	spareCount = 2
	// earlyPollCount polls follow the request that found a version, and leave lateCount: for when it is overdue, a short pause and a long one.
	lateCount      = spareCount + 1
	earlyPollCount = ledger.MaxRequestsPerVersion - 1 - lateCount
	// A feed's first ownCauseCount failures in a row may come from their members' own checks.
	ownCauseCount = 3
	// abandonmentDelay covers two enrollments of a feed that is overdue.
	abandonmentDelay = 4 * lease.FreshnessBound
	// limitWindow is the time for which a request counts toward the limit of its version.
	limitWindow = 10 * time.Minute
)

// Item is what a group's members and holders know about one of its feeds.
type Item struct {
	Feed      wire.FeedID
	Parameter string
	Contract  record.Contract
	// generation counts enrollments and withdrawals, so it is odd while the feed is watched.
	generation uint32
	Tree       Tree
	State

	// IsRefused means that this peer's declaration does not allow Parameter. It does not travel.
	IsRefused bool
	// changedAt is when this peer learned of generation.
	changedAt wire.Time
	// ownHash and ownAt describe the last response with news to one of this peer's own requests.
	ownHash uint64
	ownAt   wire.Time
	// outcome is set only while a response is taken in.
	outcome *outcome
}

// State is the part of an Item that each request replaces.
type State struct {
	// known is the last accepted record without its signature, its content and the end of its hash, or nil.
	known    *record.Record
	Plan     schedule.Plan
	Evidence lease.Evidence
	Ledger   ledger.Ledger
	excess   ledger.ItemExcess
	// NeedsContent means that the feed's holders may lack the current version.
	NeedsContent bool

	requestID  uint32
	answeredAt wire.Time
	// The feed may join a request from readyAt on, and calls for one at dueAt.
	readyAt, dueAt wire.Time
	answerCount    uint8
	// suspectLimit is nonzero after the provider refused a request with this feed, and is the size of the next one.
	suspectLimit uint16
	hasFailed    bool
	division
	// hasPaused means that a version has outlasted the contract, so the next pause needs the requests that early polls would use.
	hasPaused bool
	// hasHistory means that the group has seen a version replaced since the feed was enrolled, and since another group last requested it.
	hasHistory bool
}

// IsWatched reports whether the feed's root has enrolled it and not withdrawn it since.
func (i *Item) IsWatched() bool { return i.generation%2 == 1 }

func (i *Item) isActive() bool { return i.IsWatched() && !i.IsRefused }

// isUrgent reports whether the feed waits for its first live value, or for the result of a bisection.
func (i *Item) isUrgent() bool {
	return !i.hasFailed && (i.answerCount < settledAnswerCount || i.suspectLimit > 0)
}

// isExpired reports whether a withdrawn feed's requests no longer count toward the limit of a version that it could return.
// One whose version the responses lack stays, as evidence against them.
func (i *Item) isExpired(now wire.Time) bool {
	end := i.answeredAt + limitWindow
	if overdueAt := i.Plan.GetOverdueTime(); overdueAt > i.answeredAt {
		end = min(end, overdueAt)
	}
	return !i.IsWatched() && i.Evidence.Regression != lease.RegressionSeen && now > max(end, i.changedAt)+2*lease.FreshnessBound
}

// isAbandoned reports whether a table that had an answer at answeredAt would list the feed if it were still watched.
func (i *Item) isAbandoned(answeredAt wire.Time) bool {
	return i.IsWatched() && answeredAt > max(i.dueAt, i.changedAt, i.Tree.At)+abandonmentDelay
}

// HasKnownVersion reports whether the provider has answered for the feed.
func (s *State) HasKnownVersion() bool { return s.known != nil }

// GetKnown returns a record to which a response with content can be compared, or nil. It has no encoding.
func (s *State) GetKnown(content []byte, isSigned bool) *record.Record {
	if s.known == nil {
		return nil
	}
	known := *s.known
	if hash := sha256.Sum256(content); [hashPrefixBytes]byte(hash[:]) == [hashPrefixBytes]byte(known.Hash[:]) {
		known.Hash = hash
	}
	if isSigned {
		// The order of records depends on whether they have a provider's signature.
		known.Signature = []byte{0}
	}
	return &known
}

// SetKnown replaces the last accepted record.
func (s *State) SetKnown(accepted *record.Record) {
	s.known = &record.Record{
		Epoch: accepted.Epoch, Version: accepted.Version, Revision: accepted.Revision, PublishedAt: accepted.PublishedAt, AsOf: accepted.AsOf, NextAt: accepted.NextAt,
	}
	copy(s.known.Hash[:hashPrefixBytes], accepted.Hash[:])
}

// Adopt continues from a verified record that the feed's tree has, if that is later than the known one, and reports whether it is.
// checkedAt is the earliest time at which the provider can have last served it, and requests are those that the tree has for it.
func (i *Item) Adopt(displayed *record.Record, isSigned bool, requests ledger.Set, checkedAt, now wire.Time) (isLater bool) {
	if displayed == nil {
		return false
	}
	known := i.GetKnown(nil, isSigned)
	if isLater = known == nil || displayed.GetPosition().Compare(known.GetPosition()) > 0; isLater {
		i.Plan, i.Evidence = schedule.Plan{}, lease.Evidence{History: i.Evidence.History}
		i.Evidence.History.Adopt(&i.Contract, displayed, checkedAt, now)
		i.SetKnown(displayed)
	}
	if version := ledger.ComputeKey(&i.Contract, displayed); version == ledger.ComputeKey(&i.Contract, i.known) {
		i.Ledger.FollowSet(ledger.KeyedSet{Set: requests, Version: version}, checkedAt, now)
	}
	return isLater
}

// Restore adds requests that a watcher has stored in an earlier run, and reports whether the item has changed.
func (i *Item) Restore(requests ledger.KeyedSet, now wire.Time) bool {
	return !requests.IsEmpty() && (i.known == nil || requests.Version == i.Ledger.GetVersion()) && i.Ledger.AddKeyedSet(requests, now)
}

// IsRestored reports whether the feed's requests are known only from an earlier run.
func (i *Item) IsRestored() bool { return i.known == nil && i.Ledger.GetVersion() != 0 }

// RecordOtherGroup takes in that another group has requested the feed, and may be doing so at the same time.
func (i *Item) RecordOtherGroup() { i.hasHistory = false }

// RepeatIfMissed makes a timed feed due if its tree has only displayed, which precedes the known version.
// Otherwise a record that was lost with a router would be replaced only by the next version.
func (i *Item) RepeatIfMissed(displayed *record.Record, isSigned bool, now wire.Time) {
	known := i.GetKnown(nil, isSigned)
	if known != nil && displayed.GetPosition().Compare(known.GetPosition()) < 0 && i.Contract.Timing != record.TimingNone && !i.hasFailed && i.dueAt > now+lease.FreshnessBound/2 {
		i.readyAt, i.dueAt, i.answerCount = now, now, min(i.answerCount, settledAnswerCount-1)
	}
}

// RecordOwnResponse reports whether a response to this peer's own request has news by what this peer has received itself.
func (i *Item) RecordOwnResponse(fetched *record.Record, now wire.Time) (isNew bool) {
	hash := binary.BigEndian.Uint64(fetched.Hash[:]) + fetched.Version
	if i.Contract.Timing == record.TimingSampled {
		isNew = now-i.ownAt >= i.Contract.Period/2
	} else {
		isNew = hash != i.ownHash
	}
	if isNew {
		i.ownHash, i.ownAt = hash, now
	}
	return isNew
}

// Answer is the context of one request, for the feeds that it named.
type Answer struct {
	RequestID uint32
	// At is when the provider read the feeds, erring early, and ServedAt when it most likely answered.
	At, ServedAt wire.Time
	Share        float64
	// IsExempt means that requests without an answer count toward no version: see ledger.AnswerExempt.
	IsExempt bool
	// Spacing is GetSpacing of the group, and WatchedCount its number of watched feeds.
	Spacing      time.Duration
	WatchedCount int
	// MayHaveDuplicates means that the mesh is or has just been split, so that a feed may have a second group or shortlist.
	MayHaveDuplicates bool
}

func (i *Item) recordAnswer(a *Answer) {
	i.requestID, i.answeredAt = a.RequestID, a.ServedAt
	i.readyAt, i.dueAt = i.Plan.GetDueTime(), i.Plan.GetDueTime()
}

// MayPollOften reports whether the feed may be polled more often than an unbatched one, after a response with verdict.
// It may not while another group may be using, or have used, the requests of the same version.
func (i *Item) MayPollOften(a *Answer, verdict record.Verdict) bool {
	return !a.MayHaveDuplicates && (i.hasHistory || (i.answerCount > 0 && verdict == record.VerdictNew))
}

// RetryIfEarly repeats a request that was due as soon as the version must exist, if the provider's time in current shows that it came too early.
// For a blind feed without that time, the plan's bound shows it.
// Such an answer is no sign of a pause, for which the plan would keep the version's last requests. It precedes Succeed.
func (i *Item) RetryIfEarly(a *Answer, current *record.Record, verdict record.Verdict) {
	if verdict != record.VerdictSame {
		return
	}
	remaining := time.Duration(current.PublishedAt-current.AsOf)*time.Millisecond + i.getLongestInterval() + i.Contract.Jitter
	overdueAt := i.Plan.GetOverdueTime()
	isBlind := i.Contract.Timing == record.TimingNone && i.Contract.MaxInterval != 0 && a.At < overdueAt+mergeWindow
	if hasTimes := current.PublishedAt != 0 && current.AsOf != 0; isBlind && !hasTimes {
		remaining = overdueAt - a.At
	} else if !hasTimes {
		return
	}
	if (i.Contract.Timing == record.TimingDeclared || isBlind) && remaining > 0 && remaining < a.Spacing/2 && overdueAt <= a.At+mergeWindow {
		i.Plan.SetDueTime(min(i.Plan.GetDueTime(), a.At+remaining+mergeWindow))
		i.answerCount = 0
	}
}

// Succeed sets the time of the next request, after Plan, Evidence and Ledger have taken in a response.
func (i *Item) Succeed(a *Answer, verdict record.Verdict) {
	isAccepted, mayPollOften := verdict.IsAccepted(), i.MayPollOften(a, verdict)
	i.hasHistory = i.hasHistory || mayPollOften
	if verdict == record.VerdictSame {
		i.reserveLastRequest(a)
	}
	i.recordAnswer(a)
	i.Plan.IgnoreEarlyCheck(TimeTolerance)
	i.recordSuccess(a.At)
	i.answerCount, i.suspectLimit, i.hasFailed = min(i.answerCount+1, settledAnswerCount+1), 0, false
	// The margin covers the error of the estimate of the provider's clock.
	i.hasPaused = i.hasPaused || (verdict == record.VerdictSame && i.Plan.GetOverdueTime() <= a.At-a.Spacing)
	contract, remainingCount := &i.Contract, i.countRemainingRequests(a.At, a.Share)
	switch {
	case contract.Timing == record.TimingSampled:
		// Sampling early once gives a new feed the phase of the others.
		i.readyAt -= contract.Period / 2
	case contract.Timing == record.TimingNone && !mayPollOften:
		i.readyAt = min(max(i.Evidence.LeaseAt, i.dueAt-a.Spacing/2), i.dueAt)
	case remainingCount > ledger.MaxRequestsPerVersion/2:
		i.readyAt = min(max(i.Evidence.LeaseAt, i.dueAt-a.Spacing), i.dueAt)
	}
	if contract.Timing == record.TimingNone && contract.MaxInterval == 0 && isAccepted {
		i.spreadPolls(a, remainingCount, mayPollOften)
	}
	if contract.Timing != record.TimingNone || contract.MaxInterval == 0 || !isAccepted || !mayPollOften || i.hasPaused || remainingCount <= lateCount {
		return
	}
	// The polls cover the contract's intervals evenly, if the group has enough updates to pay for that rate.
	gap := max((contract.MaxInterval-contract.MinInterval)/earlyPollCount, a.Spacing)
	if gap*time.Duration(a.WatchedCount) < (contract.MinInterval+contract.MaxInterval)*3/4 {
		return
	}
	firstAt := i.Evidence.LeaseAt
	if overdueAt := i.Plan.GetOverdueTime(); remainingCount-lateCount == earlyPollCount && overdueAt != wire.Never {
		// Polls that start any earlier end over one gap before the version is overdue, and then miss a whole request of the group.
		firstAt = max(firstAt, overdueAt-earlyPollCount*gap+3*TimeTolerance)
	}
	if pollAt := max(firstAt, a.At+gap); pollAt < i.dueAt {
		i.readyAt, i.dueAt = max(firstAt, a.At+gap*4/5), pollAt
	}
}

// spreadPolls makes the polls of a feed without a longest interval last for intervals of twice its mean. Its plan backs off after four.
func (i *Item) spreadPolls(a *Answer, remainingCount int, mayPollOften bool) {
	mean, age := i.Ledger.GetMeanInterval(), a.At-i.Ledger.GetFoundTime()
	if remainingCount == lateCount && age < 2*mean && a.Share >= 1 {
		i.Plan.SetDueTime(min(i.dueAt, a.At+max(age*2/3, lease.FreshnessBound)))
		i.recordAnswer(a)
	}
	if mayPollOften {
		i.readyAt = max(i.readyAt, min(a.At+mean/2, i.dueAt))
	}
}

// Fail backs off a feed for which a successful request had an error. random is a fraction in [0, 1).
// isRejected means that the provider refuses the feed, and isInvalid that the fetcher's own checks do.
func (i *Item) Fail(a *Answer, isRejected, isInvalid bool, random float64) {
	mayBeOwnCause := isInvalid && i.known != nil && i.Plan.GetFailureCount() < ownCauseCount
	switch {
	case isRejected || i.known == nil:
		// A feed that the provider refuses, or has never served, has no version.
		i.settleFailure(a, ledger.AnswerExempt)
	case mayBeOwnCause:
		i.settleFailure(a, ledger.AnswerDeviceFailed)
	default:
		i.settleFailure(a, ledger.AnswerFailed)
	}
	i.Plan.ObserveFailure(&i.Ledger, schedule.Failure{At: a.At, IsRejected: isRejected, Random: random, Share: a.Share})
	i.recordAnswer(a)
	if i.hasFailed = true; !mayBeOwnCause || a.IsExempt {
		// It waits for a request that the other feeds need, so that it seldom causes one.
		i.dueAt += cmp.Or(i.Contract.Period, i.Contract.MaxInterval, a.Spacing)
	}
}

func (i *Item) settleFailure(a *Answer, kind ledger.AnswerKind) {
	if a.IsExempt || i.Contract.Timing == record.TimingSampled {
		kind = ledger.AnswerExempt
	}
	i.Ledger.Settle(a.RequestID, a.At, ledger.Answer{Kind: kind})
}

// Bisect takes in that the provider refused a request for items because of an unidentified one.
// It returns the feed at fault once that is certain, for which the caller calls Fail.
func Bisect(items []*Item, a *Answer) (invalidItem *Item) {
	if len(items) == 1 {
		items[0].suspectLimit = 1
		return items[0]
	}
	unknownCount := 0
	for _, i := range items {
		if i.known == nil {
			unknownCount++
		}
	}
	for _, i := range items {
		i.settleFailure(a, ledger.AnswerExempt)
		i.requestID, i.answeredAt = a.RequestID, a.ServedAt
	}
	divideIfTooLarge(items, a.At)
	for _, i := range items {
		if unknownCount == 0 || unknownCount == len(items) {
			i.suspectLimit = uint16(len(items)+1) / 2
		} else if i.known == nil {
			i.suspectLimit = uint16(unknownCount)
		}
	}
	return nil
}
