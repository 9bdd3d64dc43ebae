package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/fetchmesh/fetchmesh/internal/testbed/breakdown"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/sim"
)

const (
	maxWorkerCount = 1024
	// baseHeapBytes and heapBytesPerTab give a generous estimate of the heap, garbage included.
	baseHeapBytes   = 8 << 30
	heapBytesPerTab = 320 << 10
	// memoryLimitFraction is the default GOMEMLIMIT, as a fraction of the memory of the cgroup or the machine.
	memoryLimitFraction = 0.7
	// gcPercent is the default GOGC. Collection costs little until the memory limit is near.
	gcPercent = 200
)

func init() { commands = append(commands, newSimCommand) }

type simFlags struct {
	runFlags
	workerCount                     int
	breakdownPath                   string
	cpuProfilePath, heapProfilePath string
}

func newSimCommand() *cobra.Command {
	var flags simFlags
	command := &cobra.Command{
		Use:   "sim SCENARIO",
		Short: "Simulate a scenario in virtual time",
		Long:  "A seed gives the same results at any --workers. Exit status: 0 if every promise held, 1 if one did not, 2 for bad input.",
		Args:  cobra.ExactArgs(1),
		RunE:  flags.runSimulation,
	}
	flags.addFlags(command)
	command.Flags().IntVar(&flags.workerCount, "workers", min(runtime.GOMAXPROCS(0), maxWorkerCount), "number of threads")
	command.Flags().StringVar(&flags.breakdownPath, "breakdown", "", "write the phases of the latencies to this JSON file, and print them as tables")
	command.Flags().StringVar(&flags.cpuProfilePath, "cpuprofile", "", "write a pprof CPU profile to this file")
	command.Flags().StringVar(&flags.heapProfilePath, "memprofile", "", "write a pprof heap profile of the last second to this file")
	return command
}

func (f *simFlags) runSimulation(command *cobra.Command, arguments []string) (err error) {
	source, err := f.loadScenario(command, arguments[0])
	if err != nil {
		return err
	}
	options := sim.Options{WorkerCount: f.workerCount}
	if options.Config, err = f.buildConfig(); err != nil {
		return err
	}
	if f.workerCount < 1 || f.workerCount > maxWorkerCount {
		return newBadInputError(fmt.Errorf("--workers is %d, expected 1 to %d", f.workerCount, maxWorkerCount))
	}
	if err := validateOutputPath("report", f.reportPath, arguments[0], f.tracePath, f.breakdownPath); err != nil {
		return err
	}
	openedPaths := []string{arguments[0]}
	var files [4]*os.File
	for index, output := range [...][2]string{{"trace", f.tracePath}, {"cpuprofile", f.cpuProfilePath}, {"memprofile", f.heapProfilePath}, {"breakdown", f.breakdownPath}} {
		if output[1] == "" {
			continue
		}
		if err := validateOutputPath(output[0], output[1], openedPaths...); err != nil {
			return err
		}
		if files[index], err = os.Create(output[1]); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, files[index].Close()) }()
		openedPaths = append(openedPaths, output[1])
	}
	traceFile, cpuProfile, heapProfile, breakdownFile := files[0], files[1], files[2], files[3]
	var phases *breakdown.Report
	if breakdownFile != nil {
		options.OnBreakdown = func(report *breakdown.Report) { phases = report }
	}
	if traceFile != nil {
		options.Trace = traceFile
	}
	if cpuProfile != nil {
		if err := pprof.StartCPUProfile(cpuProfile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}

	configureHeap(source)
	length := source.Warmup + source.Duration
	bar := progressbar.NewOptions64(max(int64(length/time.Second), 1), progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))), progressbar.OptionSetDescription("simulated seconds"),
		progressbar.OptionShowCount(), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
	var eventCount int64
	var profileErr error
	options.OnSecond = func(snapshot sim.Snapshot) {
		eventCount = snapshot.EventCount
		raiseMemoryLimit()
		_ = bar.Add(1) // The run does not depend on its progress bar.
		if heapProfile != nil && snapshot.Now+time.Second > length {
			runtime.GC()
			profileErr = pprof.WriteHeapProfile(heapProfile)
		}
	}
	start := time.Now()
	report, err := sim.Run(command.Context(), source, options)
	if err = errors.Join(err, profileErr); err != nil {
		return err
	}
	command.PrintErrf("%s, seed %d: simulated %d tabs for %v after %v of warmup, %.1f million events in %.1f s\n",
		source.Name, source.Seed, source.Tabs.Count, source.Duration, source.Warmup, float64(eventCount)/1e6, time.Since(start).Seconds())
	reportErr := f.writeReports(command, source, report)
	if phases != nil {
		if err := writeBreakdown(command.OutOrStdout(), breakdownFile, phases); err != nil {
			return fmt.Errorf("--breakdown: %w", err)
		}
	}
	return reportErr
}

// writeBreakdown writes report to output as Markdown, and to file as JSON.
func writeBreakdown(output, file io.Writer, report *breakdown.Report) error {
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	_, err := io.WriteString(output, report.FormatMarkdown())
	return errors.Join(err, encoder.Encode(report))
}

// configureHeap tunes the Go runtime for source. GOGC and GOMEMLIMIT in the environment take precedence.
func configureHeap(source *scenario.Scenario) {
	tabCount := int64(source.Tabs.Count)
	for _, event := range source.Events {
		if event.Type == scenario.EventJoin {
			tabCount += int64(source.CountJoiningTabs(event))
		}
	}
	sim.ReserveHugePages(baseHeapBytes + tabCount*heapBytesPerTab)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		// If the amount of memory is unknown, only GOGC bounds the heap.
		if totalBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)(); err == nil {
			debug.SetMemoryLimit(int64(memoryLimitFraction * float64(totalBytes)))
		}
	}
}

// raiseMemoryLimit keeps the default limit 40% above the live heap. At the limit the collector would take all processors.
func raiseMemoryLimit() {
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	if metrics.Read(liveHeap); os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(max(debug.SetMemoryLimit(-1), int64(liveHeap[0].Value.Uint64()*7/5)))
	}
}
