package mockprovider

import (
	"net/http"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// The timing of a long poll.
const (
	LongPollTimeout   = 25 * time.Second
	HeartbeatInterval = 2 * time.Second
)

// Request is one paid request.
type Request struct {
	Feed int
	// Batch has all feeds of a batched request, of which Feed is the first, and is otherwise nil.
	Batch []int
	// ArrivedAt is when the request reaches the provider.
	ArrivedAt time.Duration
	// Key seeds the request's random draws together with ArrivedAt. The tab's slot is enough.
	Key uint64
	// KnownVersion and HasKnownVersion are as in core.FetchRequest. Only long_poll feeds use them.
	KnownVersion    uint64
	HasKnownVersion bool
	// ClassStatus is the scenario.Class.ProviderStatus of the tab. Such a request bypasses Admit.
	ClassStatus int
}

// Reply is a response or a heartbeat. Model.BuildResult completes it.
type Reply struct {
	Feed int
	// SentAt is when the reply leaves the provider.
	SentAt time.Duration
	// Status is 200 with content, 304 for "unchanged", or an error.
	Status int
	// RetryAfter is zero unless Status is 429.
	RetryAfter  time.Duration
	IsHeartbeat bool
	// Version is zero unless Status is 200 or 304.
	Version uint64
	// Items has the reply for each feed of Request.Batch, if Status is 200.
	Items []Reply

	// readAt is the time of the state that the reply describes.
	readAt time.Duration
}

// Respond returns the replies to request in order: the heartbeats of a long
// poll, if any, and then the final response. admission is the result of Admit.
func (m *Model) Respond(request Request, admission int) []Reply {
	provider := &m.workload.Scenario.Provider
	random := m.workload.NewRandom("response", request.Key<<20^uint64(request.Feed), uint64(request.ArrivedAt))
	delay := workload.DrawLogNormal(random, provider.ResponseTime)
	isFailed, isLagging := random.Float64() < provider.ErrorFraction, random.Float64() < provider.LaggingFraction

	reply := Reply{Feed: request.Feed, SentAt: request.ArrivedAt + delay, Status: admission, readAt: request.ArrivedAt}
	retryAfter := RetryAfter
	if request.ClassStatus != 0 {
		reply.Status, retryAfter = request.ClassStatus, ClassRetryAfter
	} else if admission == http.StatusOK && isFailed {
		reply.Status = http.StatusInternalServerError
	}
	if reply.Status == http.StatusTooManyRequests {
		reply.RetryAfter = retryAfter
	}
	if reply.Status != http.StatusOK {
		return []Reply{reply}
	}
	var items []Reply
	for _, feed := range request.Batch {
		items = append(items, m.readFeed(reply, feed, isLagging))
	}
	reply = m.readFeed(reply, request.Feed, isLagging)
	reply.Items = items
	isLongPoll := m.workload.Feeds[request.Feed].Group.Timing == scenario.TimingLongPoll
	if isLongPoll && reply.readAt == request.ArrivedAt && request.HasKnownVersion && request.KnownVersion >= reply.Version {
		return m.planLongPoll(request, reply.Version, delay)
	}
	return []Reply{reply}
}

// readFeed returns reply with the version of feed at reply.readAt, or with the one before if isLagging.
func (m *Model) readFeed(reply Reply, feed int, isLagging bool) Reply {
	current := m.timelines[feed].getStateAt(reply.readAt)
	if reply.Feed, reply.Version = feed, current.version; isLagging && current.version > 1 {
		reply.Version, reply.readAt = current.version-1, current.publishedAt-time.Millisecond
	}
	return reply
}

// ListParts returns one Reply for each feed of request, with the status of final and that feed's version.
func ListParts(request *Request, final Reply) []Reply {
	if final.Items != nil {
		return final.Items
	}
	final.Feed = request.Feed
	parts := []Reply{final}
	for _, feed := range request.Batch[min(1, len(request.Batch)):] {
		parts = append(parts, Reply{Feed: feed, Status: final.Status})
	}
	return parts
}

// planLongPoll returns the replies to a request that waits for the version after version.
func (m *Model) planLongPoll(request Request, version uint64, delay time.Duration) []Reply {
	buildReply := func(at time.Duration, status int, version uint64) Reply {
		return Reply{Feed: request.Feed, SentAt: at + delay, Status: status, Version: version, readAt: at}
	}
	final := buildReply(request.ArrivedAt+LongPollTimeout, http.StatusNotModified, version)
	if publishAt := m.FindPublishTime(request.Feed, version+1, final.readAt); publishAt <= final.readAt {
		final = buildReply(publishAt, http.StatusOK, version+1)
	}
	if outageAt := m.findOutage(request.ArrivedAt); outageAt <= final.readAt {
		final = buildReply(outageAt, http.StatusServiceUnavailable, 0)
	}
	var replies []Reply
	for at := request.ArrivedAt + HeartbeatInterval; at < final.readAt; at += HeartbeatInterval {
		heartbeat := buildReply(at, http.StatusNotModified, version)
		heartbeat.IsHeartbeat = true
		replies = append(replies, heartbeat)
	}
	return append(replies, final)
}
