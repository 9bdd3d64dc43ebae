package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fetchmesh/fetchmesh/bench/gossipsub"
	"github.com/fetchmesh/fetchmesh/bench/polling"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// job is one process that writes a report. Each runs on one core.
type job struct {
	name, scenarioPath string
	// command lacks the scenario and the run flags.
	command     []string
	isFetchmesh bool
}

type comparison struct {
	runFlags
	scenarioPaths, tuningNames, watcherTuningNames []string
	outputDirectory, baselinePath                  string
	jobCount, pollingTabCount                      int
	timeout                                        time.Duration
	shouldReuseGossipsub                           bool
}

func newCompareCommand() *cobra.Command {
	var c comparison
	command := &cobra.Command{
		Use:   "compare",
		Short: "Compare fetchmesh with its baseline, Centrifugo, gossipsub and polling; run it in the bench directory",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return c.run() },
	}
	c.register(command)
	set := command.Flags()
	set.StringSliceVar(&c.scenarioPaths, "scenarios", []string{"scenarios/static.yaml", "scenarios/static-lossless.yaml"}, "scenario files, without churn or events")
	set.StringSliceVar(&c.tuningNames, "tunings", []string{"default", "d8", "d4-wide", "d2-wider"}, "gossipsub tunings with a free publisher, of "+strings.Join(gossipsub.ListTuningNames(), ", "))
	set.StringSliceVar(&c.watcherTuningNames, "watcher-tunings", []string{"d8", "d4-wide", "d2-wider"}, "gossipsub tunings in which a watcher publishes")
	set.StringVar(&c.outputDirectory, "output", "results/compare", "directory for the reports and comparison.md")
	set.StringVar(&c.baselinePath, "baseline", "", "a fetchmesh binary that has open sortition, such as a build of commit c328981")
	set.IntVar(&c.jobCount, "jobs", 6, "number of simultaneous runs, of one core each")
	set.DurationVar(&c.timeout, "timeout", 15*time.Minute, "real time after which a run is killed and the comparison fails")
	set.IntVar(&c.pollingTabCount, "polling-tabs", 150000, "further number of tabs at which polling is counted")
	set.BoolVar(&c.shouldReuseGossipsub, "reuse-gossipsub", false, "keep the gossipsub reports of an earlier run with the same flags")
	return command
}

