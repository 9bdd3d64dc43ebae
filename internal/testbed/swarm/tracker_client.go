package swarm

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
)

// trackerCrashTimeout is how long the tracker's pings take to detect a crashed tab, whose socket stays open that long.
var trackerCrashTimeout = 2 * tracker.DefaultServerOptions().PingInterval

// discardLogger serves the tracker clients, whose failures the core retries and the report shows.
var discardLogger = slog.New(slog.DiscardHandler)

// trackerClient is one real WebSocket connection of a tab, with its modelled delays.
type trackerClient struct {
	upstream, downstream linkmodel.Stream
	codec                wire.Codec
	isOpen               bool
	// client and stopCleanup are set once the modelled handshake has reached the tracker.
	client      *tracker.Client
	stopCleanup func() bool
}

// ConnectTracker implements driver.Host. The upgrade request reaches the tracker one flight before the connection opens.
func (t *tab) ConnectTracker() {
	if !t.IsAlive() {
		return
	}
	t.leaveTracker(t.Now)
	h, id, c := t.worker.host, t.id, &trackerClient{codec: wire.NewCodec(workload.Namespace, t.Peer.ID())}
	t.tracker = c
	receive := func(size int, mode eventMode, handle func()) {
		t.receiveFromServer(id, &c.downstream, size, mode, func() {
			if t.tracker == c {
				handle()
			}
		})
	}
	options := tracker.ClientOptions{
		URLs: h.trackerURLs, Codec: c.codec, HTTPClient: h.httpClient, Logger: discardLogger,
		HandleMessage: func(m wire.Message) {
			if m.Kind == wire.KindOpen || m.Kind == wire.KindClosed {
				receive(0, modeDeferred, func() {
					if c.isOpen = m.Kind == wire.KindOpen; !c.isOpen {
						t.tracker = nil
						c.close()
					}
					m.Deliver(t.GetPeerTime(), t.Peer)
				})
				return
			}
			// A forwarded offer has the fields of an answer, and a count those of one with no payload.
			size := len(c.codec.EncodeAnswer(m.Signal))
			receive(size, modeDropped, func() {
				t.Traffic.SignalingCount++
				t.Uplink.AcknowledgeSegments(t.Now, size)
				m.Deliver(t.GetPeerTime(), t.Peer)
			})
		},
	}
	readyAt := t.DrawTrackerHandshake()
	t.sendToServer(&c.upstream, readyAt, 0, func() {
		c.client = tracker.Connect(options)
		c.stopCleanup = context.AfterFunc(h.ctx, c.client.Close)
	})
}

func (c *trackerClient) close() {
	c.stopCleanup()
	c.client.Close()
}

// DisconnectTracker implements driver.Host.
func (t *tab) DisconnectTracker() {
	if t.IsAlive() {
		t.leaveTracker(t.Now)
	}
}

func (t *tab) leaveTracker(at time.Duration) {
	if c := t.tracker; c != nil {
		t.tracker = nil
		t.sendToServer(&c.upstream, at, 0, c.close)
	}
}

// AnnounceToTracker implements driver.Host.
func (t *tab) AnnounceToTracker(offers []driver.Signal) {
	if c := t.tracker; c != nil && c.isOpen && t.IsAlive() {
		t.Traffic.SignalingCount++
		offers, isRouter := slices.Clone(offers), t.Peer.IsRouter()
		for index := range offers {
			offers[index].Payload = bytes.Clone(offers[index].Payload)
		}
		t.sendToServer(&c.upstream, t.Now, len(c.codec.EncodeAnnounce(offers)), func() { c.client.Announce(offers, isRouter) })
	}
}

// AnswerThroughTracker implements driver.Host.
func (t *tab) AnswerThroughTracker(answer driver.Signal) {
	if c := t.tracker; c != nil && c.isOpen && t.IsAlive() {
		t.Traffic.SignalingCount++
		answer.Payload = bytes.Clone(answer.Payload)
		t.sendToServer(&c.upstream, t.Now, len(c.codec.EncodeAnswer(answer)), func() { c.client.Answer(answer) })
	}
}
