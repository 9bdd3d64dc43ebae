package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

func init() { commands = append(commands, newTargetsCommand) }

func newTargetsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "targets SCENARIO REPORT",
		Short: "Compare a report with the targets of its scenario",
		Long:  "Compare a report with the targets of its scenario. The exit status is 1 if a target is missed.",
		Args:  cobra.ExactArgs(2),
	}
	targetsPath := command.Flags().String("targets", "", "targets file (default: targets.json in the directory of SCENARIO)")
	isSpeedSkipped := command.Flags().Bool("skip-speed", false, `ignore the targets under "speed"`)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *targetsPath == "" {
			*targetsPath = filepath.Join(filepath.Dir(arguments[0]), "targets.json")
		}
		name := filepath.Base(arguments[0])
		targets, err := parseFile(*targetsPath, func(text []byte) ([]scenario.Target, error) {
			return scenario.ParseTargets(text, name, !*isSpeedSkipped)
		})
		if err != nil {
			return err
		}
		report, err := parseFile(arguments[1], scenario.ParseReport)
		if err != nil {
			return err
		}
		return printTargets(command.OutOrStdout(), name, targets, report)
	}
	return command
}

// parseFile passes the content of path to parse. Every error is bad input.
func parseFile[T any](path string, parse func([]byte) (T, error)) (result T, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return result, newBadInputError(err)
	}
	if result, err = parse(text); err != nil {
		return result, newBadInputError(fmt.Errorf("%s: %w", path, err))
	}
	return result, nil
}

// printTargets prints one line per target and a summary, and returns an exitError if one is missed.
func printTargets(output io.Writer, name string, targets []scenario.Target, report map[string]any) error {
	var lines, misses []string
	for _, target := range targets {
		verdict, actual := "ok  ", target.FindValue(report)
		isMet := target.IsMet(actual)
		if actual == nil {
			actual = "missing"
		}
		if !isMet {
			verdict, misses = "MISS", append(misses, fmt.Sprintf(" %s=%v", target.Key, actual))
		}
		lines = append(lines, fmt.Sprintf("%s %s = %v (%s %v)\n", verdict, target.Key, actual, target.Comparison, target.Bound))
	}
	_, err := fmt.Fprintf(output, "%s%s: %d of %d targets missed%s\n", strings.Join(lines, ""), name, len(misses), len(targets), strings.Join(misses, ""))
	if err == nil && len(misses) > 0 {
		return exitError{code: exitFailure}
	}
	return err
}
