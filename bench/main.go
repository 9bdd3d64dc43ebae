// Command bench compares fetchmesh with its alternatives and plots sweeps of the simulator. See README.md.
package main

import (
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "bench", Short: "Compare fetchmesh with its alternatives, and plot sweeps", SilenceUsage: true}
	root.AddCommand(newCompareCommand(), newGossipsubCommand(), newCentrifugoCommand(), newPlotCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}
