package breakdown

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// intervalLength is the step of Table.Timeline.
const intervalLength = 10 * time.Second

// Report is the breakdown of one run. Times are in milliseconds.
type Report struct {
	// SampleFraction is the probability with which a pair is in the sample.
	SampleFraction float64 `json:"sample_fraction"`
	// Groups has the pairs of each group that has any, from publication to display.
	Groups []Table `json:"groups"`
	// FirstLiveValue is nil if no tab opened in the measured time.
	FirstLiveValue *Table `json:"first_live_value"`
}

// Table is the breakdown of one kind of latency.
type Table struct {
	Name        string       `json:"name"`
	SampleCount int          `json:"samples"`
	Latency     Distribution `json:"latency_ms"`
	// HopCount counts links, also those of routers and relays that do not verify the version.
	HopCount Distribution `json:"hops"`
	Stages   []Stage      `json:"stages"`
	// Activities divides the time of the samples up to the 90th percentile.
	Activities []Share `json:"activities_up_to_p90"`
	// Causes divides the slowest 1% of the samples by the phase that exceeds its mean up to the 90th percentile the most.
	Causes   []Share    `json:"causes_of_slowest"`
	Timeline []Interval `json:"timeline"`
}

// Distribution summarizes one value of all samples.
type Distribution struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
	// Mean covers all samples, MeanUpToP90 those with the lowest 90% of the latencies, and MeanOfSlowest those with the highest 1%.
	Mean          float64 `json:"mean"`
	MeanUpToP90   float64 `json:"mean_up_to_p90"`
	MeanOfSlowest float64 `json:"mean_of_slowest"`
}

// Stage is a run of consecutive phases.
type Stage struct {
	Name     string       `json:"name"`
	Duration Distribution `json:"duration_ms"`
	// End is the time from the start of a sample to the end of this stage.
	End    Distribution `json:"end_ms"`
	Phases []Phase      `json:"phases"`
}

// Phase is one part of a Stage, summed over the hops.
type Phase struct {
	Name     string       `json:"name"`
	Duration Distribution `json:"duration_ms"`
}

// Share is one part of a whole. A list of them is in descending order.
type Share struct {
	Name     string  `json:"name"`
	Fraction float64 `json:"fraction"`
}

// Interval has the samples that start in 10 s of the measured time.
type Interval struct {
	StartSeconds float64      `json:"start_s"`
	SampleCount  int          `json:"samples"`
	Latency      Distribution `json:"latency_ms"`
	Causes       []Share      `json:"causes_of_slowest"`
}

// BuildReport combines the samplers of a run. The result does not depend on which of them has a sample.
func BuildReport(samplers []*Sampler) *Report {
	source := samplers[0].workload
	report := &Report{SampleFraction: samplers[0].fraction}
	collect := func(getSamples func(*Sampler) []sample) (samples sortedSamples) {
		for _, sampler := range samplers {
			part := getSamples(sampler)
			for index := range part {
				samples = append(samples, &part[index])
			}
		}
		slices.SortFunc(samples, compareSamples)
		return samples
	}
	for index, group := range source.Scenario.Feeds.Groups {
		if samples := collect(func(s *Sampler) []sample { return s.deliveries[index] }); len(samples) > 0 {
			report.Groups = append(report.Groups, *samples.buildTable(group.Name, listDeliveryPhases(), source.MeasureStart))
		}
	}
	if samples := collect(func(s *Sampler) []sample { return s.joins }); len(samples) > 0 {
		report.FirstLiveValue = samples.buildTable("first live value", listJoinPhases(), source.MeasureStart)
	}
	return report
}

func compareSamples(a, b *sample) int {
	if order := cmp.Compare(a.getLatency(), b.getLatency()); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.start, b.start), slices.Compare(a.microseconds[:], b.microseconds[:]), cmp.Compare(a.hopCount, b.hopCount))
}

// sortedSamples is in order of latency, and not empty.
type sortedSamples []*sample

// getRank returns the number of count values up to percentile.
func getRank(count, percentile int) int { return (count*percentile + 99) / 100 }

func (s sortedSamples) getUpToP90() sortedSamples { return s[:getRank(len(s), 90)] }
func (s sortedSamples) getSlowest() sortedSamples { return s[len(s)-getRank(len(s), 1):] }

