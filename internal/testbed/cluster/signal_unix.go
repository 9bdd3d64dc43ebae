//go:build unix

package cluster

import "syscall"

const (
	canSignalProcesses = true
	pauseSignal        = syscall.SIGSTOP
	resumeSignal       = syscall.SIGCONT
)

// newProcessAttributes gives a tab a process group of its own. An interrupt from
// the terminal then reaches only the supervisor, and the kernel ends a stopped
// tab whose supervisor was killed.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
