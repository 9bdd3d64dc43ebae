package provider

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// minHexIDDigits keeps symbols such as "ADA" from counting as hex.
const minHexIDDigits = 32

// httpBatch is the part of the key "batch" that only an HTTP source has.
type httpBatch struct {
	separator string
	// hasItems means that the array at items has one element per value, with that value at itemKey.
	hasItems       bool
	items, itemKey []string
}

// readBatch needs the rest of the document to be read.
func (f *httpFormat) readBatch(root section, s *Source) {
	if !root.has("batch") {
		return
	}
	batch, rules := root.getSection("batch"), &s.batch
	batch.checkKeys("parameter limit separator items itemKey allowedValues allowedPattern")
	rules.parameter = batch.getString("parameter", "")
	isInRequest := slices.Contains(s.url.listNames(), rules.parameter) || f.body != nil && f.body.hasPlaceholder(rules.parameter, true) ||
		s.stream != nil && s.stream.subscribe != nil && s.stream.subscribe.hasPlaceholder(rules.parameter, true)
	if !isInRequest || s.secrets[rules.parameter] != "" {
		batch.fail("parameter", "is "+quote(rules.parameter)+", expected the name of a parameter in url or body")
	}
	rules.readLimit(batch, 0, record.MaxBatchLimit)
	separator := batch.getString("separator", ",")
	if separator == "" || strings.ContainsFunc(separator, func(character rune) bool { return character <= ' ' || character > '~' }) || strings.ContainsAny(separator, "#{}") {
		batch.fail("separator", "is invalid, expected printable ASCII without spaces, # and braces")
	}
	items, itemKey, patternText := batch.getString("items", ""), batch.getString("itemKey", ""), batch.getString("allowedPattern", "")
	f.batch = httpBatch{separator: separator, hasItems: batch.has("itemKey"), items: parsePath(items).expand(nil), itemKey: parsePath(itemKey).expand(nil)}
	switch {
	case batch.has("items") && !batch.has("itemKey"):
		batch.fail("items", "needs batch.itemKey")
	case len(parseTemplate(items+"."+itemKey)) > 1:
		batch.fail("items", "or batch.itemKey has a placeholder, expected a fixed path")
	case !f.batch.hasItems && !f.content.hasPlaceholder(rules.parameter) && (s.stream == nil || !s.stream.match.hasPlaceholder(rules.parameter)):
		batch.fail("itemKey", "is missing and response.content lacks {"+rules.parameter+"}, so every feed would get the same content")
	}
	rules.addIdentity(rules.parameter, separator, items, strconv.FormatBool(f.batch.hasItems)+itemKey, patternText)
	rules.setAllowedValues(batch.getStrings("allowedValues"))
	if rules.allowedPattern = parsePattern(patternText); batch.has("allowedPattern") && rules.allowedPattern == nil {
		batch.fail("allowedPattern", "is "+quote(patternText)+", expected characters and classes with quantifiers, such as [a-z0-9-]{1,64}")
	}
	if !s.IsPrivate && !batch.has("allowedValues") && !batch.has("allowedPattern") {
		batch.fail("allowedValues", "is missing: set it or batch.allowedPattern, because a peer requests values that other peers name")
	}
	if s.Contract.Timing == record.TimingLongPoll {
		root.fail("batch", `excludes the timing mode "long_poll", whose request names one version`)
	}
}

func (p pathTemplate) hasPlaceholder(name string) bool {
	return slices.Contains(parseTemplate(p.String()).listNames(), name)
}

// hasPlaceholder reports whether a string in n has the placeholder name.
func (n *node) hasPlaceholder(name string, includesArrays bool) bool {
	if n.kind == jsonparser.String {
		return slices.Contains(parseTemplate(n.text).listNames(), name)
	}
	return (includesArrays || n.kind != jsonparser.Array) &&
		slices.ContainsFunc(n.children, func(child *node) bool { return child.hasPlaceholder(name, includesArrays) })
}

// listBatchValues returns the values of the batched parameter. They are sorted for a stable URL, whose preflight a browser can cache.
func listBatchValues(feeds []*Feed) (values []string) {
	for _, feed := range feeds {
		values = append(values, feed.parameters[feed.Source.batch.parameter])
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// expandLists sets the URL and the body of a request for feeds.
func (f *httpFormat) expandLists(request *Request, feeds []*Feed) {
	source := feeds[0].Source
	name, values := source.batch.parameter, listBatchValues(feeds)
	escaped := make([]string, len(values))
	for index, value := range values {
		escaped[index] = escapeComponent(value)
	}
	request.URL = source.url.bind(map[string]string{name: strings.Join(escaped, f.batch.separator)}).expand(feeds[0].parameters, true)
	if f.body != nil {
		request.Body = f.expandBody(f.body, maps.Clone(feeds[0].parameters), name, values).appendJSON(nil, nil)
	}
}

// expandBody returns a copy of n with each string expanded. The innermost array element
// with the placeholder name is repeated for each of values. It overwrites parameters[name].
func (f *httpFormat) expandBody(n *node, parameters map[string]string, name string, values []string) *node {
	result := *n
	result.children = nil
	if n.kind == jsonparser.String {
		parameters[name] = strings.Join(values, f.batch.separator)
		result.text = parseTemplate(n.text).expand(parameters, false)
	}
	for _, child := range n.children {
		chunkSize := len(values)
		if n.kind == jsonparser.Array && child.hasPlaceholder(name, false) {
			chunkSize = 1
		}
		for chunk := range slices.Chunk(values, chunkSize) {
			result.children = append(result.children, f.expandBody(child, parameters, name, chunk))
		}
	}
	return &result
}

// hasErrorPerItem reports whether the path of response.error leads into a feed's own item.
func (f *httpFormat) hasErrorPerItem(parameter string) bool {
	if f.failure == nil {
		return false
	}
	path, prefix := f.failure.path.expand(nil), append(slices.Clip(f.batch.items), "0")
	return f.failure.path.hasPlaceholder(parameter) || f.batch.hasItems && slices.Equal(path[:min(len(path), len(prefix))], prefix)
}

// selectItem returns a copy of n in which the array at path has only its first element for value, or nil without one.
// An object at path is the only element, as in a stream's message.
func (b *httpBatch) selectItem(n *node, path []string, value string) *node {
	if n == nil {
		return nil
	}
	result := *n
	if len(path) == 0 && n.kind == jsonparser.Object && isSameItemKey(n.findText(b.itemKey...), value) {
		return n
	}
	if len(path) == 0 {
		index := slices.IndexFunc(n.children, func(item *node) bool { return isSameItemKey(item.findText(b.itemKey...), value) })
		if n.kind != jsonparser.Array || index < 0 {
			return nil
		}
		result.children = n.children[index : index+1]
		return &result
	}
	child := b.selectItem(n.find(path[0]), path[1:], value)
	if child == nil {
		return nil
	}
	result.children = slices.Clone(n.children)
	result.children[n.findChild(path[0])] = child
	return &result
}

// isSameItemKey allows for providers that return a hash or an address in another letter case, and with or without 0x.
func isSameItemKey(key, value string) bool {
	digits := wire.TrimHexPrefix(value)
	return key == value || len(digits) >= minHexIDDigits && strings.EqualFold(wire.TrimHexPrefix(key), digits) && strings.Trim(digits, "0123456789abcdefABCDEF") == ""
}
