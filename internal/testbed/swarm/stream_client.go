package swarm

import (
	"context"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// openStream is a real WebSocket, whose messages the tab gets when the link model says that they arrive.
type openStream struct {
	*node.Stream
	cancel     context.CancelFunc
	downstream linkmodel.Stream
}

// OpenStream implements driver.StreamHost.
func (t *tab) OpenStream(request driver.FetchRequest) {
	if !t.IsAlive() || t.CrashWinner(scenario.PhaseBeforeFetch) {
		return
	}
	h, id := t.worker.host, t.id
	feed := node.Feed{Feed: h.feeds[h.harness.ListFetchedFeeds(&request)[0]], Fetch: t.buildSender(id, t.GetClass().Name)}
	ctx, cancel := context.WithCancel(h.ctx)
	open := &openStream{Stream: feed.PrepareStream(request.Items), cancel: cancel}
	if t.provider.streams == nil {
		t.provider.streams = map[driver.RequestID]*openStream{}
	}
	t.provider.streams[request.ID] = open
	run := func() {
		defer cancel()
		result, _ := open.Run(ctx, func(message *provider.Message) { // The error only explains result.Outcome.
			size := linkmodel.StreamFrameBytes + len(message.Items)*linkmodel.BatchItemBytes
			for _, item := range message.Items {
				size += len(item.Result.Content)
			}
			t.receiveFromServer(id, &open.downstream, size, modeDeferred, func() { t.receiveStreamMessage(request.ID, message.StreamMessage, size) })
		})
		t.receiveFromServer(id, &open.downstream, 0, modeDeferred, func() {
			if t.provider.streams[request.ID] != nil {
				delete(t.provider.streams, request.ID)
				t.Peer.HandleStreamClosed(t.GetPeerTime(), request.ID, result)
			}
		})
	}
	t.sendToServer(&t.provider.upstream, t.UseProviderConnection(), linkmodel.HTTPHeaderBytes+len(request.Items)*linkmodel.BatchNameBytes, func() { go run() })
}

func (t *tab) receiveStreamMessage(id driver.RequestID, message driver.StreamMessage, size int) {
	if t.provider.streams[id] == nil {
		return
	}
	t.Uplink.AcknowledgeSegments(t.Now, size)
	t.UseProviderConnection()
	if len(message.Items) == 0 || message.Items[0].Result.Outcome != driver.OutcomeContent || !t.CrashWinner(scenario.PhaseAfterFetch) {
		t.Peer.HandleStreamMessage(t.GetPeerTime(), id, message)
	}
}

// ExtendStream implements driver.StreamHost.
func (t *tab) ExtendStream(id driver.RequestID, items []driver.FetchItem) {
	if open := t.provider.streams[id]; open != nil && t.IsAlive() {
		t.sendToServer(&t.provider.upstream, t.Now, len(items)*linkmodel.BatchNameBytes, func() { open.Extend(items) })
	}
}

// ReduceStream implements driver.StreamHost.
func (t *tab) ReduceStream(id driver.RequestID, feeds []wire.FeedID) bool {
	if open := t.provider.streams[id]; open != nil && t.IsAlive() {
		t.sendToServer(&t.provider.upstream, t.Now, len(feeds)*linkmodel.BatchNameBytes, func() { open.Reduce(feeds) })
	}
	return true
}

// CloseStream implements driver.StreamHost.
func (t *tab) CloseStream(id driver.RequestID) {
	if open := t.provider.streams[id]; open != nil && t.IsAlive() {
		delete(t.provider.streams, id)
		t.sendToServer(&t.provider.upstream, t.Now, 0, open.cancel)
	}
}

// closeStreams also ends those of a tab that has crashed, which receives no further version.
func (t *tab) closeStreams() {
	for _, open := range t.provider.streams {
		open.cancel()
	}
}
