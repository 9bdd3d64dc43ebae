package priority

import (
	"math"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Provider is a hash of a provider's name.
type Provider uint32

// Counter names one sum over a provider's feeds.
type Counter uint8

// The counters. Those after Resumed are written by AddRequired and AddCandidate.
const (
	// Requests counts all paid requests.
	Requests Counter = iota
	// Served counts the answers, and Throttled the refusals for the rate limit that directly followed an answer to the same peer.
	// Their ratio is the probability of a refusal, to which a peer that is always refused adds nothing.
	Served
	Throttled
	// Failed counts all errors and refusals.
	Failed
	// UnbatchedRequests counts the required requests, and UnbatchedUpdates the versions that they found, of the feeds that are fetched alone.
	UnbatchedRequests
	UnbatchedUpdates
	// Optional counts the optional requests.
	Optional
	// Roots count the next three. Offered counts what feeds leave of their budgets, Overdrawn what they take beyond them, and Demanded what blind feeds need beyond theirs.
	Offered
	Overdrawn
	Demanded
	// Stopped counts the feeds whose version proves to be overdue, and StoppedTimed those of them with known publish times.
	// Probes counts the later answers to the feeds of a Halt, and Resumed those with a new version.
	Stopped
	StoppedTimed
	Probes
	Resumed
	// pacedValue sums the threshold over the requests that it has timed. Its rate is about the number of their feeds' watchers.
	pacedValue
	// firstValueBin starts the histogram of the other required requests, by value.
	firstValueBin
	// firstLevelBin starts the histogram of the updates that could have an optional request, by level.
	firstLevelBin = firstValueBin + valueBinCount
	counterCount  = firstLevelBin + levelCount
)

const (
	// A request's value is in watcher-seconds. The bins start at minValue.
	minValue, valueBinsPerDoubling, valueBinCount = 0.25, 2, 54
	// levelCount levels cover 16 million watchers.
	levelsPerDoubling, levelCount = 2, 48
	// MaxProviderCount bounds the providers of a Usage and of Thresholds. The feeds of any other have no threshold.
	MaxProviderCount = 16
	// maxAmount bounds a decoded count, so that a forged one is forgotten within minutes.
	maxAmount = 1e5
	// maxPacedValue is that bound for pacedValue.
	maxPacedValue = 1e9
)

// Level is the priority of a feed's optional requests. Its whole part follows from the watchers, and its fraction breaks ties.
type Level float64

// noLevel is above the level of every feed.
const noLevel Level = levelCount

// ComputeLevel returns the level of a feed. Feeds with about as many watchers take turns by minute.
func ComputeLevel(watcherCount float64, feed wire.FeedID, minute int64) Level {
	return Level(float64(getLevelBin(watcherCount)) + DrawFraction(feed, uint64(minute)))
}

func getLevelBin(watcherCount float64) Counter {
	return Counter(min(levelsPerDoubling*math.Log2(max(watcherCount, 1)), levelCount-1))
}

// DrawFraction returns a hash of its arguments in [0, 1), by the finalizer of SplitMix64.
func DrawFraction(feed wire.FeedID, salt uint64) float64 {
	x := uint64(feed) + salt*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return float64((x^x>>31)>>11) / (1 << 53)
}

func getBinValue(bin int) float64 {
	return minValue * math.Exp2((float64(bin)+0.5)/valueBinsPerDoubling)
}

type count struct {
	provider Provider
	counter  Counter
	amount   float64
}

// Usage holds counts that no Controller has had yet. The zero value is empty.
type Usage struct {
	counts []count // Those of one provider are adjacent.
}

// IsEmpty reports whether u has no count.
func (u *Usage) IsEmpty() bool { return len(u.counts) == 0 }

// Add adds amount, if that is positive, to a counter.
func (u *Usage) Add(provider Provider, counter Counter, amount float64) {
	end, providerCount := len(u.counts), 0
	for index := range u.counts {
		c := &u.counts[index]
		switch {
		case c.provider == provider && c.counter == counter:
			c.amount += max(amount, 0)
			return
		case c.provider == provider:
			end = index + 1
		case index == 0 || c.provider != u.counts[index-1].provider:
			providerCount++
		}
	}
	if amount > 0 && providerCount < MaxProviderCount {
		u.counts = slices.Insert(u.counts, end, count{provider, counter, amount})
	}
}

// AddRequired counts the value of a required request: its feed's watchers times the seconds since the one before. threshold is the one in force.
func (u *Usage) AddRequired(provider Provider, value, threshold float64) {
	if value <= threshold {
		u.Add(provider, pacedValue, threshold)
		return
	}
	u.Add(provider, firstValueBin+Counter(min(valueBinsPerDoubling*math.Log2(max(value/minValue, 1)), valueBinCount-1)), 1)
}

// AddCandidate counts an update of a feed that would use an optional request.
func (u *Usage) AddCandidate(provider Provider, watcherCount float64) {
	u.Add(provider, firstLevelBin+getLevelBin(watcherCount), 1)
}

// Merge adds all counts of other.
func (u *Usage) Merge(other *Usage) {
	for _, c := range other.counts {
		u.Add(c.provider, c.counter, c.amount)
	}
}

// Sum returns a counter's sum over all providers.
func (u *Usage) Sum(counter Counter) (sum float64) {
	for _, c := range u.counts {
		if c.counter == counter {
			sum += c.amount
		}
	}
	return sum
}

// amountScale makes the amounts whole numbers in messages.
const amountScale = 64

// Encode writes u, which must end its message.
func (u *Usage) Encode(w *wire.Writer) {
	for rest := u.counts; len(rest) > 0; {
		length := slices.IndexFunc(rest, func(c count) bool { return c.provider != rest[0].provider })
		if length < 0 {
			length = len(rest)
		}
		w.PutUint32(uint32(rest[0].provider))
		w.PutUvarint(uint64(length))
		for _, c := range rest[:length] {
			w.PutByte(byte(c.counter))
			w.PutUvarint(uint64(math.Round(c.amount * amountScale)))
		}
		rest = rest[length:]
	}
}

// DecodeUsage reads what Usage.Encode wrote.
func DecodeUsage(r *wire.Reader) (u Usage) {
	for providerCount := 0; len(r.Bytes) > 0 && !r.HasFailed && providerCount < MaxProviderCount; providerCount++ {
		provider := Provider(r.GetUint32())
		for range r.GetCount(int(counterCount)) {
			counter, amount := Counter(r.GetByte()), float64(r.GetUvarint())/amountScale
			switch {
			case counter >= counterCount:
				r.Fail()
			case counter == pacedValue:
				u.Add(provider, counter, min(amount, maxPacedValue))
			default:
				u.Add(provider, counter, min(amount, maxAmount))
			}
		}
	}
	return u
}
