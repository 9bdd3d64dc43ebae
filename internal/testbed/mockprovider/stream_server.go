package mockprovider

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockstream"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

type object = map[string]any

// dialect is the format of one provider's messages.
type dialect interface {
	parseCommand(data []byte, subscribed []string) command
	describeError(err error) any
	// buildMessages returns the form of a result of Stream.TakeNext.
	buildMessages(model *Model, reply Reply, first *workload.Feed) []any
}

// command has the names that a client's message subscribes to and unsubscribes from, and the reply or nil.
type command struct {
	added, removed []string
	reply          any
}

// streamSession serves one connection.
type streamSession struct {
	*Server
	dialect    dialect
	connection *mockstream.Connection
	stream     *Stream
	tab        string
	// first is the first subscribed feed, or nil. All others must be in its group.
	first *workload.Feed
	names []string
}

// buildStreamHandler returns the handler of a stream. The query parameter ids may name its first feeds.
func (s *Server) buildStreamHandler(format dialect) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		request, query := Request{ArrivedAt: s.getTime(), Key: s.counters.countArrival()}, httpRequest.URL.Query()
		session := &streamSession{Server: s, dialect: format, tab: query.Get("tab")}
		if s.options.ObserveArrival != nil {
			s.options.ObserveArrival(session.tab)
		}
		if query.Has("ids") || !mockstream.IsWebSocket(httpRequest) {
			if status, err := s.parseRequest(httpRequest, &request); err != nil {
				s.counters.countStatus(status)
				http.Error(writer, err.Error(), status)
				return
			}
		}
		admission, outageStarted := s.admitRequest(&request)
		if reply := s.model.Respond(request, admission)[0]; reply.Status != http.StatusOK {
			s.recordRequest(&request, session.tab, reply)
			s.writeFailure(writer, reply)
			return
		}
		if session.connection = s.streams.Accept(writer, httpRequest); session.connection == nil {
			return
		}
		defer session.connection.Close()
		session.stream = s.model.OpenStream(s.getTime())
		session.record(RequestRecord{Feed: request.Feed, Status: StatusOpened})
		if request.Batch != nil {
			session.subscribe(strings.Split(query.Get("ids"), ","))
		}
		session.run(outageStarted)
	}
}

func (s *streamSession) run(outageStarted <-chan struct{}) {
	for {
		select {
		case <-s.connection.Done():
			return
		case <-outageStarted:
			return
		case data := <-s.connection.Incoming:
			received := s.dialect.parseCommand(data, s.names)
			s.unsubscribe(received.removed)
			// The subscriptions that follow the handshake belong to its request.
			if isExtension := s.first != nil && s.getTime() > s.stream.openedAt+time.Second; s.subscribe(received.added) && isExtension {
				s.counters.countArrival()
				s.record(RequestRecord{Feed: s.first.Index, Status: StatusOpened})
			}
			if received.reply != nil {
				s.connection.Send(received.reply)
			}
		case <-time.After(s.stream.GetNextTime() - s.getTime()):
			reply := s.stream.TakeNext()
			if reply.Status == http.StatusServiceUnavailable {
				return
			}
			s.send(reply)
		}
	}
}

// subscribe reports whether names has added a feed. It answers an invalid one with an error.
func (s *streamSession) subscribe(names []string) (hasAdded bool) {
	feeds := s.model.workload.Feeds
	for _, name := range names {
		index, err := strconv.Atoi(name)
		switch {
		case err != nil || index < 0 || index >= len(feeds) || (s.first != nil && s.model.workload.FindBatchedFeed(s.first, name) == nil):
			s.connection.Send(s.dialect.describeError(fmt.Errorf("unknown feed %.60q", name)))
		case s.stream.CountFeeds() >= feeds[index].Group.BatchLimit:
			s.connection.Send(s.dialect.describeError(fmt.Errorf("feed %.60q exceeds the batch_limit of the connection", name)))
		default:
			if s.first == nil {
				s.first = &feeds[index]
			}
			s.stream.Subscribe([]int{index}, s.getTime())
			s.names, hasAdded = append(s.names, name), true
		}
	}
	return hasAdded
}

func (s *streamSession) unsubscribe(names []string) {
	s.names = slices.DeleteFunc(s.names, func(name string) bool { return slices.Contains(names, name) })
	for _, name := range names {
		if index, err := strconv.Atoi(name); err == nil {
			s.stream.Unsubscribe([]int{index})
		}
	}
}

func (s *streamSession) send(reply Reply) {
	if reply.IsEmpty() || s.first == nil {
		return
	}
	isSent := false
	for _, message := range s.dialect.buildMessages(s.model, reply, s.first) {
		isSent = s.connection.Send(message)
	}
	for _, item := range reply.Items {
		if isSent && item.Status == http.StatusOK {
			s.counters.countArrival()
			if s.options.ObserveArrival != nil {
				s.options.ObserveArrival(s.tab)
			}
			s.counters.countRequest(item.Feed, s.tab)
			s.record(RequestRecord{Feed: item.Feed, Status: item.Status, Version: item.Version})
		}
	}
}

func (s *streamSession) record(record RequestRecord) {
	record.Tab, record.EndedAt = s.tab, s.getTime()
	record.ArrivedAt = record.EndedAt
	s.counters.countStatus(record.Status)
	s.counters.countVersion(record)
	if s.options.ObserveRequest != nil {
		s.options.ObserveRequest(record)
	}
}

