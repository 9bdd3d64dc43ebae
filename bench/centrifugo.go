package main

import (
	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/bench/centrifugo"
)

func newCentrifugoCommand() *cobra.Command {
	var flags runFlags
	var reportPath string
	command := &cobra.Command{
		Use:   "centrifugo SCENARIO.yaml",
		Short: "Run Centrifugo's engine on a scenario in real time",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			source, err := flags.loadScenario(arguments[0])
			if err != nil {
				return err
			}
			report, err := centrifugo.Run(source)
			if err != nil {
				return err
			}
			return printResult(result{"Centrifugo", report}, reportPath)
		},
	}
	flags.register(command)
	command.Flags().StringVar(&reportPath, "report", "", "write the report to this JSON file")
	return command
}