func (s sortedSamples) computeMean(getValue func(*sample) int64) float64 {
	var sum int64
	for _, element := range s {
		sum += getValue(element)
	}
	return float64(sum) / float64(len(s))
}

// summarize returns the distribution of getValue's results divided by unit.
func (s sortedSamples) summarize(unit float64, getValue func(*sample) int64) Distribution {
	values := make([]int64, len(s))
	for index, element := range s {
		values[index] = getValue(element)
	}
	slices.Sort(values)
	getPercentile := func(percentile int) float64 { return float64(values[getRank(len(values), percentile)-1]) / unit }
	getMean := func(part sortedSamples) float64 { return math.Round(part.computeMean(getValue)/unit*1000) / 1000 }
	return Distribution{
		P50: getPercentile(50), P90: getPercentile(90), P99: getPercentile(99), Max: getPercentile(100),
		Mean: getMean(s), MeanUpToP90: getMean(s.getUpToP90()), MeanOfSlowest: getMean(s.getSlowest()),
	}
}

// sumPhases returns a function that sums the phases from first up to end, which is exclusive.
func sumPhases(first, end int) func(*sample) int64 {
	return func(s *sample) (sum int64) {
		for _, microseconds := range s.microseconds[first:end] {
			sum += int64(microseconds)
		}
		return sum
	}
}

func (s sortedSamples) buildTable(name string, phases []phaseInfo, measureStart time.Duration) *Table {
	table := &Table{
		Name: name, SampleCount: len(s), Latency: s.summarize(1000, (*sample).getLatency),
		HopCount: s.summarize(1, func(element *sample) int64 { return int64(element.hopCount) }), Causes: s.listCauses(phases),
	}
	activities, stageStart := map[string]float64{}, 0
	var stage Stage
	for index, phase := range phases {
		duration := s.summarize(1000, sumPhases(index, index+1))
		activities[string(phase.activity)] += duration.MeanUpToP90
		stage.Phases = append(stage.Phases, Phase{phase.name, duration})
		if end := index + 1; end == len(phases) || phases[end].stage != phase.stage {
			stage.Name, stage.Duration, stage.End = phase.stage, s.summarize(1000, sumPhases(stageStart, end)), s.summarize(1000, sumPhases(0, end))
			table.Stages, stage, stageStart = append(table.Stages, stage), Stage{}, end
		}
	}
	table.Activities = listShares(activities)

	intervals := map[time.Duration]sortedSamples{}
	for _, element := range s {
		start := (element.start - measureStart).Truncate(intervalLength)
		intervals[start] = append(intervals[start], element)
	}
	for _, start := range slices.Sorted(maps.Keys(intervals)) {
		part := intervals[start]
		table.Timeline = append(table.Timeline, Interval{start.Seconds(), len(part), part.summarize(1000, (*sample).getLatency), part.listCauses(phases)})
	}
	return table
}

func (s sortedSamples) listCauses(phases []phaseInfo) []Share {
	means := make([]float64, len(phases))
	for index := range phases {
		means[index] = s.getUpToP90().computeMean(sumPhases(index, index+1))
	}
	counts := map[string]float64{}
	for _, slow := range s.getSlowest() {
		cause := 0
		for index := range phases {
			if float64(slow.microseconds[index])-means[index] > float64(slow.microseconds[cause])-means[cause] {
				cause = index
			}
		}
		counts[joinNames(phases[cause].stage, phases[cause].name)]++
	}
	return listShares(counts)
}

// joinNames returns the full name of a phase.
func joinNames(stage, phase string) string {
	if stage == phase {
		return stage
	}
	return stage + "." + phase
}

// listShares returns each positive amount as a fraction of their sum.
func listShares(amounts map[string]float64) (shares []Share) {
	var total float64
	for _, name := range slices.Sorted(maps.Keys(amounts)) {
		if amounts[name] > 0 {
			shares, total = append(shares, Share{name, amounts[name]}), total+amounts[name]
		}
	}
	slices.SortStableFunc(shares, func(a, b Share) int { return cmp.Compare(b.Fraction, a.Fraction) })
	for index := range shares {
		shares[index].Fraction /= total
	}
	return shares
}
