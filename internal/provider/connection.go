package provider

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxOpenPingCount bounds the pings without a reply. The core closes such a connection long before.
	maxOpenPingCount = 64
	// A provider's heartbeats may be 1 / heartbeatDriftDivisor further apart than declared.
	heartbeatDriftDivisor = 100
	// maxTransitTime limits the allowance for a heartbeat's transit, which is the duration of the handshake.
	maxTransitTime = time.Second
)

// Connection is the state of one stream, without its I/O. It is not safe for concurrent use. Times are on any monotonic clock.
//
// A driver sends BuildRequest, and calls Open when that has succeeded. It then calls ParseMessage for each message of a
// WebSocket, or ParseEvents for each chunk of a body, and Ping every GetPingInterval. After each call it sends TakeOutgoing.
type Connection struct {
	feed     *Feed
	settings *streamSettings
	items    []connectionItem
	// The first subscribedCount of items have been named to the provider, in subscriptionCount messages of an oracle.
	subscribedCount, subscriptionCount int
	isReady                            bool
	outgoing                           [][]byte
	events                             eventParser
	// dataTypes has the types of the events that have had data.
	dataTypes map[string]bool
	// pingTimes has the pings without a reply, oldest first.
	pingTimes []time.Duration
	// heartbeatAt is the latest time at which the last heartbeat can have arrived if it was not delayed.
	createdAt, heartbeatAt, transitTime time.Duration
}

type connectionItem struct {
	id           wire.FeedID
	feed         *Feed
	subscription int
}

// Message is a parsed message of a Connection.
type Message struct {
	driver.StreamMessage
	// Feeds has the feed of each item, and ItemErrors explains each unsuccessful one.
	Feeds      []*Feed
	ItemErrors []error
	// Err is the provider's error for the whole connection, which the driver then closes.
	Err error
	// ParsedAt is the time with which the message was parsed, and from which Age counts.
	ParsedAt time.Duration
	// isRefusal means that the items are those that an error of the provider names.
	isRefusal bool
	// isUnreadable means that the text starts like JSON, but is malformed or oversized.
	isUnreadable bool
}

// IsEmpty reports whether m says nothing about the connection or its feeds.
func (m *Message) IsEmpty() bool { return len(m.Items) == 0 && !m.IsHeartbeat && m.Err == nil }

// FailItem makes the item at index an InvalidItem, unless err is nil.
func (m *Message) FailItem(index int, err error) {
	if err != nil {
		m.Items[index].Result, m.ItemErrors[index] = InvalidItem, err
	}
}

func (m *Message) addItem(item *connectionItem, result driver.FetchResult, err error) {
	result, err = classifyItem(result, err)
	m.Items = append(m.Items, driver.StreamItem{Feed: item.id, Result: result})
	m.Feeds, m.ItemErrors = append(m.Feeds, item.feed), append(m.ItemErrors, err)
}

// NewConnection returns the state of a connection that starts at now, for items, which ResolveItem has allowed. Without items it is for f.
func (f *Feed) NewConnection(now time.Duration, items []driver.FetchItem) *Connection {
	if len(items) == 0 {
		return NewConnection(now, []*Feed{f})
	}
	c := NewConnection(now, f.ResolveItems(driver.FetchRequest{Items: items}))
	for index, item := range items {
		c.items[index].id = item.Feed
	}
	return c
}

// NewConnection is Feed.NewConnection for feeds that differ only in the batched parameter. Its messages have no feed ids.
func NewConnection(now time.Duration, feeds []*Feed) *Connection {
	f := feeds[0]
	c := &Connection{feed: f, settings: f.Source.stream, createdAt: now, dataTypes: map[string]bool{}}
	for _, feed := range feeds {
		c.items = append(c.items, connectionItem{feed: feed})
	}
	if slices.Contains(f.Source.url.listNames(), f.Source.batch.parameter) && c.settings.kind == record.StreamExtensible {
		// The URL names the first feeds, and a message only those that are added later.
		c.subscribedCount = len(c.items)
	}
	return c
}

func (c *Connection) listFeeds(start int) (feeds []*Feed) {
	for _, item := range c.items[start:] {
		feeds = append(feeds, item.feed)
	}
	return feeds
}

