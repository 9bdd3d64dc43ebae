package provider

import (
	"maps"
	"slices"
)

// HasSameCredentials reports whether s and other agree in what can identify a user and is no part of a feed's id.
func (s *Source) HasSameCredentials(other *Source) bool {
	return s == other || (slices.Equal(s.url, other.url) && slices.Equal(s.headers, other.headers) && maps.Equal(s.secrets, other.secrets))
}
