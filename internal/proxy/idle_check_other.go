//go:build !unix

package proxy

import "net"

// Only a Unix system can read a socket without blocking, so elsewhere plainTransport passes every request to its fallback.
const canCheckIdleConnection = false

func newIdleCheck(net.Conn) func() bool { return func() bool { return false } }