// BuildRequest returns the request that opens the connection.
func (c *Connection) BuildRequest() Request {
	return BuildBatchRequest(c.listFeeds(0), driver.FetchRequest{})
}

// GetPingInterval returns zero if the source has no ping.
func (c *Connection) GetPingInterval() time.Duration {
	if c.settings.ping == nil {
		return 0
	}
	return c.settings.pingInterval
}

// TakeOutgoing returns the text messages that the driver must send, in order.
func (c *Connection) TakeOutgoing() (messages [][]byte) {
	messages, c.outgoing = c.outgoing, nil
	return messages
}

func (c *Connection) queueMessage(template *node, feeds []*Feed) {
	if format, isHTTP := c.feed.Source.format.(*httpFormat); isHTTP && template != nil {
		c.outgoing = append(c.outgoing, format.buildMessages(template, feeds)...)
	}
}

// Open takes in that the handshake has succeeded.
func (c *Connection) Open(now time.Duration) {
	c.heartbeatAt, c.transitTime = now, min(now-c.createdAt, maxTransitTime)
	for _, template := range c.settings.onOpen {
		c.queueMessage(template, c.listFeeds(0))
	}
	c.isReady = c.settings.ready == nil
	c.subscribe()
}

// Extend adds items, which ResolveItem has allowed. It subscribes again to those that it has.
func (c *Connection) Extend(items []driver.FetchItem) {
	for _, item := range items {
		if index := slices.IndexFunc(c.items, func(other connectionItem) bool { return other.id == item.Feed }); index >= 0 {
			if c.items = slices.Delete(c.items, index, index+1); index < c.subscribedCount {
				c.subscribedCount--
			}
		}
		c.items = append(c.items, connectionItem{id: item.Feed, feed: c.feed.ResolveItem(item.Parameter)})
	}
	c.subscribe()
}

// Reduce removes the items with ids, and reports whether the source can unsubscribe from them.
func (c *Connection) Reduce(ids []wire.FeedID) bool {
	if c.settings.unsubscribe == nil || !c.isReady {
		return false
	}
	var removed []*Feed
	c.items = slices.DeleteFunc(c.items, func(item connectionItem) bool {
		if slices.Contains(ids, item.id) {
			removed = append(removed, item.feed)
		}
		return slices.Contains(ids, item.id)
	})
	if c.subscribedCount = len(c.items); len(removed) > 0 {
		c.queueMessage(c.settings.unsubscribe, removed)
	}
	return true
}

// subscribe names the feeds that the provider has not been told of.
func (c *Connection) subscribe() {
	if !c.isReady || c.subscribedCount == len(c.items) {
		return
	}
	added := c.listFeeds(c.subscribedCount)
	if oracle, isOracle := c.feed.Source.format.(*oracleFormat); isOracle && c.settings.isWebSocket {
		c.subscriptionCount++
		c.outgoing = append(c.outgoing, []byte(oracle.scheme.BuildSubscription(c.subscriptionCount, listNames(added), c.feed.Source.Contract.Period)))
	}
	c.queueMessage(c.settings.subscribe, added)
	for ; c.subscribedCount < len(c.items); c.subscribedCount++ {
		c.items[c.subscribedCount].subscription = c.subscriptionCount
	}
}

// Ping queues the source's ping.
func (c *Connection) Ping(now time.Duration) {
	if c.isReady && len(c.pingTimes) < maxOpenPingCount {
		c.pingTimes = append(c.pingTimes, now)
		c.queueMessage(c.settings.ping, []*Feed{c.feed})
	}
}

// ParseRefusal classifies a response that has not opened the connection.
func (c *Connection) ParseRefusal(response Response) (driver.FetchResult, error) {
	if response.Status/100 == 2 {
		return driver.FetchResult{Outcome: driver.OutcomeRejected}, errors.New("provider returned HTTP " + strconv.Itoa(response.Status) + " with Content-Type " +
			quote(findHeader(response.Headers, "Content-Type")) + ", expected a WebSocket or text/event-stream")
	}
	return driver.FetchResult{Outcome: ClassifyErrorStatus(response.Status), RetryAfter: parseRetryAfter(response.Headers), IsUnauthorized: IsUnauthorizedStatus(response.Status)},
		errors.New("provider returned HTTP " + strconv.Itoa(response.Status))
}

