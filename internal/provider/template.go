package provider

import "strings"

// template is text with {name} placeholders, split so that odd elements are the names.
// Braces around anything but an identifier are literal text.
type template []string

func parseTemplate(text string) template {
	var result template
	literalStart, open := 0, -1
	for index, character := range []byte(text) {
		switch {
		case character == '{':
			open = index
		case character == '}' && open >= 0 && index > open+1:
			result = append(result, text[literalStart:open], text[open+1:index])
			literalStart, open = index+1, -1
		case !isAlphanumeric(character) && character != '_':
			open = -1
		}
	}
	return append(result, text[literalStart:])
}

func (t template) listNames() []string {
	var names []string
	for index := 1; index < len(t); index += 2 {
		names = append(names, t[index])
	}
	return names
}

// expand replaces each placeholder with its parameter, percent-encoded if isEscaped.
func (t template) expand(parameters map[string]string, isEscaped bool) string {
	var result strings.Builder
	for index, part := range t {
		if index%2 == 1 {
			if part = parameters[part]; isEscaped {
				part = escapeComponent(part)
			}
		}
		result.WriteString(part)
	}
	return result.String()
}

// bind returns t with the placeholders that values has turned into literal text.
func (t template) bind(values map[string]string) template {
	result := template{t[0]}
	for index := 1; index < len(t); index += 2 {
		if value, isBound := values[t[index]]; isBound {
			result[len(result)-1] += value + t[index+1]
		} else {
			result = append(result, t[index], t[index+1])
		}
	}
	return result
}

// String returns the text that t was parsed from.
func (t template) String() string {
	var result strings.Builder
	for index, part := range t {
		if index%2 == 1 {
			part = "{" + part + "}"
		}
		result.WriteString(part)
	}
	return result.String()
}

// isAmbiguous reports whether different parameters can have the same escaped expansion.
func (t template) isAmbiguous() bool {
	for index := 2; index < len(t)-1; index += 2 {
		if !strings.ContainsAny(t[index], "/:,&=") {
			return true
		}
	}
	return false
}

// escapeComponent percent-encodes every byte but the unreserved characters of RFC 3986.
func escapeComponent(text string) string {
	const upperHexDigits = "0123456789ABCDEF"
	var result []byte
	for _, character := range []byte(text) {
		if isAlphanumeric(character) || strings.IndexByte("-._~", character) >= 0 {
			result = append(result, character)
		} else {
			result = append(result, '%', upperHexDigits[character>>4], upperHexDigits[character&15])
		}
	}
	return string(result)
}

func isAlphanumeric(character byte) bool {
	return character >= '0' && character <= '9' || character|0x20 >= 'a' && character|0x20 <= 'z'
}

// pathTemplate is a JSON path whose segments may have placeholders.
type pathTemplate []template

// parsePath splits text at each dot that has no backslash before it. "" is the whole document.
func parsePath(text string) pathTemplate {
	var result pathTemplate
	if text != "" {
		for _, segment := range strings.Split(strings.ReplaceAll(text, `\.`, "\x00"), ".") {
			result = append(result, parseTemplate(strings.ReplaceAll(segment, "\x00", ".")))
		}
	}
	return result
}

// String returns the text that p was parsed from.
func (p pathTemplate) String() string {
	segments := make([]string, len(p))
	for index, segment := range p {
		segments[index] = strings.ReplaceAll(segment.String(), ".", `\.`)
	}
	return strings.Join(segments, ".")
}

func (p pathTemplate) expand(parameters map[string]string) []string {
	segments := make([]string, len(p))
	for index, segment := range p {
		segments[index] = segment.expand(parameters, false)
	}
	return segments
}
