package display

import (
	"math"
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
	// reportCount neighbors must report a provider's clock before a new tab shows a signed value as live.
	reportCount = 3
	// clockSettleTime ends that wait in a mesh with fewer neighbors.
	clockSettleTime = 2 * time.Second
	// timingSampleCount requests give the estimate that times the next one.
	timingSampleCount = 7
	// calendarUnit is the resolution of the calendar time that neighbors are told. A finer one would help to identify a device.
	calendarUnit = 8 * time.Second
)

// ClockReport is a neighbor's lower bound on the offset of a provider's clock.
type ClockReport struct {
	Source     wire.PeerID
	Low        time.Duration
	ReceivedAt wire.Time
}

// ProviderClock is what all feeds of one provider have shown of its clock, its replicas and its pauses.
type ProviderClock struct {
	Provider feed.ProviderKey
	// Bounds ends leases.
	Bounds lease.Clock
	// Arrivals stands in for it where records have no AsOf.
	Arrivals lease.Arrivals
	// reports are those of the last distinct neighbors. They expose a relay that replays old records to a new tab.
	reports      []ClockReport
	HasOwnSample bool
	// timingSamples are estimates of the offset from recent requests. They never affect a lease.
	timingSamples []time.Duration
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

// ChangeClock applies change to a provider's clock, and evaluates the statuses again if their leases may have moved.
func (p *Protocol) ChangeClock(provider feed.ProviderKey, change func(*ProviderClock)) {
	c := p.FindClock(provider)
	if c == nil {
		p.evictClock()
		p.Clocks = append(p.Clocks, ProviderClock{Provider: provider})
		c = &p.Clocks[len(p.Clocks)-1]
	}
	previous, wasKnown := c.Bounds.GetHigh(p.Now)
	wasTrusted := wasKnown && p.isClockTrusted(c)
	change(c)
	if high, isKnown := c.Bounds.GetHigh(p.Now); isKnown && p.isClockTrusted(c) && (!wasTrusted || (high-previous).Abs() > leaseMargin) {
		p.UpdateAllStatuses()
	}
}

// ResetClocksAfterSleep keeps only the bounds that the calendar carries over a sleep. previousWallClock is what it would read without that.
func (p *Protocol) ResetClocksAfterSleep(previousWallClock int64) {
	previous := p.Clocks
	p.Clocks = nil
	for index := range previous {
		if bounds, hasFloor := previous[index].Bounds.CarryOverSleep(previousWallClock, p.GetWallClock(), p.Now); hasFloor {
			p.Clocks = append(p.Clocks, ProviderClock{Provider: previous[index].Provider, Bounds: bounds})
		}
	}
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

// isClockTrusted reports whether c does not rest on the word of a single relay.
func (p *Protocol) isClockTrusted(c *ProviderClock) bool {
	return len(c.reports) >= reportCount || c.HasOwnSample || (p.network.Join.JoinedAt != 0 && p.Now-p.network.Join.JoinedAt >= clockSettleTime)
}

// MeasureCalendarLead returns how far the device's calendar is ahead of the median of it and its neighbors', or zero.
// It keeps a fast fetcher from taking every response for an old one. Neighbors cannot make a response older by it.
func (p *Protocol) MeasureCalendarLead() time.Duration {
	var buffer [64]time.Duration
	own := time.Duration(p.GetWallClock())*time.Millisecond - p.Now
	offsets := append(buffer[:0], own)
	for _, l := range p.network.Links.All {
		if l.CalendarOffset != 0 {
			offsets = append(offsets, l.CalendarOffset+calendarUnit)
		}
	}
	slices.Sort(offsets)
	return max(own-offsets[len(offsets)/2], 0)
}

// SampleUpdateClock takes a sample from a record that another peer fetched, and that came with n.
func (p *Protocol) SampleUpdateClock(f *Feed, received *record.Record, n feed.Notice) {
	order := received.Compare(f.Record)
	isRepeated := order == 0 && f.Announcement != nil && received.AsOf <= f.Announcement.AsOf
	if max(received.AsOf, received.PublishedAt) == 0 || order < 0 || (isRepeated && received.AsOf != 0) {
		return
	}
	p.ChangeClock(f.Clock, func(c *ProviderClock) {
		switch c.Replicas.AddAnswer(&f.Descriptor.Contract, received, n.CheckedAt, p.Now); {
		case received.AsOf != 0:
			c.Bounds.Observe(&f.Descriptor.Contract, f.Announcement, received, &lease.Sample{CheckedAt: n.CheckedAt, ReceivedAt: p.Now, WallClock: p.GetWallClock(), RelayedLeaseAt: n.LeaseAt})
		case !isRepeated:
			c.Arrivals.Add(f.ID, received.PublishedAt, p.Now)
		}
	})
}

// AddTimingSample notes that the provider's clock read asOf at about readAt, unless the bounds show that the response lagged.
func (c *ProviderClock) AddTimingSample(asOf int64, readAt, now wire.Time) {
	c.SampledAt = readAt
	offset := time.Duration(asOf)*time.Millisecond - readAt
	low, _ := c.Bounds.GetSampledLow(now)
	c.timingSamples = append(c.timingSamples[max(len(c.timingSamples)-timingSampleCount+1, 0):], offset)
	high, isKnown := c.Bounds.GetHigh(now)
	c.timingSamples = slices.DeleteFunc(c.timingSamples, func(sample time.Duration) bool {
		return sample < low-leaseMargin || (isKnown && sample > high+time.Second)
	})
}

// EstimateClockOffset returns the most likely reading of a provider's clock minus the local time, for timing requests.
func (p *Protocol) EstimateClockOffset(f *Feed) (offset time.Duration, isKnown bool) {
	c := p.FindClock(f.Clock)
	if c == nil || len(c.timingSamples) == 0 {
		return 0, false
	}
	var buffer [timingSampleCount]time.Duration
	sorted := append(buffer[:0], c.timingSamples...)
	slices.Sort(sorted)
	low, _ := c.Bounds.GetSampledLow(p.Now)
	// A request that lost a packet gives a sample that is too high, and a group's new member may have only one other.
	return max(sorted[(len(sorted)-driver.CompareBools(f.Descriptor.Batch.Limit != 0, false))/2], low), true
}

// AddReport replaces source's report, or else the oldest. The median counts, so that one false report changes nothing.
func (c *ProviderClock) AddReport(report ClockReport) {
	c.reports = slices.DeleteFunc(c.reports, func(other ClockReport) bool {
		return other.Source == report.Source || report.ReceivedAt-other.ReceivedAt > lease.ReportLifetime
	})
	c.reports = append(c.reports[max(len(c.reports)-reportCount+1, 0):], report)
	var lows [reportCount]time.Duration
	for index, other := range c.reports {
		lows[index] = other.Low
	}
	slices.Sort(lows[:len(c.reports)])
	c.Bounds.SetReported(lows[len(c.reports)/2], len(c.reports), report.ReceivedAt)
}

// EncodeClocks writes the calendar time and, for each provider, a time that its clock has passed, the evidence on its replicas and a recent pause.
// That time rests on this peer's own samples and never on a report, so errors do not accumulate from neighbor to neighbor.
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
		low, isConfirmed := c.Bounds.GetSampledLow(p.Now)
		hasReplicas, hasPause := !c.Replicas.IsEmpty(p.Now), c.Pause.IsRecent(p.Now)
		if c.Provider.IsPrivate() || (!isConfirmed && !hasReplicas && !hasPause) {
			continue
		}
		count++
		entries.PutUint64(uint64(c.Provider))
		if entries.PutFlags(isConfirmed, hasReplicas, hasPause); isConfirmed {
			entries.PutUvarint(uint64(max(0, (p.Now + low).Milliseconds())))
		}
		if hasReplicas {
			c.Replicas.Encode(&entries, p.Now)
		}
		if hasPause {
			c.Pause.Encode(&entries, p.Now)
		}
	}
	w.PutUint32(driver.ToStamp(p.Now))
	w.PutUint32(uint32(p.GetWallClock() / calendarUnit.Milliseconds()))
	w.PutByte(count)
	w.PutRaw(entries.Bytes)
}

