package workload

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// p99Score is the 99th percentile of the standard normal distribution.
const p99Score = 2.3263478740408408

// mixBits is the SplitMix64 output function.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// ComputeHash returns 64 uniform bits that depend only on the scenario's seed and the arguments.
func (w *Workload) ComputeHash(stream string, first, second uint64) uint64 {
	hash := w.Scenario.Seed
	for index := range len(stream) {
		hash = (hash ^ uint64(stream[index])) * 0x100000001b3
	}
	return mixBits(mixBits(mixBits(hash)^first) ^ second)
}

// DrawUniform is ComputeHash scaled to [0, 1).
func (w *Workload) DrawUniform(stream string, first, second uint64) float64 {
	return float64(w.ComputeHash(stream, first, second)>>11) / (1 << 53)
}

// NewRandom returns a generator that depends only on the scenario's seed and the arguments.
func (w *Workload) NewRandom(stream string, first, second uint64) *rand.Rand {
	hash := w.ComputeHash(stream, first, second)
	return rand.New(rand.NewPCG(hash, mixBits(hash^first)^second))
}

// DrawLogNormal returns one sample of distribution.
func DrawLogNormal[T float64 | time.Duration](random *rand.Rand, distribution scenario.LogNormal[T]) T {
	return T(min(drawUnclipped(random, distribution, 0), getUpperLimit(distribution)))
}

// drawUnclipped samples the density of distribution weighted by x to the power bias.
func drawUnclipped[T float64 | time.Duration](random *rand.Rand, distribution scenario.LogNormal[T], bias float64) float64 {
	if distribution.Median == 0 {
		return 0
	}
	sigma := math.Log(float64(distribution.P99)/float64(distribution.Median)) / p99Score
	return float64(distribution.Median) * math.Exp(sigma*(random.NormFloat64()+bias*sigma))
}

func getUpperLimit[T float64 | time.Duration](distribution scenario.LogNormal[T]) float64 {
	if distribution.Max == 0 {
		return float64(Never)
	}
	return float64(distribution.Max)
}

// drawRemainingSession returns the time left in a session that is in progress
// in steady state. Such a session is drawn in proportion to its clipped length.
func drawRemainingSession(random *rand.Rand, session scenario.LogNormal[time.Duration]) time.Duration {
	limit := getUpperLimit(session)
	for {
		// Rejection sampling of the weight min(length, limit) under the envelope length
		// or the envelope limit. Both are exact, and one accepts often for any limit.
		bias := float64(random.IntN(2))
		length := drawUnclipped(random, session, bias)
		envelope := limit
		if bias == 1 {
			envelope = length
		}
		if length = min(length, limit); random.Float64()*envelope < length {
			return time.Duration(random.Float64() * length)
		}
	}
}

func drawSeed(random *rand.Rand) (seed [32]byte) {
	for offset := 0; offset < len(seed); offset += 8 {
		binary.LittleEndian.PutUint64(seed[offset:], random.Uint64())
	}
	return seed
}

// ScaleToMilliseconds maps hash uniformly to the whole milliseconds from low to high.
func ScaleToMilliseconds(hash uint64, low, high time.Duration) time.Duration {
	return low + time.Duration(hash%uint64((high-low)/time.Millisecond+1))*time.Millisecond
}

// findFraction returns the index of the fraction whose share of [0, 1) contains position.
func findFraction(fractions []float64, position float64) int {
	for index, fraction := range fractions {
		if position -= fraction; position < 0 {
			return index
		}
	}
	return len(fractions) - 1
}
