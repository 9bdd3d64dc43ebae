package provider

import (
	"encoding/base64"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The standard packages for these conversions are avoided for their size in
// WebAssembly: math/big imports fmt, and time.Parse adds 23 KB.

// decodeBase64 accepts the standard and the URL alphabet, with or without padding.
func decodeBase64(text string) ([]byte, bool) {
	encoding := base64.RawStdEncoding
	if strings.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	data, err := encoding.DecodeString(strings.TrimRight(text, "=\r\n"))
	return data, err == nil
}

// decodeFixedSize decodes a key or a signature of size bytes from hex or base64.
func decodeFixedSize(text string, size int) ([]byte, bool) {
	if data, ok := wire.DecodeHex(text); ok && len(data) == size {
		return data, true
	}
	data, ok := decodeBase64(text)
	return data, ok && len(data) == size
}

// formatDecimal returns the decimal text of an unsigned big-endian integer.
func formatDecimal(integer []byte) string {
	quotient := slices.Clone(integer)
	var digits []byte
	for isZero := false; !isZero; {
		remainder := 0
		isZero = true
		for index, value := range quotient {
			remainder = remainder<<8 | int(value)
			quotient[index] = byte(remainder / 10)
			remainder %= 10
			isZero = isZero && quotient[index] == 0
		}
		digits = append(digits, byte('0'+remainder))
	}
	slices.Reverse(digits)
	return string(digits)
}

// numberFormat says how a version or a time is written.
type numberFormat int

const (
	formatInteger numberFormat = iota
	formatHex
	formatUnixMilliseconds
	formatUnixSeconds
	formatRFC3339
)

var numberFormatNames = []string{"decimal", "hex", "unixMs", "unixSeconds", "rfc3339"}

// A time outside this range, 1973 to 2109, is in another unit than declared.
const (
	minUnixMilliseconds = 100_000_000_000
	maxUnixMilliseconds = 1 << 42
)

func (f numberFormat) isTime() bool { return f >= formatUnixMilliseconds }

// parse returns an integer, or a time in Unix milliseconds.
func (f numberFormat) parse(text string) (uint64, error) {
	var value uint64
	var ok bool
	switch {
	case f == formatRFC3339:
		value, ok = parseRFC3339(text)
	case f == formatHex || wire.TrimHexPrefix(text) != text:
		parsed, err := strconv.ParseUint(wire.TrimHexPrefix(text), 16, 64)
		if value, ok = parsed, err == nil; f == formatUnixSeconds {
			value = min(value, maxUnixMilliseconds) * 1000
		}
	case f == formatInteger:
		parsed, err := strconv.ParseUint(text, 10, 64)
		value, ok = parsed, err == nil
	case f == formatUnixSeconds:
		value, ok = parseFixedPoint(text, 3)
	default:
		value, ok = parseFixedPoint(text, 0)
	}
	if !ok || f.isTime() && (value < minUnixMilliseconds || value > maxUnixMilliseconds) {
		return 0, errors.New("is " + quote(text) + ", expected the format " + numberFormatNames[f])
	}
	return value, nil
}

// parseFixedPoint returns a decimal fraction times 10^scale, rounded down. scale is at most 3.
func parseFixedPoint(text string, scale int) (uint64, bool) {
	whole, fraction, _ := strings.Cut(text, ".")
	value, err := strconv.ParseUint(whole+(fraction + "000")[:scale], 10, 64)
	return value, err == nil && whole != "" && strings.Trim(fraction, "0123456789") == ""
}

// parseRFC3339 parses text such as 2027-01-08T01:02:03.456+01:00 into Unix milliseconds.
func parseRFC3339(text string) (uint64, bool) {
	if strings.HasSuffix(text, "Z") || strings.HasSuffix(text, "z") {
		text = text[:len(text)-1] + "+00:00"
	}
	if len(text) < 25 {
		return 0, false
	}
	zone := text[len(text)-6:]
	milliseconds, ok := parseFixedPoint(text[17:len(text)-6], 3)
	ok = ok && milliseconds < 61_000 && text[4] == '-' && text[7] == '-' && text[13] == ':' && text[16] == ':' &&
		(zone[0] == '+' || zone[0] == '-') && zone[3] == ':'
	parsePart := func(digits string, low, high uint64) int {
		value, err := strconv.ParseUint(digits, 10, 16)
		ok = ok && err == nil && value >= low && value <= high
		return int(value)
	}
	offsetMinutes := parsePart(zone[1:3], 0, 23)*60 + parsePart(zone[4:], 0, 59)
	if zone[0] == '-' {
		offsetMinutes = -offsetMinutes
	}
	date := time.Date(parsePart(text[:4], 1970, 9999), time.Month(parsePart(text[5:7], 1, 12)), parsePart(text[8:10], 1, 31),
		parsePart(text[11:13], 0, 23), parsePart(text[14:16], 0, 59)-offsetMinutes, 0, 0, time.UTC)
	return uint64(date.UnixMilli()) + milliseconds, ok
}

// parseHTTPDate parses text such as "Sun, 06 Nov 1994 08:49:37 GMT" into Unix milliseconds.
func parseHTTPDate(text string) (uint64, bool) {
	parts := strings.Fields(text)
	if len(parts) != 6 {
		return 0, false
	}
	month := slices.Index([]string{"Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec"}, parts[2]) + 1
	return parseRFC3339(parts[3] + "-" + strconv.Itoa(100 + month)[1:] + "-" + parts[1] + "T" + parts[4] + "Z")
}
