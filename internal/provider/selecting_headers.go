package provider

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// js/src/sources/selecting-headers.ts has the same rules.
const (
	// credentialHeaderWords end the name of a header that has a credential.
	credentialHeaderWords = " auth authorization authentication bearer jwt key apikey secret password passphrase credential credentials cookie session csrf xsrf signature "
	// qualifierWords, like a version, may follow one of those, as in X-Password-Hash. Any other word may name the data, as in X-Session-Date.
	qualifierWords = " id uid uuid guid email login account pass ticket assertion hash value header expires expiry "
	// callerQualifierWords are those that no asset has.
	callerQualifierWords = " email login account pass ticket assertion expires expiry "
	// callerWords end the name of a header that says who sends a request, or which request it is.
	callerWords = " sig sign nonce timestamp user username agent client device peer process tab project app application origin referer request correlation trace traceparent tracestate baggage "
	// callerSuffixes do so also as the end of a longer word.
	callerSuffixes = "key token secret"
	// assetWords make a token, a key or a session that follows them a choice of data, as in X-Quote-Token.
	assetWords = " quote base from to in out input output buy sell pay payment fee collateral asset market pair pool trading sort "
	// accessWords, like credentialHeaderWords, make it a credential again, as in X-Api-Market-Key.
	accessWords = " api access sign login "
	// neutralHeaders and neutralAcceptValues change no response that a source can read.
	neutralHeaders      = " accept-encoding cache-control content-type pragma x-requested-with "
	neutralAcceptValues = " */* application/json text/event-stream "
)

func containsWord(list, word string) bool { return strings.Contains(list, " "+word+" ") }

func isAssetName(words []string) bool {
	last := len(words) - 1
	return last > 0 && containsWord(" token key session ", words[last]) && containsWord(assetWords, words[last-1]) &&
		!slices.ContainsFunc(words[:last], func(word string) bool { return containsWord(credentialHeaderWords+accessWords, word) })
}

func isQualifier(word string) bool {
	return containsWord(qualifierWords, word) || strings.Trim(strings.TrimPrefix(word, "v"), "0123456789") == ""
}

// trimQualifiers returns words without the final qualifiers that can also belong to an asset, as in X-Pool-Key-Hash.
func trimQualifiers(words []string) []string {
	for len(words) > 0 && isQualifier(words[len(words)-1]) && !containsWord(callerQualifierWords, words[len(words)-1]) {
		words = words[:len(words)-1]
	}
	return words
}

func isCallerWord(word string) bool {
	return isCredentialWord(word) || containsWord(callerWords, word) || slices.ContainsFunc(strings.Fields(callerSuffixes), func(suffix string) bool { return strings.HasSuffix(word, suffix) })
}

func isCredentialWord(word string) bool { return containsWord(credentialHeaderWords, word) }

// isCallerHeader reports whether name, without a final "id", ends with a word for the caller, or with a credential and its qualifiers. name is in lower case.
func isCallerHeader(name string) bool {
	splitWords := func(text string) []string {
		return strings.FieldsFunc(text, func(character rune) bool { return strings.ContainsRune("-_.~", character) })
	}
	words := splitWords(strings.TrimSuffix(name, "id"))
	subject := slices.DeleteFunc(splitWords(name), isQualifier)
	if len(words) == 0 || isAssetName(words) || isAssetName(trimQualifiers(splitWords(name))) {
		return false
	}
	return isCallerWord(words[len(words)-1]) || slices.ContainsFunc(subject, isCredentialWord) && isCallerWord(subject[len(subject)-1])
}

// hashSelectingHeaders returns the digest of the headers that may select the data, such as a currency, or "" if there are none.
func (s *Source) hashSelectingHeaders(root section) string {
	headers := root.getSection("headers")
	var lines []string
	for _, key := range headers.listKeys() {
		name, value := strings.ToLower(key), strings.Trim(headers.getString(key, ""), " ")
		hasSecret := slices.ContainsFunc(parseTemplate(value).listNames(), func(name string) bool { return s.secrets[name] != "" })
		if !hasSecret && !isCallerHeader(name) && !containsWord(neutralHeaders, name) && (name != "accept" || !containsWord(neutralAcceptValues, value)) {
			lines = append(lines, name+": "+value)
		}
	}
	if len(lines) == 0 {
		return ""
	}
	slices.Sort(lines)
	sum := sha256.Sum256([]byte(strings.Join(lines, "\n")))
	return hex.EncodeToString(sum[:])
}

// setEndpoint sets s.Endpoint from s.endpointWithoutHeaders and a result of hashSelectingHeaders.
// A private source needs no header there, because its subscriptions and stored values are kept apart by all headers.
func (s *Source) setEndpoint(headersDigest string) {
	if s.Endpoint = s.endpointWithoutHeaders; !s.IsPrivate && headersDigest != "" {
		sum := sha256.Sum256(slices.Concat(s.Endpoint[:], []byte(headersDigest)))
		s.Endpoint = [record.EndpointBytes]byte(sum[:record.EndpointBytes])
	}
}

// ParseMaskedSource is ParseSource for a document whose headers a page may have replaced with tokens (js/src/engine/credential-mask.ts).
// Its key "headersDigest" then has the result of hashSelectingHeaders for their values.
func ParseMaskedSource(document []byte) (*Source, error) {
	const digestKey = "headersDigest"
	object, err := parseSourceDocument(document)
	if err != nil {
		return nil, err
	}
	source, err := parseSourceOrProxyClient(object.replaceMembers(digestKey))
	if err == nil && !object.find(digestKey).isAbsent() {
		source.setEndpoint(object.findText(digestKey))
	}
	return source, err
}

// BuildDescriptorWithoutHeaders returns the descriptor that f had up to release 0.4.0, or nil if no header is part of its id.
func (f *Feed) BuildDescriptorWithoutHeaders() *record.Descriptor {
	if f.Source.Endpoint == f.Source.endpointWithoutHeaders {
		return nil
	}
	source := *f.Source
	source.Endpoint = source.endpointWithoutHeaders
	earlier := &Feed{Source: &source, Descriptor: source.buildDescriptor(f.Descriptor.Name), parameters: f.parameters}
	earlier.setBatch()
	return earlier.Descriptor
}
