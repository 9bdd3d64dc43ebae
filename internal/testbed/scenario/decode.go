package scenario

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// maxListLength bounds every list, so that aliases cannot multiply the work.
const maxListLength = 1000

// value is a YAML node with the dotted key that leads to it.
type value struct {
	node *yaml.Node
	key  string
	line int
}

// decoder stores a value in the variable that it was built for.
type decoder func(value) error

// fields maps each key of a mapping to its decoder.
type fields map[string]decoder

func newValue(node *yaml.Node, key string, line int) value {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return value{node: node, key: key, line: line}
}

func (v value) newError(format string, arguments ...any) error {
	key := v.key
	if key == "" {
		key = "scenario"
	}
	return fmt.Errorf("line %d: %s: %s", v.line, key, fmt.Sprintf(format, arguments...))
}

func (v value) newMismatchError(expected string) error {
	actual := fmt.Sprintf("%.60q", v.node.Value)
	switch {
	case v.node.Kind == yaml.MappingNode:
		actual = "a mapping"
	case v.node.Kind == yaml.SequenceNode:
		actual = "a list"
	case v.isNull():
		actual = "no value"
	}
	return v.newError("got %s, expected %s", actual, expected)
}

func (v value) isNull() bool { return v.node.ShortTag() == "!!null" }

// getChild returns the value of key in mapping v. If key is absent, the result
// has v's line and a nil node.
func (v value) getChild(key string) value {
	child := value{key: strings.TrimPrefix(v.key+"."+key, "."), line: v.line}
	if v.node != nil && v.node.Kind == yaml.MappingNode {
		for pair := range slices.Chunk(v.node.Content, 2) {
			if strings.EqualFold(pair[0].Value, key) {
				return newValue(pair[1], child.key, pair[0].Line)
			}
		}
	}
	return child
}

// getItem returns the item at index in list v, like getChild.
func (v value) getItem(index int) value {
	key := fmt.Sprintf("%s[%d]", v.key, index)
	if v.node == nil || index >= len(v.node.Content) {
		return value{key: key, line: v.line}
	}
	return newValue(v.node.Content[index], key, v.node.Content[index].Line)
}

// decode runs the decoder of each key in mapping v. A null has no keys.
func (f fields) decode(v value) error {
	if v.isNull() {
		return nil
	}
	if v.node.Kind != yaml.MappingNode {
		return v.newMismatchError("a mapping with keys among " + joinKeys(f))
	}
	lines := map[string]int{}
	for pair := range slices.Chunk(v.node.Content, 2) {
		key := strings.ToLower(pair[0].Value)
		position := value{key: v.key, line: pair[0].Line}
		if f[key] == nil {
			return position.newError("unknown key %.60q, expected one of %s", pair[0].Value, joinKeys(f))
		}
		if line, isDuplicate := lines[key]; isDuplicate {
			return position.newError("key %q is already set on line %d", key, line)
		}
		lines[key] = pair[0].Line
		if err := f[key](v.getChild(key)); err != nil {
			return err
		}
	}
	return nil
}

func joinKeys[K ~string, V any](values map[K]V) string {
	return joinStrings(slices.Sorted(maps.Keys(values)))
}

func joinStrings[T ~string](values []T) string {
	texts := make([]string, len(values))
	for index, item := range values {
		texts[index] = string(item)
	}
	return strings.Join(texts, ", ")
}

// bindScalar returns a decoder that stores the result of parse, which reports whether the text is valid.
func bindScalar[T any](target *T, expected string, parse func(string) (T, bool)) decoder {
	return func(v value) error {
		parsed, isValid := parse(strings.TrimSpace(v.node.Value))
		if v.node.Kind != yaml.ScalarNode || v.isNull() || !isValid {
			return v.newMismatchError(expected)
		}
		*target = parsed
		return nil
	}
}

