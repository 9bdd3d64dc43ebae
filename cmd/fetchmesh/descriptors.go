package main

import (
	"errors"
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// A tenth of the file descriptors, and at least minReservedDescriptorCount, is kept for
// refusals, health checks and certificate files, so that a full server still answers.
const (
	reservedDescriptorDivisor  = 10
	minReservedDescriptorCount = 32
)

// fitConnectionLimit returns maxConnectionCount, lowered with a warning if descriptorLimit does not allow it.
func fitConnectionLimit(maxConnectionCount, descriptorLimit int) int {
	allowedCount := max(descriptorLimit-max(descriptorLimit/reservedDescriptorDivisor, minReservedDescriptorCount), 1)
	if allowedCount < maxConnectionCount {
		slog.Warn("the file descriptor limit is too low for --max-connections: raise LimitNOFILE or ulimit -n",
			"descriptor_limit", descriptorLimit, "requested", maxConnectionCount, "max_connections", allowedCount)
	}
	return min(maxConnectionCount, allowedCount)
}

// warningListener logs when Accept fails for lack of file descriptors, which connections that send no request can cause.
type warningListener struct {
	net.Listener
	warnings rate.Sometimes
}

func newWarningListener(listener net.Listener) net.Listener {
	return &warningListener{Listener: listener, warnings: rate.Sometimes{Interval: time.Minute}}
}

func (l *warningListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		l.warnings.Do(func() {
			slog.Warn("out of file descriptors, so new connections wait: raise LimitNOFILE or ulimit -n", "descriptor_limit", getDescriptorLimit(), "error", err)
		})
	}
	return connection, err
}
