//go:build unix

package main

import (
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

// getDescriptorLimit returns the soft RLIMIT_NOFILE, which the Go runtime has raised to the hard one.
func getDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// growDescriptorTable makes room for descriptorCount descriptors. Linux doubles the table on demand, and each time
// blocks every accept and dial for an RCU grace period, tens of milliseconds, during which clients open more connections.
func growDescriptorTable(descriptorCount int) {
	// After an error the table grows on demand.
	if descriptor, err := unix.FcntlInt(uintptr(syscall.Stderr), unix.F_DUPFD, descriptorCount); err == nil {
		syscall.Close(descriptor)
	}
}