func (c *comparison) run() error {
	if c.jobCount < 1 || len(c.scenarioPaths) == 0 {
		return fmt.Errorf("got --jobs %d and %d --scenarios, expected at least 1 of each", c.jobCount, len(c.scenarioPaths))
	}
	jobs, err := c.planJobs()
	if err != nil {
		return err
	}
	polls, err := c.runPolling()
	if err != nil {
		return err
	}
	results := make([]result, len(jobs))
	var group errgroup.Group
	group.SetLimit(c.jobCount)
	for index, entry := range jobs {
		group.Go(func() (err error) {
			results[index], err = c.runJob(entry)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	text := fmt.Sprintf("Modelled links, %d tabs, %v, seed %d. Times are p50 / p99 in ms; a feed group's column is from fetched to display.\n", c.tabCount, c.duration, c.seed)
	var fetchmeshResults []result
	for index, scenarioResults := range slices.Collect(slices.Chunk(results, len(jobs)/len(c.scenarioPaths))) {
		text += fmt.Sprintf("\n### %s\n\n%s", filepath.Base(c.scenarioPaths[index]), formatComparison(scenarioResults))
	}
	for index, entry := range jobs {
		if entry.isFetchmesh && entry.scenarioPath == c.scenarioPaths[0] {
			fetchmeshResults = append(fetchmeshResults, results[index])
		}
	}
	text += "\n### Provider load\n\n" + formatPolling(fetchmeshResults, c.tabCount, polls)
	fmt.Print(text)
	return os.WriteFile(filepath.Join(c.outputDirectory, "comparison.md"), []byte(text), 0o644)
}

// planJobs validates the flags, builds fetchmesh, and returns equally many jobs for each scenario in turn.
func (c *comparison) planJobs() ([]job, error) {
	for _, name := range slices.Concat(c.tuningNames, c.watcherTuningNames) {
		if _, err := gossipsub.FindTuning(name); err != nil {
			return nil, err
		}
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	fetchmesh, err := filepath.Abs(filepath.Join(c.outputDirectory, "fetchmesh"))
	if err != nil {
		return nil, err
	}
	var jobs []job
	for _, path := range c.scenarioPaths {
		if _, err := c.loadScenario(path); err != nil {
			return nil, err
		}
		jobs = append(jobs, job{"fetchmesh", path, []string{fetchmesh, "sim"}, true})
		if c.baselinePath != "" {
			jobs = append(jobs, job{"fetchmesh baseline", path, []string{c.baselinePath, "sim", "--election", "open", "--delivery", "pull"}, true})
		}
		jobs = append(jobs, job{"Centrifugo", path, []string{self, "centrifugo"}, false})
		for _, name := range c.tuningNames {
			jobs = append(jobs, job{"gossipsub " + name, path, []string{self, "gossipsub", "--tuning", name}, false})
		}
		for _, name := range c.watcherTuningNames {
			jobs = append(jobs, job{"gossipsub " + name + ", watcher publishes", path, []string{self, "gossipsub", "--tuning", name, "--watcher-publishes"}, false})
		}
	}
	if output, err := exec.Command("go", "build", "-C", "..", "-o", fetchmesh, "./cmd/fetchmesh").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build ../cmd/fetchmesh: %w\n%s", err, output)
	}
	return jobs, nil
}

func (c *comparison) runJob(entry job) (result, error) {
	scenarioName := strings.TrimSuffix(filepath.Base(entry.scenarioPath), filepath.Ext(entry.scenarioPath))
	label := fmt.Sprintf("%s_%d-tabs_%v_seed-%d_%s", scenarioName, c.tabCount, c.duration, c.seed, strings.NewReplacer(",", "", " ", "-").Replace(entry.name))
	reportPath := filepath.Join(c.outputDirectory, label+".json")
	if report, err := readReport(reportPath); err == nil && c.shouldReuseGossipsub && entry.command[1] == "gossipsub" {
		return result{entry.name, report}, nil
	}
	if err := os.Remove(reportPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return result{}, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
	defer cancel()
	process := exec.CommandContext(ctx, entry.command[0], slices.Concat(entry.command[1:], []string{entry.scenarioPath, "--report", reportPath}, c.formatArguments())...)
	process.Env = append(os.Environ(), "GOMAXPROCS=1")
	startedAt := time.Now()
	output, runErr := process.CombinedOutput()
	// `fetchmesh sim` exits with status 1 and a report when a promise does not hold, as in the baseline.
	report, err := readReport(reportPath)
	if err != nil {
		return result{}, fmt.Errorf("%s: %w\n%s", label, errors.Join(ctx.Err(), runErr, err), output)
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", label, time.Since(startedAt).Round(time.Second))
	if entry.isFetchmesh && !report.PromisesHeld {
		entry.name += " (promises not held)"
	}
	return result{entry.name, report}, nil
}

func (c *comparison) runPolling() (polls []polling.Result, err error) {
	for _, tabCount := range slices.Compact([]int{c.tabCount, c.pollingTabCount}) {
		source, err := scenario.Load(c.scenarioPaths[0], scenario.Overrides{TabCount: &tabCount, Duration: &c.duration, Seed: &c.seed})
		if err != nil {
			return nil, err
		}
		for _, policy := range []polling.Policy{polling.PolicyOncePerUpdate, polling.PolicyMinInterval} {
			polls = append(polls, polling.Run(workload.New(source), policy))
		}
	}
	return polls, nil
}