// IsEventStream reports whether response, without its body, opens a stream of server-sent events.
func IsEventStream(response Response) bool {
	return response.Status == 200 && strings.HasPrefix(strings.ToLower(findHeader(response.Headers, "Content-Type")), "text/event-stream")
}

// ParseEvents is ParseMessage for each event that chunk completes.
func (c *Connection) ParseEvents(now time.Duration, chunk []byte) (messages []Message) {
	for _, event := range c.events.parseChunk(chunk) {
		messages = append(messages, c.filterEvent(event.eventType, c.ParseMessage(now, event.data)))
	}
	return messages
}

// ParseMessage parses a message, of which a driver passes at most MaxResponseBytes + 1 bytes. The result points into data.
func (c *Connection) ParseMessage(now time.Duration, data []byte) (message Message) {
	if message.ParsedAt = now; len(data) > MaxResponseBytes {
		c.failNamedItems(&message, data, itemError{errors.New("message has more than 2097152 bytes"), driver.ItemErrorOversized})
		return message
	}
	document, err := parseResponseJSON(data)
	if err != nil {
		if c.settings.heartbeat.matchesText(data) {
			c.readHeartbeat(&message, now, nil)
		} else {
			c.failNamedItems(&message, data, errors.New("message: "+err.Error()))
		}
		return message
	}
	switch format := c.feed.Source.format.(type) {
	case *oracleFormat:
		c.readOracleMessage(&message, format, document)
	case *httpFormat:
		c.readHTTPMessage(&message, now, format, document)
	}
	return message
}

// matchesText reports whether m is {"": text} for a message that is not JSON, such as pong.
func (m matcher) matchesText(data []byte) bool {
	return m != nil && m.matches(&node{kind: jsonparser.String, text: string(bytes.TrimSpace(data))}, nil)
}

// failNamedItems fails the feeds of which text may have been a version, so that no heartbeat confirms the version before it.
func (c *Connection) failNamedItems(message *Message, text []byte, err error) {
	name, trimmed := c.feed.Source.batch.parameter, bytes.TrimSpace(text)
	message.isUnreadable = len(trimmed) > 0 && (trimmed[0] == '{' || trimmed[0] == '[')
	for index := range c.items {
		item := &c.items[index]
		if (len(c.items) == 1 && message.isUnreadable) || containsToken(text, item.feed.parameters[name]) {
			message.addItem(item, driver.FetchResult{Outcome: driver.OutcomeFailed}, err)
		}
	}
}

// containsToken reports whether text has token with no letter or digit beside it.
func containsToken(text []byte, token string) bool {
	for start := 0; token != ""; start++ {
		offset := bytes.Index(text[start:], []byte(token))
		if offset < 0 {
			break
		}
		start += offset
		if end := start + len(token); (start == 0 || !isAlphanumeric(text[start-1])) && (end == len(text) || !isAlphanumeric(text[end])) {
			return true
		}
	}
	return false
}

// readHeartbeat dates a heartbeat. A connection delivers in order, so the n-th reply was sent after the n-th ping,
// and each periodic heartbeat one interval after the last, however long both were delayed.
func (c *Connection) readHeartbeat(message *Message, now time.Duration, document *node) {
	switch t := c.settings; {
	case t.heartbeatTime != nil:
		milliseconds, err := t.heartbeatTime.format.parse(t.heartbeatTime.find(Response{}, document, c.feed.parameters).findText())
		message.IsHeartbeat, message.SentAt = err == nil && milliseconds != 0, int64(milliseconds)
	case t.heartbeatInterval != 0:
		c.heartbeatAt = min(now, c.heartbeatAt+t.heartbeatInterval+t.heartbeatInterval/heartbeatDriftDivisor)
		message.IsHeartbeat, message.Age = true, now-c.heartbeatAt+c.transitTime
	case len(c.pingTimes) > 0:
		message.IsHeartbeat, message.Age, c.pingTimes = true, now-c.pingTimes[0], c.pingTimes[1:]
	}
}

