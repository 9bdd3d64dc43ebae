package driver

import (
	"math/rand/v2"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

const (
	// RequestTimeout is how long a request may stay without an answer or a heartbeat.
	RequestTimeout = ledger.RequestTimeout
	// maxStampAge leaves a margin below 2^31 ms, at which the difference of two stamps changes its sign.
	maxStampAge = 20 * 24 * time.Hour
	// ClockBase is added to the driver's clock, so that zero means "unset" and
	// times before the peer's start are positive.
	ClockBase = 10000 * time.Hour
	// TickInterval is the period of the work that has no deadline of its own.
	TickInterval = time.Second
)

// Env is what every protocol of one peer shares: the host, the identity, the time of the current call and the generator.
type Env struct {
	Host               Host
	ID                 wire.PeerID
	Now                wire.Time // Includes ClockBase.
	IsClosed           bool
	Faults             Faults
	Stats              Stats
	AreTimersThrottled bool
	Random             rand.PCG
	LastRequestID      RequestID
	StartedAt          wire.Time
	Options            Options
	Reference          lease.ReferenceClock
	// IsVolatile means that the peer has no storage, and so does not count toward a saved version.
	IsVolatile bool
}

// AppendBounded appends value to list, and drops the oldest elements beyond limit.
func AppendBounded[T any](list []T, value T, limit int) []T {
	return append(list[max(0, len(list)-limit+1):], value)
}

// GetWallClock returns the device's wall clock in Unix milliseconds. No provider time is judged by it.
func (e *Env) GetWallClock() int64 { return e.Options.WallClock.Add(e.Now - e.StartedAt).UnixMilli() }

// GetUTC returns the reference clock's estimate in Unix milliseconds, or zero without one.
func (e *Env) GetUTC() int64 { return e.Reference.EstimateUTC(e.Now) }

// IsInFuture reports whether the reference clock shows providerTime, in Unix milliseconds, to be over tolerance ahead. Without that clock none is.
func (e *Env) IsInFuture(providerTime int64, tolerance time.Duration) bool {
	utc := e.GetUTC()
	return utc != 0 && providerTime > utc+tolerance.Milliseconds()
}

// ToStamp returns the form of t in messages.
func ToStamp(t wire.Time) uint32 { return wire.ToStamp(t) }

// LimitStampAge returns t, or the oldest time whose stamp a receiver does not take for a future one.
func (e *Env) LimitStampAge(t wire.Time) wire.Time { return max(t, e.Now-maxStampAge) }

// FromStamp converts a stamp of a clock that is offset ahead of this peer's.
func (e *Env) FromStamp(stamp, offset uint32) wire.Time {
	return e.Now.Truncate(time.Millisecond) + time.Duration(int32(stamp-offset-ToStamp(e.Now)))*time.Millisecond
}

// DrawFraction returns a uniform number in [0, 1).
func (e *Env) DrawFraction() float64 { return float64(e.Random.Uint64()>>11) / (1 << 53) }

// DrawIndex returns a uniform number in [0, count).
func (e *Env) DrawIndex(count int) int { return int(e.Random.Uint64() % uint64(count)) }

// AddJitter returns a duration between 0.75 and 1.25 times base.
func (e *Env) AddJitter(base time.Duration) time.Duration {
	return time.Duration(float64(base) * (0.75 + e.DrawFraction()/2))
}

// CompleteVerifier makes VerifyRecord check the records of every kind of feed.
func (o *Options) CompleteVerifier() {
	if o.Proofs == nil {
		o.Proofs = proof.NewVerifier(nil)
	}
	proofs, verifySignature := o.Proofs, o.VerifyRecord
	if verifySignature == nil {
		verifySignature = new(record.SignatureCache).Verify
	}
	o.VerifyRecord = func(feed wire.FeedID, descriptor *record.Descriptor, encoded []byte) (*record.Record, error) {
		if descriptor.Proof != nil {
			return record.VerifyProof(proofs, descriptor, encoded)
		}
		return verifySignature(feed, descriptor, encoded)
	}
}

// VerifyStoredRecord is VerifyRecord for a record from storage, this peer's or a holder's. It also accepts a provider's statement
// of the first format and an oracle's earlier content, so its result may be held, returned by Get and used as a floor, but is never a feed's live record.
func (o *Options) VerifyStoredRecord(feed wire.FeedID, descriptor *record.Descriptor, encoded []byte) (*record.Record, error) {
	if descriptor.Proof != nil {
		return record.VerifyStoredProof(o.Proofs, descriptor, encoded)
	}
	stored, err := o.VerifyRecord(feed, descriptor, encoded)
	if err != nil && len(descriptor.PublicKey) != 0 {
		return record.VerifyFormat1(descriptor, encoded)
	}
	return stored, err
}

// CompareBools orders false before true.
func CompareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
