// Command audit checks fetchmesh's promises from outside, on real processes under faults. README.md lists the checks.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"
)

const scenarioNames = "churn, restart, split, unreliable, crowd or tabs"

type runOptions struct {
	scenarioName string
	seed         uint64
	// hasProviderDate makes a provider whose clock is behind look current. It is off because the default, in which that
	// provider looks like a lagging replica, is harder on cost. Turn it on to check live feeds at every seed; see journal/audit.md.
	hasProviderDate bool
	// duration replaces the length of a wide-area scenario unless it is 0.
	duration      time.Duration
	distDirectory string
}

func main() {
	var options runOptions
	flag.Uint64Var(&options.seed, "seed", 1, "seed of the feeds, the subscriptions and the faults")
	flag.StringVar(&options.scenarioName, "scenario", churnScenario, scenarioNames)
	flag.DurationVar(&options.duration, "duration", 0, "length of crowd or tabs, at least 4m; the default is 10m")
	flag.StringVar(&options.distDirectory, "dist", "dist", "output directory of npm run build, for tabs")
	flag.BoolVar(&options.hasProviderDate, "provider-date", false, "send the provider's clock in the Date header instead of the host's")
	recordPath := flag.String("record", "", "check this record instead of running")
	clientPath := flag.String("client", "", "run one client with this configuration file; the audit uses it for its child processes")
	flag.Parse()
	var err error
	violationCount := 0
	if *clientPath != "" {
		err = runClient(*clientPath)
	} else {
		violationCount, err = runAudit(options, *recordPath)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(2)
	}
	if violationCount > 0 {
		os.Exit(1)
	}
}

// runAudit checks the record at recordPath, or that of a new run if recordPath is empty, and returns the number of violations.
func runAudit(options runOptions, recordPath string) (int, error) {
	if recordPath == "" {
		selected, exists := scenarios[options.scenarioName]
		if !exists {
			return 0, fmt.Errorf("--scenario is %q, expected %s", options.scenarioName, scenarioNames)
		}
		if options.duration != 0 && (!isWideArea(options.scenarioName) || options.duration < 4*time.Minute) {
			return 0, fmt.Errorf("--duration is %v for %s, expected at least 4m, and only for %s", options.duration, options.scenarioName, wideAreaScenarios)
		}
		if _, err := os.Stat(filepath.Join(options.distDirectory, "index.js")); err != nil && selected.browserCount > 0 {
			return 0, fmt.Errorf("--dist is %q, expected the output of npm run build: %w", options.distDirectory, err)
		}
		outputDirectory, err := os.MkdirTemp("", fmt.Sprintf("fetchmesh-audit-%s-%d-", options.scenarioName, options.seed))
		if err != nil {
			return 0, err
		}
		recordPath = filepath.Join(outputDirectory, "record.jsonl")
		fmt.Printf("%s, seed %d, %v, record in %s\n", options.scenarioName, options.seed, cmp.Or(options.duration, selected.duration), recordPath)
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		if err := recordRun(ctx, options, outputDirectory, recordPath); err != nil {
			return 0, err
		}
	}
	entries, err := readRecord(recordPath)
	if err != nil {
		return 0, err
	}
	h := buildHistory(entries)
	violationCount := printResults(checkHistory(h))
	fmt.Println()
	printSourceTable(h)
	return violationCount, nil
}

func printResults(results []*result) (violationCount int) {
	const maxPrintedCount = 8
	for _, r := range results {
		fmt.Printf("%-18s %6d checked %4d violations  %s\n", r.name, r.checkedCount, len(r.violations), r.note)
		for _, violation := range r.violations[:min(len(r.violations), maxPrintedCount)] {
			fmt.Println("   ", violation)
		}
		violationCount += len(r.violations)
	}
	return violationCount
}
