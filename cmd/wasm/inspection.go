//go:build wasip1

package main

import "math"

// reportInspections gives each tab the driver.Inspection of its feeds that have another since the last call.
func (d *wasmDriver) reportInspections() {
	for _, s := range d.subscriptions {
		inspection, nextRequestMs := d.peer.InspectFeed(s.id), math.NaN()
		if inspection.NextRequestAt != 0 {
			nextRequestMs = toMilliseconds(inspection.NextRequestAt)
		}
		for _, w := range s.watchers {
			if w.inspection != inspection {
				w.inspection = inspection
				hostReportInspection(w.handle, uint64(inspection.Parent), inspection.IsFetcher, nextRequestMs, uint32(inspection.VersionRequestCount), inspection.LedgerReason)
			}
		}
	}
}

// hostReportInspection takes NaN for an unknown nextRequestMs.
//
//go:wasmimport fetchmesh reportInspection
func hostReportInspection(handle uint32, parent uint64, isFetcher bool, nextRequestMs float64, versionRequestCount uint32, ledgerReason string)
