package core

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	clockSampleCount = 9
	// robustSampleCount sources are enough to disregard the two highest samples.
	robustSampleCount = 7
	// independentSourceCount neighbors must report a provider's clock before a new tab shows a value as live.
	independentSourceCount = 3
	// clockSettleTime ends that wait in a mesh with fewer sources.
	clockSettleTime = 2 * time.Second
	// retransmissionAllowance covers a lost packet in the response behind the only samples.
	retransmissionAllowance = 400 * time.Millisecond
	clockSampleMaxAge       = 5 * time.Minute
)

// providerKey is a hash of Descriptor.Provider. The lowest bit marks the
// private feeds of that provider, whose state is never gossiped.
type providerKey uint32

func computeProviderKey(descriptor *Descriptor, isPrivate bool) providerKey {
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(descriptor.Provider))
	// A provider's key is part of its clock's name, so that no unsigned feed can move a signed feed's clock.
	_, _ = hash.Write(descriptor.PublicKey)
	key := providerKey(hash.Sum32() << 1)
	if isPrivate {
		key++
	}
	return key
}

func (k providerKey) isPrivate() bool { return k&1 != 0 }

type clockSample struct {
	source  PeerID // Zero for this peer's own request.
	offset  time.Duration
	takenAt Time
	// reading is the provider's time, in Unix milliseconds.
	reading int64
}

// corroborates reports whether two samples come from different responses and agree.
func (s clockSample) corroborates(other clockSample) bool {
	return s.reading != other.reading && (s.offset-other.offset).Abs() < leaseMargin
}

// providerClock estimates a provider's clock minus this peer's, from the latest
// sample of each of several sources. A replayed or lagging response gives too
// low a sample, and a higher offset ends leases earlier.
type providerClock struct {
	provider           providerKey
	count, sourceCount int
	// median times requests; safe bounds leases.
	median, safe time.Duration
	hasOwnSample bool
	// isConfirmed means that the samples do not all come from a replica that lags.
	isConfirmed bool
	samples     [clockSampleCount]clockSample
}

func (p *Peer) getClock(provider providerKey) *providerClock {
	for index := range p.clocks {
		if p.clocks[index].provider == provider {
			return &p.clocks[index]
		}
	}
	return nil
}

// sampleRecordClock records that the provider's clock read record.AsOf at localTime. A replica that is
// a version behind gives the time of the next version, so an earlier time needs no second sample.
func (p *Peer) sampleRecordClock(f *feed, source PeerID, record *Record, localTime Time) {
	isCurrent := computeLeaseStart(&f.descriptor.Contract, record) > record.AsOf+leaseMargin.Milliseconds()
	p.addClockSample(f.provider, source, record.AsOf, localTime, isCurrent)
}

func (p *Peer) addClockSample(provider providerKey, source PeerID, providerTime int64, localTime Time, isConfirmed bool) {
	c := p.getClock(provider)
	if c == nil {
		if len(p.clocks) == 4*maxProviders {
			p.clocks = slices.Delete(p.clocks, 0, 1)
		}
		p.clocks = append(p.clocks, providerClock{provider: provider})
		c = &p.clocks[len(p.clocks)-1]
	}
	if slices.ContainsFunc(c.samples[:c.count], func(s clockSample) bool {
		return s.source == source && s.reading == providerTime && p.now-s.takenAt <= clockSampleMaxAge
	}) {
		// A replica that repeats its reading would displace the samples that show its lag.
		return
	}
	wasTrusted, previousSafe := p.isClockTrusted(c), c.safe
	samples := slices.DeleteFunc(c.samples[:c.count], func(s clockSample) bool { return p.now-s.takenAt > clockSampleMaxAge })
	if len(samples) == clockSampleCount {
		// The oldest sample of a source that has another one goes first, so that no source displaces the others.
		index := slices.IndexFunc(samples, func(s clockSample) bool { return s.source == source || countSamples(samples, s.source) > 1 })
		samples = slices.Delete(samples, max(index, 0), max(index, 0)+1)
	}
	sample := clockSample{source, time.Duration(providerTime)*time.Millisecond - localTime, p.now, providerTime}
	c.isConfirmed = c.isConfirmed || isConfirmed || slices.ContainsFunc(samples, sample.corroborates)
	samples = append(samples, sample)
	c.count, c.sourceCount, c.hasOwnSample = len(samples), 0, c.hasOwnSample || source == 0
	var offsets [clockSampleCount]time.Duration
	for index, s := range samples {
		offsets[index] = s.offset
		if s.source == 0 || countSamples(samples[:index], s.source) == 0 {
			c.sourceCount++
		}
	}
	slices.Sort(offsets[:c.count])
	switch c.median = offsets[c.count/2]; {
	case c.sourceCount >= robustSampleCount:
		c.safe = offsets[c.count*2/3]
	case c.count >= robustSampleCount && offsets[c.count-1]-offsets[c.count-2] < leaseMargin:
		c.safe = offsets[c.count-2]
	case c.count > independentSourceCount:
		c.safe = offsets[c.count-1]
	default:
		c.safe = offsets[c.count-1] + retransmissionAllowance
	}
	if highest := offsets[c.count-1]; c.count < robustSampleCount && highest-c.median > retransmissionAllowance {
		// Most of a few samples can come from one lagging response.
		c.median = highest
	}
	if p.isClockTrusted(c) && (!wasTrusted || c.safe-previousSafe > leaseMargin) {
		p.updateAllStatuses()
	}
}

func countSamples(samples []clockSample, source PeerID) (count int) {
	for index := range samples {
		if samples[index].source == source {
			count++
		}
	}
	return count
}

func (p *Peer) isClockTrusted(c *providerClock) bool {
	if c == nil || !c.isConfirmed {
		return false
	}
	return c.sourceCount >= independentSourceCount || c.hasOwnSample || (p.join.joinedAt != 0 && p.now-p.join.joinedAt >= clockSettleTime)
}

func (c *providerClock) toLocal(providerTime int64) Time {
	return time.Duration(providerTime)*time.Millisecond - c.median
}

// encodeClocks writes this peer's reading of each provider's clock.
func (p *Peer) encodeClocks(w *wire.Writer) {
	var shared []*providerClock
	for index := range p.clocks {
		c := &p.clocks[index]
		if c.isConfirmed && !c.provider.isPrivate() && len(shared) < maxProviders && p.now-c.samples[c.count-1].takenAt < clockSampleMaxAge {
			shared = append(shared, c)
		}
	}
	w.PutUint32(toStamp(p.now))
	w.PutByte(byte(len(shared)))
	for _, c := range shared {
		w.PutUint32(uint32(c.provider))
		w.PutUvarint(uint64(max(0, (p.now + c.median).Milliseconds())))
	}
}

// mergeClocks uses a neighbor's readings only while samples from requests are
// few, so that errors do not accumulate from reading to reading.
func (p *Peer) mergeClocks(l *link, r *wire.Reader) {
	readAt := p.fromStamp(r.GetUint32(), l.GetClockOffset())
	for range min(int(r.GetByte()), maxProviders) {
		provider, reading := providerKey(r.GetUint32()), r.GetUvarint()
		if r.HasFailed || provider.isPrivate() || reading > record.MaxUnixMilliseconds {
			return
		}
		c := p.getClock(provider)
		if c == nil || (c.sourceCount < robustSampleCount && countSamples(c.samples[:c.count], l.peer) == 0) {
			p.addClockSample(provider, l.peer, int64(reading), readAt, true)
		}
	}
}
