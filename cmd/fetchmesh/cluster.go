package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/testbed/cluster"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// clusterTabName is the hidden subcommand with which cluster starts each tab.
const clusterTabName = "cluster-tab"

func init() { commands = append(commands, newClusterCommand, newClusterTabCommand) }

type clusterFlags struct {
	runFlags
	hosts          []string
	hostIndex      int
	port           uint16
	startSeconds   int64
	listenAddress  netip.Addr
	stateDirectory string
}

func newClusterCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use:   "cluster [SCENARIO]",
		Short: "Run a scenario in real time, with one process per tab and real WebRTC",
		Long: "Start the mock provider, a tracker and one peer process per tab, apply the scenario's network and faults, and print the report.\n" +
			"Exit status: 0 if every promise held, 1 if one did not or the run failed, 2 for bad input.\n\n" +
			"For several machines, run the same command on each with --hosts, --start and --trace and its own --host-index,\n" +
			"then pass all traces to fetchmesh check.",
		Example: "  fetchmesh cluster --tabs 50 --duration 2m",
		Args:    cobra.MaximumNArgs(1),
		RunE:    flags.runCluster,
	}
	flags.addFlags(command)
	set := command.Flags()
	set.StringSliceVar(&flags.hosts, "hosts", []string{"127.0.0.1"}, "name or IP address of each host; the first runs the provider and the tracker")
	set.IntVar(&flags.hostIndex, "host-index", 0, "index of this host in --hosts")
	set.Uint16Var(&flags.port, "port", 0, "port of the provider; the tracker has the next one (default: free ports, or 8470 with several hosts)")
	set.Int64Var(&flags.startSeconds, "start", 0, "when warmup starts, in Unix seconds (default now)")
	set.TextVar(&flags.listenAddress, "listen", netip.Addr{}, "IP `address` on which the provider and the tracker listen (default: the first of --hosts)")
	set.StringVar(&flags.stateDirectory, "state-directory", "", "keep the tabs' state here, so that the same command continues the run after this host was killed")
	return command
}

// defaultClusterPort is the provider's port when several hosts must agree on one.
const defaultClusterPort = 8470

func (f *clusterFlags) runCluster(command *cobra.Command, arguments []string) (err error) {
	options, err := f.buildOptions(command, append(arguments, "")[0])
	if err != nil {
		return err
	}
	if f.tracePath != "" {
		file, createErr := os.Create(f.tracePath)
		if createErr != nil {
			return createErr
		}
		options.Trace = file
		defer func() {
			if closeErr := file.Close(); closeErr != nil {
				err = closeErr
			}
		}()
	}
	source := options.Workload.Scenario
	slog.Info("cluster starting", "scenario", source.Name, "seed", source.Seed, "tabs", source.Tabs.Count, "warmup", source.Warmup, "duration", source.Duration)
	report, err := cluster.Run(command.Context(), options)
	if err != nil || report == nil {
		return err
	}
	return f.writeReports(command, source, report)
}

func (f *clusterFlags) buildOptions(command *cobra.Command, scenarioPath string) (options cluster.Options, err error) {
	source, err := f.loadScenario(command, scenarioPath)
	if err != nil {
		return options, err
	}
	executable, err := os.Executable()
	if err != nil {
		return options, err
	}
	options = cluster.Options{Workload: workload.New(source), TabCommand: []string{executable, clusterTabName}, HostIndex: f.hostIndex, Port: f.port}
	options.ListenAddress, options.StateDirectory = f.listenAddress, f.stateDirectory
	if f.stateDirectory != "" {
		options.EventLogPath = fmt.Sprintf("%s.%d.events", f.tracePath, f.startSeconds)
	}
	if options.Config, err = f.buildConfig(); err != nil {
		return options, err
	}
	if options.Hosts, err = resolveHosts(command.Context(), f.hosts); err != nil {
		return options, newBadInputError(fmt.Errorf("--hosts: %w", err))
	}
	if command.Flags().Changed("start") {
		options.Start = time.Unix(f.startSeconds, 0)
	}
	if len(options.Hosts) > 1 {
		if f.tracePath == "" || f.reportPath != "" || f.htmlPath != "" {
			return options, newBadInputError(errors.New("several hosts need --trace and no --report or --html: fetchmesh check computes the report from their traces"))
		}
		if f.port == 0 {
			options.Port = defaultClusterPort
		}
	}
	if err := options.Validate(); err != nil {
		return options, newBadInputError(err)
	}
	if err := validateOutputPath("report", f.reportPath, scenarioPath, f.tracePath); err != nil {
		return options, err
	}
	return options, validateOutputPath("trace", f.tracePath, scenarioPath)
}

// resolveHosts returns one address per name, IPv4 if there is one.
func resolveHosts(ctx context.Context, names []string) ([]netip.Addr, error) {
	if len(names) == 0 {
		return nil, errors.New("the list is empty")
	}
	var hosts []netip.Addr
	for _, name := range names {
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", strings.TrimSpace(name))
		if err != nil {
			return nil, err
		}
		chosen := addresses[0].Unmap()
		for _, address := range addresses {
			if address = address.Unmap(); address.Is4() && !chosen.Is4() {
				chosen = address
			}
		}
		if chosen.IsUnspecified() {
			return nil, fmt.Errorf("got %s, expected an address that other hosts can reach", name)
		}
		hosts = append(hosts, chosen)
	}
	return hosts, nil
}

func newClusterTabCommand() *cobra.Command {
	return &cobra.Command{
		Use:    clusterTabName,
		Short:  "Run one tab of fetchmesh cluster",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return cluster.RunTab(os.Stdin, os.Stdout) },
	}
}
