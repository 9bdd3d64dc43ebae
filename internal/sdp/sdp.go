// Package sdp converts between the SDP of a connection with one data channel
// and a compact binary description. Expand writes only validated fields into a
// fixed template, so a peer cannot add lines to the SDP.
//
// A description is a format byte, the DTLS role, the SHA-256 fingerprint, three
// strings (mid, ICE username fragment, ICE password), then candidates to the
// end: address form and type (4 bits each), priority (4 bytes), port (2 bytes) and
// the address. A string is a length byte and text. The package is part of the WebAssembly build.
package sdp

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"
)

// MaxCompactBytes is the size limit of a description.
const MaxCompactBytes = 374

const (
	descriptionFormat = 1
	fingerprintBytes  = 32
	// candidateHeadBytes counts the type, the priority and the port.
	candidateHeadBytes = 7
)

// ErrMalformed is the error of Expand.
var ErrMalformed = errors.New("connection description is malformed")

var (
	setupRoles     = []string{"actpass", "active", "passive"}
	candidateTypes = []string{"host", "srflx", "prflx", "relay"}
	// textAttributes are the strings of a description, with the punctuation that each may contain.
	textAttributes = [...]struct{ name, punctuation string }{{"mid", "-_"}, {"ice-ufrag", "+/"}, {"ice-pwd", "+/"}}
)

type candidate struct {
	kind     int
	priority uint32
	port     uint16
	address  string
	// rank counts the preferred candidates of the same type and address family.
	rank int
}

// Compact returns the description of an offer or an answer. It keeps UDP
// candidates only. If they do not all fit, each type and address family keeps its best.
func Compact(sdp string) ([]byte, error) {
	attributes := map[string]string{}
	var candidates []candidate
	for _, line := range strings.Split(sdp, "\n") {
		attribute, isAttribute := strings.CutPrefix(strings.TrimSpace(line), "a=")
		name, value, _ := strings.Cut(attribute, ":")
		switch {
		case !isAttribute:
		case name == "candidate":
			if parsed, ok := parseCandidate(value); ok {
				candidates = append(candidates, parsed)
			}
		case name != "fingerprint" || strings.HasPrefix(value, "sha-256 "):
			attributes[name] = value
		}
	}
	role := slices.Index(setupRoles, attributes["setup"])
	if role < 0 || attributes["sctp-port"] != "5000" {
		return nil, errors.New("SDP has no data channel section with a=setup and a=sctp-port:5000")
	}
	description := []byte{descriptionFormat, byte(role)}
	for _, digits := range strings.Split(strings.TrimPrefix(attributes["fingerprint"], "sha-256 "), ":") {
		if value, err := strconv.ParseUint(digits, 16, 8); err == nil {
			description = append(description, byte(value))
		}
	}
	if len(description) != 2+fingerprintBytes {
		return nil, errors.New("SDP has no valid a=fingerprint:sha-256")
	}
	for _, attribute := range textAttributes {
		if !isToken(attributes[attribute.name], attribute.punctuation) {
			return nil, errors.New("SDP has no valid a=" + attribute.name)
		}
		description = appendString(description, attributes[attribute.name])
	}
	for _, c := range rankCandidates(candidates) {
		if form, address := encodeAddress(c.address); len(description)+candidateHeadBytes+len(address) <= MaxCompactBytes {
			description = binary.BigEndian.AppendUint32(append(description, byte(form)<<formShift|byte(c.kind)), c.priority)
			description = append(binary.BigEndian.AppendUint16(description, c.port), address...)
		}
	}
	return description, nil
}

// parseCandidate parses "foundation component transport priority address port typ type ...".
func parseCandidate(text string) (candidate, bool) {
	fields := strings.Fields(text)
	if len(fields) < 8 || fields[1] != "1" || fields[2] != "udp" && fields[2] != "UDP" {
		return candidate{}, false
	}
	priority, priorityErr := strconv.ParseUint(fields[3], 10, 32)
	port, portErr := strconv.ParseUint(fields[5], 10, 16)
	result := candidate{kind: slices.Index(candidateTypes, fields[7]), priority: uint32(priority), port: uint16(port), address: fields[4]}
	return result, priorityErr == nil && portErr == nil && result.kind >= 0 && isToken(result.address, addressPunctuation)
}

