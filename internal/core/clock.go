package core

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
	// maxClockCount providers have a clock, or all those of watched feeds. Gossip carries maxSharedClockCount of them.
	maxClockCount       = 256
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

// clockReport is a neighbor's lower bound on the offset of a provider's clock.
type clockReport struct {
	source     PeerID
	low        time.Duration
	receivedAt Time
}

// providerClock is what all feeds of one provider have shown of its clock, its replicas and its pauses.
type providerClock struct {
	provider feed.ProviderKey
	// bounds ends leases.
	bounds lease.Clock
	// arrivals stands in for it where records have no AsOf.
	arrivals lease.Arrivals
	// reports are those of the last distinct neighbors. They expose a relay that replays old records to a new tab.
	reports      []clockReport
	hasOwnSample bool
	// timingSamples are estimates of the offset from recent requests. They never affect a lease.
	timingSamples []time.Duration
	sampledAt     Time // When the provider read the last of them.
	// pause is the last one that a feed is known to have ended.
	pause    schedule.Pause
	replicas lease.Replicas
}

// findClock returns the state of provider, or nil.
func (p *Peer) findClock(provider feed.ProviderKey) *providerClock {
	for index := range p.clocks {
		if p.clocks[index].provider == provider {
			return &p.clocks[index]
		}
	}
	return nil
}

// changeClock applies change to a provider's clock, and evaluates the statuses again if their leases may have moved.
func (p *Peer) changeClock(provider feed.ProviderKey, change func(*providerClock)) {
	c := p.findClock(provider)
	if c == nil {
		p.evictClock()
		p.clocks = append(p.clocks, providerClock{provider: provider})
		c = &p.clocks[len(p.clocks)-1]
	}
	previous, wasKnown := c.bounds.GetHigh(p.env.Now)
	wasTrusted := wasKnown && p.isClockTrusted(c)
	change(c)
	if high, isKnown := c.bounds.GetHigh(p.env.Now); isKnown && p.isClockTrusted(c) && (!wasTrusted || (high-previous).Abs() > leaseMargin) {
		p.updateAllStatuses()
	}
}

// resetClocksAfterSleep keeps only the bounds that the calendar carries over a sleep. previousWallClock is what it would read without that.
func (p *Peer) resetClocksAfterSleep(previousWallClock int64) {
	previous := p.clocks
	p.clocks = nil
	for index := range previous {
		if bounds, hasFloor := previous[index].bounds.CarryOverSleep(previousWallClock, p.env.GetWallClock(), p.env.Now); hasFloor {
			p.clocks = append(p.clocks, providerClock{provider: previous[index].provider, bounds: bounds})
		}
	}
}

// evictClock makes room for another clock. Any neighbor can name providers, so the clock of a watched feed is never dropped.
func (p *Peer) evictClock() {
	if len(p.clocks) < maxClockCount {
		return
	}
	watched := p.listWatchedClocks()
	if index := slices.IndexFunc(p.clocks, func(c providerClock) bool { return !watched[c.provider] }); index >= 0 {
		p.clocks = slices.Delete(p.clocks, index, index+1)
	}
}

func (p *Peer) listWatchedClocks() map[feed.ProviderKey]bool {
	watched := map[feed.ProviderKey]bool{}
	for _, entry := range p.feeds.Entries {
		if entry.Feed.IsWatched {
			watched[entry.Feed.Clock] = true
		}
	}
	return watched
}

// isClockTrusted reports whether c does not rest on the word of a single relay.
func (p *Peer) isClockTrusted(c *providerClock) bool {
	return len(c.reports) >= reportCount || c.hasOwnSample || (p.network.Join.JoinedAt != 0 && p.env.Now-p.network.Join.JoinedAt >= clockSettleTime)
}

// measureCalendarLead returns how far the device's calendar is ahead of the median of it and its neighbors', or zero.
// It keeps a fast fetcher from taking every response for an old one. Neighbors cannot make a response older by it.
func (p *Peer) measureCalendarLead() time.Duration {
	var buffer [64]time.Duration
	own := time.Duration(p.env.GetWallClock())*time.Millisecond - p.env.Now
	offsets := append(buffer[:0], own)
	for _, l := range p.network.Links.All {
		if l.CalendarOffset != 0 {
			offsets = append(offsets, l.CalendarOffset+calendarUnit)
		}
	}
	slices.Sort(offsets)
	return max(own-offsets[len(offsets)/2], 0)
}

// sampleUpdateClock takes a sample from a record that another peer fetched, and that came with n.
func (p *Peer) sampleUpdateClock(f *feedState, received *Record, n feed.Notice) {
	order := received.Compare(f.Record)
	isRepeated := order == 0 && f.Announcement != nil && received.AsOf <= f.Announcement.AsOf
	if max(received.AsOf, received.PublishedAt) == 0 || order < 0 || (isRepeated && received.AsOf != 0) {
		return
	}
	p.changeClock(f.Clock, func(c *providerClock) {
		switch c.replicas.AddAnswer(&f.Descriptor.Contract, received, n.CheckedAt, p.env.Now); {
		case received.AsOf != 0:
			c.bounds.Observe(&f.Descriptor.Contract, f.Announcement, received, &lease.Sample{CheckedAt: n.CheckedAt, ReceivedAt: p.env.Now, WallClock: p.env.GetWallClock(), RelayedLeaseAt: n.LeaseAt})
		case !isRepeated:
			c.arrivals.Add(f.ID, received.PublishedAt, p.env.Now)
		}
	})
}

