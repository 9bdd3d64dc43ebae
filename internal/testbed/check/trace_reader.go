package check

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// Limits of a trace.
const (
	maxTraceLineBytes = 1 << 20
	maxTraceSpan      = 60 * 24 * time.Hour
	// maxTraceMicroseconds is the largest time that fits a time.Duration.
	maxTraceMicroseconds = int64(1<<63-1) / 1000
)

// The keys that an event of some kind must have.
const (
	keyTab = 1 << iota
	keyFeed
	keyVersion
	keyHash
	keyStale
	keyStatus
	keyHolders
	keyOK
)

var keyNames = [...]string{"tab", "feed", "version", "hash", "stale", "status", "holders", "ok"}

var requiredKeys = [len(traceEventNames)]int{
	KindPublish: keyFeed | keyVersion | keyHash, KindRequest: keyTab | keyFeed | keyStatus,
	KindOpen: keyTab, KindClose: keyTab, KindPause: keyTab, KindResume: keyTab, KindMisbehave: keyTab,
	KindSubscribe: keyTab | keyFeed, KindUnsubscribe: keyTab | keyFeed,
	KindDisplay: keyTab | keyFeed | keyVersion | keyHash | keyStale, KindStatus: keyTab | keyFeed | keyStale,
	KindSaved: keyFeed | keyVersion | keyHolders, KindRetrieve: keyTab | keyFeed | keyVersion | keyOK,
	KindHeld: keyTab | keyFeed | keyVersion, KindProbe: keyTab | keyFeed | keyVersion,
}

// traceLine is one line of a trace. A tab or a feed is named by a number or a string.
type traceLine struct {
	Time              *int64           `json:"time_us"`
	Event             string           `json:"event"`
	Tab               json.RawMessage  `json:"tab"`
	PreviousTab       json.RawMessage  `json:"previous_tab"`
	Feed              json.RawMessage  `json:"feed"`
	Version           *uint64          `json:"version"`
	Epoch             uint64           `json:"epoch"`
	Hash              *string          `json:"hash"`
	Stale             *bool            `json:"stale"`
	Reason            string           `json:"reason"`
	Status            *int             `json:"status"`
	Holders           json.RawMessage  `json:"holders"`
	OK                *bool            `json:"ok"`
	Class             string           `json:"class"`
	NAT               string           `json:"nat"`
	Group             string           `json:"group"`
	Rank              int              `json:"rank"`
	Elapsed           uint32           `json:"elapsed_us"`
	Probe             *ProbeConditions `json:"probe"`
	ReportsHeld       bool             `json:"reports_held"`
	BatchPart         bool             `json:"batch_part"`
	ByVersion         bool             `json:"by_version"`
	Unconfirmed       []string         `json:"unconfirmed"`
	WrongAnnouncement bool             `json:"wrong_announcement"`
}

// Trace is one input of CheckTraces.
type Trace struct {
	// Name is used in errors.
	Name  string
	Input io.Reader
}

// CheckTraces merges traces by time and returns their report. It keeps one line of
// each in memory. Every error but that of ctx is bad input, and names the line.
func CheckTraces(ctx context.Context, traces []Trace) (*Report, error) { //nolint:revive // Traces alone would not be a verb.
	names := &traceNames{tabs: map[string]int{}, feeds: map[string]int{}}
	var readers []*traceReader
	for _, trace := range traces {
		reader := &traceReader{name: trace.Name, scanner: bufio.NewScanner(trace.Input), names: names}
		reader.scanner.Buffer(nil, maxTraceLineBytes)
		if err := reader.readEvent(); errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("%s: the trace has no events", trace.Name)
		} else if err != nil {
			return nil, err
		}
		readers = append(readers, reader)
	}
	observer := NewObserver(Options{})
	for len(readers) > 0 {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		earliest := 0
		for index, reader := range readers {
			if reader.event.Time < readers[earliest].event.Time {
				earliest = index
			}
		}
		reader := readers[earliest]
		if reader.event.Time.Microseconds()-observer.start > maxTraceSpan.Microseconds() {
			return nil, reader.wrapError(fmt.Errorf("time_us is over %v after the start", maxTraceSpan))
		}
		observer.Observe(&reader.event)
		if err := reader.readEvent(); errors.Is(err, io.EOF) {
			readers = slices.Delete(readers, earliest, earliest+1)
		} else if err != nil {
			return nil, err
		}
	}
	report := observer.Finish()
	report.Names = names.listSampled(report)
	return report, nil
}

