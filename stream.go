package fetchmesh

import (
	"encoding/json"
	"time"
)

// Match lists the values, by their dot-separated paths, that mark a stream's message. A string may have placeholders.
type Match map[string]any

// HTTPStream says how a WebSocket, for a wss:// URL, or server-sent events carry the feeds of an HTTPSource.
// A message that the peer sends is JSON, or a string that is sent as it is.
type HTTPStream struct {
	// Subscribe is sent once per feed, or once for all if HTTPBatch.Parameter is in an array.
	Subscribe any `json:"subscribe,omitempty"`
	// Unsubscribe is its opposite. Without it, the mesh replaces a connection to remove a feed.
	Unsubscribe any `json:"unsubscribe,omitempty"`
	// Match marks a data message.
	Match Match `json:"match,omitempty"`
	// Events has the types of the server-sent events with data, with "message" for those without a type.
	Events []string `json:"events,omitempty"`
	// OnOpen is sent first, for example to log in. Subscribe waits for a reply that matches Ready, if that is set.
	OnOpen []any `json:"onOpen,omitempty"`
	Ready  Match `json:"ready,omitempty"`
	// Protocols has the WebSocket's subprotocols, which may name secrets.
	Protocols []string `json:"protocols,omitempty"`
	// Heartbeat marks a message that shows the connection to be current. It needs one of Ping, HeartbeatTime and HeartbeatInterval.
	Heartbeat Match `json:"heartbeat,omitempty"`
	// Ping is answered with one Heartbeat. It is sent every PingInterval, by default every second.
	Ping         any           `json:"-"`
	PingInterval time.Duration `json:"-"`
	// HeartbeatTime locates the provider's time in a heartbeat.
	HeartbeatTime Field `json:"heartbeatTime,omitzero"`
	// HeartbeatInterval is the fixed interval of heartbeats without a time.
	HeartbeatInterval time.Duration `json:"-"`
}

// MarshalJSON returns the stream object of a source document.
func (s HTTPStream) MarshalJSON() ([]byte, error) {
	type members HTTPStream
	type ping struct {
		Send     any     `json:"send,omitempty"`
		Interval float64 `json:"intervalMs,omitempty"`
	}
	return json.Marshal(struct {
		members
		Ping              ping    `json:"ping,omitzero"`
		HeartbeatInterval float64 `json:"heartbeatIntervalMs,omitempty"`
	}{members(s), ping{s.Ping, toMilliseconds(s.PingInterval)}, toMilliseconds(s.HeartbeatInterval)})
}