// addTimingSample notes that the provider's clock read asOf at about readAt, unless the bounds show that the response lagged.
func (c *providerClock) addTimingSample(asOf int64, readAt, now Time) {
	c.sampledAt = readAt
	offset := time.Duration(asOf)*time.Millisecond - readAt
	low, _ := c.bounds.GetSampledLow(now)
	c.timingSamples = append(c.timingSamples[max(len(c.timingSamples)-timingSampleCount+1, 0):], offset)
	high, isKnown := c.bounds.GetHigh(now)
	c.timingSamples = slices.DeleteFunc(c.timingSamples, func(sample time.Duration) bool {
		return sample < low-leaseMargin || (isKnown && sample > high+time.Second)
	})
}

// estimateClockOffset returns the most likely reading of a provider's clock minus the local time, for timing requests.
func (p *Peer) estimateClockOffset(f *feedState) (offset time.Duration, isKnown bool) {
	c := p.findClock(f.Clock)
	if c == nil || len(c.timingSamples) == 0 {
		return 0, false
	}
	var buffer [timingSampleCount]time.Duration
	sorted := append(buffer[:0], c.timingSamples...)
	slices.Sort(sorted)
	low, _ := c.bounds.GetSampledLow(p.env.Now)
	// A request that lost a packet gives a sample that is too high, and a group's new member may have only one other.
	return max(sorted[(len(sorted)-driver.CompareBools(f.Descriptor.Batch.Limit != 0, false))/2], low), true
}

// addReport replaces source's report, or else the oldest. The median counts, so that one false report changes nothing.
func (c *providerClock) addReport(report clockReport) {
	c.reports = slices.DeleteFunc(c.reports, func(other clockReport) bool {
		return other.source == report.source || report.receivedAt-other.receivedAt > lease.ReportLifetime
	})
	c.reports = append(c.reports[max(len(c.reports)-reportCount+1, 0):], report)
	var lows [reportCount]time.Duration
	for index, other := range c.reports {
		lows[index] = other.low
	}
	slices.Sort(lows[:len(c.reports)])
	c.bounds.SetReported(lows[len(c.reports)/2], len(c.reports), report.receivedAt)
}

// encodeClocks writes the calendar time and, for each provider, a time that its clock has passed, the evidence on its replicas and a recent pause.
// That time rests on this peer's own samples and never on a report, so errors do not accumulate from neighbor to neighbor.
func (p *Peer) encodeClocks(w *wire.Writer) {
	var entries wire.Writer
	var count byte
	var watched map[feed.ProviderKey]bool
	if len(p.clocks) > maxSharedClockCount {
		watched = p.listWatchedClocks()
	}
	// The first pass takes the clocks of watched feeds, so that no invented provider displaces them.
	for position := 2*len(p.clocks) - 1; position >= 0 && count < maxSharedClockCount; position-- {
		c := &p.clocks[position%len(p.clocks)]
		if watched[c.provider] != (position >= len(p.clocks)) {
			continue
		}
		low, isConfirmed := c.bounds.GetSampledLow(p.env.Now)
		hasReplicas, hasPause := !c.replicas.IsEmpty(p.env.Now), c.pause.IsRecent(p.env.Now)
		if c.provider.IsPrivate() || (!isConfirmed && !hasReplicas && !hasPause) {
			continue
		}
		count++
		entries.PutUint64(uint64(c.provider))
		if entries.PutFlags(isConfirmed, hasReplicas, hasPause); isConfirmed {
			entries.PutUvarint(uint64(max(0, (p.env.Now + low).Milliseconds())))
		}
		if hasReplicas {
			c.replicas.Encode(&entries, p.env.Now)
		}
		if hasPause {
			c.pause.Encode(&entries, p.env.Now)
		}
	}
	w.PutUint32(driver.ToStamp(p.env.Now))
	w.PutUint32(uint32(p.env.GetWallClock() / calendarUnit.Milliseconds()))
	w.PutByte(count)
	w.PutRaw(entries.Bytes)
}

// mergeClocks reads what encodeClocks has written on the other side of l.
func (p *Peer) mergeClocks(l *network.Link, r *wire.Reader) {
	readAt := p.env.FromStamp(r.GetUint32(), l.GetClockOffset())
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
			pause = schedule.DecodePause(r, min(readAt, p.env.Now))
		}
		if r.HasFailed || provider.IsPrivate() || reading > record.MaxUnixMilliseconds {
			return
		}
		p.changeClock(provider, func(c *providerClock) {
			c.replicas.Merge(replicas, p.env.Now)
			if p.mergePause(c, pause); hasReading {
				c.addReport(clockReport{l.Peer, time.Duration(reading)*time.Millisecond - readAt, p.env.Now})
			}
		})
	}
}
