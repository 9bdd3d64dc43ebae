package cluster

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/clocksync"
)

// A time request is a UDP datagram of 8 bytes to the provider's port. The reply repeats them, followed
// by host 0's time of the run in big-endian microseconds. e2e/cluster-tabs.ts is a client too.
const (
	timeRequestBytes = 8
	timeReplyBytes   = 16
	timeReplyTimeout = time.Second
	// clockSampleCount is the number of exchanges among which the fastest sets the clock.
	clockSampleCount       = 16
	clockSampleInterval    = 10 * time.Millisecond
	synchronizationTimeout = 30 * time.Second
)

// serveTime answers time requests until socket is closed.
func serveTime(socket net.PacketConn, clock clock) {
	for request := make([]byte, timeRequestBytes); ; {
		size, sender, err := socket.ReadFrom(request)
		if err != nil {
			return
		}
		_, _ = socket.WriteTo(binary.BigEndian.AppendUint64(request[:size], uint64(clock.getTime().Microseconds())), sender)
	}
}

// synchronizeStart moves Start by the offset of this host's wall clock from host 0's. After the end of the run host 0 no longer answers.
func (o *Options) synchronizeStart(ctx context.Context) error {
	if o.HostIndex == 0 || time.Since(o.Start) > o.Workload.MeasureEnd {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(o.Start), 0)+synchronizationTimeout)
	defer cancel()
	start, roundTrip, err := measureStart(ctx, netip.AddrPortFrom(o.Hosts[0], o.Port))
	if err != nil {
		return err
	}
	slog.Info("clock synchronized", "offset", start.Sub(o.Start).Round(time.Microsecond), "round_trip", roundTrip.Round(time.Microsecond))
	o.Start = start.Round(time.Millisecond)
	return nil
}

// measureStart returns time zero of the run at server, on the local wall clock, and the round trip that bounds its error.
func measureStart(ctx context.Context, server netip.AddrPort) (start time.Time, bestRoundTrip time.Duration, err error) {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(server))
	if err != nil {
		return start, 0, err
	}
	defer func() { _ = socket.Close() }()
	reply, startedAt := make([]byte, timeReplyBytes), time.Now()
	var estimator clocksync.Estimator
	for ; estimator.SampleCount < clockSampleCount; time.Sleep(clockSampleInterval) {
		if ctx.Err() != nil {
			return start, 0, fmt.Errorf("got %d of %d time replies from the first host at UDP address %v: %w", estimator.SampleCount, clockSampleCount, server, ctx.Err())
		}
		// Errors mean that the server does not listen yet.
		_ = socket.SetDeadline(time.Now().Add(timeReplyTimeout))
		_, _ = socket.Write(binary.BigEndian.AppendUint64(nil, uint64(time.Since(startedAt))))
		if size, _ := socket.Read(reply); size != timeReplyBytes {
			continue
		}
		remoteTime := time.Duration(binary.BigEndian.Uint64(reply[timeRequestBytes:])) * time.Microsecond
		estimator.AddSample(time.Duration(binary.BigEndian.Uint64(reply)), time.Since(startedAt), remoteTime)
	}
	return startedAt.Add(-estimator.Offset), estimator.RoundTrip, nil
}
