package provider

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	defaultPingInterval = time.Second
	// oracleAuthProtocol precedes the access token in the subprotocols of an oracle's WebSocket.
	oracleAuthProtocol = "pyth-lazer-auth"
)

// streamSettings is the key "stream" of a source.
type streamSettings struct {
	isWebSocket bool
	protocols   []string
	// onOpen is sent first, and subscribe once a message has matched ready. Both may be empty.
	onOpen                 []*node
	subscribe, unsubscribe *node
	ready                  matcher
	// match marks the data messages, and heartbeat those that show that the connection is current.
	match, heartbeat matcher
	// events has the types of the server-sent events with data, or is nil.
	events []string
	// At most one of these dates a heartbeat.
	heartbeatTime     *field
	heartbeatInterval time.Duration
	ping              *node
	pingInterval      time.Duration
	kind              record.Stream
	identity          []byte
}

// matcher lists the scalars that a message must have. A nil matcher is not declared.
type matcher []condition

type condition struct {
	path  []string
	value template
}

// matches reports whether document has every value of m, which may name parameters.
func (m matcher) matches(document *node, parameters map[string]string) bool {
	return !slices.ContainsFunc(m, func(c condition) bool {
		found := document.find(c.path...)
		return found.isAbsent() || !isSameItemKey(found.text, c.value.expand(parameters, false))
	})
}

func (m matcher) hasPlaceholder(name string) bool {
	return slices.ContainsFunc(m, func(c condition) bool { return slices.Contains(c.value.listNames(), name) })
}

// IsStream reports whether the source pushes its versions over a WebSocket or as server-sent events.
func (s *Source) IsStream() bool { return s.stream != nil }

// HasStreamTimes reports whether a message of the source's stream can have a time of the provider.
func (s *Source) HasStreamTimes() bool {
	f, isHTTP := s.format.(*httpFormat)
	return !isHTTP || f.times != [len(timeKeys)]*field{} || s.stream.heartbeatTime != nil
}

func isWebSocketURL(text string) bool {
	scheme, _, hasScheme := strings.Cut(text, "://")
	return hasScheme && (strings.EqualFold(scheme, "ws") || strings.EqualFold(scheme, "wss"))
}

func (s *Source) readMatcher(parent section, key string) (result matcher) {
	object := parent.getSection(key)
	for _, path := range object.listKeys() {
		value := object.object.find(path)
		if value.kind == jsonparser.Object || value.kind == jsonparser.Array {
			object.fail(path, "has type "+value.kind.String()+", expected string, number or boolean: separate the segments of a path with dots")
		}
		result = append(result, condition{parsePath(path).expand(nil), s.addTemplate(value.text)})
	}
	if parent.has(key) && result == nil {
		parent.fail(key, "is empty, expected paths with the values that mark the message")
	}
	return result
}

// readMessage reads a message that the client sends: JSON, or a string that is sent as it is.
func (s *Source) readMessage(parent section, key string, message *node) *node {
	if message.isAbsent() {
		return nil
	}
	if message.kind != jsonparser.Object && message.kind != jsonparser.Array && message.kind != jsonparser.String {
		parent.fail(key, "has type "+message.kind.String()+", expected object, array or string")
	}
	message.appendJSON(nil, func(text string) string { s.addRequestTemplate(text); return text })
	return message
}