type traceReader struct {
	name       string
	scanner    *bufio.Scanner
	names      *traceNames
	lineNumber int
	hasEvent   bool
	event      Event
}

func (r *traceReader) wrapError(err error) error {
	return fmt.Errorf("%s:%d: %w", r.name, r.lineNumber, err)
}

// readEvent replaces r.event with the next one, or returns io.EOF.
func (r *traceReader) readEvent() error {
	for r.lineNumber++; r.scanner.Scan(); r.lineNumber++ {
		text := bytes.TrimSpace(bytes.TrimPrefix(r.scanner.Bytes(), []byte("\ufeff")))
		if len(text) == 0 {
			continue
		}
		event, err := r.names.parseEvent(text)
		if err != nil {
			return r.wrapError(err)
		}
		if r.hasEvent && event.Time < r.event.Time {
			return r.wrapError(fmt.Errorf("time_us is %d, expected at least %d of the previous line", event.Time.Microseconds(), r.event.Time.Microseconds()))
		}
		r.event, r.hasEvent = event, true
		return nil
	}
	if err := r.scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return r.wrapError(fmt.Errorf("the line is over %d bytes", maxTraceLineBytes))
	} else if err != nil {
		return r.wrapError(err)
	}
	return io.EOF
}

// traceNames numbers the tabs and feeds of all traces. A tab named by a number keeps
// it, and the others get negative numbers. Feeds are numbered by first appearance.
type traceNames struct {
	tabs, feeds map[string]int
}

func parseName(encoded json.RawMessage) string { return string(bytes.Trim(encoded, `"`)) }

func isPresent(encoded json.RawMessage) bool { return len(encoded) > 0 && string(encoded) != "null" }

func (n *traceNames) getTab(encoded json.RawMessage) int {
	name := parseName(encoded)
	if number, err := strconv.Atoi(name); err == nil && number >= 0 {
		return number
	}
	if _, isFound := n.tabs[name]; !isFound {
		n.tabs[name] = -1 - len(n.tabs)
	}
	return n.tabs[name]
}

func (n *traceNames) getFeed(encoded json.RawMessage) int {
	name := parseName(encoded)
	if _, isFound := n.feeds[name]; !isFound {
		n.feeds[name] = len(n.feeds)
	}
	return n.feeds[name]
}

// listSampled returns the names of the tabs and feeds in the report's samples
// whose number is not their name, under keys such as "tab -1" and "feed 0".
func (n *traceNames) listSampled(report *Report) map[string]string {
	isSampled := map[string]bool{fmt.Sprint("feed ", report.WorstFeed): true}
	for _, samples := range report.ViolationSamples {
		for _, sample := range samples {
			isSampled[fmt.Sprint("tab ", sample.Tab)], isSampled[fmt.Sprint("feed ", sample.Feed)] = true, true
		}
	}
	sampled := map[string]string{}
	for prefix, numbers := range map[string]map[string]int{"tab ": n.tabs, "feed ": n.feeds} {
		for name, number := range numbers {
			if key := fmt.Sprint(prefix, number); isSampled[key] && name != strconv.Itoa(number) {
				sampled[key] = name
			}
		}
	}
	return sampled
}

