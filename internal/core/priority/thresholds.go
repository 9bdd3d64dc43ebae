package priority

import (
	"math"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxThreshold lets a feed of a million watchers be slowed to one request in 20 s.
const maxThreshold = 2e7

// significantRatio is the change of a threshold that members must hear of at once.
const significantRatio = 1.08

// ProviderThresholds is what applies to the feeds of one provider.
type ProviderThresholds struct {
	Provider Provider
	// Throttle is the value that a request needs under the provider's rate limit, or zero.
	Throttle float64
	// OptionalLevel is the level from which a feed makes optional requests.
	OptionalLevel Level
	// Offered, Demanded and Optional are the rates of those counters, per second. Offered is less Overdrawn, and Optional less what TopFraction allows without savings.
	Offered, Demanded, Optional float64
	// IsFailing means that the provider has an outage, whose end the feeds that back off are waiting for.
	IsFailing bool
	Halt      Halt
	halts     haltDetector
	// rateLimit is the number of answers per second at which the provider has lately refused more, or zero. It is for the next Controller.
	rateLimit float64
}

// Thresholds is a Controller's result. The zero value slows no feed, and allows no optional request.
type Thresholds struct {
	// RequestRate is the number of requests per second to all providers.
	RequestRate float64
	// TabCount is the size of the component.
	TabCount TabCount
	// Cap is the value that a request needs under the deployment's cap, or zero.
	Cap       float64
	Providers []ProviderThresholds
}

// Get returns the thresholds of provider.
func (t *Thresholds) Get(provider Provider) ProviderThresholds {
	for _, p := range t.Providers {
		if p.Provider == provider {
			return p
		}
	}
	return ProviderThresholds{Provider: provider, OptionalLevel: noLevel}
}

// IsPacing reports whether some feeds may be slowed down.
func (t *Thresholds) IsPacing() bool {
	return t.Cap > 0 || slices.ContainsFunc(t.Providers, func(p ProviderThresholds) bool { return p.Throttle > 0 })
}

// HasHalt reports whether some provider has a Halt.
func (t *Thresholds) HasHalt() bool {
	return slices.ContainsFunc(t.Providers, func(p ProviderThresholds) bool { return p.Halt.Stage != HaltNone })
}

// NeedsUpdates reports whether members must hear of each change at once.
func (t *Thresholds) NeedsUpdates() bool {
	return t.IsPacing() || t.HasHalt() || slices.ContainsFunc(t.Providers, func(p ProviderThresholds) bool { return p.IsFailing })
}

// DiffersFrom reports whether t changes the times of requests noticeably, compared with other.
func (t *Thresholds) DiffersFrom(other *Thresholds) bool {
	isDifferent := func(a, b float64) bool { return max(a, b) > significantRatio*min(a, b) }
	for _, p := range slices.Concat(t.Providers, other.Providers) {
		if a, b := t.Get(p.Provider), other.Get(p.Provider); isDifferent(a.Throttle, b.Throttle) || a.IsFailing != b.IsFailing ||
			math.Abs(float64(a.OptionalLevel-b.OptionalLevel)) > levelsPerDoubling || a.Halt.Stage != b.Halt.Stage || a.Halt.IsLarge != b.Halt.IsLarge || a.Halt.HasTimedFeeds != b.Halt.HasTimedFeeds {
			return true
		}
	}
	return isDifferent(t.Cap, other.Cap)
}

// putQuantity writes a number of 2^-16 to 2^48 in at most two bytes, to within 0.2%, and a smaller one as zero.
func putQuantity(w *wire.Writer, value float64) {
	w.PutUvarint(uint64(min(max(math.Round(256*(math.Log2(value)+16)), 0), 1<<14-1)))
}

func getQuantity(r *wire.Reader) float64 {
	if code := r.GetCount(1<<14 - 1); code > 0 {
		return math.Exp2(float64(code)/256 - 16)
	}
	return 0
}

// Encode writes t.
func (t *Thresholds) Encode(w *wire.Writer) {
	putQuantity(w, t.RequestRate)
	t.TabCount.Encode(w)
	putQuantity(w, t.Cap)
	w.PutByte(byte(len(t.Providers)))
	for _, p := range t.Providers {
		w.PutUint32(uint32(p.Provider))
		w.PutUvarint(uint64(math.Round(float64(p.OptionalLevel) * 256)))
		for _, value := range [...]float64{p.Throttle, p.Offered, p.Demanded, p.Optional, p.rateLimit} {
			putQuantity(w, value)
		}
		w.PutFlags(p.IsFailing)
		p.Halt.encode(w)
		for _, field := range p.halts.listFields() {
			putQuantity(w, *field)
		}
	}
}

// DecodeThresholds reads what Thresholds.Encode wrote.
func DecodeThresholds(r *wire.Reader) Thresholds {
	t := Thresholds{RequestRate: getQuantity(r), TabCount: DecodeTabCount(r), Cap: min(getQuantity(r), maxThreshold)}
	t.Providers = make([]ProviderThresholds, r.GetCount(MaxProviderCount))
	for index := range t.Providers {
		t.Providers[index] = ProviderThresholds{
			Provider: Provider(r.GetUint32()), OptionalLevel: Level(r.GetCount(levelCount*256)) / 256, Throttle: min(getQuantity(r), maxThreshold),
			Offered: getQuantity(r), Demanded: getQuantity(r), Optional: getQuantity(r), rateLimit: getQuantity(r),
		}
		r.GetFlags(&t.Providers[index].IsFailing)
		t.Providers[index].Halt = decodeHalt(r)
		for _, field := range t.Providers[index].halts.listFields() {
			*field = min(getQuantity(r), maxAmount)
		}
	}
	return t
}
