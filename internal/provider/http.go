package provider

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// envelope is the value of `"response": "envelope"`: the format of the mock provider.
const envelope = `{"version":"version","content":"content","encoding":"base64","publishedAt":"published_at",` +
	`"asOf":"as_of","nextAt":"next_at","signature":"signature","unchanged":"unchanged"}`

type contentEncoding int

const (
	encodingJSON contentEncoding = iota
	encodingBase64
	encodingText
)

// httpFormat is the kind "http": any JSON API.
type httpFormat struct {
	name           template
	method         string
	body           *node
	afterParameter string // Set for a long poll.
	batch          httpBatch

	content            pathTemplate
	encoding           contentEncoding
	selected, omitted  []pathTemplate
	version, signature *field
	unchanged, failure *field
	// times has the fields of timeKeys. An unconfigured field is nil.
	times [3]*field
}

var timeKeys = [...]string{"publishedAt", "asOf", "nextAt"}

// field locates one scalar of a response, in a header or else in the body.
type field struct {
	header string
	path   pathTemplate
	format numberFormat
}

func (s *Source) readHTTP(root section) *httpFormat {
	root.checkKeys(commonKeys + "feed method body response hasReorgs stream")
	s.readHTTPStream(root)
	f := &httpFormat{method: "GET"}
	if root.has("feed") {
		f.name = s.addTemplate(root.getString("feed", ""))
	}
	if root.has("body") {
		f.method, f.body = "POST", root.object.find("body")
		if f.body.kind != jsonparser.Object && f.body.kind != jsonparser.Array {
			root.fail("body", "has type "+f.body.kind.String()+", expected object or array")
		}
		f.body.appendJSON(nil, func(text string) string { s.addRequestTemplate(text); return text })
	}
	if f.method = strings.ToUpper(root.getString("method", f.method)); f.method != "POST" && (f.method != "GET" || f.body != nil) {
		root.fail("method", "is "+quote(f.method)+", expected POST, or GET with no body")
	}
	if timing := s.readTiming(root); s.Contract.Timing == record.TimingLongPoll {
		f.afterParameter = escapeComponent(cmp.Or(timing.getString("afterParameter", ""), "after"))
	} else if timing.object == nil && s.PollInterval != 0 && s.stream == nil {
		s.Contract.Timing, s.Contract.Period = record.TimingSampled, s.PollInterval
	}

	response := section{prefix: "response.", err: root.err}
	if root.hasString("response") {
		root.getChoice("response", "envelope")
		response.object, _ = parseJSON([]byte(envelope))
	} else {
		response = root.getSection("response")
	}
	response.checkKeys("version content encoding select omit publishedAt asOf nextAt signature unchanged error")
	f.content = s.addPath(response.getString("content", ""))
	f.encoding = contentEncoding(response.getChoice("encoding", "json", "base64", "text"))
	f.selected, f.omitted = s.readPaths(response, "select"), s.readPaths(response, "omit")
	f.version = s.readField(response, "version", formatInteger)
	f.signature = s.readField(response, "signature", formatInteger)
	f.unchanged = s.readField(response, "unchanged", formatInteger)
	f.failure = s.readField(response, "error", formatInteger)
	for index, key := range timeKeys {
		f.times[index] = s.readField(response, key, formatUnixMilliseconds)
	}
	if f.times[0] == nil && f.version != nil && f.version.format.isTime() {
		f.times[0] = f.version
	}
	s.Contract.IsUnversioned, s.Contract.HasReorgs = f.version == nil, root.getBool("hasReorgs")
	return f
}

func (s *Source) addPath(text string) pathTemplate {
	s.addTemplate(text)
	return parsePath(text)
}

func (s *Source) readPaths(response section, key string) []pathTemplate {
	var paths []pathTemplate
	for _, text := range response.getStrings(key) {
		if text == "" {
			response.fail(key, "has an empty path")
		}
		paths = append(paths, s.addPath(text))
	}
	return paths
}

