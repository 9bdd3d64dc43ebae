package provider

import (
	"strings"
	"testing"
)

func TestLoginOfAStreamIsACredential(t *testing.T) {
	const stream = `{"kind":"http","key":"orders","scope":"private","url":"wss://api.test/","response":{"publishedAt":"time"},"stream":{"subscribe":"orders","match":{"type":"order"},`
	for _, document := range []string{
		stream + `"onOpen":[{"login":"TOKEN"}]}}`,
		stream + `"protocols":["TOKEN"]}}`,
		`{"kind":"oracle","scope":"private","scheme":"pyth-pro-ed25519","url":"wss://oracle.test/","stream":true,"headers":{"Authorization":"Bearer TOKEN"}}`,
	} {
		parseWithToken := func(token string) *Source {
			source, err := ParseSource([]byte(strings.Replace(document, "TOKEN", token, 1)))
			if err != nil {
				t.Fatal(err)
			}
			return source
		}
		const token = "token-of-the-first-user"
		first := parseWithToken(token)
		if !first.HasSameCredentials(parseWithToken(token)) || first.HasSameCredentials(parseWithToken("token-of-the-second-user")) {
			t.Errorf("%s: the comparison of credentials ignores the token", document)
		}
		if text := first.Redact("login " + token + " refused"); text != "login [redacted] refused" {
			t.Errorf("%s: the redacted text is %q", document, text)
		}
	}
}