func (c *Connection) readHTTPMessage(message *Message, now time.Duration, f *httpFormat, document *node) {
	t, source := c.settings, c.feed.Source
	if !c.isReady && t.ready != nil && t.ready.matches(document, c.feed.parameters) {
		c.isReady = true
		c.subscribe()
		return
	}
	if t.heartbeat != nil && t.heartbeat.matches(document, c.feed.parameters) {
		c.readHeartbeat(message, now, document)
		return
	}
	if text := f.findFailure(Response{}, document, c.feed.parameters); text != "" && !f.hasErrorPerItem(source.batch.parameter) {
		// Another peer may have named a value that the provider does not know, which must not end the connection for all.
		if c.failNamedItems(message, document.raw, itemError{describeFailure(source, text), driver.ItemErrorUnknown}); len(message.Items) == 0 || len(c.items) == 1 {
			*message = Message{Err: describeFailure(source, text)}
		}
		message.isRefusal = true
		return
	}
	list := document.find(f.batch.items...)
	if !f.batch.hasItems || list == nil || list.kind != jsonparser.Array {
		list = &node{}
	}
	// A message can have several events of one feed, of which the last is its latest value unless they are swapped.
	slices.Reverse(list.children)
	for index := range c.items {
		if item := &c.items[index]; t.match.matches(document, item.feed.parameters) && f.hasItem(document, item.feed) {
			last, err := f.parseItem(Response{Body: document.raw}, document, item.feed)
			if latest := f.findLaterEvent(document, list, item.feed, &last); err == nil && latest != nil {
				message.addItem(item, *latest, nil)
			}
			message.addItem(item, last, err)
		}
	}
}

// findLaterEvent returns the latest event of feed that was swapped with last, or nil. list is a part of document, and has the last event first.
func (f *httpFormat) findLaterEvent(document, list *node, feed *Feed, last *driver.FetchResult) (latest *driver.FetchResult) {
	events := list.children
	for index := 1; index < len(events); index++ {
		if list.children = events[index : index+1]; !f.hasItem(document, feed) {
			continue
		}
		earlier, err := f.parseItem(Response{Body: document.raw}, document, feed)
		if err == nil && record.IsSwapped(&feed.Source.Contract, getOrder(&earlier), getOrder(cmp.Or(latest, last))) {
			latest = &earlier
		}
	}
	list.children = events
	return latest
}

// getOrder returns the fields of result that order it.
func getOrder(result *driver.FetchResult) *record.Record {
	return &record.Record{Version: result.Version, PublishedAt: result.PublishedAt, AsOf: result.AsOf}
}

// hasItem reports whether a data message is about feed.
func (f *httpFormat) hasItem(document *node, feed *Feed) bool {
	name := feed.Source.batch.parameter
	if f.batch.hasItems {
		return f.batch.selectItem(document, f.batch.items, feed.parameters[name]) != nil
	}
	end := slices.IndexFunc(f.content, func(segment template) bool { return slices.Contains(segment.listNames(), name) }) + 1
	return !document.find(f.content[:end].expand(feed.parameters)...).isAbsent()
}

func (c *Connection) readOracleMessage(message *Message, f *oracleFormat, document *node) {
	subscription, _ := strconv.Atoi(document.findText("subscriptionId"))
	if kind := document.findText("type"); kind == "error" || kind == "subscriptionError" {
		err := describeFailure(c.feed.Source, document.findText("error")+document.findText("message"))
		// A subscription whose feeds are all invalid fails, and must not end the others.
		for index := range c.items {
			if item := &c.items[index]; item.subscription == subscription {
				message.addItem(item, driver.FetchResult{Outcome: driver.OutcomeRejected}, itemError{err, driver.ItemErrorUnknown})
			}
		}
		if len(message.Items) == 0 {
			message.Err = err
		}
		return
	}
	if document.find(f.scheme.ResponseMember).isAbsent() {
		return
	}
	proofs, _, err := f.cutDocument(document)
	for index := range c.items {
		if item := &c.items[index]; item.subscription != subscription {
			continue
		} else if err != nil {
			message.addItem(item, driver.FetchResult{Outcome: driver.OutcomeFailed}, err)
		} else {
			result, itemErr := f.parseItem(proofs, item.feed.Descriptor.Name)
			message.addItem(item, result, itemErr)
		}
	}
}