// readHTTPStream reads the key "stream" of the kind "http".
func (s *Source) readHTTPStream(root section) {
	if !root.has("stream") {
		return
	}
	block := root.getSection("stream")
	block.checkKeys("subscribe unsubscribe match events onOpen ready protocols heartbeat heartbeatTime heartbeatIntervalMs ping")
	ping := block.getSection("ping")
	ping.checkKeys("send intervalMs")
	settings := &streamSettings{
		isWebSocket: isWebSocketURL(root.getString("url", "")), kind: record.StreamFixed,
		subscribe: s.readMessage(block, "subscribe", block.object.find("subscribe")), ping: s.readMessage(ping, "send", ping.object.find("send")),
		unsubscribe: s.readMessage(block, "unsubscribe", block.object.find("unsubscribe")),
		ready:       s.readMatcher(block, "ready"), match: s.readMatcher(block, "match"), heartbeat: s.readMatcher(block, "heartbeat"),
		heartbeatTime:     s.readField(block, "heartbeatTime", formatUnixMilliseconds),
		heartbeatInterval: readHeartbeatInterval(block, "heartbeatIntervalMs", 0), pingInterval: readHeartbeatInterval(ping, "intervalMs", defaultPingInterval),
	}
	if list := block.getNode("onOpen", jsonparser.Array); list != nil {
		for index, message := range list.children {
			if message.isAbsent() {
				block.fail("onOpen."+strconv.Itoa(index), "is null, expected object, array or string")
			}
			settings.onOpen = append(settings.onOpen, s.readMessage(block, "onOpen."+strconv.Itoa(index), message))
		}
	}
	for _, protocol := range block.getStrings("protocols") {
		settings.addProtocol(block, "protocols", parseTemplate(protocol).bind(s.secrets).String())
	}
	if settings.events = block.getStrings("events"); block.has("events") && len(settings.events) == 0 {
		block.fail("events", "is empty, expected the types of the events that have data")
	}
	if block.has("ping") && settings.ping == nil {
		ping.fail("send", "is missing")
	}
	if block.object != nil {
		settings.identity = describeStream(block.object, settings).sortMembers().appendJSON(nil, nil)
	}
	s.stream = settings
}

// describeStream returns the part of block that a feed's id covers, with one spelling for each meaning.
// Like headers, the keys that hold credentials are no part of it, and nor is unsubscribe, which changes no version.
func describeStream(block *node, settings *streamSettings) *node {
	described := block.replaceMembers("onOpen protocols unsubscribe")
	if path := block.find("heartbeatTime", "path"); path != nil && settings.heartbeatTime.format == formatUnixMilliseconds {
		described = described.replaceMembers("heartbeatTime", "heartbeatTime", path.text)
	}
	for index, member := range described.children {
		if member.key == "ping" && settings.pingInterval == defaultPingInterval {
			described.children[index] = member.replaceMembers("intervalMs")
		}
	}
	return described
}

func readHeartbeatInterval(parent section, key string, fallback time.Duration) time.Duration {
	if !parent.has(key) {
		return fallback
	}
	interval := parent.getMilliseconds(key)
	if interval < minPeriod || interval > lease.MaxHeartbeatInterval {
		parent.fail(key, "is "+strconv.FormatInt(interval.Milliseconds(), 10)+", expected 100 to 2000")
	}
	return interval
}

// addProtocol does not name an invalid protocol in its error, because that may be a credential.
func (t *streamSettings) addProtocol(parent section, key, protocol string) {
	if protocol == "" || slices.Contains(t.protocols, protocol) || strings.ContainsFunc(protocol, func(character rune) bool {
		return character <= ' ' || character > '~' || strings.ContainsRune(`()<>@,;:\"/[]?={}`, character)
	}) {
		parent.fail(key, "is invalid as WebSocket subprotocols, expected distinct HTTP tokens")
	}
	t.protocols = append(t.protocols, protocol)
}

