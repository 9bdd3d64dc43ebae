package provider

import (
	"encoding/base64"
	"slices"
	"strings"
)

const (
	minCredentialBytes = 4
	// minURLTokenBytes separates a key in a URL or in a stream's opening message from the words around it.
	minURLTokenBytes = 16
)

// listCredentials returns the parts of the source's secrets, headers, URL and stream that may be a credential, longest first.
func (s *Source) listCredentials() (credentials []string) {
	for _, secret := range s.secrets {
		credentials = append(credentials, secret, escapeComponent(secret))
	}
	for _, header := range s.headers {
		// A scheme such as "Bearer" comes before the credential.
		credentials = append(credentials, header.Value[strings.LastIndexByte(header.Value, ' ')+1:])
	}
	url := s.url.String()
	texts := []string{url}
	if s.stream != nil {
		credentials = append(credentials, s.stream.protocols...)
		for _, message := range s.stream.onOpen {
			texts = append(texts, string(message.appendJSON(nil, nil)))
		}
	}
	if userInformation, _, hasUser := strings.Cut(getAuthority(url), "@"); hasUser {
		user, password, _ := strings.Cut(userInformation, ":")
		// An HTTP client sends both in the Authorization header.
		basic := base64.StdEncoding.EncodeToString([]byte(unescapeComponent(user + ":" + password)))
		credentials = append(credentials, user, password, unescapeComponent(user), unescapeComponent(password), basic)
	}
	for _, token := range strings.FieldsFunc(strings.Join(texts, " "), func(character rune) bool { return strings.ContainsRune(`/?&=:@.{}[]", `, character) }) {
		if len(token) >= minURLTokenBytes {
			credentials = append(credentials, token)
		}
	}
	slices.SortFunc(credentials, func(a, b string) int { return len(b) - len(a) })
	return slices.DeleteFunc(credentials, func(text string) bool { return len(text) < minCredentialBytes })
}

// Redact removes the source's credentials from text that a provider or an HTTP client has written. Providers repeat a key that they refuse.
func (s *Source) Redact(text string) string {
	for _, credential := range s.listCredentials() {
		text = strings.ReplaceAll(text, credential, "[redacted]")
	}
	return text
}