// readField reads a path, or an object with a path or a header and a format.
func (s *Source) readField(response section, key string, format numberFormat) *field {
	if !response.has(key) {
		return nil
	}
	if response.hasString(key) {
		return &field{path: s.addPath(response.getString(key, "")), format: format}
	}
	location := response.getSection(key)
	location.checkKeys("path header format")
	if location.has("path") == location.has("header") {
		response.fail(key, "needs either path or header")
	}
	if location.has("header") {
		name := location.getString("header", "")
		if s.ResponseHeaderNames = append(s.ResponseHeaderNames, name); !isHeaderName(name) {
			location.fail("header", "is the invalid name "+quote(name))
		}
	}
	if location.has("format") {
		// A time has no format below formatUnixMilliseconds.
		format += numberFormat(location.getChoice("format", numberFormatNames[format:]...))
	}
	return &field{header: location.getString("header", ""), path: s.addPath(location.getString("path", "")), format: format}
}

// checkAgainstSource checks the rules that span keys, once the whole document is read.
func (f *httpFormat) checkAgainstSource(root section, s *Source) {
	if f.name == nil {
		var pairs []string
		for _, name := range s.ParameterNames {
			pairs = append(pairs, name+"={"+name+"}")
		}
		f.name = parseTemplate(strings.Join(pairs, "&"))
	}
	for _, name := range s.ParameterNames {
		if !slices.Contains(f.name.listNames(), name) {
			root.fail("feed", "lacks {"+name+"}, so different feeds would share one name")
		}
	}
	isSigned, isFiltered := len(s.publicKey) != 0, len(f.selected)+len(f.omitted) > 0
	switch {
	case f.name.isAmbiguous():
		root.fail("feed", "needs one of / : , & = between placeholders, or different feeds could share one name")
	case isSigned && (f.signature == nil || f.version == nil):
		root.fail("trust.publicKey", "needs response.signature and response.version")
	case isSigned && (isFiltered || s.Contract.HasReorgs):
		root.fail("trust.publicKey", "excludes response.select, response.omit and hasReorgs: the provider signs one content per version")
	case isFiltered && f.encoding != encodingJSON:
		root.fail("response.encoding", `must be "json" with response.select or response.omit`)
	case s.Contract.Timing == record.TimingHint && f.times[2] == nil:
		root.fail("timing.mode", `"hint" needs response.nextAt`)
	case (s.Contract.Timing == record.TimingLongPoll || f.unchanged != nil) && f.version == nil:
		root.fail("response.version", "is missing, and a long poll or response.unchanged needs it")
	}
	if !isSigned {
		f.signature = nil
	}
}

func (f *httpFormat) buildName(parameters map[string]string) string {
	return f.name.expand(parameters, true)
}

// appendIdentity leaves out the signature's location, which changes no value.
func (f *httpFormat) appendIdentity(buffer []byte) []byte {
	buffer = appendQuoted(buffer, f.method)
	if f.body != nil {
		buffer = f.body.sortMembers().appendJSON(buffer, nil)
	}
	buffer = append(appendQuoted(buffer, f.content.String()), byte(f.encoding))
	for _, paths := range [...][]pathTemplate{f.selected, f.omitted} {
		var texts []string
		for _, path := range paths {
			texts = append(texts, string(appendQuoted(nil, path.String())))
		}
		slices.Sort(texts)
		buffer = appendQuoted(buffer, strings.Join(texts, ""))
	}
	for _, location := range append([]*field{f.version, f.unchanged, f.failure}, f.times[:]...) {
		if buffer = append(buffer, ';'); location != nil {
			buffer = appendQuoted(appendQuoted(buffer, strings.ToLower(location.header)), location.path.String())
			buffer = append(buffer, byte(location.format))
		}
	}
	return buffer
}

func (f *httpFormat) completeRequest(request *Request, feeds []*Feed, fetch driver.FetchRequest) {
	request.Method = f.method
	f.expandLists(request, feeds)
	if request.IsStream = f.afterParameter != "" && fetch.HasKnownVersion; request.IsStream {
		separator := "?"
		if strings.Contains(request.URL, "?") {
			separator = "&"
		}
		request.URL += separator + f.afterParameter + "=" + strconv.FormatUint(fetch.KnownVersion, 10)
	}
}