// MergeClocks reads what EncodeClocks has written on the other side of l.
func (p *Protocol) MergeClocks(l *network.Link, r *wire.Reader) {
	readAt := p.FromStamp(r.GetUint32(), l.GetClockOffset())
	if reading := time.Duration(r.GetUint32()); !r.HasFailed && reading < math.MaxInt64/calendarUnit {
		l.CalendarOffset = reading*calendarUnit - readAt
	}
	for range min(int(r.GetByte()), maxSharedClockCount) {
		provider := feed.ProviderKey(r.GetUint64())
		var hasReading, hasReplicas, hasPause bool
		var reading uint64
		var replicas lease.Replicas
		var pause schedule.Pause
		if r.GetFlags(&hasReading, &hasReplicas, &hasPause); hasReading {
			reading = r.GetUvarint()
		}
		if hasReplicas {
			replicas = lease.DecodeReplicas(r, readAt)
		}
		if hasPause {
			pause = schedule.DecodePause(r, min(readAt, p.Now))
		}
		if r.HasFailed || provider.IsPrivate() || reading > record.MaxUnixMilliseconds {
			return
		}
		p.ChangeClock(provider, func(c *ProviderClock) {
			c.Replicas.Merge(replicas, p.Now)
			if p.handler.MergePause(c, pause); hasReading {
				c.AddReport(ClockReport{l.Peer, time.Duration(reading)*time.Millisecond - readAt, p.Now})
			}
		})
	}
}

// isSignedTimeCorroborated reports whether more than one neighbor says that the time of f.proof is recent. An oracle
// sells its history, so a relay can send old proofs at the pace of new ones, and the device's clock must then agree.
func (p *Protocol) isSignedTimeCorroborated(f *Feed, c *ProviderClock) bool {
	return f.Descriptor.Proof == nil || c.HasOwnSample || len(c.reports) > 1 || p.GetWallClock()-f.Announcement.AsOf <= record.WallClockTolerance.Milliseconds()
}
