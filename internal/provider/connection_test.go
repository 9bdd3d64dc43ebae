package provider

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

type connectionCase struct {
	Name, URL, Ping                   string
	Source                            caseSource
	Feeds                             []map[string]string
	Protocols, Opening, Subscriptions []string
	Messages                          []struct {
		Text, Error          string
		Items                map[string]string
		IsHeartbeat, IsReady bool
		SentAt               int64
	}
}

// streamCases is the table that js/test/streams.test.ts also runs.
type streamCases struct {
	Defaults    caseSource
	Connections []connectionCase
	Events      []struct {
		Name             string
		Chunks, Expected []string
	}
	TypedEvents []struct {
		Name             string
		Source           caseSource
		Parameters       map[string]string
		Events, Expected []string
	}
	EqualStreams   [][]json.RawMessage
	RefusedSources []struct {
		Source  caseSource
		Message string
	}
}

func loadStreamCases(t testing.TB) (cases streamCases) {
	text, err := os.ReadFile("../../testdata/stream-cases.json")
	if err == nil {
		err = json.Unmarshal(text, &cases)
	}
	if err != nil {
		t.Fatal(err)
	}
	return cases
}

func (cases *streamCases) parseSource(members caseSource) (*Source, error) {
	merged := maps.Clone(cases.Defaults)
	maps.Copy(merged, members)
	document, _ := json.Marshal(merged)
	return ParseSource(document)
}

// newConnection returns a connection whose feed ids are the indexes in c.Feeds.
func (cases *streamCases) newConnection(t testing.TB, c *connectionCase) *Connection {
	source, err := cases.parseSource(c.Source)
	if err != nil {
		t.Fatal(err)
	}
	var first *Feed
	var items []driver.FetchItem
	for index, parameters := range c.Feeds {
		feed, err := source.NewFeed(parameters)
		if err != nil {
			t.Fatal(err)
		}
		if index == 0 {
			first = feed
		}
		items = append(items, driver.FetchItem{Feed: wire.FeedID(index), Parameter: feed.Descriptor.GetParameter()})
	}
	return first.NewConnection(0, items)
}

func TestSpellingsOfOneStreamShareFeeds(t *testing.T) {
	cases, indexes := loadStreamCases(t), map[[record.EndpointBytes]byte]int{}
	for index, streams := range cases.EqualStreams {
		for _, stream := range streams {
			source, err := cases.parseSource(caseSource{"stream": stream})
			if err != nil {
				t.Fatal(err)
			}
			if indexes[source.Endpoint] = index; len(indexes) != index+1 {
				t.Fatalf("%s makes %d endpoints, expected %d", stream, len(indexes), index+1)
			}
		}
	}
}

func takeOutgoing(c *Connection) (texts []string) {
	for _, message := range c.TakeOutgoing() {
		texts = append(texts, string(message))
	}
	return texts
}

func describeItems(message *Message) map[string]string {
	items := map[string]string{}
	for _, item := range message.Items {
		text := strconv.FormatUint(item.Result.Version, 10) + " " + string(item.Result.Content)
		if item.Result.Outcome == driver.OutcomeUnchanged {
			text += "unchanged"
		} else if item.Result.Outcome != driver.OutcomeContent {
			text = "error"
		}
		key := strconv.Itoa(int(item.Feed))
		items[key] = strings.TrimPrefix(items[key]+", "+text, ", ")
	}
	return items
}

func TestConnectionCases(t *testing.T) {
	cases := loadStreamCases(t)
	for _, c := range cases.Connections {
		t.Run(c.Name, func(t *testing.T) {
			connection := cases.newConnection(t, &c)
			if request := connection.BuildRequest(); request.URL != c.URL || !slices.Equal(request.Protocols, c.Protocols) {
				t.Errorf("got the request %+v, expected %s with the protocols %q", request, c.URL, c.Protocols)
			}
			connection.Open(0)
			sent := takeOutgoing(connection)
			for _, m := range c.Messages {
				if m.IsReady && !slices.Equal(sent, c.Opening) {
					t.Errorf("sent %q before the provider was ready, expected %q", sent, c.Opening)
				}
				if m.IsHeartbeat && c.Ping != "" {
					if connection.Ping(0); !slices.Equal(takeOutgoing(connection), []string{c.Ping}) {
						t.Errorf("did not send the ping %q", c.Ping)
					}
				}
				message := connection.ParseMessage(0, []byte(m.Text))
				sent = append(sent, takeOutgoing(connection)...)
				if items := describeItems(&message); !maps.Equal(items, m.Items) || message.IsHeartbeat != m.IsHeartbeat || message.SentAt != m.SentAt {
					t.Errorf("%s: got %q and %+v, expected %+v", m.Text, items, message.StreamMessage, m)
				}
				if (message.Err != nil) != (m.Error != "") || (message.Err != nil && !strings.Contains(message.Err.Error(), m.Error)) {
					t.Errorf("%s: got the error %v, expected %q", m.Text, message.Err, m.Error)
				}
			}
			if expected := slices.Concat(c.Opening, c.Subscriptions); !slices.Equal(sent, expected) {
				t.Errorf("sent %q, expected %q", sent, expected)
			}
		})
	}
}

