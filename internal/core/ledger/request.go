package ledger

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// requestLifetime is how long a request counts. It exceeds Window by the error of a request's time.
	requestLifetime = Window + 3*time.Second
	// RequestTimeout is when a fetcher aborts a request that is no long poll.
	RequestTimeout = 15 * time.Second
	// timeTolerance is how much two peers' times for one request may differ.
	timeTolerance = 150 * time.Millisecond
	// maxArrivalDelay is how long after it was sent a request that is not reported as slow can reach the provider.
	maxArrivalDelay = time.Second + timeTolerance
)

// Key is equal for the records that count toward one limit. Zero stands for no version, a sample, or the response of a group.
type Key uint64

// ComputeKey returns the key of current, which may be nil. Keys ascend with the versions, unless contract IsUnversioned or HasReorgs.
func ComputeKey(contract *record.Contract, current *record.Record) Key {
	switch {
	case current == nil || contract.Timing == record.TimingSampled:
		return 0
	case contract.IsUnversioned:
		return Key(binary.BigEndian.Uint64(current.Hash[:]) | 1)
	case contract.HasReorgs:
		// Each fork of a version has its own limit, and so has each version with the same content.
		return Key((binary.BigEndian.Uint64(current.Hash[:]) + current.Version<<1) | 1)
	}
	return Key(current.Version + 1)
}

// state is what is known of a request's outcome.
type state uint8

const (
	// stateOpen has no result. Its fetcher may have crashed.
	stateOpen state = iota
	// stateSlow has outlasted the usual response time, so the provider may yet answer it with a later version.
	stateSlow
	stateFailed
	// stateDeviceFailed has failed for a cause in its fetcher, which says nothing about the next request.
	stateDeviceFailed
	// stateExempt counts only toward the average.
	stateExempt
	// stateHeld has returned a version that is not accepted yet.
	stateHeld
	stateAnswered
	// stateFinding is stateAnswered for a request whose fetcher did not know its version before.
	stateFinding
)

type request struct {
	// at is when the provider answered, or else when the request was sent.
	at wire.Time
	// version is zero unless hasAnswer.
	version Key
	id      uint32
	// cost is zero for an optional request, which the provider's other feeds pay for.
	cost  cost
	state state
	// hasTimedOut marks a request of stateSlow that its fetcher has aborted.
	hasTimedOut bool
}

func (r *request) isPending() bool { return r.state <= stateSlow }

// isUnanswered reports whether r counts toward a version without being known to have returned it.
func (r *request) isUnanswered() bool { return r.state <= stateDeviceFailed }

func (r *request) hasAnswer() bool { return r.state >= stateHeld }

// isFromSplit reports whether only one side of a split has heard of r when it was made.
func (r *request) isFromSplit() bool { return r.cost > requestCost }

// computeCost returns the cost of a request. A peer whose share allows none can only hear of another peer's, whose ledger has the cost.
func computeCost(share float64) cost {
	if ComputeVersionLimit(share) < 1 {
		return requestCost
	}
	return cost(math.Ceil(float64(requestCost) / min(share, 1)))
}

// ComputeCost returns the number of requests that one counts as on a side with share.
func ComputeCost(share float64) float64 { return computeCost(share).countRequests() }

// IsPaidByUpdate reports whether the credit of one update pays for a request on a side with share.
func IsPaidByUpdate(share float64) bool { return computeCost(share) <= creditPerUpdate }

// AnswerKind is what a request returned.
type AnswerKind uint8

// The kinds of answers. A request that has timed out has none: see MarkTimedOut.
const (
	// AnswerNew is a newer version, or any sample of a record.TimingSampled feed.
	AnswerNew AnswerKind = iota + 1
	// AnswerKnown is the current version, or an earlier one.
	AnswerKnown
	// AnswerHeld is a version that is not accepted yet.
	AnswerHeld
	// AnswerFailed is an error or a throttle. It counts toward the version that was current.
	AnswerFailed
	// AnswerDeviceFailed is AnswerFailed for the fetcher's own credentials or checks. Another peer's request does not wait after it.
	AnswerDeviceFailed
	// AnswerExempt counts toward no version. It is for a group, a sampled feed, and a feed that a tab pays for alone.
	AnswerExempt
)

// Answer is the result of a request. Only Kind and Version apply unless it is AnswerNew.
type Answer struct {
	Kind AnswerKind
	// Version is the one that was returned, and zero for a failure.
	Version Key
	// UpdateCount is the number of versions since the previous one that was found.
	UpdateCount int
	// Spacing is the least time between those versions.
	Spacing time.Duration
	// PreviousLifetime is how long the previous version was current by the publish times, or zero if that is unknown.
	PreviousLifetime time.Duration
	// PublishedAfter is the earliest time at which the version can have been published.
	PublishedAfter wire.Time
	// IsFresh means that the version was published within two intervals before it was found.
	IsFresh bool
	// HasStopped means that the version was long overdue when it was found, by its own times.
	HasStopped bool
	// Transfer is the number of requests that the provider's other feeds give to this one, or take if negative.
	Transfer float64
}

func (a *Answer) getState() state {
	return [...]state{
		AnswerNew: stateFinding, AnswerKnown: stateAnswered, AnswerHeld: stateHeld, AnswerFailed: stateFailed, AnswerDeviceFailed: stateDeviceFailed, AnswerExempt: stateExempt,
	}[a.Kind]
}
