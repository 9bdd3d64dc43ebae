package cluster

import (
	"net/netip"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// A tab process reads a gob stream from standard input, one tabConfig and then
// commands, and writes a gob stream of messages to standard output. The end of
// its input makes it leave gracefully.

// tabConfig describes one tab. The tab draws everything else from Scenario.
type tabConfig struct {
	Scenario                *scenario.Scenario
	Config                  driver.Config
	Tab                     workload.Tab
	Feeds                   []int
	EpochMilliseconds       int64
	ProviderURL, TrackerURL string
	BindAddress             netip.Addr
	StateDirectory          string
	IsLogging               bool
}

type commandKind int

const (
	// commandApplyEvent applies the workload's event at EventIndex to the tab.
	commandApplyEvent commandKind = iota
	// commandProbe runs Probe. The result counts its time from StartedAt.
	commandProbe
	// commandResume follows SIGCONT. The tab answers with check.KindResume.
	commandResume
	// commandContinue answers a message with IsCrashCandidate, unless the supervisor kills the tab.
	commandContinue
)

type command struct {
	Kind       commandKind
	EventIndex int
	Probe      check.Probe
	StartedAt  time.Duration
}

// message has an Event, a Sample, or IsCrashCandidate.
type message struct {
	Event *check.Event
	// Holders has the peers that a check.KindSaved event names.
	Holders []core.PeerID
	Sample  *sample
	// IsCrashCandidate means that a crash_winners event has drawn the tab, which waits for commandContinue.
	IsCrashCandidate bool
}

// sample is what a tab did from From until Until.
type sample struct {
	From, Until time.Duration
	Traffic     check.Traffic
	// QueueDelays has the time for which each packet waited for the uplink.
	QueueDelays []time.Duration
	Stats       driver.Stats
	// TimerDelay is how late the timer of this sample ran.
	TimerDelay time.Duration
}
