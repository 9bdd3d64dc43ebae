package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

func readReport(path string) (*check.Report, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var report check.Report
	if err := json.Unmarshal(text, &report); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if report.NetworkLoad == nil {
		return nil, fmt.Errorf("%s has no upload_kbps, expected a report of `fetchmesh sim`", path)
	}
	return &report, nil
}

func writeReport(path string, report *check.Report) error {
	text, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
