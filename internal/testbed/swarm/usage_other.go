//go:build !unix

package swarm

import "time"

// readResourceUsage returns zeros, because only Unix systems have getrusage.
func readResourceUsage() (cpuTime time.Duration, maxMemoryBytes int64) { return 0, 0 }