// envelopeDialect has the items of a batched response, and heartbeats.
type envelopeDialect struct{}

func (d envelopeDialect) parseCommand(data []byte, _ []string) command {
	var message struct{ Subscribe, Unsubscribe []string }
	if err := json.Unmarshal(data, &message); err != nil {
		return command{reply: d.describeError(err)}
	}
	return command{added: message.Subscribe, removed: message.Unsubscribe}
}

func (envelopeDialect) describeError(err error) any { return object{"error": err.Error()} }

func (envelopeDialect) buildMessages(model *Model, reply Reply, first *workload.Feed) []any {
	message := model.BuildStreamMessage(reply, first)
	var messages []any
	if message.IsHeartbeat {
		messages = append(messages, object{"heartbeat": true, "time": message.SentAt})
	}
	items := map[string]response{}
	for index, item := range reply.Items {
		items[model.workload.Feeds[item.Feed].Descriptor.Name] = buildResponse(&message.Items[index].Result)
	}
	if len(items) > 0 || !message.IsHeartbeat {
		messages = append(messages, items)
	}
	return messages
}

// buildBookMessages returns what build makes of the best bid and ask of each version in reply. The bid's size is the version.
func buildBookMessages(model *Model, reply Reply, build func(name string, item Reply, bid, ask [2]string) any) (messages []any) {
	for _, item := range reply.Items {
		if price := 97000 + model.computeWalk(item.Feed, item.Version); item.Status == http.StatusOK {
			size := strconv.FormatUint(item.Version, 10)
			bid, ask := [2]string{fmt.Sprintf("%.2f", price), size}, [2]string{fmt.Sprintf("%.2f", price+0.01), size}
			messages = append(messages, build(model.workload.Feeds[item.Feed].Descriptor.Name, item, bid, ask))
		}
	}
	return messages
}

// binanceDialect is Binance's combined stream of partial books, named FEED@depth20. Its messages have no time.
type binanceDialect struct{}

const binanceSuffix = "@depth20"

func (binanceDialect) parseCommand(data []byte, subscribed []string) command {
	var message struct {
		Method string
		Params []string
		ID     any
	}
	err := json.Unmarshal(data, &message)
	var names []string
	for _, stream := range message.Params {
		names = append(names, strings.TrimSuffix(stream, binanceSuffix))
	}
	switch {
	case err == nil && message.Method == "SUBSCRIBE":
		return command{added: names, reply: object{"result": nil, "id": message.ID}}
	case err == nil && message.Method == "UNSUBSCRIBE":
		return command{removed: names, reply: object{"result": nil, "id": message.ID}}
	case err == nil && message.Method == "LIST_SUBSCRIPTIONS":
		streams := []string{}
		for _, name := range subscribed {
			streams = append(streams, name+binanceSuffix)
		}
		return command{reply: object{"result": streams, "id": message.ID}}
	}
	return command{reply: object{"code": 2, "msg": "Invalid request: expected SUBSCRIBE, UNSUBSCRIBE or LIST_SUBSCRIPTIONS"}}
}

func (binanceDialect) describeError(err error) any {
	return object{"code": 2, "msg": "Invalid request: " + err.Error()}
}

func (binanceDialect) buildMessages(model *Model, reply Reply, _ *workload.Feed) []any {
	return buildBookMessages(model, reply, func(name string, item Reply, bid, ask [2]string) any {
		return object{"stream": name + binanceSuffix, "data": object{"lastUpdateId": item.Version, "bids": [][2]string{bid}, "asks": [][2]string{ask}}}
	})
}

// hyperliquidDialect is Hyperliquid's channel l2Book, whose coin is the feed's name.
type hyperliquidDialect struct{}

func (d hyperliquidDialect) parseCommand(data []byte, _ []string) command {
	var message struct {
		Method       string
		Subscription struct{ Type, Coin string }
	}
	err := json.Unmarshal(data, &message)
	isBook, confirmation := err == nil && message.Subscription.Type == "l2Book", object{"channel": "subscriptionResponse", "data": json.RawMessage(data)}
	switch {
	case err == nil && message.Method == "ping":
		return command{reply: object{"channel": "pong"}}
	case isBook && message.Method == "subscribe":
		return command{added: []string{message.Subscription.Coin}, reply: confirmation}
	case isBook && message.Method == "unsubscribe":
		return command{removed: []string{message.Subscription.Coin}, reply: confirmation}
	}
	return command{reply: d.describeError(fmt.Errorf("message is %.60q, expected ping, subscribe or unsubscribe of l2Book", data))}
}

func (hyperliquidDialect) describeError(err error) any {
	return object{"channel": "error", "data": err.Error()}
}

func (hyperliquidDialect) buildMessages(model *Model, reply Reply, _ *workload.Feed) []any {
	return buildBookMessages(model, reply, func(name string, item Reply, bid, ask [2]string) any {
		levels := [][]object{{{"px": bid[0], "sz": bid[1], "n": 1}}, {{"px": ask[0], "sz": ask[1], "n": 1}}}
		publishedAt := model.convertToUnixMilliseconds(model.timelines[item.Feed].getStateAt(item.readAt).publishedAt)
		return object{"channel": "l2Book", "data": object{"coin": name, "time": publishedAt, "levels": levels}}
	})
}
