package provider

import "bytes"

// eventParser splits a text/event-stream body into the data of its events (WHATWG HTML, section 9.2.6).
// It keeps at most MaxResponseBytes + 1 bytes of a line and of an event, so an oversized event costs only itself.
type eventParser struct {
	line, data []byte
	hasData    bool
	// followsCarriageReturn means that the last chunk ended with CR, whose LF may start the next.
	followsCarriageReturn bool
}

// parseChunk returns the data of the events that chunk completes.
func (p *eventParser) parseChunk(chunk []byte) (events [][]byte) {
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
		case len(line) == 0 && p.hasData:
			events, p.data, p.hasData = append(events, p.data), nil, false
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