func TestStreamSourcesAreRefused(t *testing.T) {
	cases := loadStreamCases(t)
	for _, c := range cases.RefusedSources {
		if _, err := cases.parseSource(c.Source); err == nil || !strings.Contains(err.Error(), c.Message) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("got %v, expected %q", err, c.Message)
		}
	}
}

func TestEventCases(t *testing.T) {
	for _, c := range loadStreamCases(t).Events {
		var parser eventParser
		var events []string
		for _, chunk := range c.Chunks {
			for _, event := range parser.parseChunk([]byte(chunk)) {
				events = append(events, strings.TrimPrefix(event.eventType+"="+string(event.data), "="))
			}
		}
		if !slices.Equal(events, c.Expected) {
			t.Errorf("%s: got %q, expected %q", c.Name, events, c.Expected)
		}
	}
}

func TestOnlyDataEventsAreData(t *testing.T) {
	cases := loadStreamCases(t)
	for _, c := range cases.TypedEvents {
		var items []string
		for _, message := range cases.newConnection(t, &connectionCase{Source: c.Source, Feeds: []map[string]string{c.Parameters}}).ParseEvents(0, []byte(strings.Join(c.Events, "\n\n")+"\n\n")) {
			for _, text := range describeItems(&message) {
				items = append(items, strings.TrimPrefix(text, "0 "))
			}
		}
		if !slices.Equal(items, c.Expected) {
			t.Errorf("%s: got %q, expected %q", c.Name, items, c.Expected)
		}
	}
}

func TestOversizedContentOfANewEventTypeFailsItsFeed(t *testing.T) {
	cases := loadStreamCases(t)
	connection := cases.newConnection(t, &connectionCase{Source: cases.TypedEvents[2].Source, Feeds: []map[string]string{{}}})
	messages := connection.ParseEvents(0, []byte("event: update\ndata: {\"a\":\""+strings.Repeat("~", record.MaxContentBytes)+"\"}\n\n"))
	if len(messages[0].Items) != 1 || messages[0].Items[0].Result.ItemError != driver.ItemErrorOversized {
		t.Errorf("got %+v, expected an oversized item", messages[0].Items)
	}
}

func TestOversizedEventFailsOnlyTheFeedThatItNames(t *testing.T) {
	cases := loadStreamCases(t)
	connection := cases.newConnection(t, &cases.Connections[3])
	connection.Open(0)
	messages := connection.ParseEvents(0, []byte(`data: {"b":"`))
	for range 2 * MaxResponseBytes >> 16 {
		messages = append(messages, connection.ParseEvents(0, bytes.Repeat([]byte("~"), 1<<16))...)
	}
	if size := len(connection.events.line); size > MaxResponseBytes+16 {
		t.Errorf("the parser keeps %d bytes, expected about MaxResponseBytes", size)
	}
	messages = append(messages, connection.ParseEvents(0, []byte("\"}\n\ndata: {\"a\":{\"version\":1,\"price\":2}}\n\n"))...)
	if len(messages) != 2 || len(messages[0].Items) != 1 || messages[0].Items[0].Result.ItemError != driver.ItemErrorOversized || describeItems(&messages[1])["1"] != "1 2" {
		t.Errorf("got %+v, expected feed 0 oversized and then a value of feed 1", messages)
	}
}

func TestReplyIsAsOldAsItsPing(t *testing.T) {
	cases := loadStreamCases(t)
	connection := cases.newConnection(t, &cases.Connections[0])
	connection.Open(0)
	connection.Ping(2 * time.Second)
	connection.Ping(4 * time.Second)
	for _, expected := range []time.Duration{8 * time.Second, 6 * time.Second} {
		if message := connection.ParseMessage(10*time.Second, []byte(`{"channel":"pong"}`)); message.Age != expected {
			t.Errorf("Age is %v, expected %v", message.Age, expected)
		}
	}
	if connection.ParseMessage(10*time.Second, []byte(`{"channel":"pong"}`)).IsHeartbeat {
		t.Error("a reply without a ping counts as a heartbeat")
	}
}

func TestPeriodicHeartbeatsThatArriveSlowlyAge(t *testing.T) {
	cases := loadStreamCases(t)
	c := connectionCase{Feeds: []map[string]string{{}}, Source: caseSource{"stream": []byte(`{"match":{"a":1},"heartbeat":{"b":1},"heartbeatIntervalMs":1000}`)}}
	for gap, expected := range map[time.Duration]time.Duration{time.Second: 0, 2 * time.Second: 9900 * time.Millisecond} {
		connection := cases.newConnection(t, &c)
		connection.Open(0)
		var message Message
		for index := range time.Duration(10) {
			message = connection.ParseMessage((index+1)*gap, []byte(`{"b":1}`))
		}
		if !message.IsHeartbeat || message.Age != expected {
			t.Errorf("the tenth heartbeat at gaps of %v has Age %v, expected %v", gap, message.Age, expected)
		}
	}
}

