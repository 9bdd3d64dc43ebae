package node

import (
	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
	"github.com/fetchmesh/fetchmesh/internal/tracker/wire"
	"github.com/fetchmesh/fetchmesh/internal/webrtc"
)

// host implements driver.Host. Its methods run with the node locked. Those for
// requests are in fetch.go, and those for values in watch.go.
type host struct{ *Node }

func (h host) observeSent(data []byte) {
	if h.options.ObserveSent != nil {
		h.options.ObserveSent(data)
	}
}

func (h host) Send(id driver.LinkID, packet []byte) {
	h.observeSent(packet)
	if link := h.links[id]; link != nil {
		link.Send(packet)
	}
}

func (h host) CreateOffer(id driver.LinkID) { h.links[id] = h.network.Offer(h.newLinkHandler(id)) }

func (h host) AcceptOffer(id driver.LinkID, offer []byte) {
	h.links[id] = h.network.Answer(offer, h.newLinkHandler(id))
}

func (h host) AcceptAnswer(id driver.LinkID, answer []byte) {
	if link := h.links[id]; link != nil {
		link.AcceptAnswer(answer)
	}
}

func (h host) CloseLink(id driver.LinkID) {
	if link := h.links[id]; link != nil {
		delete(h.links, id)
		link.Close()
	}
}

func (h host) newLinkHandler(id driver.LinkID) webrtc.Handler {
	return webrtc.Handler{
		HandleDescription: func(description []byte) {
			h.call(func(now core.Time) { h.peer.HandleDescription(now, id, description) })
		},
		HandleOpen:   func() { h.call(func(now core.Time) { h.peer.HandleLinkOpen(now, id) }) },
		HandlePacket: func(packet []byte) { h.call(func(now core.Time) { h.peer.HandlePacket(now, id, packet) }) },
		HandleClosed: func() {
			h.call(func(now core.Time) {
				delete(h.links, id)
				h.peer.HandleLinkClosed(now, id)
			})
		},
	}
}

func (h host) ConnectTracker() {
	h.DisconnectTracker()
	var client *tracker.Client
	client = tracker.Connect(tracker.ClientOptions{
		URLs:       h.options.Trackers,
		Codec:      wire.NewCodec(h.options.Peer.Namespace, h.peer.ID()),
		HTTPClient: h.options.TrackerClient,
		Logger:     h.options.Logger,
		HandleMessage: func(message wire.Message) {
			h.call(func(now core.Time) {
				if h.tracker != client {
					return
				}
				if message.Kind == wire.KindClosed {
					h.DisconnectTracker()
				}
				message.Deliver(now, h.peer)
			})
		},
	})
	h.tracker = client
}

func (h host) DisconnectTracker() {
	if h.tracker != nil {
		h.tracker.Close()
		h.tracker = nil
	}
}

func (h host) AnnounceToTracker(offers []driver.Signal) {
	for _, offer := range offers {
		h.observeSent(offer.Payload)
	}
	if h.tracker != nil {
		h.tracker.Announce(offers, h.peer.IsRouter())
	}
}

func (h host) AnswerThroughTracker(answer driver.Signal) {
	h.observeSent(answer.Payload)
	if h.tracker != nil {
		h.tracker.Answer(answer)
	}
}

func (h host) CompleteGet(request driver.RequestID, result driver.GetResult) {
	if results := h.gets[request]; results != nil {
		delete(h.gets, request)
		results <- result
	}
}

func (h host) ReportEvent(event driver.Event) {
	if h.options.ObserveEvent == nil {
		return
	}
	var feed *provider.Feed
	if w := h.watches[event.Feed]; w != nil {
		feed = w.feed.Feed
	}
	h.options.ObserveEvent(event, feed)
}
