package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

func init() { commands = append(commands, newProviderCommand) }

type providerFlags struct {
	address           string
	tracePath         string
	seed              uint64
	epochMilliseconds int64
	model             mockprovider.Options
	server            mockprovider.ServerOptions
}

func newProviderCommand() *cobra.Command {
	var flags providerFlags
	command := &cobra.Command{
		Use:   "provider [SCENARIO]",
		Short: "Serve a scenario's feeds as a mock provider that counts every request",
		Long: "Serve a scenario's feeds as a mock provider that counts every request, until interrupted.\n" +
			"The first line of output is the URL. GET /catalog lists the feeds and GET /stats the counts.",
		Args: cobra.MaximumNArgs(1),
		RunE: flags.runProvider,
	}
	command.Flags().StringVar(&flags.address, "listen", "127.0.0.1:8081", "address to listen on; port 0 picks a free port")
	command.Flags().Uint64Var(&flags.seed, "seed", 0, "replaces the scenario's seed")
	command.Flags().Int64Var(&flags.epochMilliseconds, "epoch", 0, "time zero in Unix milliseconds (default now); the epoch of an earlier run continues its versions")
	command.Flags().BoolVar(&flags.model.HasReadableContent, "readable", false, "serve JSON prices, balances and blocks instead of random bytes")
	command.Flags().BoolVar(&flags.server.HasOpaqueThrottle, "opaque-throttle", false, "omit the CORS headers of a 429")
	command.Flags().StringVar(&flags.tracePath, "trace", "", "write the publish and request events to this file, with Unix times")
	return command
}

func (f *providerFlags) runProvider(command *cobra.Command, arguments []string) (err error) {
	var path string
	if len(arguments) > 0 {
		path = arguments[0]
	}
	var overrides scenario.Overrides
	if command.Flags().Changed("seed") {
		overrides.Seed = &f.seed
	}
	source, err := scenario.Load(path, overrides)
	if err != nil {
		return newBadInputError(err)
	}
	f.model.Epoch = time.Now()
	if command.Flags().Changed("epoch") {
		f.model.Epoch = time.UnixMilli(f.epochMilliseconds)
		if age := time.Since(f.model.Epoch); age < 0 || age > scenario.MaxDuration {
			return newBadInputError(fmt.Errorf("--epoch is %d, expected Unix milliseconds in the last %v", f.epochMilliseconds, scenario.MaxDuration))
		}
	}
	listener, err := net.Listen("tcp", f.address)
	if err != nil {
		return newBadInputError(fmt.Errorf("--listen: %w", err))
	}
	defer listener.Close()
	model := mockprovider.NewModel(workload.New(source), f.model)
	if f.tracePath != "" {
		file, createErr := os.Create(f.tracePath)
		if createErr != nil {
			return newBadInputError(fmt.Errorf("--trace: %w", createErr))
		}
		tracer := mockprovider.NewTracer(model, file)
		f.server.ObserveRequest = tracer.ObserveRequest
		go tracer.FlushPeriodically(command.Context())
		defer func() { err = errors.Join(err, tracer.Flush(), file.Close()) }()
	}
	server := mockprovider.NewServer(model, f.server)
	if _, err := fmt.Fprintf(command.OutOrStdout(), "http://%s\n", listener.Addr()); err != nil {
		return err
	}
	return server.Serve(command.Context(), listener)
}
