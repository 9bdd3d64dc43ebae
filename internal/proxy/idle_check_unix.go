//go:build unix

package proxy

import (
	"errors"
	"net"
	"syscall"
)

const canCheckIdleConnection = true

// newIdleCheck returns plainConnection.isQuiet for a TCP socket. It reads without blocking, and a byte that it finds is lost.
func newIdleCheck(socket net.Conn) func() bool {
	raw, err := socket.(syscall.Conn).SyscallConn()
	var buffer [1]byte
	var readErr error
	read := func(descriptor uintptr) { _, readErr = syscall.Read(int(descriptor), buffer[:]) }
	return func() bool { return err == nil && raw.Control(read) == nil && errors.Is(readErr, syscall.EAGAIN) }
}
