//go:build !unix

package cluster

import "syscall"

// Options.Validate refuses every run, so the signals are never sent.
const (
	canSignalProcesses = false
	pauseSignal        = syscall.Signal(0)
	resumeSignal       = syscall.Signal(0)
)

func newProcessAttributes() *syscall.SysProcAttr { return nil }
