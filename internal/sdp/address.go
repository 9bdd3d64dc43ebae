package sdp

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"
)

// addressForm says how a candidate's address is encoded.
type addressForm byte

const (
	formText addressForm = iota
	formIPv4
	formIPv6
	// formMDNS is the UUID of a name ending in ".local", with which browsers hide a local address.
	formMDNS

	formShift          = 4
	addressPunctuation = ".:-"
)

// encodeAddress returns the shortest encoding that decodeAddress turns back into the same text. It
// uses neither net/netip nor hex.DecodeString, which together add 74 KB to the download.
func encodeAddress(address string) (addressForm, []byte) {
	head, tail, _ := strings.Cut(address, "::")
	headBytes, tailBytes := parseFields(head, ":", 16, 2), parseFields(tail, ":", 16, 2)
	zeros := make([]byte, max(16-len(headBytes)-len(tailBytes), 0))
	var uuid []byte
	for digits := strings.ReplaceAll(strings.TrimSuffix(address, ".local"), "-", ""); len(digits) >= 4; digits = digits[4:] {
		uuid = append(uuid, parseFields(digits[:4], ":", 16, 2)...)
	}
	for form, data := range [...][]byte{formIPv4: parseFields(address, ".", 10, 1), formIPv6: append(append(headBytes, zeros...), tailBytes...), formMDNS: uuid} {
		if decoded, remainder := decodeAddress(addressForm(form), data); len(data) > 0 && decoded == address && len(remainder) == 0 {
			return addressForm(form), data
		}
	}
	return formText, appendString(nil, address)
}

// parseFields returns the numbers in text as fieldBytes big-endian bytes each, or nil if one is invalid.
func parseFields(text, separator string, base, fieldBytes int) (data []byte) {
	for _, field := range strings.Split(text, separator) {
		value, err := strconv.ParseUint(field, base, 8*fieldBytes)
		if err != nil {
			return nil
		}
		data = append(data, []byte{byte(value >> 8), byte(value)}[2-fieldBytes:]...)
	}
	return data
}

// decodeAddress returns "" if data does not start with an address of that form.
func decodeAddress(form addressForm, data []byte) (address string, remainder []byte) {
	length := 16
	if form == formIPv4 {
		length = 4
	}
	switch {
	case form == formText:
		return cutString(data)
	case form > formMDNS || len(data) < length:
		return "", nil
	case form == formMDNS:
		address = formatMDNSName(data)
	case form == formIPv6:
		address = formatIPv6(data)
	default:
		for _, value := range data[:length] {
			address += "." + strconv.Itoa(int(value))
		}
		address = address[1:]
	}
	return address, data[length:]
}

// formatIPv6 shortens the first longest run of zero fields, as in RFC 5952.
func formatIPv6(data []byte) string {
	text := ":"
	for offset := 0; offset < 16; offset += 2 {
		text += strconv.FormatUint(uint64(binary.BigEndian.Uint16(data[offset:])), 16) + ":"
	}
	for zeros := ":0:0:0:0:0:0:0:0:"; len(zeros) >= len(":0:0:"); zeros = zeros[2:] {
		if head, tail, isFound := strings.Cut(text, zeros); isFound {
			return strings.TrimPrefix(head, ":") + "::" + strings.TrimSuffix(tail, ":")
		}
	}
	return text[1 : len(text)-1]
}

func formatMDNSName(uuid []byte) string {
	digits := hex.EncodeToString(uuid[:16])
	return digits[:8] + "-" + digits[8:12] + "-" + digits[12:16] + "-" + digits[16:20] + "-" + digits[20:] + ".local"
}
