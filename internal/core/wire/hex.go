package wire

import (
	"strconv"
	"strings"
)

// encoding/hex imports fmt, which the WebAssembly build avoids for its size.

// AppendHex appends data in lower-case hex.
func AppendHex(buffer, data []byte) []byte {
	const digits = "0123456789abcdef"
	for _, value := range data {
		buffer = append(buffer, digits[value>>4], digits[value&15])
	}
	return buffer
}

// TrimHexPrefix removes a leading 0x or 0X.
func TrimHexPrefix(text string) string {
	return strings.TrimPrefix(strings.TrimPrefix(text, "0x"), "0X")
}

// DecodeHex accepts either letter case and an optional 0x.
func DecodeHex(text string) ([]byte, bool) {
	text = TrimHexPrefix(text)
	data := make([]byte, len(text)/2)
	for index := range data {
		value, err := strconv.ParseUint(text[2*index:2*index+2], 16, 8)
		if err != nil {
			return nil, false
		}
		data[index] = byte(value)
	}
	return data, len(text)%2 == 0
}
