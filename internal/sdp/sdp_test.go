package sdp

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
)

const fingerprint = "a=fingerprint:sha-256 0A:1B:2C:3D:4E:5F:60:71:82:93:A4:B5:C6:D7:E8:F9:0A:1B:2C:3D:4E:5F:60:71:82:93:A4:B5:C6:D7:E8:F9"

// The samples have the layout of each implementation, with documentation addresses.
var samples = map[string]struct {
	sdp      string
	expected []string
}{
	"Chromium": {`v=0
o=- 4611731400430051336 2 IN IP4 127.0.0.1
s=-
t=0 0
a=group:BUNDLE 0
a=extmap-allow-mixed
a=msid-semantic: WMS
m=application 50000 UDP/DTLS/SCTP webrtc-datachannel
c=IN IP4 203.0.113.7
a=candidate:842163049 1 udp 2113937151 1f4712db-ea17-4bcf-a596-105139dfd8bf.local 50000 typ host generation 0 network-cost 999
a=candidate:842163050 1 udp 1677729535 203.0.113.7 50001 typ srflx raddr 0.0.0.0 rport 0 generation 0 network-cost 999
a=candidate:842163051 1 tcp 1518280447 192.0.2.1 9 typ host tcptype active generation 0
a=ice-ufrag:Ab+/
a=ice-pwd:abcdefghijklmnopqrstuv+/
a=ice-options:trickle
` + fingerprint + `
a=setup:actpass
a=mid:0
a=sctp-port:5000
a=max-message-size:262144
`, []string{
		"a=setup:actpass", "a=ice-ufrag:Ab+/", "a=ice-pwd:abcdefghijklmnopqrstuv+/",
		"a=candidate:1 1 udp 2113937151 1f4712db-ea17-4bcf-a596-105139dfd8bf.local 50000 typ host",
		"a=candidate:2 1 udp 1677729535 203.0.113.7 50001 typ srflx raddr 0.0.0.0 rport 9",
	}},
	"Firefox": {`v=0
o=mozilla...THIS_IS_SDPARTA-99.0 1 0 IN IP4 0.0.0.0
s=-
t=0 0
a=sendrecv
` + fingerprint + `
a=group:BUNDLE 0
m=application 9 UDP/DTLS/SCTP webrtc-datachannel
c=IN IP4 0.0.0.0
a=candidate:0 1 UDP 2122252543 2001:db8::1 40000 typ host
a=candidate:2 1 TCP 2105524479 2001:db8::1 9 typ host tcptype active
a=end-of-candidates
a=ice-pwd:0123456789abcdef0123456789abcdef
a=ice-ufrag:01234567
a=mid:0
a=setup:active
a=sctp-port:5000
a=max-message-size:1073741823
`, []string{"a=setup:active", "a=candidate:1 1 udp 2122252543 2001:db8::1 40000 typ host"}},
}

func TestCompactAndExpandKeepWhatALinkNeeds(t *testing.T) {
	for name, sample := range samples {
		description, err := Compact(strings.ReplaceAll(sample.sdp, "\n", "\r\n"))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		expanded, err := Expand(description)
		if err != nil || strings.Contains(expanded, " 9 typ") {
			t.Fatalf("%s: got %q, error %v, expected no TCP candidate", name, expanded, err)
		}
		for _, line := range append(sample.expected, fingerprint, "a=mid:0", "a=group:BUNDLE 0") {
			if !strings.Contains(expanded, "\r\n"+line+"\r\n") {
				t.Errorf("%s: %q lacks %q", name, expanded, line)
			}
		}
		if again, _ := Compact(expanded); !bytes.Equal(again, description) {
			t.Errorf("%s: the description changes in a round trip", name)
		}
	}
}

func TestDualStackDescriptionFitsTheLinkModel(t *testing.T) {
	description, err := Compact(samples["Chromium"].sdp +
		"a=candidate:4 1 udp 2113939711 9b36eaac-bb2e-49bb-bb78-21c41c499900.local 50002 typ host generation 0\n" +
		"a=candidate:5 1 udp 1677732095 2001:db8:1111:2222:3333:4444:5555:6666 50002 typ srflx raddr :: rport 0 generation 0\n")
	expanded, _ := Expand(description)
	if err != nil || strings.Count(expanded, "a=candidate") != 4 || len(description) > linkmodel.DescriptionBytes {
		t.Errorf("got %d bytes for %q, error %v, expected 4 candidates in %d bytes", len(description), expanded, err, linkmodel.DescriptionBytes)
	}
}

func TestManyInterfacesDoNotDisplaceOtherCandidateTypes(t *testing.T) {
	text := samples["Firefox"].sdp
	for index := range 40 {
		text += fmt.Sprintf("a=candidate:9 1 udp 2122260000 2001:db8:1111:2222:3333:4444:5555:%x 1000 typ host\n", index)
	}
	text += "a=candidate:8 1 udp 2122000000 192.0.2.1 1000 typ host\na=candidate:7 1 udp 1 198.51.100.1 3478 typ relay raddr 192.0.2.1 rport 1\n"
	description, err := Compact(text)
	expanded, _ := Expand(description)
	if err != nil || len(description) > MaxCompactBytes || !strings.Contains(expanded, "typ relay") || !strings.Contains(expanded, "192.0.2.1 1000") {
		t.Errorf("got %d bytes, %q, error %v", len(description), expanded, err)
	}
}

func TestCompactNamesTheMissingAttribute(t *testing.T) {
	for _, name := range []string{"a=fingerprint", "a=ice-pwd", "a=ice-ufrag", "a=mid", "a=setup", "a=sctp-port"} {
		if _, err := Compact(strings.ReplaceAll(samples["Firefox"].sdp, name, "a=other")); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("without %s: got error %v", name, err)
		}
	}
}

func FuzzExpandWritesOnlyItsOwnLines(f *testing.F) {
	valid, _ := Compact(samples["Chromium"].sdp)
	f.Add(valid)
	f.Add(bytes.Replace(valid, []byte("ghijklmn"), []byte("\r\na=evil"), 1))
	named, _ := Compact(strings.ReplaceAll(samples["Chromium"].sdp, "203.0.113.7", "example.org"))
	f.Add(bytes.Replace(named, []byte("example.org"), []byte("1 typ relay"), 1))
	for length := range valid {
		f.Add(valid[:length])
	}
	layout := regexp.MustCompile(`^([^\r\n]+\r\n){11}(a=(mid|ice-ufrag|ice-pwd):[\w+/-]+\r\n){3}` +
		`(a=candidate:\d+ 1 udp \d+ [\w.:-]+ \d+ typ \w+( raddr 0.0.0.0 rport 9)?\r\n)*a=end-of-candidates\r\n$`)
	f.Fuzz(func(t *testing.T, description []byte) {
		if expanded, err := Expand(description); err == nil && !layout.MatchString(expanded) {
			t.Errorf("got %q", expanded)
		}
	})
}
