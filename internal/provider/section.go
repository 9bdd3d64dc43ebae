package provider

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/buger/jsonparser"
)

// section reads one object of a source document. All sections of a document
// share its first error, so callers check once at the end.
type section struct {
	object *node // nil if the object is absent.
	prefix string
	err    *error
}

func (s section) fail(key, problem string) {
	if *s.err == nil {
		*s.err = errors.New(s.prefix + key + " " + problem)
	}
}

// checkKeys fails on a member that is not one of the space-separated keys, or is repeated.
func (s section) checkKeys(keys string) {
	if s.object == nil {
		return
	}
	for index, child := range s.object.children {
		if !hasWord(keys, child.key) {
			s.fail(child.key, "is an unknown key, expected one of: "+keys)
			return
		}
		if s.object.findChild(child.key) != index {
			s.fail(child.key, "appears twice")
			return
		}
	}
}

// hasWord reports whether word is one of the space-separated words.
func hasWord(words, word string) bool {
	for other := range strings.FieldsSeq(words) {
		if other == word {
			return true
		}
	}
	return false
}

// listKeys returns the names of the members that are not null.
func (s section) listKeys() []string {
	var keys []string
	if s.object != nil {
		for _, child := range s.object.children {
			if !child.isAbsent() {
				keys = append(keys, child.key)
			}
		}
	}
	return keys
}

func (s section) has(key string) bool { return !s.object.find(key).isAbsent() }

func (s section) hasString(key string) bool {
	return s.has(key) && s.object.find(key).kind == jsonparser.String
}

// getNode returns the member key, or nil if it is absent or not of the expected kind.
func (s section) getNode(key string, expected jsonparser.ValueType) *node {
	value := s.object.find(key)
	if value.isAbsent() {
		return nil
	}
	if value.kind != expected {
		s.fail(key, "has type "+value.kind.String()+", expected "+expected.String())
		return nil
	}
	return value
}

func (s section) getSection(key string) section {
	return section{object: s.getNode(key, jsonparser.Object), prefix: s.prefix + key + ".", err: s.err}
}

func (s section) getSections(key string) []section {
	var result []section
	if list := s.getNode(key, jsonparser.Array); list != nil {
		for index, element := range list.children {
			elementKey := key + "." + strconv.Itoa(index)
			if element.kind != jsonparser.Object {
				s.fail(elementKey, "has type "+element.kind.String()+", expected object")
				continue
			}
			result = append(result, section{object: element, prefix: s.prefix + elementKey + ".", err: s.err})
		}
	}
	return result
}

func (s section) getString(key, fallback string) string {
	if value := s.getNode(key, jsonparser.String); value != nil {
		return value.text
	}
	return fallback
}

// getChoice returns the index of the member's value in choices, or 0 if it is absent.
// Letter case and underscores do not matter.
func (s section) getChoice(key string, choices ...string) int {
	value := s.getString(key, choices[0])
	index := slices.IndexFunc(choices, func(choice string) bool {
		return strings.EqualFold(strings.ReplaceAll(choice, "_", ""), strings.ReplaceAll(value, "_", ""))
	})
	if index < 0 {
		s.fail(key, "is "+quote(value)+", expected one of: "+strings.Join(choices, " "))
	}
	return max(index, 0)
}

func (s section) getBool(key string) bool {
	value := s.getNode(key, jsonparser.Boolean)
	return value != nil && value.text == "true"
}

func (s section) getInteger(key string, fallback, limit uint64) uint64 {
	value := s.getNode(key, jsonparser.Number)
	if value == nil {
		return fallback
	}
	whole, fraction, _ := strings.Cut(value.text, ".")
	result, err := strconv.ParseUint(whole, 10, 64)
	if err != nil || strings.Trim(fraction, "0") != "" || result > limit {
		s.fail(key, "is "+value.text+", expected an integer from 0 to "+strconv.FormatUint(limit, 10))
		return fallback
	}
	return result
}

func (s section) getNumber(key string, limit uint64) float64 {
	value := s.getNode(key, jsonparser.Number)
	if value == nil {
		return 0
	}
	result, err := strconv.ParseFloat(value.text, 64)
	if err != nil || result < 0 || result > float64(limit) {
		s.fail(key, "is "+value.text+", expected a number from 0 to "+strconv.FormatUint(limit, 10))
	}
	return result
}

func (s section) getMilliseconds(key string) time.Duration {
	return time.Duration(s.getInteger(key, 0, 24*3600*1000)) * time.Millisecond
}

func (s section) getStrings(key string) []string {
	var result []string
	if list := s.getNode(key, jsonparser.Array); list != nil {
		for index, element := range list.children {
			if element.kind != jsonparser.String {
				s.fail(key+"."+strconv.Itoa(index), "has type "+element.kind.String()+", expected string")
			}
			result = append(result, element.text)
		}
	}
	return result
}
