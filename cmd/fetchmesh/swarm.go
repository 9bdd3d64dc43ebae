package main

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/swarm"
)

// defaultSwarmPort is the port of host 0 when several hosts must agree on one.
const defaultSwarmPort = 8500

func init() { commands = append(commands, newSwarmCommand) }

type swarmFlags struct {
	runFlags
	options        swarm.Options
	hosts          []string
	port           uint16
	startSeconds   int64
	cpuProfilePath string
}

func newSwarmCommand() *cobra.Command {
	flags := swarmFlags{options: swarm.DefaultOptions()}
	command := &cobra.Command{
		Use:   "swarm SCENARIO",
		Short: "Run a scenario in real time, with thousands of tabs per host and real sockets between hosts",
		Long: "For several machines, run the same command on each with --hosts, --start and its own --host-index.\n" +
			"Host 0 serves the provider and the tracker, and writes the report and the trace of all hosts.\n" +
			"Exit status: 0 if every promise held, 1 if one did not or the run failed, 2 for bad input.",
		Example: "  fetchmesh swarm peak.yaml --tabs 5000 --duration 1m",
		Args:    cobra.ExactArgs(1),
		RunE:    flags.runSwarm,
	}
	flags.addFlags(command)
	set, options := command.Flags(), &flags.options
	set.StringSliceVar(&flags.hosts, "hosts", []string{"127.0.0.1"}, "name or IP address of each host")
	set.IntVar(&options.HostIndex, "host-index", 0, "index of this host in --hosts")
	set.Uint16Var(&flags.port, "port", 0, "TCP port of host 0; each host's UDP port is this plus its index (default: free ports, or 8500 with several hosts)")
	set.Int64Var(&flags.startSeconds, "start", 0, "when warmup starts, in Unix seconds on the clock of host 0 (default now)")
	set.BoolVar(&options.HasDedicatedServers, "dedicated-servers", false, "run no tabs on host 0")
	set.StringSliceVar(&options.TrackerURLs, "trackers", nil, "URLs of running trackers, in place of the one on host 0")
	set.IntVar(&options.WorkerCount, "workers", min(runtime.GOMAXPROCS(0), swarm.MaxWorkerCount), "number of threads that run tabs")
	set.IntVar(&options.DatagramBytes, "datagram-bytes", options.DatagramBytes, "size limit of a UDP payload between hosts; keep it below the path's MTU")
	set.DurationVar(&options.BatchInterval, "batch-interval", options.BatchInterval, "longest wait for a datagram to fill, within the modelled latency")
	set.Float64Var(&options.MaxArrivalRate, "max-arrival-rate", options.MaxArrivalRate, "most tabs that open per second during warmup, which it lengthens; 0 for no limit")
	set.DurationVar(&options.ResultTimeout, "result-timeout", options.ResultTimeout, "how long after the run host 0 waits for other hosts")
	set.StringVar(&flags.cpuProfilePath, "cpuprofile", "", "write a pprof CPU profile of this host to this file")
	return command
}

func (f *swarmFlags) runSwarm(command *cobra.Command, arguments []string) (err error) {
	source, err := f.loadScenario(command, arguments[0])
	if err != nil {
		return err
	}
	if err := f.completeOptions(command, source); err != nil {
		return newBadInputError(err)
	}
	if f.options.HostIndex != 0 {
		f.reportPath, f.tracePath = "", ""
	}
	if err := errors.Join(validateOutputPath("report", f.reportPath, arguments[0], f.tracePath, f.cpuProfilePath),
		validateOutputPath("trace", f.tracePath, arguments[0], f.cpuProfilePath), validateOutputPath("cpuprofile", f.cpuProfilePath, arguments[0])); err != nil {
		return err
	}
	var files [2]*os.File
	for index, path := range [...]string{f.tracePath, f.cpuProfilePath} {
		if path == "" {
			continue
		}
		if files[index], err = os.Create(path); err != nil {
			return err
		}
		defer func() {
			if closeErr := files[index].Close(); closeErr != nil {
				err = closeErr
			}
		}()
	}
	if files[0] != nil {
		f.options.Trace = files[0]
	}
	if files[1] != nil {
		if err := pprof.StartCPUProfile(files[1]); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	// Twice this host's share of the tabs covers the real connections and the datagrams too.
	share := *source
	share.Tabs.Count = 2 * source.Tabs.Count / len(f.hosts)
	configureHeap(&share)
	report, err := swarm.Run(command.Context(), source, f.options)
	if err != nil || report == nil {
		return err
	}
	fmt.Fprint(command.OutOrStdout(), report.Swarm.(*swarm.Report).FormatSummary())
	return f.writeReports(command, source, report)
}

func (f *swarmFlags) completeOptions(command *cobra.Command, source *scenario.Scenario) (err error) {
	options := &f.options
	if options.Config, err = f.buildConfig(); err != nil {
		return err
	}
	if f.port == 0 && len(f.hosts) > 1 {
		f.port = defaultSwarmPort
	}
	if int(f.port)+len(f.hosts)-1 > math.MaxUint16 {
		return fmt.Errorf("--port is %d, expected at most %d for %d hosts", f.port, math.MaxUint16+1-len(f.hosts), len(f.hosts))
	}
	addresses, err := resolveHosts(command.Context(), f.hosts)
	if err != nil {
		return fmt.Errorf("--hosts: %w", err)
	}
	options.Hosts, options.IsTracing = nil, f.tracePath != ""
	for index, address := range addresses {
		options.Hosts = append(options.Hosts, netip.AddrPortFrom(address, f.port+uint16(index)))
	}
	if command.Flags().Changed("start") {
		options.Start = time.Unix(f.startSeconds, 0)
	}
	return options.Validate(source)
}
