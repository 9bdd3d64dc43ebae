package sim

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// statusAbandoned is the status in a trace of a long poll that ended with no response.
const statusAbandoned = 499

// connectionKey names one request, or one tracker connection, of one tab.
type connectionKey struct {
	tab address
	id  uint32
}

func compareKeys(a, b connectionKey) int {
	return cmp.Or(cmp.Compare(a.tab.slot, b.tab.slot), cmp.Compare(a.tab.generation, b.tab.generation), cmp.Compare(a.id, b.id))
}

// openRequest is a request whose final reply has not been sent.
type openRequest struct {
	request mockprovider.Request
	replies []mockprovider.Reply
	stream  linkmodel.Stream
	history history
	// isHeld marks a long poll that waits for a version.
	isHeld bool
}

type nextPublish struct {
	at      time.Duration
	version uint64
}

// provider connects mockprovider.Model to the network.
type provider struct {
	service
	simulation *simulation
	model      *mockprovider.Model
	random     rand.PCG
	requests   map[connectionKey]*openRequest
	streams    map[connectionKey]*openStream
	publishes  []nextPublish
	// lastRequestTimes has the arrival of each feed's last request.
	lastRequestTimes []time.Duration
	// events has the publish and request events of the window.
	events []check.Event
}

func (p *provider) getReplyBytes(reply mockprovider.Reply) int {
	if reply.Status != http.StatusOK {
		return linkmodel.HTTPHeaderBytes
	}
	size := linkmodel.HTTPHeaderBytes + p.simulation.workload.Feeds[reply.Feed].PayloadBytes
	for _, item := range reply.Items[min(1, len(reply.Items)):] {
		size += linkmodel.BatchItemBytes + p.simulation.workload.Feeds[item.Feed].PayloadBytes
	}
	return size
}

// publishVersions tells the observer about the versions of the next window, before any tab can display them.
func (p *provider) publishVersions() {
	s := p.simulation
	until := s.workload.MeasureEnd + check.SaveTimeout + s.window
	for feed := range p.publishes {
		for next := &p.publishes[feed]; next.at < s.windowEnd; next.at = p.model.FindPublishTime(feed, next.version+1, until) {
			next.version++
			e := check.Event{Time: next.at, Kind: check.KindPublish, Feed: feed, Version: next.version, Hash: p.model.ComputeHash(feed, next.version)}
			if next.version == 1 {
				e.Group, e.Rank = s.workload.Feeds[feed].Group.Name, s.workload.Feeds[feed].Rank
			}
			s.harness.Observer.ObserveGlobal(&e)
			if s.trace != nil {
				p.events = append(p.events, e)
			}
		}
	}
}

func (p *provider) handleEvent(e *event) {
	key := connectionKey{e.detail.source, e.id}
	switch open := p.requests[key]; {
	case e.kind >= eventOpenStream:
		p.handleStreamEvent(e)
	case e.kind == eventRequest:
		p.admitRequest(key, e)
	case open == nil:
	case e.kind == eventCancel && open.isHeld:
		p.closeRequest(key, mockprovider.Reply{Status: statusAbandoned})
	case e.kind == eventSendReply:
		reply, path := open.replies[0], p.simulation.network.GetServerPath(p.now, int(key.tab.slot))
		arrival := open.stream.DrawArrival(p.now, p.getReplyBytes(reply), &path, &p.random)
		fields := &detail{request: open.request, reply: reply, history: open.history}
		p.worker.send(p.stamp(event{time: arrival, target: key.tab, kind: eventReply, id: key.id, detail: fields}))
		if !reply.IsHeartbeat {
			p.closeRequest(key, reply)
			return
		}
		open.replies = open.replies[1:]
		p.scheduleReply(open, e)
	}
}

func (p *provider) admitRequest(key connectionKey, e *event) {
	request := e.detail.request
	request.ArrivedAt = p.now
	admission := 0
	if request.ClassStatus == 0 {
		admission = p.model.Admit(p.now)
	}
	open := &openRequest{request: request, replies: p.model.Respond(request, admission), history: e.detail.history}
	open.history.previousRequestAt, p.lastRequestTimes[request.Feed] = p.lastRequestTimes[request.Feed], p.now
	for _, feed := range request.Batch {
		p.lastRequestTimes[feed] = p.now
	}
	open.isHeld = admission == http.StatusOK && request.HasKnownVersion &&
		p.simulation.workload.Feeds[request.Feed].Group.Timing == scenario.TimingLongPoll && request.KnownVersion >= p.model.GetVersion(request.Feed, p.now)
	p.requests[key] = open
	p.scheduleReply(open, e)

	events := p.simulation.workload.Events
	for index := range events {
		if fault := &events[index]; fault.IsActive(p.now) && ((fault.Type == scenario.EventProviderOutage && admission == http.StatusServiceUnavailable) ||
			(fault.Type == scenario.EventProviderThrottle && admission == http.StatusTooManyRequests)) {
			p.worker.recorder.EventCounts[fault.Type]++
		}
	}
}

func (p *provider) scheduleReply(open *openRequest, cause *event) {
	p.pending.push(*p.stamp(event{time: open.replies[0].SentAt, kind: eventSendReply, id: cause.id, detail: cause.detail}))
}

func (p *provider) closeRequest(key connectionKey, final mockprovider.Reply) {
	open := p.requests[key]
	delete(p.requests, key)
	for index, part := range mockprovider.ListParts(&open.request, final) {
		p.events = append(p.events, check.Event{
			Time: p.now, Kind: check.KindRequest, Tab: p.simulation.getTabID(key.tab), Feed: part.Feed,
			HTTPStatus: part.Status, Version: part.Version, Elapsed: p.now - open.request.ArrivedAt, IsBatchPart: index > 0,
		})
	}
}

// abandonRequests reports the requests that are open at the end of the run, because they are paid too.
func (p *provider) abandonRequests() {
	p.now = p.simulation.now
	for _, key := range slices.SortedFunc(maps.Keys(p.requests), compareKeys) {
		p.closeRequest(key, mockprovider.Reply{Status: statusAbandoned})
	}
}
