package display

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// MaxClockCount providers have a clock, or all those of watched feeds. Gossip carries maxSharedClockCount of them.
	MaxClockCount       = 256
	maxSharedClockCount = 16
	// timingSampleCount requests give the estimate that times the next one.
	timingSampleCount = 15
	// maxTimingSampleLead is how far a sample may be above the proven offset. A higher one is from a response that was delayed.
	maxTimingSampleLead = 1200 * time.Millisecond
	// spanTolerance is how much longer than the fastest one a request may have taken for its sample to count. A lost segment takes far longer.
	spanTolerance = 60 * time.Millisecond
)

// timingSample is an estimate of a provider's clock minus the local time, from a request that took span.
type timingSample struct{ offset, span time.Duration }

// ProviderClock is what all feeds of one provider have shown of its clock, its replicas and its pauses.
type ProviderClock struct {
	Provider feed.ProviderKey
	// asOf tells the timing samples of lagging replicas from the others.
	asOf lease.ProviderClock
	// Arrivals is for the records without AsOf.
	Arrivals lease.Arrivals
	// timingSamples are estimates of the offset from recent requests. They never affect a lease.
	timingSamples []timingSample
	SampledAt     wire.Time // When the provider read the last of them.
	// Pause is the last one that a feed is known to have ended.
	Pause    schedule.Pause
	Replicas lease.Replicas
}

// FindClock returns the state of provider, or nil.
func (p *Protocol) FindClock(provider feed.ProviderKey) *ProviderClock {
	for index := range p.Clocks {
		if p.Clocks[index].Provider == provider {
			return &p.Clocks[index]
		}
	}
	return nil
}

// OpenClock returns a provider's clock, which it adds if necessary. The pointer is valid until the next call.
func (p *Protocol) OpenClock(provider feed.ProviderKey) *ProviderClock {
	if c := p.FindClock(provider); c != nil {
		return c
	}
	p.evictClock()
	p.Clocks = append(p.Clocks, ProviderClock{Provider: provider})
	return &p.Clocks[len(p.Clocks)-1]
}

// evictClock makes room for another clock. Any neighbor can name providers, so the clock of a watched feed is never dropped.
func (p *Protocol) evictClock() {
	if len(p.Clocks) < MaxClockCount {
		return
	}
	watched := p.listWatchedClocks()
	if index := slices.IndexFunc(p.Clocks, func(c ProviderClock) bool { return !watched[c.Provider] }); index >= 0 {
		p.Clocks = slices.Delete(p.Clocks, index, index+1)
	}
}

func (p *Protocol) listWatchedClocks() map[feed.ProviderKey]bool {
	watched := map[feed.ProviderKey]bool{}
	for _, entry := range p.feeds.Entries {
		if entry.Feed.IsWatched {
			watched[entry.Feed.Clock] = true
		}
	}
	return watched
}

// SampleUpdateClock takes a sample from a record that another peer fetched, and that came with n.
func (p *Protocol) SampleUpdateClock(f *Feed, received *record.Record, n feed.Notice) {
	order := received.Compare(f.Record)
	isRepeated := order == 0 && f.Announcement != nil && received.AsOf <= f.Announcement.AsOf
	if max(received.AsOf, received.PublishedAt) == 0 || order < 0 || (isRepeated && received.AsOf != 0) {
		return
	}
	c := p.OpenClock(f.Clock)
	switch c.Replicas.AddAnswer(&f.Descriptor.Contract, received, n.CheckedAt, p.Now); {
	case received.AsOf != 0:
		c.addReading(received.AsOf, p.GetUTC(), p.Now)
		// A new member has heard of few results, but as a watcher of many requests.
		if timing := f.Descriptor.Contract.Timing; (timing == record.TimingDeclared || timing == record.TimingHint) && n.CheckSpan > 0 && !f.Descriptor.IsBatched() {
			c.keepTimingSample(timingSample{time.Duration(received.AsOf)*time.Millisecond - n.CheckedAt - n.CheckSpan/2, n.CheckSpan})
		}
	case !isRepeated:
		c.Arrivals.Add(f.ID, received.PublishedAt, p.Now)
	}
}

// addReading takes in an AsOf. If it agrees with utc, which may be zero, earlier ones that were ahead of that no longer time requests.
func (c *ProviderClock) addReading(asOf, utc int64, now wire.Time) {
	maxTime, reading := time.Duration(utc)*time.Millisecond+maxTimingSampleLead, time.Duration(asOf)*time.Millisecond
	if low, isKnown := c.asOf.GetMinOffset(); isKnown && utc != 0 && now+low > maxTime && reading <= maxTime {
		c.asOf, c.timingSamples = lease.ProviderClock{}, nil
	}
	c.asOf.AddReading(reading, now)
}