func (f *httpFormat) parseBody(response Response, feeds []*Feed) (itemReader, driver.Outcome, error) {
	document, err := parseResponseJSON(response.Body)
	if f.encoding == encodingText && len(f.content) == 0 && err != nil {
		document, err = nil, nil
	}
	if err == errDeepJSON && feeds[0].Source.batch.limit > 0 { //nolint:errorlint // Nothing wraps it.
		return nil, driver.OutcomeFailed, itemError{errors.New("response: " + err.Error()), driver.ItemErrorInvalid}
	} else if err != nil {
		return nil, driver.OutcomeFailed, errors.New("response: " + err.Error())
	}
	parameter := feeds[0].Source.batch.parameter
	if text := f.findFailure(response, document, feeds[0].parameters); text != "" && !f.hasErrorPerItem(parameter) {
		if err = describeFailure(feeds[0].Source, text); mayBlameAValue(text, feeds) {
			err = itemError{err, driver.ItemErrorUnknown}
		}
		return nil, driver.OutcomeFailed, err
	}
	return func(index int) (driver.FetchResult, error) {
		return f.parseItem(response, document, feeds[index])
	}, driver.OutcomeContent, nil
}

// mayBlameAValue reports whether the provider's error text may be about one of the values that feeds have named.
// Bisection must not multiply the requests of an outage, a rate limit or a bad credential.
func mayBlameAValue(text string, feeds []*Feed) bool {
	const requestWords = "limit key auth"
	text = strings.ToLower(text)
	ownWords := text // The text may repeat a value such as MONKEY.
	for _, feed := range feeds {
		if value := strings.ToLower(feed.parameters[feed.Source.batch.parameter]); containsAny(value, requestWords) {
			ownWords = removeWord(ownWords, value)
		}
	}
	return containsAny(text, "unknown invalid found support exist") && !containsAny(ownWords, requestWords)
}

// removeWord removes each occurrence of word that has no letter beside it. Both are in lower case.
func removeWord(text, word string) string {
	isLetterAt := func(index int) bool {
		return index >= 0 && index < len(text) && text[index] >= 'a' && text[index] <= 'z'
	}
	result := []byte(text)
	for start := 0; ; start++ {
		offset := strings.Index(text[start:], word)
		if offset < 0 {
			return string(result)
		}
		if start += offset; !isLetterAt(start-1) && !isLetterAt(start+len(word)) {
			clear(result[start : start+len(word)])
		}
	}
}

// findFailure returns the JSON text of the value at response.error, or "" if the provider reports success.
func (f *httpFormat) findFailure(response Response, document *node, parameters map[string]string) string {
	// APIs report success as null, false, 0, "", [] or {}.
	if failure := f.failure.find(response, document, parameters); failure != nil && (len(failure.children) > 0 || !slices.Contains([]string{"", "false", "0"}, failure.text)) {
		return string(failure.appendJSON(nil, nil))
	}
	return ""
}

func describeFailure(source *Source, text string) error {
	return errors.New("provider returned the error " + quote(source.Redact(text)))
}

// parseItem returns one feed's result.
func (f *httpFormat) parseItem(response Response, whole *node, feed *Feed) (result driver.FetchResult, err error) {
	parameters, value := feed.parameters, feed.parameters[feed.Source.batch.parameter]
	document := whole
	if f.batch.hasItems {
		document = f.batch.selectItem(whole, f.batch.items, value)
	}
	if text := f.findFailure(response, document, parameters); text != "" {
		return driver.FetchResult{Outcome: driver.OutcomeFailed}, describeFailure(feed.Source, text)
	}
	if f.batch.hasItems && document == nil {
		err = errors.New("response has no element for " + quote(value) + " at batch.items")
	} else {
		result, err = f.mapResponse(response, document, parameters)
	}
	if err != nil {
		// The provider reports success, so the mapping does not fit it, and a retry does not help.
		result.Outcome, err = driver.OutcomeRejected, errors.New(err.Error()+describeMembers(whole))
		if document.find(f.content.expand(parameters)...).isAbsent() {
			err = itemError{err, driver.ItemErrorUnknown}
		}
	}
	return result, err
}

