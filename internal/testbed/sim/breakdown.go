package sim

import (
	"net/http"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/breakdown"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkhost"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// tracer is a tab's state for Options.OnBreakdown. It draws no random number and schedules no event.
type tracer struct {
	breakdown.Tab
	// outgoing belongs to the packet that the link model is handling, and queueDelay is the uplink's before that.
	outgoing   *detail
	queueDelay time.Duration
}

// history is what Options.OnBreakdown adds to an event.
type history struct {
	packet *breakdown.Packet
	// These are the times of a request on its tab, as in breakdown.Response.
	requestedAt, dequeuedAt, departedAt time.Duration
	// previousRequestAt is set by the provider.
	previousRequestAt time.Duration
}

func (s *simulation) startBreakdown() {
	getTab := func(id int) *breakdown.Tab { return &s.getTab(id % s.slotCount).tracer.Tab }
	for _, w := range s.workers {
		sampler := breakdown.NewSampler(s.workload, getTab)
		s.samplers = append(s.samplers, sampler)
		w.recorder.Shard.SetListener(sampler)
	}
}

func (t *tab) startTracer() {
	previous := t.tracer
	if t.tracer = (&tracer{}); previous != nil && t.IsReload() {
		t.tracer.InheritStorage(&previous.Tab)
	}
}

// Send implements driver.Host.
func (t *tab) Send(link driver.LinkID, packet []byte) {
	if t.tracer == nil {
		t.Host.Send(link, packet)
		return
	}
	t.tracer.outgoing, t.tracer.queueDelay = nil, t.Uplink.GetQueueDelay(t.Now)
	if traced := t.tracer.Send(t.Now, uint32(link), packet); traced != nil {
		t.tracer.outgoing = &detail{history: history{packet: traced}}
	}
	t.Host.Send(link, packet)
}

// attachHistory adds the history of the outgoing packet to e, which the link model has made of it.
func (t *tab) attachHistory(e *event) {
	if e.linkKind != linkhost.KindPacket && e.linkKind != linkhost.KindRelease {
		return
	}
	if e.detail = t.tracer.outgoing; e.detail != nil && e.linkKind == linkhost.KindPacket {
		e.detail.packet.Transmit(t.Now, t.tracer.queueDelay, t.Now+t.Uplink.GetQueueDelay(t.Now), e.time)
	}
}

// traceEvent precedes the handling of e.
func (t *tab) traceEvent(e *event) {
	switch {
	case e.kind == eventLink && e.linkKind == linkhost.KindRelease:
		t.tracer.outgoing, t.tracer.queueDelay = e.detail, t.Uplink.GetQueueDelay(t.Now)
	case e.kind == eventLink && e.linkKind == linkhost.KindPacket:
		var packet *breakdown.Packet
		if e.detail != nil {
			packet = e.detail.packet
		}
		t.tracer.StartReceiving(t.Now, e.id, e.payload, packet)
	case e.kind == eventTrackerOpen:
		t.tracer.OpenTracker(t.Now)
	case e.kind == eventTrackerOffer || e.kind == eventTrackerAnswer:
		t.tracer.ReceiveSignal(t.Now)
	}
}

// traceReply precedes Peer.HandleFetchResult.
func (t *tab) traceReply(fields *detail) {
	s, path := t.worker.simulation, t.GetServerPath()
	for _, part := range mockprovider.ListParts(&fields.request, fields.reply) {
		if part.Status != http.StatusOK {
			continue
		}
		feed := &s.workload.Feeds[part.Feed]
		t.tracer.AddResponse(t.Now, &breakdown.Response{
			Feed: feed.ID, Version: part.Version, IsScheduled: feed.Group.Timing != scenario.TimingNone,
			Jitter: feed.Jitter, Latency: path.Latency, MaxLatency: path.GetMaxLatency(),
			PublishedAt: s.provider.model.FindPublishTime(part.Feed, part.Version, t.Now), PreviousRequestAt: fields.previousRequestAt,
			RequestedAt: fields.requestedAt, DequeuedAt: fields.dequeuedAt, DepartedAt: fields.departedAt,
			ArrivedAt: fields.request.ArrivedAt, AnsweredAt: fields.reply.SentAt,
		})
	}
}

// ObserveRecord implements harness.RecordObserver.
func (t *tab) ObserveRecord(id core.FeedID, verified *core.Record) {
	t.tracer.AddRecord(t.Now, id, verified, func() time.Duration {
		s := t.worker.simulation
		feed, _ := s.harness.GetFeedIndex(id)
		return s.provider.model.FindPublishTime(feed, verified.Version, t.Now)
	})
}
