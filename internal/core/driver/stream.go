package driver

import (
	"errors"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// StreamHost carries out the effects of streamed sources: those whose Descriptor.Batch.Stream is set.
type StreamHost interface {
	// OpenStream opens one paid connection for request.Items. The driver calls HandleStreamMessage with an empty
	// message once it is open and then with each message in order, and HandleStreamClosed if it ends. It does not reconnect.
	// OutcomeUnchanged marks an end that the driver has caused, as for new credentials.
	OpenStream(request FetchRequest)
	// ExtendStream subscribes an open connection to further items, or again to those that the provider has refused. It is called only for record.StreamExtensible.
	ExtendStream(request RequestID, items []FetchItem)
	// ReduceStream unsubscribes an open connection from feeds, and reports whether the source can.
	ReduceStream(request RequestID, feeds []wire.FeedID) bool
	// CloseStream closes a connection in any state, with no HandleStreamClosed.
	CloseStream(request RequestID)
}

// StreamMessage is one parsed message of a connection.
type StreamMessage struct {
	Items []StreamItem
	// IsHeartbeat means that the connection has delivered every version that was published before the message was sent.
	IsHeartbeat bool
	// SentAt is a heartbeat's time in Unix milliseconds on the provider's clock, or zero.
	SentAt int64
	// Age bounds the time since the provider sent a heartbeat that has no SentAt.
	Age time.Duration
}

// StreamItem is what a message says about one feed.
type StreamItem struct {
	Feed wire.FeedID
	// Result is OutcomeContent, OutcomeUnchanged, or a failure with an ItemError.
	Result FetchResult
}

// StreamFailureHost is a StreamHost that reports failed connections to an application.
type StreamFailureHost interface {
	// FailStream replaces CloseStream for a connection that the Peer has given up. err says why.
	FailStream(request RequestID, err error)
}

// FailStream closes a connection of host that has failed for reason.
func FailStream(host StreamHost, request RequestID, reason string) {
	if reporter, ok := host.(StreamFailureHost); ok {
		reporter.FailStream(request, errors.New(reason))
	} else {
		host.CloseStream(request)
	}
}
