// Package cluster runs a scenario on real sockets in real time: the mock
// provider, the tracker, and one operating system process per tab, linked by WebRTC.
//
// Run is the supervisor of one host. It starts each tab as a process that calls
// RunTab, sends it commands, applies faults to it, and records what it reports.
// Times count from the start of the run, as in package workload.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// MaxTabsPerHost bounds the processes that one host starts.
const MaxTabsPerHost = 1000

// Options configures one host of a run.
type Options struct {
	Workload *workload.Workload
	Config   driver.Config
	// TabCommand is the program and the arguments of a process that calls RunTab.
	TabCommand []string
	// Hosts has the address of each host. Host 0 also runs the provider and the
	// tracker, and host i runs the slots whose index modulo len(Hosts) is i.
	Hosts     []netip.Addr
	HostIndex int
	// Port is the provider's port, and the tracker has the next one. Zero picks free ports, on a single host.
	Port uint16
	// ListenAddress is where the provider and the tracker listen. The zero value means Hosts[0].
	ListenAddress netip.Addr
	// Start is time zero. The zero value means at once, on a single host.
	Start time.Time
	// Trace receives this host's events. It may be nil on a single host.
	Trace io.Writer
	// StateDirectory has the state directory of each slot, and is kept. Empty means a temporary directory.
	StateDirectory string
	// EventLogPath, if set, is the file from which a host that was killed continues its run.
	// It needs StateDirectory and several hosts, and is removed when the run has ended.
	EventLogPath string
}

// hasEventLog reports whether this host has started the run before.
func (o *Options) hasEventLog() bool {
	_, err := os.Stat(o.EventLogPath)
	return err == nil
}

func (o *Options) isSingleHost() bool { return len(o.Hosts) == 1 }

func (o *Options) isLocalSlot(slot int) bool { return slot%len(o.Hosts) == o.HostIndex }

// Validate returns an error if the scenario cannot run on Hosts.
func (o *Options) Validate() error {
	hostCount, slotCount := len(o.Hosts), len(o.Workload.Slots)
	switch {
	case !canSignalProcesses:
		return fmt.Errorf("cluster needs SIGSTOP and SIGCONT, which %s does not have", runtime.GOOS)
	case o.HostIndex < 0 || o.HostIndex >= hostCount:
		return fmt.Errorf("--host-index is %d, expected 0 to %d", o.HostIndex, hostCount-1)
	case slotCount > hostCount*MaxTabsPerHost:
		return fmt.Errorf("the scenario has %d tabs, expected at most %d per host: lower it with --tabs", slotCount, MaxTabsPerHost)
	case o.Workload.Scenario.Tabs.Count < hostCount:
		return fmt.Errorf("the scenario has %d tabs, expected at least one for each of %d hosts", o.Workload.Scenario.Tabs.Count, hostCount)
	case o.Port == 65535 || (o.Port == 0 && hostCount > 1):
		return fmt.Errorf("--port is %d, expected 1 to 65534, the same on every host", o.Port)
	case o.StateDirectory != "" && hostCount == 1:
		return errors.New("--state-directory needs several --hosts, because a single host cannot be restarted")
	case o.Start.IsZero() && hostCount > 1:
		return errors.New("--start is missing, expected the same time on every host")
	case !o.Start.IsZero() && time.Until(o.Start).Abs() > scenario.MaxDuration:
		return fmt.Errorf("--start is %s, expected Unix seconds in the near future", o.Start.UTC().Format(time.RFC3339))
	case !o.Start.IsZero() && time.Until(o.Start) < 0 && !o.hasEventLog():
		return fmt.Errorf("--start was %v ago, expected a time in the future or an unfinished run with --state-directory", time.Since(o.Start).Round(time.Millisecond))
	}
	for _, event := range o.Workload.Events {
		if event.Type == scenario.EventCrashHolders && hostCount > 1 {
			return fmt.Errorf("line %d: events[%d]: crash_holders needs a single host, because a host sees only its own holders", event.Line, event.Index)
		}
	}
	probe, err := net.ListenUDP("udp", &net.UDPAddr{IP: o.Hosts[o.HostIndex].AsSlice()})
	if err != nil {
		return fmt.Errorf("--host-index is %d, but %v is not an address of this host: %w", o.HostIndex, o.Hosts[o.HostIndex], err)
	}
	return probe.Close()
}

// Run runs this host's part of the scenario, with options that are valid. It
// returns when every process that it started has ended. The report is nil
// if there are several hosts: check.CheckTraces computes it from their traces.
func Run(ctx context.Context, options Options) (_ *check.Report, err error) {
	if options.StateDirectory == "" {
		if options.StateDirectory, err = os.MkdirTemp("", "fetchmesh-cluster-"); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(options.StateDirectory)) }()
	}
	if options.Start.IsZero() {
		options.Start = time.Now()
	}
	if err := options.synchronizeStart(ctx); err != nil {
		return nil, err
	}
	clock := newClock(options.Start.UnixMilli())
	var model *mockprovider.Model
	if options.HostIndex == 0 {
		model = mockprovider.NewModel(options.Workload, mockprovider.Options{Epoch: options.Start})
	}
	recorder := newRecorder(&options, model)
	var earlierEvents []check.Event
	if options.EventLogPath != "" {
		var log *eventLog
		if log, earlierEvents, err = openEventLog(options.EventLogPath); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, log.close(err == nil)) }()
		for _, event := range earlierEvents {
			recorder.addEvent(event)
		}
		recorder.log = log
	}
	servers, err := startServers(&options, clock, model, recorder)
	if err != nil {
		return nil, err
	}
	err = newSupervisor(&options, clock, recorder, servers).run(ctx, earlierEvents)
	if err = errors.Join(err, servers.stop()); err != nil {
		return nil, errors.Join(err, recorder.flushTrace())
	}
	return recorder.finish()
}

// clock reads the time of the run. Processes agree as closely as their wall clocks did when they started.
type clock struct{ epoch time.Time }

func newClock(epochMilliseconds int64) clock {
	now := time.Now()
	return clock{epoch: now.Add(time.UnixMilli(epochMilliseconds).Sub(now))}
}

func (c clock) getTime() time.Duration { return time.Since(c.epoch) }

// scheduleAt runs action in its own goroutine at time at.
func (c clock) scheduleAt(at time.Duration, action func()) *time.Timer {
	return time.AfterFunc(at-c.getTime(), action)
}

// computeTabID returns the number of a tab in traces and reports.
func computeTabID(source *workload.Workload, slot, generation int) int {
	return generation*len(source.Slots) + slot
}

// findActiveEvent returns the last event of eventType that is active at now, or nil.
func findActiveEvent(source *workload.Workload, eventType scenario.EventType, now time.Duration) *workload.Event {
	for index := len(source.Events) - 1; index >= 0; index-- {
		if event := &source.Events[index]; event.Type == eventType && event.IsActive(now) {
			return event
		}
	}
	return nil
}
