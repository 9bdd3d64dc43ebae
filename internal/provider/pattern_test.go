package provider

import (
	"math/rand/v2"
	"regexp"
	"testing"
)

func TestPatternsAgreeWithTheStandardLibrary(t *testing.T) {
	terms := []string{"a", "b", "-", `\.`, `\d`, `\w`, "[a-b]", "[0-9a-]", `[-\d.]`, `[a\]]`}
	quantifiers := []string{"", "", "?", "*", "+", "{2}", "{0,2}", "{1,3}"}
	characters := []rune("aab-.1_]é")
	random := rand.New(rand.NewPCG(1, 2))
	matchCount := 0
	for range 2000 {
		text := ""
		for range 1 + random.IntN(4) {
			text += terms[random.IntN(len(terms))] + quantifiers[random.IntN(len(quantifiers))]
		}
		parsed, reference := parsePattern(text), regexp.MustCompile("^"+text+"$")
		for range 50 {
			value := ""
			for range random.IntN(6) {
				value += string(characters[random.IntN(len(characters))])
			}
			expected := reference.MatchString(value)
			if parsed == nil || parsed.matches(value) != expected {
				t.Fatalf("pattern %s with the value %q: expected the match %v", text, value, expected)
			}
			if expected {
				matchCount++
			}
		}
	}
	if matchCount < 1000 {
		t.Errorf("got %d matching values, expected at least 1000", matchCount)
	}
}
