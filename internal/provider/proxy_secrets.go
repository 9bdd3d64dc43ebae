package provider

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A provider can repeat any part of its request, and a credential can have any name. So the proxy withholds
// each constant of a request, unless its name or its form shows it to be data, or the clients declare it too.

const (
	// A constant under minSecretBytes is no credential. From minOpaqueBytes on it counts as one even without a digit.
	minSecretBytes, minOpaqueBytes = 8, 16
	// maxNumberBytes fits a time with milliseconds.
	maxNumberBytes = 24
	// minFragmentBytes is the least size of the letters and digits by which an escaped credential is recognized.
	minFragmentBytes = 12
	// credentialWords in a name make its value a credential, and dataWords make it data otherwise.
	credentialWords = "auth key secret pass sign session cookie"
	dataWords       = "symbol pair ticker instrument market currenc asset coin address mint contract ids fields include select sort method function query time date"
	// publicHeaders have no credential.
	publicHeaders = " accept accept-language cache-control content-type host origin pragma user-agent "
)

// Secret is a text that no response to a caller may contain.
type Secret struct {
	text, memberName []byte
}

// IsIn reports whether data has s, other than as the name of a JSON member if s may be a field that the request asks for.
func (s Secret) IsIn(data []byte) bool {
	if !bytes.Contains(data, s.text) {
		return false
	}
	return s.memberName == nil || bytes.Count(data, s.text) > bytes.Count(data, s.memberName)
}

// secretList collects the credentials of one source.
type secretList struct {
	// secrets are declared or named as credentials, and constants only may be.
	secrets, constants []string
	// publicText is what the clients' declaration has too.
	publicText string
}

// listSecrets returns the texts that no response to a caller may contain. document is that of s.
func (s *Source) listSecrets(document *node) (secrets []Secret) {
	list := secretList{publicText: s.Key + " " + document.findText("feed")}
	if response := document.find("response"); response != nil {
		list.publicText += string(response.appendJSON(nil, nil))
	}
	for _, secret := range s.secrets {
		list.addSecret(secret)
	}
	for _, header := range s.headers {
		list.addHeader(header)
	}
	list.addURL(s.url.String())
	list.addBody("", document.find("body"))
	for _, text := range slices.Compact(slices.Sorted(slices.Values(list.secrets))) {
		secrets = append(secrets, Secret{text: []byte(text)})
	}
	for _, text := range slices.Compact(slices.Sorted(slices.Values(list.constants))) {
		secrets = append(secrets, Secret{[]byte(text), []byte(`"` + text + `":`)})
	}
	return secrets
}

// listForms returns text, its form in a URL, and the longest part of it that no encoding for a URL or for JSON changes.
// Unless isCredential, that part counts only with a digit or in base64, because it may be a plain word.
func listForms(text string, isCredential bool) []string {
	if len(text) < minSecretBytes {
		return nil
	}
	forms := []string{text, escapeComponent(text)}
	fragments := strings.FieldsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf || !isAlphanumeric(byte(character)) })
	longest := slices.MaxFunc(append(fragments, ""), func(a, b string) int { return len(a) - len(b) })
	if len(longest) >= minFragmentBytes && (isCredential || strings.ContainsAny(longest, "0123456789") || strings.ContainsAny(text, "+=")) {
		forms = append(forms, longest)
	}
	return forms
}

func (l *secretList) addSecret(text string) { l.secrets = append(l.secrets, listForms(text, true)...) }

// addConstant adds the value of a parameter or a member called name, if it may be a credential.
func (l *secretList) addConstant(name, value string) {
	digits := wire.TrimHexPrefix(value)
	_, isHex := wire.DecodeHex(digits)
	isAddressOrHash := isHex && digits != value && (len(digits) == 2*addressBytes || len(digits) == 2*wordBytes)
	// An amount, a coordinate or a date.
	isNumber := len(value) <= maxNumberBytes && strings.Trim(value, "0123456789.,-+:TZ ") == ""
	switch {
	case parseTemplate(value).listNames() != nil:
		for index, part := range parseTemplate(value) {
			if index%2 == 0 {
				l.addConstant(name, part)
			}
		}
	case containsAny(name, credentialWords):
		l.addSecret(value)
	case isAddressOrHash || strings.Contains(l.publicText, value):
	case (isNumber || containsAny(name, dataWords)) && !containsAny(name, "token"):
	case len(value) < minOpaqueBytes && !strings.ContainsAny(value, "0123456789"):
	case containsAny(name, "token") && !containsAny(name, dataWords):
		l.addSecret(value)
	default:
		l.constants = append(l.constants, listForms(value, false)...)
	}
}

func (l *secretList) addHeader(header Header) {
	if strings.Contains(publicHeaders, " "+strings.ToLower(header.Name)+" ") {
		return
	}
	// A value can have a scheme such as "Bearer", or several pairs of name and value.
	for part := range strings.FieldsFuncSeq(header.Value, func(character rune) bool { return strings.ContainsRune(` ;,"`, character) }) {
		if name, value, _ := strings.Cut(part, "="); strings.Trim(value, "=") != "" {
			l.addConstant("", name)
			part = value
		}
		if containsAny(header.Name, credentialWords+" token") {
			l.addSecret(part)
		} else if !containsAny(header.Name, "version") {
			l.addConstant("", part)
		}
	}
	if scheme, encoded, _ := strings.Cut(header.Value, " "); strings.EqualFold(scheme, "Basic") {
		decoded, _ := decodeBase64(encoded) // Invalid text has no further form.
		l.addUserInformation(string(decoded))
	}
}

// addUserInformation adds a user and a password. Either can be the API key.
func (l *secretList) addUserInformation(text string) {
	user, password, _ := strings.Cut(text, ":")
	l.addConstant("", user)
	l.addSecret(password)
	l.addSecret(base64.RawStdEncoding.EncodeToString([]byte(user + ":" + password)))
}

func (l *secretList) addURL(url string) {
	path, query, _ := strings.Cut(url, "?")
	if userInformation, _, hasUser := strings.Cut(getAuthority(url), "@"); hasUser {
		l.addUserInformation(unescapeComponent(userInformation))
	}
	for segment := range strings.FieldsFuncSeq(path, func(character rune) bool { return strings.ContainsRune("/.:@;=,{}", character) }) {
		// The words of a path have no digits, or are short.
		if len(segment) >= minOpaqueBytes && (strings.ContainsAny(segment, "0123456789") || !strings.ContainsAny(segment, "-_")) {
			l.addConstant("", unescapeComponent(segment))
		}
	}
	for pair := range strings.SplitSeq(query, "&") {
		name, value, hasValue := strings.Cut(pair, "=")
		if !hasValue {
			name, value = "", name
		}
		l.addConstant(name, unescapeComponent(value))
	}
}

// addBody adds the constants of value, which is or belongs to the member called name. It may be nil.
func (l *secretList) addBody(name string, value *node) {
	if value == nil {
		return
	}
	if len(value.children) == 0 {
		l.addConstant(name, value.text)
	}
	for _, child := range value.children {
		l.addBody(cmp.Or(child.key, name), child)
	}
}

// unescapeComponent decodes the valid percent escapes of text. The package net/url imports fmt, which this package must not.
func unescapeComponent(text string) string {
	parts := strings.Split(text, "%")
	for index, part := range parts[1:] {
		if decoded, isValid := wire.DecodeHex(part[:min(len(part), 2)]); isValid && len(decoded) == 1 {
			parts[index+1] = string(decoded) + part[2:]
		} else {
			parts[index+1] = "%" + part
		}
	}
	return strings.Join(parts, "")
}
