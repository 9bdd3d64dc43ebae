package main

import (
	"flag"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/bench/gossipsub"
)

func newGossipsubCommand() *cobra.Command {
	var flags runFlags
	var options gossipsub.Options
	var tuningName, reportPath string
	command := &cobra.Command{
		Use:   "gossipsub SCENARIO.yaml",
		Short: "Run go-libp2p-pubsub on a scenario in virtual time",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			source, err := flags.loadScenario(arguments[0])
			if err != nil {
				return err
			}
			if options.Tuning, err = gossipsub.FindTuning(tuningName); err != nil {
				return err
			}
			runInVirtualTime(func() error {
				report, err := gossipsub.Run(source, options)
				if err != nil {
					return err
				}
				return printResult(result{"gossipsub " + tuningName, report}, reportPath)
			})
			return nil
		},
	}
	flags.register(command)
	command.Flags().StringVar(&tuningName, "tuning", "default", "one of "+strings.Join(gossipsub.ListTuningNames(), ", "))
	command.Flags().BoolVar(&options.IsPublisherWatcher, "watcher-publishes", false, "publish each feed from one of its watchers instead of a free node")
	command.Flags().StringVar(&reportPath, "report", "", "write the report to this JSON file")
	return command
}

// runInVirtualTime calls run in a synctest bubble and exits the process, with status 1 on
// an error. A bubble needs a testing.T, which outside `go test` only testing.Main creates.
func runInVirtualTime(run func() error) {
	_ = flag.CommandLine.Parse(nil) // Keeps testing.Main from parsing os.Args; no arguments cannot fail.
	test := testing.InternalTest{Name: "gossipsub", F: func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			if err := run(); err != nil {
				t.Fatal(err)
			}
		})
	}}
	testing.Main(func(_, _ string) (bool, error) { return true, nil }, []testing.InternalTest{test}, nil, nil)
}
