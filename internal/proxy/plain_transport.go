package proxy

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"unicode"

	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// maxWireBytes bounds the headers and the encoded body of one response together. It is http.Transport's bound on the headers.
const maxWireBytes = 10 << 20

var errLongResponse = errors.New("response has more than 10485760 bytes with its headers")

// plainTransport sends a request without TLS, as to a node beside the proxy, on the caller's goroutine. http.Transport passes each request among
// three goroutines, and on two cores their threads then wait for each other for milliseconds; see journal/signing-proxy.md.
//
// It never repeats a request, and returns a response when it has the body, of which it keeps provider.MaxResponseBytes+1 bytes.
// Once a request has a connection, only the deadline of its context ends it. It is safe for concurrent use.
type plainTransport struct {
	// fallback takes all other requests.
	fallback           http.RoundTripper
	maxConnectionCount int

	mutex sync.Mutex
	pools map[string]*connectionPool
}

func newPlainTransport(fallback http.RoundTripper, maxConnectionCount int) *plainTransport {
	return &plainTransport{fallback: fallback, maxConnectionCount: maxConnectionCount, pools: map[string]*connectionPool{}}
}

// isPlainRequest reports whether request needs no TLS, no forward proxy and no conversion of its host name.
func isPlainRequest(request *http.Request) bool {
	host := request.URL.Hostname()
	if !canCheckIdleConnection || request.URL.Scheme != "http" || host == "" || strings.ContainsFunc(host, func(r rune) bool { return r > unicode.MaxASCII }) {
		return false
	}
	forwardProxy, err := http.ProxyFromEnvironment(request)
	return forwardProxy == nil && err == nil
}

// RoundTrip implements http.RoundTripper.
func (t *plainTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !isPlainRequest(request) {
		return t.fallback.RoundTrip(request)
	}
	connection, err := t.takeConnection(request.Context(), request.URL)
	if err != nil {
		if request.Body != nil {
			request.Body.Close()
		}
		return nil, err
	}
	isReusable := false
	defer func() { t.releaseConnection(connection, isReusable) }()
	response, isReusable, err := connection.sendRequest(request)
	return response, err
}

// sendRequest reports whether c can carry another request.
func (c *plainConnection) sendRequest(request *http.Request) (_ *http.Response, isReusable bool, _ error) {
	sent := request
	if request.Header.Get("Accept-Encoding") == "" && request.Header.Get("Range") == "" {
		sent = new(*request)
		sent.Header = request.Header.Clone()
		sent.Header.Set("Accept-Encoding", "gzip")
	}
	deadline, _ := request.Context().Deadline() // The zero time is no deadline.
	c.input.N = maxWireBytes
	// A server may answer before it has read the whole request, and close the connection.
	writeErr := cmp.Or(c.socket.SetDeadline(deadline), sent.Write(c.writer), c.writer.Flush())
	response, err := readFinalResponse(c.reader, request)
	if err != nil {
		return nil, false, cmp.Or(writeErr, err)
	}
	body, err := readBody(response, sent != request)
	if c.input.N == 0 {
		return nil, false, errLongResponse
	} else if err != nil {
		return nil, false, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	isComplete := len(body) <= provider.MaxResponseBytes && response.StatusCode != http.StatusSwitchingProtocols
	return response, isComplete && writeErr == nil && !response.Close && c.reader.Buffered() == 0, nil
}

// readFinalResponse skips informational responses, such as 103 Early Hints.
func readFinalResponse(reader *bufio.Reader, request *http.Request) (*http.Response, error) {
	for {
		response, err := http.ReadResponse(reader, request)
		if err != nil || response.StatusCode/100 != 1 || response.StatusCode == http.StatusSwitchingProtocols {
			return response, err
		}
	}
}

// readBody removes gzip if mayDecode, as http.Transport does if it has asked for that by itself.
func readBody(response *http.Response, mayDecode bool) ([]byte, error) {
	var body io.Reader = response.Body
	if mayDecode && strings.EqualFold(response.Header.Get("Content-Encoding"), "gzip") {
		response.Header.Del("Content-Encoding")
		response.Header.Del("Content-Length")
		response.ContentLength, response.Uncompressed = -1, true
		decoder, err := gzip.NewReader(body)
		if errors.Is(err, io.EOF) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		body = decoder
	}
	if reader, hasReader := response.Request.Context().Value(bodyReaderKey{}).(*bodyReader); hasReader {
		reader.startBody(body, response.ContentLength)
		body = reader
	}
	return io.ReadAll(io.LimitReader(body, provider.MaxResponseBytes+1))
}
