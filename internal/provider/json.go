package provider

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxJSONDepth bounds nesting. The parser scans a value once per enclosing level.
const maxJSONDepth = 32

var (
	errInvalidJSON = errors.New("text is not valid JSON")
	errDeepJSON    = errors.New("JSON is nested deeper than 32 levels")
)

// node is a JSON value. Numbers keep their text, so they never lose precision.
type node struct {
	kind jsonparser.ValueType
	// raw is the text of the value. For a string it has the escapes but not the quotes.
	raw []byte
	// text is the decoded string, or the text of a number or a boolean.
	text     string
	key      string // The member name, if the parent is an object.
	children []*node
}

// parseResponseJSON is parseJSON that replaces invalid UTF-8, as a browser does, so that one item's text cannot fail a batch.
func parseResponseJSON(body []byte) (*node, error) {
	if !utf8.Valid(body) {
		body = replaceInvalidUTF8(body)
	}
	return parseJSON(body)
}

// replaceInvalidUTF8 writes one U+FFFD for each invalid byte or truncated sequence, as TextDecoder does.
func replaceInvalidUTF8(text []byte) (valid []byte) {
	for len(text) > 0 {
		character, size := utf8.DecodeRune(text)
		for size < len(text) && !utf8.FullRune(text[:size+1]) {
			size++
		}
		valid, text = utf8.AppendRune(valid, character), text[size:]
	}
	return valid
}

// parseJSON parses one complete JSON document. The result points into document.
func parseJSON(document []byte) (*node, error) {
	document = bytes.Trim(bytes.TrimPrefix(document, []byte("\ufeff")), " \t\r\n")
	raw, kind, end, err := jsonparser.Get(document)
	if err != nil || end != len(document) || !utf8.Valid(document) {
		return nil, errInvalidJSON
	}
	return parseNode(raw, kind, 0)
}

func parseNode(raw []byte, kind jsonparser.ValueType, depth int) (*node, error) {
	if depth > maxJSONDepth {
		return nil, errDeepJSON
	}
	result := &node{kind: kind, raw: raw}
	var err, childErr error
	addChild := func(key, value []byte, kind jsonparser.ValueType, _ int) error {
		if childErr == nil {
			var child *node
			if child, childErr = parseNode(value, kind, depth+1); childErr == nil {
				child.key = string(key)
				result.children = append(result.children, child)
			}
		}
		return childErr
	}
	switch kind {
	case jsonparser.Object:
		err = jsonparser.ObjectEach(raw, addChild)
	case jsonparser.Array:
		_, err = jsonparser.ArrayEach(raw, func(value []byte, kind jsonparser.ValueType, _ int, _ error) {
			_ = addChild(nil, value, kind, 0) // childErr keeps the error.
		})
	case jsonparser.String:
		result.text, err = jsonparser.ParseString(raw)
	case jsonparser.Number:
		if result.text = string(raw); !isJSONNumber(result.text) {
			err = errInvalidJSON
		}
	case jsonparser.Boolean:
		result.text = string(raw)
	}
	if childErr != nil {
		return nil, childErr
	}
	if err != nil {
		return nil, errInvalidJSON
	}
	return result, nil
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

// isJSONNumber checks the grammar of a number, which jsonparser leaves to its caller.
func isJSONNumber(text string) bool {
	if index := strings.IndexAny(text, "eE"); index >= 0 {
		exponent, isNegative := strings.CutPrefix(text[index+1:], "-")
		if !isNegative {
			exponent = strings.TrimPrefix(exponent, "+")
		}
		if text = text[:index]; !isDigits(exponent) {
			return false
		}
	}
	whole, fraction, hasFraction := strings.Cut(strings.TrimPrefix(text, "-"), ".")
	return isDigits(whole) && (whole == "0" || whole[0] != '0') && (!hasFraction || isDigits(fraction))
}

// isAbsent reports whether n is missing or null.
func (n *node) isAbsent() bool { return n == nil || n.kind == jsonparser.Null }

// findChild returns the index of a member or an array element, or -1.
func (n *node) findChild(segment string) int {
	if n == nil {
		return -1
	}
	if n.kind == jsonparser.Array {
		if index, err := strconv.Atoi(segment); err == nil && index >= 0 && index < len(n.children) {
			return index
		}
		return -1
	}
	// The last of duplicate members counts, as in JSON.parse.
	for index := len(n.children) - 1; index >= 0; index-- {
		if n.children[index].key == segment {
			return index
		}
	}
	return -1
}

// find returns the value at path, or nil.
func (n *node) find(path ...string) *node {
	for _, segment := range path {
		index := n.findChild(segment)
		if index < 0 {
			return nil
		}
		n = n.children[index]
	}
	return n
}

// findText returns the text of the scalar at path, or "".
func (n *node) findText(path ...string) string {
	if found := n.find(path...); found != nil {
		return found.text
	}
	return ""
}

// filter returns a copy of n with only the values at paths, or without them if
// isOmitted. The segment "*" matches every member and element.
func (n *node) filter(paths [][]string, isOmitted bool) *node {
	result := *n
	result.children = nil
	for index, child := range n.children {
		name := child.key
		if n.kind == jsonparser.Array {
			name = strconv.Itoa(index)
		}
		var remainders [][]string
		isMatched := false
		for _, path := range paths {
			if path[0] == name || path[0] == "*" {
				isMatched = isMatched || len(path) == 1
				remainders = append(remainders, path[1:])
			}
		}
		if len(remainders) > 0 && !isMatched {
			result.children = append(result.children, child.filter(remainders, isOmitted))
		} else if isMatched != isOmitted {
			result.children = append(result.children, child)
		}
	}
	return &result
}

// sortMembers returns a copy of n in which the members of every object are sorted by name.
func (n *node) sortMembers() *node {
	result := *n
	result.children = nil
	for _, child := range n.children {
		result.children = append(result.children, child.sortMembers())
	}
	slices.SortStableFunc(result.children, func(a, b *node) int { return strings.Compare(a.key, b.key) })
	return &result
}

// appendJSON appends n without white space. rewrite, unless nil, replaces each string value.
func (n *node) appendJSON(buffer []byte, rewrite func(string) string) []byte {
	switch n.kind {
	case jsonparser.String:
		if rewrite != nil {
			return appendQuoted(buffer, rewrite(n.text))
		}
		return appendQuoted(buffer, n.text)
	case jsonparser.Object, jsonparser.Array:
		buffer = append(buffer, n.raw[0])
		for index, child := range n.children {
			if index > 0 {
				buffer = append(buffer, ',')
			}
			if n.kind == jsonparser.Object {
				buffer = append(appendQuoted(buffer, child.key), ':')
			}
			buffer = child.appendJSON(buffer, rewrite)
		}
		return append(buffer, n.raw[len(n.raw)-1])
	}
	return append(buffer, n.raw...)
}

// appendQuoted appends text as a JSON string.
func appendQuoted(buffer []byte, text string) []byte {
	buffer = append(slices.Grow(buffer, len(text)+len(`""`)), '"')
	for _, character := range []byte(text) {
		switch {
		case character == '"' || character == '\\':
			buffer = append(buffer, '\\', character)
		case character < ' ':
			buffer = wire.AppendHex(append(buffer, `\u00`...), []byte{character})
		default:
			buffer = append(buffer, character)
		}
	}
	return append(buffer, '"')
}

// quote returns text for an error message, shortened to 160 bytes.
func quote(text string) string {
	if len(text) > 160 {
		text = strings.ToValidUTF8(text[:160], "") + "..."
	}
	return string(appendQuoted(nil, text))
}
