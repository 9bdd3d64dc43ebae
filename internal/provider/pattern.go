package provider

import (
	"slices"
	"strconv"
	"strings"
)

const (
	maxPatternBytes = 256
	// patternLiterals are the characters besides letters and digits that need no backslash outside a class.
	patternLiterals = "_~:/@=,-"
)

// pattern is a regular expression that is a sequence of characters and classes with quantifiers.
// The package regexp is too large for the WebAssembly build.
type pattern []patternTerm

type patternTerm struct {
	characters         [128]bool
	minCount, maxCount int
}

// parsePattern returns nil if text is invalid.
func parsePattern(text string) pattern {
	if len(text) > maxPatternBytes || strings.ContainsFunc(text, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return nil
	}
	var result pattern
	for text != "" {
		var term patternTerm
		var ok bool
		switch {
		case text[0] == '[':
			text, ok = term.readClass(text[1:])
		case text[0] == '\\' || isAlphanumeric(text[0]) || strings.IndexByte(patternLiterals, text[0]) >= 0:
			_, text, ok = term.readCharacter(text)
		}
		if ok {
			text, ok = term.readQuantifier(text)
		}
		if !ok {
			return nil
		}
		result = append(result, term)
	}
	return result
}

// readCharacter adds one character or escape to t. It returns the character, or 0 for \d and \w, and the remaining text.
func (t *patternTerm) readCharacter(text string) (character byte, remainder string, ok bool) {
	text, isEscaped := strings.CutPrefix(text, `\`)
	switch {
	case text == "":
		return 0, "", false
	case isEscaped && text[0] == 'd':
		_, ok = t.readClass("0-9]")
	case isEscaped && text[0] == 'w':
		_, ok = t.readClass("0-9A-Za-z_]")
	case isEscaped && !isAlphanumeric(text[0]) && text[0] != '_', !isEscaped && text[0] != '[' && text[0] != ']':
		character, ok, t.characters[text[0]] = text[0], true, true
	}
	return character, text[1:], ok
}

// readClass reads the text after an opening bracket.
func (t *patternTerm) readClass(text string) (remainder string, ok bool) {
	for ok = !strings.HasPrefix(text, "^"); ok; {
		var low, high byte
		if low, text, ok = t.readCharacter(text); ok && len(text) > 1 && text[0] == '-' && text[1] != ']' {
			high, text, ok = t.readCharacter(text[1:])
			if low == 0 || high == 0 {
				t.characters['-'] = true
			} else if ok = ok && low <= high; ok {
				for character := low; character <= high; character++ {
					t.characters[character] = true
				}
			}
		}
		if remainder, isClosed := strings.CutPrefix(text, "]"); isClosed {
			return remainder, ok
		}
	}
	return "", false
}

func (t *patternTerm) readQuantifier(text string) (remainder string, ok bool) {
	t.minCount, t.maxCount = 1, 1
	switch {
	case text == "":
		return "", true
	case text[0] == '?':
		t.minCount = 0
	case text[0] == '*':
		t.minCount, t.maxCount = 0, maxParameterBytes
	case text[0] == '+':
		t.maxCount = maxParameterBytes
	case text[0] == '{':
		bounds, remainder, isClosed := strings.Cut(text[1:], "}")
		low, high, hasRange := strings.Cut(bounds, ",")
		if !hasRange {
			high = low
		}
		t.minCount, _ = strconv.Atoi(low)
		t.maxCount, _ = strconv.Atoi(high)
		return remainder, isClosed && isDigits(low) && isDigits(high) && max(len(low), len(high)) <= 3 && t.minCount <= t.maxCount
	default:
		return text, true
	}
	return text[1:], true
}

// matches reports whether p matches all of value, in time proportional to len(p) * len(value).
func (p pattern) matches(value string) bool {
	// ends has the lengths of the prefixes of value that the terms so far match, in ascending order.
	ends := []int{0}
	for _, term := range p {
		var next []int
		runStart := 0 // The term allows every character of value[runStart:end].
		for end := 0; end <= len(value); end++ {
			if end > 0 && (value[end-1] >= 128 || !term.characters[value[end-1]]) {
				runStart = end
			}
			for len(ends) > 0 && ends[0] < max(runStart, end-term.maxCount) {
				ends = ends[1:]
			}
			if len(ends) > 0 && ends[0] <= end-term.minCount {
				next = append(next, end)
			}
		}
		ends = next
	}
	return slices.Contains(ends, len(value))
}
