package sdp

import (
	"net/netip"
	"testing"
)

func TestAddressesArePackedAndKeepTheirText(t *testing.T) {
	expectedForms := map[string]addressForm{
		"203.0.113.7": formIPv4, "0.0.0.0": formIPv4, "9b36eaac-bb2e-49bb-bb78-21c41c499900.local": formMDNS,
		"example.org": formText, "1.2.3": formText, "1.2.3.256": formText, "1:2:3:4:5:6:7:8:9": formText, "2001:DB8::1": formText,
	}
	// Every pattern of zero fields, in the form of net/netip.
	for pattern := range 256 {
		var data [16]byte
		for field := range 8 {
			data[2*field+field%2] = byte(pattern >> field & 1 * 0xa0)
		}
		expectedForms[netip.AddrFrom16(data).String()] = formIPv6
	}
	for address, expected := range expectedForms {
		form, data := encodeAddress(address)
		if decoded, remainder := decodeAddress(form, data); form != expected || decoded != address || len(remainder) > 0 {
			t.Errorf("%s: got form %d and %q, expected form %d and the same text", address, form, decoded, expected)
		}
	}
}
