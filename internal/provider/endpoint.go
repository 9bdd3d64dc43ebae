package provider

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// readSecrets must run before any template is added, so that no secret becomes a parameter.
func (s *Source) readSecrets(root section) {
	secrets := root.getSection("secrets")
	s.secrets = map[string]string{}
	for index, name := range secrets.listKeys() {
		if !slices.Equal(parseTemplate("{"+name+"}").listNames(), []string{name}) {
			root.fail("secrets", describeInvalidName(index, "letters, digits and _"))
		}
		if s.secrets[name] = secrets.getString(name, ""); s.secrets[name] == "" {
			secrets.fail(name, "is empty")
		}
	}
}

// describeInvalidName omits the name, which may be a whole header line with its credential.
func describeInvalidName(index int, characters string) string {
	return "has the invalid name of member " + strconv.Itoa(index+1) + ", expected only " + characters
}

// readEndpoint reads the URL and the headers.
func (s *Source) readEndpoint(root section) {
	url, group := root.getString("url", ""), root.getString("endpointGroup", "")
	s.url = s.addRequestTemplate(url)
	_, remainder, _ := strings.Cut(s.url[0], "://")
	isAbsolute := isAbsoluteURL(s.url[0]) || isWebSocketURL(s.url[0])
	isRelative := len(url) > 1 && url[0] == '/' && !strings.ContainsAny(url[1:2], `/\{`)
	switch {
	case url == "":
		root.fail("url", "is missing")
	case isWebSocketURL(url) && s.stream == nil:
		root.fail("url", "is a WebSocket, which needs the key stream")
	case !isAbsolute && !isRelative:
		root.fail("url", "must start with http://, https:// or, in a browser, /path")
	case isRelative && group == "": // The browser's bindings pass the resolved URL as the group.
		root.fail("url", "is relative, and only a browser knows the page's origin: start it with http:// or https://")
	case isAbsolute && len(s.url) > 1 && !strings.ContainsAny(remainder, "/?"):
		root.fail("url", "has a placeholder in its host, expected placeholders only in the path and the query")
	case isAbsolute && strings.IndexAny(remainder+"/", "/?") == 0:
		root.fail("url", "has no host")
	case isAbsolute && !hasValidPort(getAuthority(s.url[0])): // An HTTP client would name that part of a password in its error.
		root.fail("url", "has an invalid port, or a password whose / or ? is not percent-encoded")
	case strings.ContainsFunc(url, func(character rune) bool { return character <= ' ' || character == '#' }):
		root.fail("url", "has white space, a control character or #, expected them percent-encoded")
	case root.has("endpointGroup") && group == "":
		root.fail("endpointGroup", "is empty")
	}
	s.readHeaders(root)
}

// hashEndpoint needs s.format and s.batch.
func (s *Source) hashEndpoint(root section) [record.EndpointBytes]byte {
	identity := appendQuoted([]byte("fetchmesh endpoint 1"), normalizeURL(cmp.Or(root.getString("endpointGroup", ""), root.getString("url", ""))))
	if s.stream != nil {
		identity = append(identity, s.stream.identity...)
	}
	sum := sha256.Sum256(append(s.format.appendIdentity(identity), s.batch.identity...))
	return [record.EndpointBytes]byte(sum[:record.EndpointBytes])
}

func (s *Source) readHeaders(root section) {
	headers := root.getSection("headers")
	for index, name := range headers.listKeys() {
		if !isHeaderName(name) {
			root.fail("headers", describeInvalidName(index, "letters, digits and - _ . ~"))
		}
		value := parseTemplate(headers.getString(name, "")).bind(s.secrets).String()
		if strings.ContainsFunc(value, func(character rune) bool { return character < ' ' || character > '~' }) {
			headers.fail(name, "has a line break or another character outside printable ASCII")
		}
		// An HTTP client decodes only the encodings that it has requested itself.
		if !strings.EqualFold(name, "Accept-Encoding") {
			s.headers = append(s.headers, Header{Name: name, Value: value})
		}
	}
}

// getAuthority returns the user information, host and port of an absolute URL.
func getAuthority(url string) string {
	_, remainder, _ := strings.Cut(url, "://")
	return remainder[:strings.IndexAny(remainder+"/", "/?")]
}

func hasValidPort(authority string) bool {
	_, port, _ := strings.Cut(authority[strings.LastIndexAny(authority, "@]")+1:], ":")
	_, err := strconv.ParseUint(port, 10, 16)
	return port == "" || err == nil
}

func isAbsoluteURL(text string) bool {
	scheme, _, hasScheme := strings.Cut(text, "://")
	return hasScheme && (strings.EqualFold(scheme, "http") || strings.EqualFold(scheme, "https"))
}

// normalizeURL removes the user information, and the differences of spelling in the scheme, the
// host and the port (RFC 3986, section 6.2.3). It returns any text but an absolute URL unchanged.
func normalizeURL(text string) string {
	if !isAbsoluteURL(text) && !isWebSocketURL(text) {
		return text
	}
	scheme, remainder, _ := strings.Cut(text, "://")
	end := strings.IndexAny(remainder+"/", "/?")
	scheme, host := strings.ToLower(scheme), strings.ToLower(remainder[strings.LastIndexByte(remainder[:end], '@')+1:end])
	defaultPort := ":80"
	if scheme == "https" || scheme == "wss" {
		defaultPort = ":443"
	}
	return scheme + "://" + strings.TrimSuffix(host, defaultPort) + "/" + strings.TrimPrefix(remainder[end:], "/")
}
