//go:build !unix

package swarm

import (
	"math"
	"time"
)

// readResourceUsage returns zeros, because only Unix systems have getrusage.
func readResourceUsage() (cpuTime time.Duration, maxMemoryBytes int64) { return 0, 0 }

// readOpenFileLimit returns no limit, because only Unix systems have getrlimit.
func readOpenFileLimit() int { return math.MaxInt32 }
