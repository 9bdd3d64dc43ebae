//go:build unix

package cluster

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"
)

func TestDatagramsWaitForUplinkAndLatencyAndRespectNATs(t *testing.T) {
	source := buildWorkload(t, `
network: {latency: 100ms, jitter: 0s, loss: 0}
tabs: {count: 3, classes: [{name: slow, fraction: 0.5, upload_kbps: 80}, {name: blocked, fraction: 0.5, nat: blocked}]}
`)
	clock := newClock(time.Now().UnixMilli())
	openSocket := func(local endpoint) net.PacketConn {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		return newConditioner(source, clock, local).wrapSocket(socket)
	}
	receiver, sender, blocked := openSocket(endpoint{slot: 0}), openSocket(endpoint{slot: 1}), openSocket(endpoint{slot: 2, classIndex: 1})
	sentAt, packet := time.Now(), make([]byte, 1000-ipHeaderBytes)
	for _, socket := range []net.PacketConn{blocked, sender, sender} {
		if _, err := socket.WriteTo(packet, receiver.LocalAddr()); err != nil {
			t.Fatal(err)
		}
	}
	// A packet in flight outlives its sender. Each takes 100 ms on the uplink.
	_ = sender.Close()
	for _, minDelay := range []time.Duration{200 * time.Millisecond, 299 * time.Millisecond} {
		size, from, err := receiver.ReadFrom(make([]byte, maxDatagramBytes))
		if delay := time.Since(sentAt); err != nil || size != len(packet) || from.String() != sender.LocalAddr().String() || delay < minDelay {
			t.Errorf("got %d bytes from %v after %v with error %v, expected the sender's packet after at least %v", size, from, delay, err, minDelay)
		}
	}
}

func TestLinkWithAnExternalPeerHasLatencyAndNoPrefix(t *testing.T) {
	source := buildWorkload(t, "network: {latency: 100ms, jitter: 0s, loss: 0}\ntabs: {count: 1}")
	var sockets [2]net.PacketConn
	for index := range sockets {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		sockets[index] = socket
	}
	sockets[1] = newConditioner(source, newClock(time.Now().UnixMilli()), endpoint{}).wrapSocket(sockets[1])
	const payload = "a packet that is longer than a prefix"
	for index, sender := range sockets {
		sentAt, receiver, buffer := time.Now(), sockets[1-index], make([]byte, maxDatagramBytes)
		if _, err := sender.WriteTo([]byte(payload), receiver.LocalAddr()); err != nil {
			t.Fatal(err)
		}
		size, _, err := receiver.ReadFrom(buffer)
		if delay := time.Since(sentAt); err != nil || string(buffer[:size]) != payload || delay < 100*time.Millisecond {
			t.Errorf("socket %d: got %q after %v with error %v, expected the payload after at least 100ms", 1-index, buffer[:size], delay, err)
		}
	}
}

func TestConnectionsPayForSetupAndCanBeDropped(t *testing.T) {
	const latency = 50 * time.Millisecond
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = plain.Close() })
	listener := newDelayedListener(plain, buildWorkload(t, fmt.Sprintf("network: {latency: %v, jitter: 0s, loss: 0}\ntabs: {count: 1}", latency)), newClock(time.Now().UnixMilli()), 2)
	go func() {
		if server, err := listener.Accept(); err == nil {
			_, _ = io.Copy(server, server)
			_ = server.Close()
		}
	}()
	startedAt := time.Now()
	client, err := net.Dial("tcp", plain.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	echo := make([]byte, 4)
	_, _ = client.Write([]byte("ping"))
	if _, err := io.ReadFull(client, echo); err != nil || string(echo) != "ping" || time.Since(startedAt) < 6*latency {
		t.Errorf("got %q after %v with error %v, expected the echo after three round trips", echo, time.Since(startedAt), err)
	}
	if count := listener.dropConnections(); count != 1 {
		t.Errorf("dropped %d connections, expected 1", count)
	}
	if _, err := client.Read(echo); err == nil {
		t.Error("the dropped connection is still readable")
	}
}
