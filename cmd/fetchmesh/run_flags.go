package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/htmlreport"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// deliveryFlagValues are the values of --delivery, indexed by driver.Delivery.
var deliveryFlagValues = []string{driver.DeliveryAnnouncePull: "pull", driver.DeliveryStandingPull: "push"}

// runFlags are the flags of every subcommand that runs a scenario.
type runFlags struct {
	tabCount              int
	duration              time.Duration
	seed                  uint64
	reportPath, tracePath string
	htmlPath              string
	delivery              string
	config                driver.Config
}

func (f *runFlags) addFlags(command *cobra.Command) {
	f.config = driver.DefaultConfig()
	set := command.Flags()
	set.IntVar(&f.tabCount, "tabs", 0, "replaces the scenario's tabs.count")
	set.DurationVar(&f.duration, "duration", 0, "replaces the scenario's duration")
	set.Uint64Var(&f.seed, "seed", 0, "replaces the scenario's seed")
	set.StringVar(&f.reportPath, "report", "", "write the report to this JSON file")
	set.StringVar(&f.htmlPath, "html", "", "write the report with plots to this self-contained HTML file")
	set.StringVar(&f.tracePath, "trace", "", "write the trace to this JSON Lines file")
	set.StringVar(&f.delivery, "delivery", deliveryFlagValues[f.config.Delivery], "pull: announce, then pull by hash; push: standing pull")
	set.Float64Var(&f.config.RequestBudget, "request-budget", f.config.RequestBudget, "mean requests per update up to which blind feeds poll")
	set.IntVar(&f.config.MaxLinkCount, "max-links", f.config.MaxLinkCount, "limit of connections per tab")
}

// loadScenario reads the scenario at path, or the default one if path is empty, with the flags' overrides.
// It also validates --html.
func (f *runFlags) loadScenario(command *cobra.Command, path string) (*scenario.Scenario, error) {
	var overrides scenario.Overrides
	if command.Flags().Changed("tabs") {
		overrides.TabCount = &f.tabCount
	}
	if command.Flags().Changed("duration") {
		overrides.Duration = &f.duration
	}
	if command.Flags().Changed("seed") {
		overrides.Seed = &f.seed
	}
	source, err := scenario.Load(path, overrides)
	if err != nil {
		return nil, newBadInputError(err)
	}
	return source, validateOutputPath("html", f.htmlPath, path, f.reportPath, f.tracePath)
}

// buildConfig returns the protocol's parameters.
func (f *runFlags) buildConfig() (driver.Config, error) {
	config := f.config
	delivery := slices.Index(deliveryFlagValues, strings.ToLower(f.delivery))
	if delivery < 0 {
		return config, newBadInputError(fmt.Errorf("--delivery is %q, expected one of %v", f.delivery, deliveryFlagValues))
	}
	config.Delivery = driver.Delivery(delivery)
	if err := config.Validate(); err != nil {
		return config, newBadInputError(fmt.Errorf("--max-links or --request-budget: %w", err))
	}
	return config, nil
}

// validateOutputPath fails before a long run if the file of flagName cannot be written
// or is one of otherPaths. It leaves an existing file unchanged.
func validateOutputPath(flagName, path string, otherPaths ...string) error {
	if path == "" {
		return nil
	}
	_, statErr := os.Lstat(path)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return newBadInputError(fmt.Errorf("--%s: %w", flagName, err))
	}
	info, err := file.Stat()
	for _, otherPath := range otherPaths {
		if other, otherErr := os.Stat(otherPath); err == nil && otherErr == nil && info.Mode().IsRegular() && os.SameFile(info, other) {
			err = newBadInputError(fmt.Errorf("--%s is %s, which is also an input or another output", flagName, path))
		}
	}
	err = errors.Join(err, file.Close())
	if errors.Is(statErr, os.ErrNotExist) {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// writeReport prints the summary and writes report to reportPath, unless that is
// empty. It returns exit status 1 if a promise did not hold.
func writeReport(output io.Writer, report *check.Report, reportPath string) error {
	_, err := io.WriteString(output, report.FormatSummary())
	if reportPath != "" {
		encoded, encodeErr := json.MarshalIndent(report, "", "  ")
		if encodeErr != nil {
			return encodeErr
		}
		err = errors.Join(err, os.WriteFile(reportPath, append(encoded, '\n'), 0o644))
	}
	if err == nil && !report.PromisesHeld {
		return exitError{code: exitFailure}
	}
	return err
}

// writeReports is writeReport for --report, followed by the page of --html.
func (f *runFlags) writeReports(command *cobra.Command, source *scenario.Scenario, report *check.Report) error {
	reportErr := writeReport(command.OutOrStdout(), report, f.reportPath)
	if f.htmlPath == "" {
		return reportErr
	}
	page, err := htmlreport.Render(fmt.Sprintf("%s: %s, %d tabs, seed %d", command.CommandPath(), source.Name, source.Tabs.Count, source.Seed), report)
	if err == nil {
		err = os.WriteFile(f.htmlPath, page, 0o644)
	}
	if err != nil {
		return fmt.Errorf("--html: %w", err)
	}
	return reportErr
}
