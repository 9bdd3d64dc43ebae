// Command audit checks fetchmesh's promises from outside, on real processes under faults. README.md lists the checks.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
)

func main() {
	seed := flag.Uint64("seed", 1, "seed of the feeds, the subscriptions and the faults")
	scenarioName := flag.String("scenario", churnScenario, "churn, restart or split")
	recordPath := flag.String("record", "", "check this record instead of running")
	clientPath := flag.String("client", "", "run one client with this configuration file; the audit uses it for its child processes")
	flag.Parse()
	var err error
	violationCount := 0
	if *clientPath != "" {
		err = runClient(*clientPath)
	} else {
		violationCount, err = runAudit(*scenarioName, *seed, *recordPath)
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
func runAudit(scenarioName string, seed uint64, recordPath string) (int, error) {
	if recordPath == "" {
		selected, exists := scenarios[scenarioName]
		if !exists {
			return 0, fmt.Errorf("--scenario is %q, expected churn, restart or split", scenarioName)
		}
		outputDirectory, err := os.MkdirTemp("", fmt.Sprintf("fetchmesh-audit-%s-%d-", scenarioName, seed))
		if err != nil {
			return 0, err
		}
		recordPath = filepath.Join(outputDirectory, "record.jsonl")
		fmt.Printf("%s, seed %d, %v, record in %s\n", scenarioName, seed, selected.duration, recordPath)
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		if err := recordRun(ctx, scenarioName, seed, outputDirectory, recordPath); err != nil {
			return 0, err
		}
	}
	entries, err := readRecord(recordPath)
	if err != nil {
		return 0, err
	}
	return printResults(checkRecord(entries)), nil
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
