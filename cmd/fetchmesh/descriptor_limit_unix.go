//go:build unix

package main

import (
	"math"
	"syscall"
)

// getDescriptorLimit returns the soft RLIMIT_NOFILE, which the Go runtime has raised to the hard one.
func getDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