// AddTimingSample notes that the provider's clock read asOf at about readAt, during a request that took span.
func (c *ProviderClock) AddTimingSample(asOf, utc int64, readAt wire.Time, span time.Duration, now wire.Time) {
	c.SampledAt = readAt
	c.addReading(asOf, utc, now)
	c.keepTimingSample(timingSample{time.Duration(asOf)*time.Millisecond - readAt, span})
}

// keepTimingSample adds a sample, and drops those whose responses other readings show to have lagged.
func (c *ProviderClock) keepTimingSample(added timingSample) {
	low, _ := c.asOf.GetMinOffset()
	c.timingSamples = append(slices.Delete(c.timingSamples, 0, max(len(c.timingSamples)-timingSampleCount+1, 0)), added)
	c.timingSamples = slices.DeleteFunc(c.timingSamples, func(sample timingSample) bool {
		return sample.offset < low-lease.Margin || sample.offset > low+maxTimingSampleLead
	})
}

// EstimateClockOffset returns the most likely reading of a provider's clock minus the local time, for timing requests.
func (p *Protocol) EstimateClockOffset(f *Feed) (offset time.Duration, isKnown bool) {
	c := p.FindClock(f.Clock)
	if c == nil || len(c.timingSamples) == 0 {
		return 0, false
	}
	var buffer [timingSampleCount]time.Duration
	sorted, fastest := buffer[:0], slices.MinFunc(c.timingSamples, func(a, b timingSample) int { return cmp.Compare(a.span, b.span) })
	for _, sample := range c.timingSamples {
		if sample.span-fastest.span <= max(fastest.span/4, 0)+spanTolerance {
			sorted = append(sorted, sample.offset)
		}
	}
	slices.Sort(sorted)
	low, _ := c.asOf.GetMinOffset()
	// An estimate that is too high costs a second request, and one that is too low only its error.
	return max(sorted[(len(sorted)-1)/2], low), true
}

// EncodeClocks writes, for each provider, the evidence on its replicas and a recent pause.
func (p *Protocol) EncodeClocks(w *wire.Writer) {
	var entries wire.Writer
	var count byte
	var watched map[feed.ProviderKey]bool
	if len(p.Clocks) > maxSharedClockCount {
		watched = p.listWatchedClocks()
	}
	// The first pass takes the clocks of watched feeds, so that no invented provider displaces them.
	for position := 2*len(p.Clocks) - 1; position >= 0 && count < maxSharedClockCount; position-- {
		c := &p.Clocks[position%len(p.Clocks)]
		if watched[c.Provider] != (position >= len(p.Clocks)) {
			continue
		}
		hasReplicas, hasPause := !c.Replicas.IsEmpty(p.Now), c.Pause.IsRecent(p.Now)
		if c.Provider.IsPrivate() || (!hasReplicas && !hasPause) {
			continue
		}
		count++
		entries.PutUint64(uint64(c.Provider))
		if entries.PutFlags(hasReplicas, hasPause); hasReplicas {
			c.Replicas.Encode(&entries, p.Now)
		}
		if hasPause {
			c.Pause.Encode(&entries, p.Now)
		}
	}
	w.PutUint32(driver.ToStamp(p.Now))
	w.PutByte(count)
	w.PutRaw(entries.Bytes)
}

// MergeClocks reads what EncodeClocks has written on the other side of l.
func (p *Protocol) MergeClocks(l *network.Link, r *wire.Reader) {
	readAt := p.FromStamp(r.GetUint32(), l.GetClockOffset())
	for range min(int(r.GetByte()), maxSharedClockCount) {
		provider := feed.ProviderKey(r.GetUint64())
		var hasReplicas, hasPause bool
		var replicas lease.Replicas
		var pause schedule.Pause
		if r.GetFlags(&hasReplicas, &hasPause); hasReplicas {
			replicas = lease.DecodeReplicas(r, readAt)
		}
		if hasPause {
			pause = schedule.DecodePause(r, min(readAt, p.Now))
		}
		if r.HasFailed || provider.IsPrivate() {
			return
		}
		c := p.OpenClock(provider)
		c.Replicas.Merge(replicas, p.Now)
		p.handler.MergePause(c, pause)
	}
}

// SetPause records the last pause that a feed of c's provider is known to have ended.
func (c *ProviderClock) SetPause(pause schedule.Pause) { c.Pause = pause }

// ForgetProviders discards what the providers' responses have shown.
func (p *Protocol) ForgetProviders() { p.Clocks = nil }

// ForgetReference discards the reference clock, after the monotonic clock has stopped.
func (p *Protocol) ForgetReference() { p.Reference = lease.ReferenceClock{} }
