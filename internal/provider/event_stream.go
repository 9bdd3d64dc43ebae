package provider

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

const defaultEventType, errorEventType, pingEventType = "message", "error", "ping"

// eventParser splits a text/event-stream body into its events (WHATWG HTML, section 9.2.6).
// It keeps at most MaxResponseBytes + 1 bytes of a line and of an event, so an oversized event costs only itself.
type eventParser struct {
	line, data []byte
	hasData    bool
	eventType  string
	// followsCarriageReturn means that the last chunk ended with CR, whose LF may start the next.
	followsCarriageReturn bool
}

// serverEvent has an empty eventType for the default one, "message".
type serverEvent struct {
	eventType string
	data      []byte
}

// parseChunk returns the events that chunk completes.
func (p *eventParser) parseChunk(chunk []byte) (events []serverEvent) {
	for len(chunk) > 0 {
		if p.followsCarriageReturn {
			chunk, p.followsCarriageReturn = bytes.TrimPrefix(chunk, []byte("\n")), false
		}
		end := bytes.IndexAny(chunk, "\r\n")
		if end < 0 {
			p.line = appendLimited(p.line, chunk, len("data: "))
			break
		}
		line := bytes.TrimPrefix(appendLimited(p.line, chunk[:end], len("data: ")), []byte("\ufeff"))
		chunk, p.followsCarriageReturn, p.line = chunk[end+1:], chunk[end] == '\r', nil
		switch name, value, _ := bytes.Cut(line, []byte(":")); {
		case len(line) == 0:
			if p.hasData {
				events = append(events, serverEvent{p.eventType, p.data})
			}
			p.eventType, p.data, p.hasData = "", nil, false
		case string(name) == "event":
			if p.eventType = string(bytes.TrimPrefix(value, []byte(" "))); p.eventType == defaultEventType {
				p.eventType = ""
			}
		case string(name) == "data":
			if p.hasData {
				p.data = appendLimited(p.data, []byte("\n"), 0)
			}
			p.data, p.hasData = appendLimited(p.data, bytes.TrimPrefix(value, []byte(" ")), 0), true
		}
	}
	return events
}

// appendLimited appends as much of added as keeps the result within MaxResponseBytes + 1 + extraBytes.
func appendLimited(text, added []byte, extraBytes int) []byte {
	return append(text, added[:min(len(added), MaxResponseBytes+1+extraBytes-len(text))]...)
}

// isDataEvent reports whether events of eventType have data by the declaration, and whether message, which one has given, shows that they do.
func (c *Connection) isDataEvent(eventType string, message *Message) (isDeclared, isShown bool) {
	if isDeclared = eventType == ""; c.settings.events != nil {
		isDeclared = slices.Contains(c.settings.events, cmp.Or(eventType, defaultEventType))
	}
	if !isDeclared && (c.settings.events != nil || eventType == errorEventType || eventType == pingEventType) {
		return false, false
	}
	// A value of match with a placeholder only says which feed an event is about.
	f, isHTTP := c.feed.Source.format.(*httpFormat)
	isSelective := isDeclared || !isHTTP || len(f.content) > 0 || f.version != nil ||
		slices.ContainsFunc(c.settings.match, func(m condition) bool { return len(m.value.listNames()) == 0 })
	return isDeclared, slices.ContainsFunc(message.Items, func(item driver.StreamItem) bool {
		return item.Result.Outcome <= driver.OutcomeUnchanged && (isSelective || item.Result.PublishedAt != 0 || item.Result.AsOf != 0)
	})
}

// filterEvent takes the values out of message, which an event of eventType has given, unless that type has data.
func (c *Connection) filterEvent(eventType string, message Message) Message {
	isDeclared, isShown := c.isDataEvent(eventType, &message)
	if isShown {
		c.dataTypes[eventType] = true
	}
	if isDeclared || c.dataTypes[eventType] || message.isRefusal {
		return message
	}
	filtered := Message{StreamMessage: message.StreamMessage, Err: message.Err, ParsedAt: message.ParsedAt}
	filtered.Items = nil
	// Without stream.events, what may have been a version must end the confirmations of the one before.
	mayBeData := c.settings.events == nil && eventType != errorEventType && eventType != pingEventType
	format, isHTTP := c.feed.Source.format.(*httpFormat)
	for index, item := range message.Items {
		hasInvalidField := isHTTP && len(format.content) > 0 && item.Result.Outcome == driver.OutcomeRejected && item.Result.ItemError != driver.ItemErrorUnknown
		target, err := &connectionItem{id: item.Feed, feed: message.Feeds[index]}, message.ItemErrors[index]
		if err != nil && (eventType == errorEventType || (mayBeData && (message.isUnreadable || hasInvalidField || item.Result.ItemError == driver.ItemErrorOversized))) {
			filtered.addItem(target, item.Result, err)
		} else if err == nil && mayBeData {
			err = errors.New("event has the type " + quote(eventType) + ": list the types that have data in stream.events")
			filtered.addItem(target, driver.FetchResult{Outcome: driver.OutcomeFailed}, err)
		}
	}
	return filtered
}
