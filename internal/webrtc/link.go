package webrtc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	pion "github.com/pion/webrtc/v4"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/sdp"
)

// flushTimeout is the longest time for which Close waits for the acknowledgement of sent packets.
const flushTimeout = 500 * time.Millisecond

var errClosedLocally = errors.New("closed locally")

// Handler receives the events of one link in this order, from one goroutine.
// HandleClosed is always called, after Link.Close too, and may follow any of the others.
type Handler struct {
	HandleDescription func(description []byte)
	HandleOpen        func()
	// HandlePacket's argument is valid only during the call.
	HandlePacket func(packet []byte)
	HandleClosed func()
}

// Link is one connection. Its methods do not block, and never call its Handler.
type Link struct {
	handler Handler
	cancel  context.CancelCauseFunc
	answers chan []byte
	// channel is set when the link opens.
	channel atomic.Pointer[openChannel]
}

type openChannel struct {
	*pion.DataChannel
	stream io.ReadWriter
}

// AcceptAnswer completes a link from Network.Offer. Only the first answer counts.
func (l *Link) AcceptAnswer(answer []byte) {
	select {
	case l.answers <- bytes.Clone(answer):
	default:
	}
}

// Send transmits packet, or drops it if the link is not open or its buffer is full.
func (l *Link) Send(packet []byte) {
	if channel := l.channel.Load(); channel != nil && channel.BufferedAmount()+uint64(len(packet)) <= maxBufferedBytes {
		if _, err := channel.stream.Write(packet); err != nil {
			l.cancel(err)
		}
	}
}

// Close transmits the packets already passed to Send and then releases the link.
func (l *Link) Close() { l.cancel(errClosedLocally) }

// run is the life of a link. It returns the cause of its end, after closing its sockets.
func (l *Link) run(ctx context.Context, network *Network, offer []byte) error {
	connection, err := network.takeConnection()
	if err != nil {
		return err
	}
	isReleased := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(isReleased)
		if channel := l.channel.Load(); channel != nil && context.Cause(ctx) == errClosedLocally {
			channel.flush()
		}
		_ = connection.GracefulClose() // Its errors are those of a connection that has already failed.
	})
	connection.OnConnectionStateChange(func(state pion.PeerConnectionState) {
		if state == pion.PeerConnectionStateFailed || state == pion.PeerConnectionStateClosed {
			l.cancel(fmt.Errorf("connection state is %v", state))
		}
	})
	if err = l.establish(ctx, &network.gatherer, connection, offer); err == nil {
		l.handler.HandleOpen()
		err = l.readPackets()
	}
	l.cancel(err)
	<-isReleased
	return context.Cause(ctx)
}

// establish exchanges descriptions and waits for the channel to open. offer is nil on the offering side.
func (l *Link) establish(ctx context.Context, candidates *gatherer, connection *pion.PeerConnection, offer []byte) error {
	// With MaxRetransmits 0, pion abandons a packet as it sends it, and then answers
	// acknowledgements with FORWARD-TSN packets that double a busy link's upload.
	// With 1 it does so after each retransmission.
	// The limit is local to the sender; see journal/pion-latency-tail.md.
	channel, err := connection.CreateDataChannel("", &pion.DataChannelInit{
		Negotiated: new(true), ID: new(uint16(0)), Ordered: new(false), MaxRetransmits: new(uint16(2)),
	})
	if err != nil {
		return err
	}
	isOpen := make(chan struct{})
	channel.OnOpen(func() { close(isOpen) })

	var local pion.SessionDescription
	if offer == nil {
		local, err = connection.CreateOffer(nil)
	} else if err = setRemoteDescription(connection, pion.SDPTypeOffer, offer); err == nil {
		local, err = connection.CreateAnswer(nil)
	}
	if err != nil {
		return err
	}
	if err = candidates.gather(ctx, connection, local); err != nil {
		return err
	}
	description, err := sdp.Compact(connection.LocalDescription().SDP)
	if err != nil {
		return err
	}
	l.handler.HandleDescription(description)

	if offer == nil {
		select {
		case answer := <-l.answers:
			if err = setRemoteDescription(connection, pion.SDPTypeAnswer, answer); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	select {
	case <-isOpen:
	case <-ctx.Done():
		return ctx.Err()
	}
	stream, err := channel.Detach()
	if err == nil {
		l.channel.Store(&openChannel{DataChannel: channel, stream: stream})
	}
	return err
}

func setRemoteDescription(connection *pion.PeerConnection, kind pion.SDPType, description []byte) error {
	text, err := sdp.Expand(description)
	if err != nil {
		return err
	}
	return connection.SetRemoteDescription(pion.SessionDescription{Type: kind, SDP: text})
}

// readPackets returns when the link ends. A message over driver.MaxPacketBytes ends it.
func (l *Link) readPackets() error {
	stream, buffer := l.channel.Load().stream, make([]byte, driver.MaxPacketBytes)
	for {
		size, err := stream.Read(buffer)
		if err != nil {
			return err
		}
		l.handler.HandlePacket(buffer[:size])
	}
}

func (c *openChannel) flush() {
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	c.OnBufferedAmountLow(cancel)
	if c.BufferedAmount() > 0 {
		<-ctx.Done()
	}
}
