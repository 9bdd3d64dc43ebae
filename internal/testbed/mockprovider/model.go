// Package mockprovider is the paid API of a scenario: a Model without I/O, which
// the simulator uses directly, and an HTTP Server on top of it.
//
// Times count from the start of the run, as in package workload. Feeds are
// named by their index, and their versions count from 1.
package mockprovider

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// Options configures a Model.
type Options struct {
	// Epoch is the provider's wall clock at time zero, truncated to milliseconds.
	Epoch time.Time
	// HasReadableContent replaces the incompressible contents with small JSON
	// documents. It is off by default because those ignore payload_bytes. Turn it on
	// for demos and for tests that parse the content; see journal/switches.md.
	HasReadableContent bool
}

// Model is safe for concurrent use. Only Admit has state; every other result
// depends on the workload, the options and the arguments alone.
type Model struct {
	workload  *workload.Workload
	options   Options
	timelines []*timeline
	// orderBooks has an element for each feed, which is nil unless its content is an order book.
	orderBooks []*orderBook
	admission  admission
}

// NewModel returns the provider of source.
func NewModel(source *workload.Workload, options Options) *Model {
	m := &Model{workload: source, options: options}
	for index := range source.Feeds {
		m.timelines = append(m.timelines, newTimeline(source, &source.Feeds[index]))
		m.orderBooks = append(m.orderBooks, newOrderBook(source, &source.Feeds[index]))
	}
	m.admission.tokenCount = source.Scenario.Provider.RateLimit
	return m
}

// GetVersion returns the newest version of feed published at or before now.
func (m *Model) GetVersion(feed int, now time.Duration) uint64 {
	return m.timelines[feed].getStateAt(now).version
}

// GetPublishTime returns when version is published, in whole milliseconds. It
// is zero or negative for version 1. Its cost grows with version.
func (m *Model) GetPublishTime(feed int, version uint64) time.Duration {
	return m.FindPublishTime(feed, version, workload.Never)
}

// FindPublishTime is GetPublishTime, but returns workload.Never for a version that is not published
// by until. Its cost does not grow with a feed_quiet event that lasts beyond until.
func (m *Model) FindPublishTime(feed int, version uint64, until time.Duration) time.Duration {
	return m.timelines[feed].findPublishTime(version, until)
}

// BuildContent returns the content of one version in a new slice.
func (m *Model) BuildContent(feed int, version uint64) []byte {
	if book := m.orderBooks[feed]; book != nil {
		return book.buildContent(version)
	}
	if m.options.HasReadableContent {
		return m.buildReadableContent(&m.workload.Feeds[feed], version)
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], m.workload.ComputeHash("content", uint64(feed), version))
	content := make([]byte, m.workload.Feeds[feed].PayloadBytes)
	_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
	return content
}

// ComputeHash returns the SHA-256 of BuildContent's result.
func (m *Model) ComputeHash(feed int, version uint64) [sha256.Size]byte {
	return sha256.Sum256(m.BuildContent(feed, version))
}

// BuildResult returns reply as a driver passes it to the core. It builds the
// content and signs, so it is the expensive step of a request.
func (m *Model) BuildResult(reply Reply) driver.FetchResult {
	if reply.Status != http.StatusOK && reply.Status != http.StatusNotModified {
		return driver.FetchResult{Outcome: provider.ClassifyErrorStatus(reply.Status), IsUnauthorized: provider.IsUnauthorizedStatus(reply.Status), RetryAfter: reply.RetryAfter}
	}
	if reply.Items != nil {
		result := driver.FetchResult{Outcome: driver.OutcomeContent}
		for _, item := range reply.Items {
			result.Items = append(result.Items, m.BuildResult(item))
		}
		return result
	}
	feed, current := &m.workload.Feeds[reply.Feed], m.timelines[reply.Feed].getStateAt(reply.readAt)
	result := driver.FetchResult{
		Outcome:     driver.OutcomeUnchanged,
		IsHeartbeat: reply.IsHeartbeat,
		Version:     current.version,
		PublishedAt: m.convertToUnixMilliseconds(current.reportedAt - feed.Group.TimestampLag),
	}
	if m.workload.Scenario.Provider.ReportsTime {
		result.AsOf = m.convertToUnixMilliseconds(reply.readAt - feed.Group.TimestampLag)
	}
	if feed.Group.Timing == scenario.TimingHint {
		result.NextAt = m.convertToUnixMilliseconds(current.nextDueAt - feed.Group.TimestampLag)
	}
	content := m.BuildContent(reply.Feed, current.version)
	if reply.Status == http.StatusOK {
		result.Outcome, result.Content = driver.OutcomeContent, content
	}
	if key := m.workload.ProviderKey; key != nil {
		statement := record.AppendStatement(nil, feed.Descriptor.Source, feed.Descriptor.Name, result.Version, sha256.Sum256(content), result.PublishedAt, result.AsOf, result.NextAt)
		result.Signature = ed25519.Sign(key, statement)
	}
	return result
}

func (m *Model) convertToUnixMilliseconds(at time.Duration) int64 {
	return m.options.Epoch.UnixMilli() + at.Milliseconds()
}
