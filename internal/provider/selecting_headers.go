package provider

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// js/src/sources/selecting-headers.ts has the same rules.
const (
	// credentialHeaderWords are anywhere in the name of a header that has a credential.
	credentialHeaderWords = " auth authorization authentication bearer jwt key apikey secret password passphrase credential credentials cookie session csrf xsrf signature "
	// callerWords end the name of a header that says who sends a request, or which request it is.
	callerWords = " sig sign nonce timestamp user username agent client device peer process tab project app application origin referer request correlation trace traceparent tracestate baggage "
	// callerSuffixes do so also as the end of a longer word.
	callerSuffixes = "key token secret"
	// assetWords make a token or a key that follows them an asset, as in X-Quote-Token.
	assetWords = " quote base from to in out input output buy sell pay payment fee collateral asset market pair pool "
	// accessWords, like credentialHeaderWords, make it a credential again, as in X-Api-Market-Key.
	accessWords = " api access sign login "
	// neutralHeaders and neutralAcceptValues change no response that a source can read.
	neutralHeaders      = " accept-encoding cache-control content-type pragma x-requested-with "
	neutralAcceptValues = " */* application/json text/event-stream "
)

func containsWord(list, word string) bool { return strings.Contains(list, " "+word+" ") }

func isAssetName(words []string) bool {
	last := len(words) - 1
	return last > 0 && containsWord(" token key ", words[last]) && containsWord(assetWords, words[last-1]) &&
		!slices.ContainsFunc(words[:last], func(word string) bool { return containsWord(credentialHeaderWords+accessWords, word) })
}

// isCallerHeader reports whether a word of name, without a final "id", names a credential, or its last word the caller. name is in lower case.
func isCallerHeader(name string) bool {
	words := strings.FieldsFunc(strings.TrimSuffix(name, "id"), func(character rune) bool { return strings.ContainsRune("-_.~", character) })
	if len(words) == 0 || isAssetName(words) {
		return false
	}
	last := words[len(words)-1]
	return slices.ContainsFunc(words, func(word string) bool { return containsWord(credentialHeaderWords, word) }) ||
		containsWord(callerWords, last) || slices.ContainsFunc(strings.Fields(callerSuffixes), func(suffix string) bool { return strings.HasSuffix(last, suffix) })
}

// addSelectingHeaders makes the headers that may select a public source's data, such as a currency, part of s.Endpoint.
// A private source needs none there, because its subscriptions and stored values are kept apart by all headers.
func (s *Source) addSelectingHeaders(root section) {
	headers := root.getSection("headers")
	var selecting []Header
	for _, key := range headers.listKeys() {
		name, value := strings.ToLower(key), strings.Trim(headers.getString(key, ""), " ")
		hasSecret := slices.ContainsFunc(parseTemplate(value).listNames(), func(name string) bool { return s.secrets[name] != "" })
		if !hasSecret && !isCallerHeader(name) && !containsWord(neutralHeaders, name) && (name != "accept" || !containsWord(neutralAcceptValues, value)) {
			selecting = append(selecting, Header{Name: name, Value: value})
		}
	}
	if s.endpointWithoutHeaders = s.Endpoint; s.IsPrivate || len(selecting) == 0 {
		return
	}
	slices.SortFunc(selecting, func(a, b Header) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Value, b.Value)) })
	identity := slices.Clone(s.Endpoint[:])
	for _, header := range selecting {
		identity = appendQuoted(appendQuoted(identity, header.Name), header.Value)
	}
	sum := sha256.Sum256(identity)
	s.Endpoint = [record.EndpointBytes]byte(sum[:record.EndpointBytes])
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