func (n *traceNames) parseEvent(text []byte) (Event, error) {
	var line traceLine
	if err := json.Unmarshal(text, &line); err != nil {
		return Event{}, err
	}
	kind := slices.Index(traceEventNames[:], line.Event)
	switch {
	case kind < 0:
		return Event{}, fmt.Errorf("event is %q, expected one of %v", line.Event, traceEventNames)
	case line.Time == nil:
		return Event{}, errors.New("time_us is missing")
	case *line.Time < -maxTraceMicroseconds || *line.Time > maxTraceMicroseconds:
		return Event{}, fmt.Errorf("time_us is %d, expected at most %d in magnitude", *line.Time, maxTraceMicroseconds)
	}
	required := requiredKeys[kind]
	for index, hasKey := range [...]bool{
		isPresent(line.Tab), isPresent(line.Feed), line.Version != nil, line.Hash != nil,
		line.Stale != nil, line.Status != nil, isPresent(line.Holders), line.OK != nil,
	} {
		if required&(1<<index) != 0 && !hasKey {
			return Event{}, fmt.Errorf("%s event has no %s", line.Event, keyNames[index])
		}
	}
	event := Event{
		Time: time.Duration(*line.Time) * time.Microsecond, Kind: Kind(kind), Class: line.Class, NAT: line.NAT,
		IsBatchPart: line.BatchPart, ReportsHeld: line.ReportsHeld, Epoch: line.Epoch, Group: line.Group, Rank: line.Rank, Elapsed: time.Duration(line.Elapsed) * time.Microsecond, Probe: line.Probe,
		HasWrongAnnouncement: line.WrongAnnouncement, IsOK: line.OK != nil && *line.OK, IsReload: isPresent(line.PreviousTab), IsByVersion: line.ByVersion,
	}
	if required&keyTab != 0 {
		event.Tab = n.getTab(line.Tab)
	}
	if event.IsReload {
		event.PreviousTab = n.getTab(line.PreviousTab)
	}
	if required&keyFeed != 0 {
		event.Feed = n.getFeed(line.Feed)
	}
	if line.Version != nil {
		event.Version = *line.Version
	}
	if line.Status != nil {
		event.HTTPStatus = *line.Status
	}
	if required&keyStale != 0 && *line.Stale {
		event.Status = parseReason(line.Reason)
	}
	if line.Hash != nil && (required&keyHash != 0 || event.Kind == KindSaved || event.Kind == KindRetrieve) {
		var err error
		if event.Hash, err = parseHash("hash", *line.Hash); err != nil {
			return Event{}, err
		}
	}
	for _, text := range line.Unconfirmed {
		hash, err := parseHash("an element of unconfirmed", text)
		if err != nil {
			return Event{}, err
		}
		event.Unconfirmed = append(event.Unconfirmed, hash)
	}
	if required&keyHolders != 0 {
		return event, n.parseHolders(line.Holders, &event)
	}
	return event, nil
}

func parseHash(key, text string) (Hash, error) {
	hash, err := hex.DecodeString(text)
	if err != nil || len(hash) != len(Hash{}) {
		return Hash{}, fmt.Errorf("%s is %.80q, expected 64 hexadecimal digits", key, text)
	}
	return Hash(hash), nil
}

func parseReason(reason string) driver.Status {
	for status := driver.StatusLive + 1; status < statusUnknown; status++ {
		if status.String() == reason {
			return status
		}
	}
	return statusUnknown
}

// parseHolders accepts a list of tabs, or a count of tabs that are assumed to stay open.
func (n *traceNames) parseHolders(encoded json.RawMessage, event *Event) error {
	var tabs []json.RawMessage
	if count, err := strconv.ParseUint(string(encoded), 10, 16); err == nil {
		for index := range min(count, MinHolderCount) {
			tabs = append(tabs, fmt.Append(nil, "unnamed holder ", index))
		}
	} else if json.Unmarshal(encoded, &tabs) != nil {
		return fmt.Errorf("holders is %.80s, expected a list of tabs or their count", encoded)
	}
	for _, tab := range tabs {
		event.Holders = append(event.Holders, n.getTab(tab))
	}
	return nil
}
