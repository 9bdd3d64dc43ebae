package check

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"io"
	"strconv"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// TraceWriter writes events as JSON Lines. It appends the keys itself because
// encoding/json is several times slower than the simulation that produces them.
type TraceWriter struct {
	// IncludesHeld adds the KindHeld and KindProbe events, for a trace whose events no Observer has completed.
	IncludesHeld bool

	output *bufio.Writer
	line   []byte
}

// NewTraceWriter returns a buffered TraceWriter. The caller calls Flush at the end.
func NewTraceWriter(output io.Writer) *TraceWriter {
	return &TraceWriter{output: bufio.NewWriterSize(output, 1<<20)}
}

// Write appends event, after the Observer has completed it. It skips the kinds
// that the trace format does not have. Flush reports any error.
func (w *TraceWriter) Write(event *Event) {
	if event.Kind > KindProbe || (event.Kind >= KindHeld && !w.IncludesHeld) {
		return
	}
	for index := range event.OverdueProbes {
		w.Write(&event.OverdueProbes[index])
	}
	w.line = strconv.AppendInt(append(w.line[:0], `{"time_us":`...), event.Time.Microseconds(), 10)
	w.addName("event", traceEventNames[event.Kind])
	required := requiredKeys[event.Kind]
	if required&keyTab != 0 {
		w.addInteger("tab", int64(event.Tab))
	}
	if required&keyFeed != 0 {
		w.addInteger("feed", int64(event.Feed))
	}
	if required&keyVersion != 0 || event.Kind == KindRequest {
		w.addKey("version")
		w.line = strconv.AppendUint(w.line, event.Version, 10)
	}
	if required&keyStale != 0 {
		w.addBoolean("stale", event.Status != driver.StatusLive)
		if event.Status != driver.StatusLive {
			w.addName("reason", getStatusName(event.Status))
		}
	}
	if required&keyHash != 0 || (event.Hash != Hash{} && (event.Kind == KindSaved || event.Kind == KindRetrieve)) {
		w.addKey("hash")
		w.line = append(hex.AppendEncode(append(w.line, '"'), event.Hash[:]), '"')
	}
	if event.IsByVersion {
		w.addBoolean("by_version", true)
	}
	w.addSpecificKeys(event)
	w.line = append(w.line, "}\n"...)
	_, _ = w.output.Write(w.line) // The error is sticky.
}

func (w *TraceWriter) addSpecificKeys(event *Event) {
	switch event.Kind {
	case KindPublish:
		if event.Group != "" {
			w.addValue("group", event.Group)
			w.addInteger("rank", int64(event.Rank))
		}
	case KindRequest:
		w.addInteger("status", int64(event.HTTPStatus))
		w.addInteger("elapsed_us", event.Elapsed.Microseconds())
		if event.IsBatchPart {
			w.addBoolean("batch_part", true)
		}
	case KindOpen:
		w.addValue("class", event.Class)
		w.addValue("nat", event.NAT)
		if w.IncludesHeld {
			w.addBoolean("reports_held", true)
		}
		if event.IsReload {
			w.addInteger("previous_tab", int64(event.PreviousTab))
		}
	case KindDisplay:
		if event.Epoch != 0 {
			w.addValue("epoch", event.Epoch)
		}
		if event.HasWrongAnnouncement {
			w.addBoolean("wrong_announcement", true)
		}
	case KindSaved:
		w.addValue("holders", append([]int{}, event.Holders...))
	case KindRetrieve:
		w.addBoolean("ok", event.IsOK)
		w.addInteger("elapsed_us", event.Elapsed.Microseconds())
		if len(event.Unconfirmed) > 0 {
			hashes := make([]string, len(event.Unconfirmed))
			for index, hash := range event.Unconfirmed {
				hashes[index] = hex.EncodeToString(hash[:])
			}
			w.addValue("unconfirmed", hashes)
		}
		if event.Probe != nil {
			w.addValue("probe", event.Probe)
		}
	}
}

// Flush writes the buffered events and returns the first error of any write.
func (w *TraceWriter) Flush() error { return w.output.Flush() }

func (w *TraceWriter) addKey(key string) {
	w.line = append(append(append(w.line, `,"`...), key...), `":`...)
}

func (w *TraceWriter) addInteger(key string, value int64) {
	w.addKey(key)
	w.line = strconv.AppendInt(w.line, value, 10)
}

func (w *TraceWriter) addBoolean(key string, value bool) {
	w.addKey(key)
	w.line = strconv.AppendBool(w.line, value)
}

// addName adds a constant that needs no escaping.
func (w *TraceWriter) addName(key, name string) {
	w.addKey(key)
	w.line = append(append(append(w.line, '"'), name...), '"')
}

func (w *TraceWriter) addValue(key string, value any) {
	w.addKey(key)
	encoded, _ := json.Marshal(value) // Strings, integers and booleans always encode.
	w.line = append(w.line, encoded...)
}