func formatNumber(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

func bindFloat(target *float64, low, high float64) decoder {
	expected := "a number from " + formatNumber(low) + " to " + formatNumber(high)
	return bindScalar(target, expected, func(text string) (float64, bool) {
		number, err := strconv.ParseFloat(text, 64)
		return number, err == nil && number >= low && number <= high
	})
}

func bindFraction(target *float64) decoder { return bindFloat(target, 0, 1) }

// bindInteger accepts no decimal point, because "150.000" is 150000 in many locales.
func bindInteger(target *int, low, high int) decoder {
	return bindScalar(target, fmt.Sprintf("an integer from %d to %d", low, high), func(text string) (int, bool) {
		number, err := strconv.Atoi(strings.ReplaceAll(text, "_", ""))
		return number, err == nil && number >= low && number <= high
	})
}

// bindErrorStatus stores zero for a null or "none".
func bindErrorStatus(target *int) decoder {
	decode := bindScalar(target, "none or an HTTP status from 400 to 599", func(text string) (int, bool) {
		status, err := strconv.Atoi(text)
		return status, strings.EqualFold(text, "none") || (err == nil && status >= 400 && status <= 599)
	})
	return func(v value) error {
		if v.isNull() {
			return nil
		}
		return decode(v)
	}
}

func bindSeed(target *uint64) decoder {
	expected := fmt.Sprintf("an integer from 0 to %d", uint64(math.MaxUint64))
	return bindScalar(target, expected, func(text string) (uint64, bool) {
		number, err := strconv.ParseUint(text, 10, 64)
		return number, err == nil
	})
}

func bindDuration(target *time.Duration, low, high time.Duration) decoder {
	expected := fmt.Sprintf("a duration with a unit (ms, s, m or h) from %v to %v", low, high)
	return bindScalar(target, expected, func(text string) (time.Duration, bool) {
		duration, err := time.ParseDuration(strings.ToLower(text))
		return duration, err == nil && duration >= low && duration <= high
	})
}

func bindDurationOrZero(target *time.Duration, low, high time.Duration) decoder {
	return func(v value) error {
		if bindDuration(target, 0, 0)(v) == nil {
			return nil
		}
		if err := bindDuration(target, low, high)(v); err != nil {
			return fmt.Errorf("%w, or 0s for never", err)
		}
		return nil
	}
}

// bindMilliseconds is bindDuration for values that become part of a core.Contract.
func bindMilliseconds(target *time.Duration, low, high time.Duration) decoder {
	return func(v value) error {
		if err := bindDuration(target, low, high)(v); err != nil {
			return err
		}
		if *target%time.Millisecond != 0 {
			return v.newMismatchError("whole milliseconds")
		}
		return nil
	}
}

func bindBool(target *bool) decoder {
	return bindScalar(target, "true or false", func(text string) (bool, bool) {
		isTrue := strings.EqualFold(text, "true")
		return isTrue, isTrue || strings.EqualFold(text, "false")
	})
}

func bindEnum[T ~string](target *T, choices ...T) decoder {
	return bindScalar(target, "one of "+joinStrings(choices), func(text string) (T, bool) {
		choice := T(strings.ToLower(text))
		return choice, slices.Contains(choices, choice)
	})
}

func bindText(target *string) decoder {
	return bindScalar(target, "text", func(text string) (string, bool) { return text, true })
}

// namePattern excludes the dot, which separates the parts of a report key.
var namePattern = regexp.MustCompile(`^[^.\p{Cc}]{1,60}$`)

func bindName(target *string) decoder {
	return bindScalar(target, "a name of 1 to 60 characters without a dot", func(text string) (string, bool) {
		return text, namePattern.MatchString(text)
	})
}

// bindList replaces *target with the results of decodeItem.
func bindList[T any](target *[]T, minLength int, decodeItem func(value) (T, error)) decoder {
	return func(v value) error {
		if v.node.Kind != yaml.SequenceNode && (minLength > 0 || !v.isNull()) {
			return v.newMismatchError("a list")
		}
		length := len(v.node.Content)
		if length < minLength || length > maxListLength {
			return v.newError("got %d items, expected %d to %d", length, minLength, maxListLength)
		}
		*target = nil
		for index := range length {
			item, err := decodeItem(v.getItem(index))
			if err != nil {
				return err
			}
			*target = append(*target, item)
		}
		return nil
	}
}

// bindLogNormal decodes each parameter with bind. A null max removes the limit.
func bindLogNormal[T float64 | time.Duration](target *LogNormal[T], bind func(*T, T, T) decoder, low, high T) decoder {
	decodeMax := func(v value) error {
		if v.isNull() {
			target.Max = 0
			return nil
		}
		return bind(&target.Max, max(low, 1), high)(v)
	}
	return func(v value) error {
		err := fields{"median": bind(&target.Median, low, high), "p99": bind(&target.P99, low, high), "max": decodeMax}.decode(v)
		switch {
		case err != nil:
			return err
		case target.P99 < target.Median:
			return v.getChild("p99").newError("got %v, expected at least median %v", target.P99, target.Median)
		case target.Median == 0 && target.P99 != 0:
			return v.getChild("p99").newError("got %v, expected 0 when median is 0", target.P99)
		}
		return nil
	}
}

func bindRange[T int | time.Duration](target *Range[T], bind func(*T, T, T) decoder, low, high T) decoder {
	return func(v value) error {
		err := fields{"min": bind(&target.Min, low, high), "max": bind(&target.Max, low, high)}.decode(v)
		if err == nil && target.Max < target.Min {
			return v.getChild("max").newError("got %v, expected at least min %v", target.Max, target.Min)
		}
		return err
	}
}

// bindOptionalRange leaves *target nil for a null.
func bindOptionalRange[T int | time.Duration](target **Range[T], defaults Range[T], bind func(*T, T, T) decoder, low, high T) decoder {
	return func(v value) error {
		if v.isNull() {
			return nil
		}
		*target = &defaults
		return bindRange(*target, bind, low, high)(v)
	}
}
