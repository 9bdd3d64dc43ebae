package tree

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	maxEntryCount = 4
	// An entry takes maxEntryUseCount searches from one router, within entryLifetime.
	maxEntryUseCount = 8
	entryLifetime    = 30 * time.Second
	limiterBurst     = 3
)

// Limiter bounds the rate at which a peer passes messages toward a feed's root, so that the load on
// any peer follows its number of neighbors and not the number of watchers. The zero value is idle.
type Limiter struct{ deficitUntil wire.Time }

// IsReady reports whether Take would succeed.
func (l *Limiter) IsReady(interval time.Duration, now wire.Time) bool {
	return l.deficitUntil-now <= (limiterBurst-1)*interval
}

// Take reports whether a message may pass now, at a mean spacing of interval.
func (l *Limiter) Take(interval time.Duration, now wire.Time) bool {
	if !l.IsReady(interval, now) {
		return false
	}
	l.deficitUntil = max(l.deficitUntil, now) + interval
	return true
}

type entry[A comparable] struct {
	address  A
	slot     time.Duration
	until    wire.Time
	useCount int
}

// Entries holds a router's addresses of placed watchers, at which a search can enter a tree without passing its root.
type Entries[A comparable] struct{ entries []entry[A] }

func (e *Entries[A]) removeSpent(now wire.Time) {
	e.entries = slices.DeleteFunc(e.entries, func(known entry[A]) bool { return now >= known.until || known.useCount >= maxEntryUseCount })
}

// Add takes in a watcher that offers slot. The earliest slots are kept.
func (e *Entries[A]) Add(address A, slot time.Duration, now wire.Time) {
	e.removeSpent(now)
	e.entries = append(slices.DeleteFunc(e.entries, func(known entry[A]) bool { return known.address == address }), entry[A]{address, slot, now + entryLifetime, 0})
	slices.SortStableFunc(e.entries, func(a, b entry[A]) int { return cmp.Compare(a.slot, b.slot) })
	e.entries = e.entries[:min(len(e.entries), maxEntryCount)]
}

// IsEmpty reports whether Take would fail.
func (e *Entries[A]) IsEmpty(now wire.Time) bool {
	e.removeSpent(now)
	return len(e.entries) == 0
}

// Take returns the entry with the earliest slot for one search, and false if there is none.
func (e *Entries[A]) Take(now wire.Time) (address A, isFound bool) {
	if e.IsEmpty(now) {
		return address, false
	}
	e.entries[0].useCount++
	return e.entries[0].address, true
}
