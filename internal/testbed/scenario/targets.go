package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// speedKey holds the targets of a scenario that depend on tuning rather than on correctness.
const speedKey = "speed"

// Target is one bound on one key of a report.
type Target struct {
	// Key is a dotted path into the report. timeline[START:END].PATH names PATH in each of those intervals.
	Key string
	// Comparison is "max", "min" or "equals".
	Comparison string
	Bound      any
}

// bounds maps a comparison to its bound.
type bounds map[string]any

// ParseTargets returns the targets of the scenario file named name, ordered by
// key. With hasSpeed, a key under "speed" replaces the same key outside it.
func ParseTargets(text []byte, name string, hasSpeed bool) ([]Target, error) {
	var file map[string]map[string]json.RawMessage
	if err := decodeJSON(text, &file); err != nil {
		return nil, err
	}
	entries, isFound := file[name]
	if !isFound {
		return nil, fmt.Errorf("no targets for %q, expected one of %s", name, joinKeys(file))
	}
	speed := entries[speedKey]
	delete(entries, speedKey)
	if hasSpeed && speed != nil {
		if err := json.Unmarshal(speed, &entries); err != nil {
			return nil, fmt.Errorf("%s: %s: %w", name, speedKey, err)
		}
	}
	var targets []Target
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		var keyBounds bounds
		if err := json.Unmarshal(entries[key], &keyBounds); err != nil {
			return nil, fmt.Errorf("%s: %s: %w", name, key, err)
		}
		for _, comparison := range slices.Sorted(maps.Keys(keyBounds)) {
			target := Target{Key: key, Comparison: comparison, Bound: keyBounds[comparison]}
			if !target.IsMet(target.Bound) {
				bound, _ := json.Marshal(target.Bound) // A decoded value always encodes.
				return nil, fmt.Errorf("%s: %s: got %s %s, expected max or min with a number, or equals with a scalar", name, key, comparison, bound)
			}
			targets = append(targets, target)
		}
	}
	return targets, nil
}

// ParseReport decodes a report for Target.FindValue.
func ParseReport(text []byte) (map[string]any, error) {
	var report map[string]any
	err := decodeJSON(text, &report)
	return report, err
}

func decodeJSON(text []byte, target any) error {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	err := json.Unmarshal(text, target)
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", 1+bytes.Count(text[:max(syntaxError.Offset-1, 0)], []byte("\n")), err)
	}
	return err
}

var timelineKeyPattern = regexp.MustCompile(`^timeline\[(\d{1,9}):(\d{0,9})\]\.(.+)$`)

// FindValue returns the value of t.Key in report, or nil. For a range of the timeline, it
// is the value that is worst for t, and nil if the range is empty or an interval lacks the key.
func (t Target) FindValue(report map[string]any) any {
	match := timelineKeyPattern.FindStringSubmatch(t.Key)
	if match == nil {
		return findPath(report, t.Key)
	}
	intervals, _ := report["timeline"].([]any)
	if end, err := strconv.Atoi(match[2]); err == nil {
		intervals = intervals[:min(end, len(intervals))]
	}
	start, _ := strconv.Atoi(match[1]) // The pattern admits only valid numbers.
	var worst any
	for _, interval := range intervals[min(start, len(intervals)):] {
		actual := findPath(interval, match[3])
		if actual == nil {
			return nil
		}
		isWorse := !Target{Comparison: t.Comparison, Bound: worst}.IsMet(actual)
		if t.Comparison == "equals" {
			isWorse = !t.IsMet(actual)
		}
		if worst == nil || isWorse {
			worst = actual
		}
	}
	return worst
}

func findPath(current any, path string) any {
	for key := range strings.SplitSeq(path, ".") {
		object, _ := current.(map[string]any)
		current = object[key]
	}
	return current
}

// IsMet reports whether a result of FindValue is within the bound. A missing value is not.
func (t Target) IsMet(actual any) bool {
	switch actual := actual.(type) {
	case float64:
		bound, isNumber := t.Bound.(float64)
		return isNumber && (t.Comparison == "max" && actual <= bound || t.Comparison == "min" && actual >= bound || t.Comparison == "equals" && actual == bound)
	case bool, string:
		return t.Comparison == "equals" && actual == t.Bound
	}
	return false
}
