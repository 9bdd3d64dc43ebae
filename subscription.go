package fetchmesh

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
)

// Status says whether a feed's value can be shown as current.
type Status string

// The statuses.
const (
	// StatusLoading means that the feed has no value yet. State.Cached may have a stored one.
	StatusLoading Status = "loading"
	// StatusLive means that no newer version was published more than 5 seconds ago.
	StatusLive Status = "live"
	// StatusStale means that the value may be out of date.
	StatusStale Status = "stale"
	// StatusError means that the provider rejected the request, the newest value is invalid,
	// the state directory cannot be written, or the subscription is closed.
	StatusError Status = "error"
)

var errRejected = errors.New("provider rejected the request")

// State is a feed as of the call that returned it.
type State[T any] struct {
	Status Status
	// Value is the last valid value, if HasValue. States with the same value share its memory.
	Value[T]
	HasValue bool
	// Cached is the value that an earlier run or subscription has stored, or nil. It is set only until HasValue, and its Epoch
	// is zero. No promise covers it: it can be of any age and, after a restore of the state directory, below a version that was shown.
	Cached *Value[T]
	// StaleReason is set for StatusStale and StatusLoading: unconfirmed, expired,
	// tracker_unreachable, isolated, provider_throttled, provider_failed or request_capped.
	StaleReason string
	// Err is set for StatusError, and with a provider's failure if this peer sent the request.
	Err error
	// LiveUntil is set for StatusLive: the end of the value's lease. Later evidence can extend or shorten it.
	LiveUntil time.Time
	// hasTurnedStale may be nil.
	hasTurnedStale *atomic.Bool
}

// IsLive reports whether a state that the caller has kept is still certain to
// be live. If not, Subscription.State tells whether the lease was extended.
func (s State[T]) IsLive() bool {
	// The wall clock is checked too, because the monotonic one stops while the host sleeps.
	now := time.Now()
	isRevoked := s.hasTurnedStale != nil && s.hasTurnedStale.Load()
	return s.Status == StatusLive && !isRevoked && now.Before(s.LiveUntil) && now.Round(0).Before(s.LiveUntil)
}

// Subscription watches one feed. It has no queue: each method returns the state at the time of its
// return, so a caller that is slow or was suspended skips versions and never gets an outdated status.
type Subscription[T any] struct {
	feed  *Feed[T]
	inner *node.Subscription

	mutex sync.Mutex
	// record is the newest decoded record, and decodeErr the result. value is the newest valid one.
	record    *core.Record
	decodeErr error
	// isRejected is set if decodeErr is a node.State.Rejection, which the node may withdraw.
	isRejected bool
	value      *Value[T]
	// cached is the result of decoding cachedRecord, or nil if that has failed.
	cachedRecord *core.Record
	cached       *Value[T]
}

// Subscribe starts to watch feed, until Subscription.Close or Mesh.Close.
func Subscribe[T any](mesh *Mesh, feed *Feed[T]) (*Subscription[T], error) {
	inner, err := mesh.node.Subscribe(feed.inner)
	if err != nil {
		return nil, err
	}
	return &Subscription[T]{feed: feed, inner: inner}, nil
}

// State returns the current state.
func (s *Subscription[T]) State() State[T] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.inner.GetState()
	if current.Cached != s.cachedRecord {
		s.decodeCached(current.Cached)
		current = s.inner.GetState()
	}
	if current.Record != s.record || s.isRejected != (current.Rejection != nil) {
		var value Value[T]
		err := current.Rejection
		if s.isRejected = err != nil; !s.isRejected {
			value, err = s.feed.decodeValue(current.Record, current.Origin)
		}
		if s.record, s.decodeErr = current.Record, err; err == nil {
			value.Epoch = current.Epoch
			s.value = &value
		} else if stored := current.Stored; s.value == nil && stored.Record != nil && stored.Record != current.Record {
			if value, err = s.feed.decodeValue(stored.Record, stored.Origin); err == nil {
				value.Epoch = stored.Epoch
				s.value = &value
			}
		}
		// The application's functions may have taken a long time.
		if latest := s.inner.GetState(); latest.Record == current.Record {
			current = latest
		} else if current.Status == driver.StatusLive && !time.Now().Before(current.LiveUntil) {
			current.Status = driver.StatusExpired
		}
	}
	state := State[T]{HasValue: s.value != nil, Err: cmp.Or(current.Err, s.decodeErr)}
	if state.HasValue {
		state.Value = *s.value
	} else if s.cached != nil {
		state.Cached = new(*s.cached)
	}
	switch {
	case current.Status == driver.StatusProviderRejected:
		state.Status, state.Err = StatusError, cmp.Or(state.Err, errRejected)
	case s.decodeErr != nil || current.Err != nil && !current.IsProviderErr:
		state.Status = StatusError
	case current.Status == driver.StatusLive:
		state.Status, state.LiveUntil, state.hasTurnedStale = StatusLive, current.LiveUntil, current.HasTurnedStale
	case state.HasValue:
		state.Status, state.StaleReason = StatusStale, current.Status.String()
	default:
		state.Status, state.StaleReason = StatusLoading, current.Status.String()
	}
	return state
}

// decodeCached replaces the cached value with record, which may be nil.
func (s *Subscription[T]) decodeCached(record *core.Record) {
	if s.cachedRecord, s.cached = record, nil; record == nil {
		return
	}
	if value, err := s.feed.decodeValue(record, driver.OriginStorage); err == nil {
		s.cached = &value
	}
}

// Next waits for a new value or status, and returns the state. The first call
// returns at once. The error is ErrClosed or that of ctx.
func (s *Subscription[T]) Next(ctx context.Context) (State[T], error) {
	_, err := s.inner.Next(ctx)
	return s.State(), err
}

// Updates yields the results of Next until it fails.
func (s *Subscription[T]) Updates(ctx context.Context) iter.Seq[State[T]] {
	return func(yield func(State[T]) bool) {
		for {
			if state, err := s.Next(ctx); err != nil || !yield(state) {
				return
			}
		}
	}
}

// Close ends the subscription. It may be called more than once.
func (s *Subscription[T]) Close() { s.inner.Close() }