// describeMembers names the top-level members of a response for an error message. Their values could be private.
func describeMembers(document *node) string {
	if document == nil || document.kind != jsonparser.Object {
		return ""
	}
	return "; the body has the members " + quote(strings.Join(section{object: document}.listKeys(), " "))
}

// find returns the value of a response that f locates, or nil. f may be nil.
func (f *field) find(response Response, document *node, parameters map[string]string) *node {
	if f == nil {
		return nil
	}
	if f.header == "" {
		return document.find(f.path.expand(parameters)...)
	}
	if text := findHeader(response.Headers, f.header); text != "" {
		return &node{kind: jsonparser.String, text: text}
	}
	return nil
}

func (f *httpFormat) mapResponse(response Response, document *node, parameters map[string]string) (result driver.FetchResult, err error) {
	findValue := func(location *field) *node { return location.find(response, document, parameters) }
	if f.version != nil {
		version := findValue(f.version)
		if version.isAbsent() {
			return result, errors.New("response has no value at response.version")
		}
		if result.Version, err = f.version.format.parse(version.text); err != nil {
			return result, errors.New("value at response.version " + err.Error())
		}
	}
	for index, target := range [...]*int64{&result.PublishedAt, &result.AsOf, &result.NextAt} {
		if value := findValue(f.times[index]); !value.isAbsent() && value.text != "0" {
			milliseconds, err := f.times[index].format.parse(value.text)
			if err != nil {
				return result, errors.New("value at response." + timeKeys[index] + " " + err.Error())
			}
			*target = int64(milliseconds)
		}
	}
	if f.signature != nil {
		var ok bool
		if result.Signature, ok = decodeFixedSize(findValue(f.signature).findText(), ed25519.SignatureSize); !ok {
			return result, errors.New("value at response.signature is missing or invalid, expected 64 bytes in base64 or hex")
		}
	}
	if findValue(f.unchanged).findText() == "true" {
		result.Outcome = driver.OutcomeUnchanged
	} else if f.encoding == encodingText && len(f.content) == 0 {
		result.Content = response.Body
	} else {
		result.Content, err = f.extractContent(document.find(f.content.expand(parameters)...), parameters)
	}
	return result, err
}

func (f *httpFormat) extractContent(content *node, parameters map[string]string) ([]byte, error) {
	switch {
	case content.isAbsent():
		return nil, errors.New("response has no value at response.content")
	case f.encoding != encodingJSON && content.kind != jsonparser.String:
		return nil, errors.New("value at response.content has type " + content.kind.String() + ", expected string")
	case f.encoding == encodingText:
		return []byte(content.text), nil
	case f.encoding == encodingBase64:
		if data, ok := decodeBase64(content.text); ok {
			return data, nil
		}
		return nil, errors.New("value at response.content is not base64")
	case f.signature != nil && content.kind == jsonparser.String:
		return slices.Concat([]byte(`"`), content.raw, []byte(`"`)), nil
	case f.signature != nil:
		return content.raw, nil // The signature covers the provider's exact bytes.
	}
	for index, templates := range [...][]pathTemplate{f.selected, f.omitted} {
		if len(templates) == 0 {
			continue
		}
		var paths [][]string
		for _, path := range templates {
			paths = append(paths, path.expand(parameters))
		}
		isOmitted := index == 1
		if content = content.filter(paths, isOmitted); !isOmitted && len(content.children) == 0 {
			return nil, errors.New("response has no value at any path of response.select")
		}
	}
	if len(f.selected)+len(f.omitted) > 0 {
		// content.raw is that of the unfiltered value, which can be far longer.
		return content.appendJSON(nil, nil), nil
	}
	return content.appendJSON(make([]byte, 0, len(content.raw)+len(`""`)), nil), nil
}
