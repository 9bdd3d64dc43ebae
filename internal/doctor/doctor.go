// Package doctor checks a deployment's trackers, ICE servers and sources, and estimates its bill.
package doctor

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/refclock"
	"github.com/fetchmesh/fetchmesh/internal/webrtc"
)

// Level is the severity of a Finding.
type Level string

// The levels. LevelFail means that the deployment would not work or would break a promise.
const (
	LevelOK   Level = "ok"
	LevelWarn Level = "warn"
	LevelFail Level = "fail"
)

// Finding is the result of one check.
type Finding struct {
	Level   Level  `json:"level"`
	Subject string `json:"subject"`
	Message string `json:"message"`
}

// Options says what to check. Every duration and count is positive.
type Options struct {
	Trackers []string
	// ClockURL is refclock.Options.URL.
	ClockURL string
	Network  webrtc.Options
	// Feeds are all billed, and the first of each source is observed.
	Feeds []*provider.Feed
	// Proofs verifies the responses of oracles.
	Proofs *proof.Verifier
	// Origin is the origin of the web application, for CORS.
	Origin string
	// Each observed feed gets one paid request per SampleInterval for Duration.
	Duration, SampleInterval time.Duration
	// MaxRequestsPerMinute caps the requests of all public sources together, unless it is nil.
	MaxRequestsPerMinute *float64

	// The bill assumes TabCount tabs around the clock, each watching every feed, today by polling every PollInterval.
	TabCount        int
	PollInterval    time.Duration
	PricePerMillion float64
}

// Report is the result of Run.
type Report struct {
	Findings []Finding `json:"findings"`
	// Bills has the sources whose update rate was observed or declared.
	Bills []Bill `json:"bills"`
	// UploadKbps estimates the mean upload of a tab that watches every feed. It is zero if no public source was observed.
	UploadKbps float64 `json:"uploadKbps"`
	// PaidRequestCount counts the requests that Run sent, without preflights.
	PaidRequestCount int `json:"paidRequestCount"`
}

// HasFailure reports whether a finding has LevelFail.
func (r *Report) HasFailure() bool {
	return slices.ContainsFunc(r.Findings, func(finding Finding) bool { return finding.Level == LevelFail })
}

// check collects the part of a Report that is about one subject.
type check struct {
	Report
	subject string
	caps    *requestCaps
	sizes   sizeSampler
	// getReference waits for the measurement of the reference clock.
	getReference func() refclock.Bounds
}

func (c *check) add(level Level, format string, arguments ...any) {
	c.Findings = append(c.Findings, Finding{Level: level, Subject: c.subject, Message: fmt.Sprintf(format, arguments...)})
}

// getBillKey is equal for the unbatched feeds of one source, and for feeds that can share requests.
func getBillKey(feed *provider.Feed) any {
	if d := feed.Descriptor; d.IsBatched() {
		return [...]any{d.Source, d.Provider, d.Endpoint, d.Batch.Limit, feed.Source.IsPrivate}
	}
	return feed.Source
}

// groupFeeds returns, for each source to observe, its feeds by getBillKey.
func groupFeeds(feeds []*provider.Feed) (sources [][][]*provider.Feed) {
	sourceIndexes, positions := map[*provider.Source]int{}, map[any][2]int{}
	for _, feed := range feeds {
		position, isKnown := positions[getBillKey(feed)]
		if !isKnown {
			index, hasSource := sourceIndexes[feed.Source]
			if !hasSource {
				index, sourceIndexes[feed.Source], sources = len(sources), len(sources), append(sources, nil)
			}
			position, sources[index] = [2]int{index, len(sources[index])}, append(sources[index], nil)
			positions[getBillKey(feed)] = position
		}
		sources[position[0]][position[1]] = append(sources[position[0]][position[1]], feed)
	}
	return sources
}

// Run performs all checks concurrently. It does not join the mesh.
func Run(ctx context.Context, options Options) Report {
	var checks []*check
	var group sync.WaitGroup
	caps := &requestCaps{publicLimit: options.MaxRequestsPerMinute, sourceTimes: map[string][]time.Time{}}
	clockCheck := &check{subject: "reference clock"}
	getReference := sync.OnceValue(func() refclock.Bounds { return clockCheck.checkReferenceClock(ctx, &options) })
	checks = append(checks, clockCheck)
	group.Go(func() { getReference() })
	start := func(subject string, run func(*check)) {
		c := &check{subject: subject, caps: caps, getReference: getReference}
		checks = append(checks, c)
		group.Go(func() { run(c) })
	}
	for _, address := range options.Trackers {
		start("tracker "+address, func(c *check) { c.checkTracker(ctx, address, options.Origin) })
	}
	start("iceServers", func(c *check) { c.checkICEServers(ctx, options.Network) })
	for _, groups := range groupFeeds(options.Feeds) {
		start("source "+groups[0][0].Source.Key, func(c *check) { c.checkSource(ctx, groups, &options) })
	}
	group.Wait()
	var report Report
	for _, c := range checks {
		report.Findings = append(report.Findings, c.Findings...)
		report.Bills = append(report.Bills, c.Bills...)
		report.PaidRequestCount += c.PaidRequestCount
		report.UploadKbps += c.UploadKbps
	}
	report.addUploadFinding()
	return report
}
