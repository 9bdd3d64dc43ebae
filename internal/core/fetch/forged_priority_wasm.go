package fetch

import "github.com/fetchmesh/fetchmesh/internal/core/priority"

// The WebAssembly build has no fault injection; see forged_priority.go.

func (p *Protocol) getSentThresholds() priority.Thresholds { return p.priority.thresholds }

func (p *Protocol) forgeUsage() {}

func (p *Protocol) getSentReport(isForLeaf bool) priority.Report {
	return p.priority.audit.BuildReport(isForLeaf, p.Now)
}
