package provider

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// HasSameCredentials reports whether s and other agree in what can identify a user and is no part of a feed's id.
func (s *Source) HasSameCredentials(other *Source) bool {
	return s == other || (slices.Equal(s.url, other.url) && slices.Equal(s.headers, other.headers) && maps.Equal(s.secrets, other.secrets))
}

// AppendCredentials appends bytes that are equal for sources for which HasSameCredentials is true.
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
	return text
}

// MayHaveCredentials reports whether s has something that can identify a user and is no part of a feed's id.
func (s *Source) MayHaveCredentials() bool {
	return len(s.headers) > 0 || len(s.secrets) > 0 || s.hasEndpointGroup || strings.Contains(getAuthority(s.url[0]), "@")
}
