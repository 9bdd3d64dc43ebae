package sdp

import (
	"encoding/hex"
	"net/netip"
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

// encodeAddress returns the shortest encoding that decodeAddress turns back into an equal address.
func encodeAddress(address string) (addressForm, []byte) {
	if parsed, err := netip.ParseAddr(address); err == nil {
		if parsed.Is4() {
			return formIPv4, parsed.AsSlice()
		}
		return formIPv6, parsed.AsSlice()
	}
	uuid, err := hex.DecodeString(strings.ReplaceAll(strings.TrimSuffix(address, ".local"), "-", ""))
	if err == nil && len(uuid) == 16 && formatMDNSName(uuid) == address {
		return formMDNS, uuid
	}
	return formText, appendString(nil, address)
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
		return formatMDNSName(data), data[length:]
	}
	parsed, _ := netip.AddrFromSlice(data[:length])
	return parsed.String(), data[length:]
}

func formatMDNSName(uuid []byte) string {
	digits := hex.EncodeToString(uuid[:16])
	return digits[:8] + "-" + digits[8:12] + "-" + digits[12:16] + "-" + digits[16:20] + "-" + digits[20:] + ".local"
}
