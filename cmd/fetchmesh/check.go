package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

func init() { commands = append(commands, newCheckCommand) }

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check TRACE...",
		Short: "Compute the provider and display keys of a report from traces",
		Long:  "Merges the traces by time. Exit status: 0 if every promise held, 1 if one did not, 2 for bad input.",
		Args:  cobra.MinimumNArgs(1),
	}
	reportPath := command.Flags().String("report", "", "write the report to this JSON file")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if err := validateOutputPath("report", *reportPath, paths...); err != nil {
			return err
		}
		var traces []check.Trace
		for _, path := range paths {
			file, err := os.Open(path)
			if err != nil {
				return newBadInputError(err)
			}
			defer func() { _ = file.Close() }()
			traces = append(traces, check.Trace{Name: path, Input: file})
		}
		report, err := check.CheckTraces(command.Context(), traces)
		if command.Context().Err() != nil {
			return command.Context().Err()
		} else if err != nil {
			return newBadInputError(err)
		}
		return writeReport(command.OutOrStdout(), report, *reportPath)
	}
	return command
}
