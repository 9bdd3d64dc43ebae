package check

import (
	"crypto/sha256"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// Kind identifies an event.
type Kind uint8

// The kinds of event, with the fields of Event that each one uses. Those up to
// KindHeld are the events of the trace format.
const (
	// KindPublish uses Feed, Version and Hash. Group and Rank are optional.
	KindPublish Kind = iota
	// KindRequest is the end of a paid request: Feed, Tab, HTTPStatus, Version
	// (zero if none was named), IsBatchPart, and Elapsed since the request arrived.
	KindRequest
	// KindOpen uses Tab, Class, NAT, ReportsHeld, and PreviousTab if IsReload.
	KindOpen
	// KindClose uses Tab.
	KindClose
	// KindPause uses Tab.
	KindPause
	// KindResume uses Tab.
	KindResume
	// KindMisbehave uses Tab, which is not counted for the rest of its life.
	KindMisbehave
	// KindSubscribe uses Tab and Feed.
	KindSubscribe
	// KindUnsubscribe uses Tab and Feed.
	KindUnsubscribe
	// KindDisplay uses Tab, Feed, Epoch, Version, Status, Hash, HasWrongAnnouncement and IsOwnFetch.
	KindDisplay
	// KindStatus uses Tab, Feed and Status.
	KindStatus
	// KindSaved uses Feed, Version, optionally Hash, and Holders, which is the reporting tab's claim. The
	// Observer replaces it with the tabs of the KindHeld events and those that it cannot verify.
	KindSaved
	// KindRetrieve is the end of a probe: Tab, Feed, Version, IsByVersion, IsOK and optionally Hash or Unconfirmed.
	// The Observer sets Elapsed and Probe, and IsOK if Unconfirmed has the saved content.
	KindRetrieve
	// KindMeasureStart starts the measurement. Without it, the first event does.
	KindMeasureStart
	// KindMeasureEnd ends the run. Without it, the last event does.
	KindMeasureEnd
	// KindHeld is driver.EventHeld: Tab, Feed, Version.
	KindHeld
	// KindProbe is the start of a probe: Tab, Feed, Version, IsByVersion.
	KindProbe

	// KindFetched is driver.EventFetched: Tab, Feed, Version.
	KindFetched
	// KindPartition is the start or the end of a partition.
	KindPartition
	// KindSide moves Tab to Side. A tab opens on side 0.
	KindSide
	// KindSkippedProbe is a probe that did not start because its tab had not joined: Tab, Feed, Version.
	KindSkippedProbe
)

var traceEventNames = [...]string{
	"publish", "request", "open", "close", "pause", "resume", "misbehave", "subscribe",
	"unsubscribe", "display", "status", "saved", "retrieve", "measure_start", "measure_end", "held", "probe",
}

// IsGlobal reports whether Observer.ObserveGlobal needs events of kind k.
func (k Kind) IsGlobal() bool { return k < KindSubscribe || k > KindStatus }

// IsLocal reports whether Shard.Observe needs events of kind k.
func (k Kind) IsLocal() bool { return k >= KindOpen && k <= KindStatus }

// Hash is the SHA-256 of a content.
type Hash = [sha256.Size]byte

// Event is one observation.
type Event struct {
	// Time is on the observer's clock. It is truncated to microseconds.
	Time time.Duration
	Kind Kind
	// Status is stale unless it is driver.StatusLive.
	Status   driver.Status
	IsOK     bool
	IsReload bool
	// ReportsHeld means that the tab has a KindHeld event for every version that it stores.
	ReportsHeld bool
	// HasWrongAnnouncement means that Hash differs from the hash that the record announced.
	HasWrongAnnouncement bool
	// IsOwnFetch means that the tab itself received the displayed version from the provider.
	IsOwnFetch bool
	// IsBatchPart marks each feed of a request but the first. It counts toward the limit of its version, and is not paid again.
	IsBatchPart bool
	// IsByVersion marks a probe that does not name the hash.
	IsByVersion bool
	// Tab is never reused. Feed is an index that counts from 0.
	Tab, Feed      int
	PreviousTab    int
	Epoch, Version uint64
	Hash           Hash
	HTTPStatus     int
	Elapsed        time.Duration
	Class, NAT     string
	Group          string
	Rank           int
	Side           int
	Holders        []int
	// Unconfirmed has the hashes of the contents in the error that ended a probe by version.
	Unconfirmed []Hash
	Probe       *ProbeConditions
	// OverdueProbes has a failed KindRetrieve for each probe over its time limit that this event has ended. The Observer sets it.
	OverdueProbes []Event
}

// SetGetResult sets IsOK, Hash and Unconfirmed of a KindRetrieve event.
func (e *Event) SetGetResult(result driver.GetResult, hashContent func(*core.Record) Hash) {
	if e.IsOK = result.Record != nil; e.IsOK {
		e.Hash = hashContent(result.Record)
	}
	for _, found := range result.Unconfirmed {
		e.Unconfirmed = append(e.Unconfirmed, hashContent(found))
	}
}

// Probe is one retrieval of a saved version.
type Probe struct {
	Feed    int
	Version uint64
	// Hash is zero in a probe by version.
	Hash Hash
}

// IsByVersion reports whether p names no hash.
func (p Probe) IsByVersion() bool { return p.Hash == Hash{} }

// BuildEvent returns the event of p with kind.
func (p Probe) BuildEvent(kind Kind) Event {
	return Event{Kind: kind, Feed: p.Feed, Version: p.Version, IsByVersion: p.IsByVersion()}
}

// ProbeConditions is what decides whether a failed or slow probe is a violation.
type ProbeConditions struct {
	TimeLimitMicroseconds int64 `json:"time_limit_us"`
	// HasLiveHolder means that a running holder on the tab's side lived throughout.
	HasLiveHolder bool `json:"has_live_holder"`
}

// IsViolated reports whether a probe with this result counts in saved_unretrievable.
func (c *ProbeConditions) IsViolated(isOK bool, elapsed time.Duration) bool {
	return c.HasLiveHolder && (!isOK || elapsed.Microseconds() > c.TimeLimitMicroseconds)
}

// Times inside the package are microseconds.
const (
	second         = int64(time.Second / time.Microsecond)
	freshnessBound = int64(FreshnessBound / time.Microsecond)
	timelineStep   = 10 * second
	costWindow     = 600 * second
	never          = int64(1) << 62
)

// statusCount is the number of driver.Status values, plus statusUnknown and statusLoading.
const (
	// statusUnknown is stale with no reason given, as in a trace of another tool.
	statusUnknown = driver.StatusRequestCapped + 1
	// statusLoading is any status of a feed that has no value yet.
	statusLoading = statusUnknown + 1
	statusCount   = int(statusLoading) + 1
)

func getStatusName(status driver.Status) string {
	switch status {
	case statusUnknown:
		return "unknown"
	case statusLoading:
		return "loading"
	}
	return status.String()
}
