// Command fetchmesh runs peers, trackers, the mock provider and the test harnesses.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit statuses of every subcommand.
const (
	exitFailure  = 1
	exitBadInput = 2
)

// commands holds the subcommand constructors. Each subcommand file appends to it in init.
var commands []func() *cobra.Command

// exitError makes the process exit with code. err is printed unless it is nil.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string {
	if e.err == nil {
		return fmt.Sprintf("exit status %d", e.code)
	}
	return e.err.Error()
}

func (e exitError) Unwrap() error { return e.err }

// newBadInputError marks err as caused by an argument, a flag or an input file.
func newBadInputError(err error) error { return exitError{code: exitBadInput, err: err} }

func main() {
	// The first signal cancels the context of the subcommand; the second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(runCommand(ctx, os.Args[1:]))
}

// runCommand runs the subcommand that arguments name and returns the exit status.
func runCommand(ctx context.Context, arguments []string) int {
	root := &cobra.Command{
		Use:           "fetchmesh",
		Short:         "Share paid fetches between browser tabs and native peers",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	logFormat := root.PersistentFlags().String("log-format", "text", "format of the log on standard error: text or json")
	logLevel := root.PersistentFlags().String("log-level", "info", "lowest level logged: debug, info, warn or error")
	root.PersistentPreRunE = func(*cobra.Command, []string) error { return configureLogging(*logFormat, *logLevel) }
	for _, newCommand := range commands {
		root.AddCommand(newCommand())
	}
	started := false
	observeStart(root, &started)
	root.SetArgs(arguments)

	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	result := exitError{code: exitFailure, err: err}
	var pointer *exitError
	switch {
	case errors.As(err, &pointer):
		result = *pointer
	case errors.As(err, &result):
	case !started:
		result.code = exitBadInput
	}
	if result.err != nil {
		fmt.Fprintln(standardError, "fetchmesh:", err)
	}
	return result.code
}

// observeStart sets *started when a subcommand begins. Earlier errors are cobra's, about
// flags and arguments.
func observeStart(command *cobra.Command, started *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*started = true
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		observeStart(child, started)
	}
}

// configureLogging sets the default slog logger, which writes to standard error.
func configureLogging(format, levelName string) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(standardError, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(standardError, options)))
	default:
		return fmt.Errorf("--log-format is %q, expected text or json", format)
	}
	return nil
}
