// Package acceptance has only tests. They run whole scenarios in the simulator
// and check the promises of docs/promises.md against the report.
package acceptance
