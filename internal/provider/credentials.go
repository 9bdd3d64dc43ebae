package provider

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
)

// HasSameCredentials reports whether s and other agree in what can identify a user and is no part of a feed's id.
func (s *Source) HasSameCredentials(other *Source) bool {
	return s == other || (s.Owner == other.Owner && bytes.Equal(s.AppendCredentials(nil), other.AppendCredentials(nil)))
}

// AppendCredentials appends bytes that are equal for sources with the same URL, headers and secrets, and the same protocols and opening messages of a stream.
func (s *Source) AppendCredentials(text []byte) []byte {
	for _, part := range s.url {
		text = strconv.AppendQuote(text, part)
	}
	for _, header := range s.headers {
		text = strconv.AppendQuote(strconv.AppendQuote(append(text, 'h'), header.Name), header.Value)
	}
	for _, name := range slices.Sorted(maps.Keys(s.secrets)) {
		text = strconv.AppendQuote(strconv.AppendQuote(append(text, 's'), name), s.secrets[name])
	}
	if s.stream == nil {
		return text
	}
	for _, protocol := range s.stream.protocols {
		text = strconv.AppendQuote(append(text, 'p'), protocol)
	}
	for _, message := range s.stream.onOpen {
		text = message.appendJSON(append(text, 'o'), nil)
	}
	return text
}

// readOwner must follow readSharing.
func (s *Source) readOwner(root section) {
	s.Owner = root.getString("owner", "")
	switch {
	case root.has("owner") && !s.IsPrivate:
		root.fail("owner", `is set in a public source, expected it only with "scope": "private"`)
	case root.has("owner") && s.Owner == "":
		root.fail("owner", "is empty, expected a stable id of the user")
	}
}