// rankCandidates orders candidates by rank and then priority, without duplicates.
func rankCandidates(candidates []candidate) []candidate {
	compare := func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(b.priority, a.priority))
	}
	slices.SortStableFunc(candidates, compare)
	var ranked []candidate
	for _, c := range candidates {
		if slices.ContainsFunc(ranked, func(other candidate) bool { return other.address == c.address && other.port == c.port }) {
			continue
		}
		for _, other := range ranked {
			if other.kind == c.kind && strings.Contains(other.address, ":") == strings.Contains(c.address, ":") {
				c.rank++
			}
		}
		ranked = append(ranked, c)
	}
	slices.SortStableFunc(ranked, compare)
	return ranked
}

// Expand returns the SDP for another peer's description.
func Expand(description []byte) (string, error) {
	if len(description) < 2+fingerprintBytes || len(description) > MaxCompactBytes ||
		description[0] != descriptionFormat || int(description[1]) >= len(setupRoles) {
		return "", ErrMalformed
	}
	const hexDigits = "0123456789ABCDEF"
	var fingerprint []byte
	for _, value := range description[2 : 2+fingerprintBytes] {
		fingerprint = append(fingerprint, ':', hexDigits[value>>4], hexDigits[value&15])
	}
	media := []string{
		"m=application 9 UDP/DTLS/SCTP webrtc-datachannel", "c=IN IP4 0.0.0.0",
		"a=fingerprint:sha-256 " + string(fingerprint[1:]), "a=setup:" + setupRoles[description[1]],
		"a=sctp-port:5000", "a=max-message-size:65536",
	}
	remainder := description[2+fingerprintBytes:]
	var values [len(textAttributes)]string
	for index, attribute := range textAttributes {
		if values[index], remainder = cutString(remainder); !isToken(values[index], attribute.punctuation) {
			return "", ErrMalformed
		}
		media = append(media, "a="+attribute.name+":"+values[index])
	}
	for foundation := 1; len(remainder) > 0; foundation++ {
		form, kind := addressForm(remainder[0]>>formShift), int(remainder[0]&(1<<formShift-1))
		if len(remainder) < candidateHeadBytes || kind >= len(candidateTypes) {
			return "", ErrMalformed
		}
		head := remainder
		var address string
		if address, remainder = decodeAddress(form, remainder[candidateHeadBytes:]); !isToken(address, addressPunctuation) {
			return "", ErrMalformed
		}
		line := "a=candidate:" + strconv.Itoa(foundation) + " 1 udp " + strconv.FormatUint(uint64(binary.BigEndian.Uint32(head[1:])), 10) +
			" " + address + " " + strconv.Itoa(int(binary.BigEndian.Uint16(head[5:]))) + " typ " + candidateTypes[kind]
		if kind != 0 {
			line += " raddr 0.0.0.0 rport 9" // RFC 8839, section 5.1: the values for a hidden related address.
		}
		media = append(media, line)
	}
	return "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=group:BUNDLE " + values[0] + "\r\n" +
		strings.Join(media, "\r\n") + "\r\na=end-of-candidates\r\n", nil
}

func appendString(buffer []byte, text string) []byte {
	return append(append(buffer, byte(len(text))), text...)
}

// cutString returns "" if data does not start with a complete string.
func cutString(data []byte) (text string, remainder []byte) {
	if len(data) == 0 || int(data[0]) >= len(data) {
		return "", nil
	}
	end := 1 + int(data[0])
	return string(data[1:end]), data[end:]
}

// isToken reports whether text is 1 to 64 letters, digits and characters of punctuation.
func isToken(text, punctuation string) bool {
	const alphanumerics = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	return text != "" && len(text) <= 64 && strings.Trim(text, alphanumerics+punctuation) == ""
}
