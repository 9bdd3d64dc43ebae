package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// runFlags are the flags that a run shares with `fetchmesh sim`.
type runFlags struct {
	tabCount int
	duration time.Duration
	seed     uint64
}

func (f *runFlags) register(command *cobra.Command) {
	command.Flags().IntVar(&f.tabCount, "tabs", 1000, "number of tabs")
	command.Flags().DurationVar(&f.duration, "duration", time.Minute, "measured time")
	command.Flags().Uint64Var(&f.seed, "seed", 1, "seed of the workload")
}

func (f *runFlags) loadScenario(path string) (*scenario.Scenario, error) {
	return scenario.Load(path, scenario.Overrides{TabCount: &f.tabCount, Duration: &f.duration, Seed: &f.seed})
}

func (f *runFlags) formatArguments() []string {
	return []string{"--tabs", fmt.Sprint(f.tabCount), "--duration", f.duration.String(), "--seed", fmt.Sprint(f.seed)}
}
