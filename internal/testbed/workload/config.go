package workload

import "github.com/fetchmesh/fetchmesh/internal/core/driver"

// Configure returns config with the options that the scenario's application declares.
func (w *Workload) Configure(config driver.Config) driver.Config {
	config.OptionalRequestBudget = w.Scenario.Provider.OptionalRequestBudget
	config.MaxTotalRequestsPerMinute = w.Scenario.Provider.MaxTotalRequestsPerMinute
	return config
}