func TestExtensionNamesOnlyTheAddedFeeds(t *testing.T) {
	cases := loadStreamCases(t)
	connection := cases.newConnection(t, &cases.Connections[1])
	connection.Open(0)
	connection.TakeOutgoing()
	connection.Extend([]driver.FetchItem{{Feed: 2, Parameter: "solusdt"}})
	if sent := takeOutgoing(connection); !slices.Equal(sent, []string{`{"method":"SUBSCRIBE","params":["solusdt@depth20"],"id":1}`}) || connection.feed.Descriptor.Batch.Stream != record.StreamExtensible {
		t.Errorf("sent %q", sent)
	}
}

func TestFeedOutsideTheBatchHasAConnectionOfItsOwn(t *testing.T) {
	cases := loadStreamCases(t)
	source, _ := cases.parseSource(cases.Connections[1].Source)
	feed, err := source.NewFeed(map[string]string{"symbol": "1inchusdt"})
	if err != nil || feed.Descriptor.Batch.Limit != 1 || feed.ResolveItem(feed.Descriptor.GetParameter()) != feed || feed.ResolveItem("btcusdt") != nil {
		t.Errorf("got %+v and %v, expected a batch that resolves only the feed itself", feed.Descriptor, err)
	}
}

func TestOracleStreamRequests(t *testing.T) {
	id := strings.Repeat("ab", 32)
	for _, c := range []struct{ members, id, url, protocols, subscription, refusal string }{
		{members: `"scheme":"pyth-hermes","url":"https://hermes.test"`, id: id, url: "https://hermes.test/v2/updates/price/stream?encoding=base64&parsed=false&ids[]=" + id},
		{
			members: `"scheme":"pyth-pro-ed25519","url":"wss://pro.test","headers":{"Authorization":"Bearer SECRET"}`, id: "7", url: "wss://pro.test/v1/stream", protocols: "pyth-lazer-auth SECRET",
			subscription: `{"type":"subscribe","subscriptionId":1,"deliveryFormat":"json","priceFeedIds":[7],"formats":["solana"],`,
		},
		{members: `"scheme":"pyth-pro-ecdsa","url":"wss://pro.test/v1/prices/stream","pollIntervalMs":400`, id: "7", url: "wss://pro.test/v1/prices/stream", subscription: `"fixed_rate@200ms"`},
		{members: `"scheme":"pyth-pro-ed25519","url":"https://pro.test"`, refusal: "expected its wss:// URL"},
		{members: `"scheme":"pyth-hermes","url":"wss://hermes.test"`, refusal: "expected its https:// URL"},
		{members: `"scheme":"pyth-pro-ed25519","url":"wss://pro.test","headers":{"X-Key":"SECRET"}`, refusal: "cannot be sent to a WebSocket"},
		{members: `"scheme":"pyth-hermes","proxy":{"url":"https://proxy.test"}`, refusal: "stream excludes proxy"},
	} {
		source, err := ParseSource([]byte(`{"kind":"oracle","scope":"public","stream":true,` + c.members + `}`))
		if (err != nil) != (c.refusal != "") || (err != nil && (!strings.Contains(err.Error(), c.refusal) || strings.Contains(err.Error(), "SECRET"))) {
			t.Errorf("%s: got the error %v, expected %q", c.members, err, c.refusal)
		}
		if err != nil {
			continue
		}
		feed, _ := source.NewFeed(map[string]string{"id": c.id})
		connection := feed.NewConnection(0, nil)
		connection.Open(0)
		request, sent := connection.BuildRequest(), strings.Join(takeOutgoing(connection), "")
		if request.URL != c.url || strings.Join(request.Protocols, " ") != c.protocols || request.Body != nil || !strings.Contains(sent, c.subscription) {
			t.Errorf("%s: got %+v and %s", c.members, request, sent)
		}
	}
}

func FuzzConnection(f *testing.F) {
	cases := loadStreamCases(f)
	for index, c := range cases.Connections {
		for _, m := range c.Messages {
			f.Add(uint8(index), []byte(m.Text))
		}
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		connection := cases.newConnection(t, &cases.Connections[int(index)%len(cases.Connections)])
		connection.Open(0)
		for _, message := range append(connection.ParseEvents(0, data), connection.ParseMessage(0, data)) {
			for position, item := range message.Items {
				if (item.Result.Outcome > driver.OutcomeUnchanged) != (message.ItemErrors[position] != nil) {
					t.Errorf("item %+v has the error %v", item, message.ItemErrors[position])
				}
			}
		}
	})
}
