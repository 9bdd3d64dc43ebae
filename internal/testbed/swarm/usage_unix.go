//go:build unix

package swarm

import (
	"math"
	"runtime"
	"syscall"
	"time"
)

// readResourceUsage returns the CPU time and the peak resident memory of the process.
func readResourceUsage() (cpuTime time.Duration, maxMemoryBytes int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	maxMemoryBytes = int64(usage.Maxrss)               //nolint:unconvert // The field has 32 bits on some systems.
	if runtime.GOOS != "darwin" {
		maxMemoryBytes <<= 10
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), maxMemoryBytes
}

// readOpenFileLimit returns the number of file descriptors that the process may have.
func readOpenFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}
