//go:build !unix

package main

import "math"

// getDescriptorLimit returns no limit, because only Unix systems have RLIMIT_NOFILE.
func getDescriptorLimit() int { return math.MaxInt32 }

func growDescriptorTable(int) {}