// checkHTTPStream checks the rules of a stream that span keys, once the whole document is read.
func (f *httpFormat) checkHTTPStream(root section, s *Source) {
	t, block := s.stream, root.getSection("stream")
	for _, key := range [...]string{"subscribe", "unsubscribe", "onOpen", "ready", "protocols", "ping"} {
		if block.has(key) && !t.isWebSocket {
			block.fail(key, "needs a url that starts with ws:// or wss://: server-sent events flow only to the client")
		}
	}
	dateCount := len(slices.DeleteFunc([]string{"ping", "heartbeatTime", "heartbeatIntervalMs"}, func(key string) bool { return !block.has(key) }))
	switch {
	case t.isWebSocket && (len(s.headers) > 0 || f.method != "GET"):
		root.fail("url", "is a WebSocket, to which a browser can send no headers, method or body: put credentials in stream.protocols, in stream.onOpen, or as secrets in url")
	case t.isWebSocket && block.has("events"):
		block.fail("events", "needs server-sent events: the messages of a WebSocket have no type")
	case t.isWebSocket && t.match == nil && !f.batch.hasItems && !f.content.hasPlaceholder(s.batch.parameter):
		block.fail("match", "is missing: name paths and values that mark a data message, because a WebSocket also carries replies")
	case len(s.ResponseHeaderNames) > 0:
		root.fail("response", "names a header, and a stream's messages have none")
	case s.Contract.Timing == record.TimingLongPoll:
		root.fail("stream", `excludes the timing mode "long_poll"`)
	case (t.heartbeat != nil) != (dateCount == 1) || dateCount > 1:
		block.fail("heartbeat", "needs exactly one of stream.ping, stream.heartbeatTime and stream.heartbeatIntervalMs, and each of those needs it")
	case t.heartbeat != nil && len(s.publicKey) != 0:
		block.fail("heartbeat", "is not signed, and only signed data extends the lease of a source with trust.publicKey: use response.unchanged")
	case t.heartbeat == nil && f.times[0] == nil && f.times[1] == nil:
		root.fail("stream", "needs response.publishedAt, response.asOf or stream.heartbeat, or a delayed message could not be told from a current one")
	}
	if t.subscribe != nil && t.subscribe.hasPlaceholder(s.batch.parameter, true) {
		t.kind = record.StreamExtensible
	}
	if t.unsubscribe != nil && (t.kind != record.StreamExtensible || !t.unsubscribe.hasPlaceholder(s.batch.parameter, true)) {
		block.fail("unsubscribe", "needs the placeholder of batch.parameter, in itself and in stream.subscribe")
	}
}

// readOracleStream reads the key "stream" of the kind "oracle". It precedes readEndpoint.
func (s *Source) readOracleStream(root section, f *oracleFormat) {
	if !root.getBool("stream") {
		return
	}
	s.stream = &streamSettings{kind: record.StreamFixed, isWebSocket: f.scheme.BuildSubscription != nil}
	if isWebSocketURL(root.getString("url", "")) != s.stream.isWebSocket {
		expected := "https:// URL, for server-sent events"
		if s.stream.isWebSocket {
			expected = "wss:// URL, for a WebSocket"
		}
		root.fail("url", "does not fit a stream of the scheme "+f.scheme.Name+", expected its "+expected)
	}
	if s.stream.isWebSocket {
		s.stream.kind = record.StreamExtensible
	}
}

// moveTokenToProtocols turns the Authorization header of an oracle's WebSocket into subprotocols, which a browser can send.
func (s *Source) moveTokenToProtocols(root section) {
	for _, header := range s.headers {
		scheme, token, _ := strings.Cut(header.Value, " ")
		if !strings.EqualFold(header.Name, "Authorization") || !strings.EqualFold(scheme, "Bearer") {
			root.fail("headers."+header.Name, `cannot be sent to a WebSocket, expected only "Authorization": "Bearer TOKEN"`)
		}
		s.stream.protocols = []string{oracleAuthProtocol}
		s.stream.addProtocol(root, "headers."+header.Name, token)
	}
	s.headers = nil
}

// buildMessages returns the texts of template for feeds. A list in an array gives one message, and any other use of the batched parameter one per feed.
func (f *httpFormat) buildMessages(template *node, feeds []*Feed) (messages [][]byte) {
	name, values := feeds[0].Source.batch.parameter, listBatchValues(feeds)
	chunkSize := len(values)
	if template.hasPlaceholder(name, false) {
		chunkSize = 1
	}
	for chunk := range slices.Chunk(values, chunkSize) {
		if expanded := f.expandBody(template, maps.Clone(feeds[0].parameters), name, chunk); expanded.kind == jsonparser.String {
			messages = append(messages, []byte(expanded.text))
		} else {
			messages = append(messages, expanded.appendJSON(nil, nil))
		}
	}
	return messages
}
