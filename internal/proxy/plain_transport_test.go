//go:build unix

package proxy

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

const nextResponse = "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nnext"

// rawServer answers a request for /next with nextResponse, and passes the connection of any other to its handler.
type rawServer struct {
	url                           string
	connectionCount, handledCount atomic.Int32
	closedCount                   atomic.Int32
}

func startRawServer(t *testing.T, handle func(net.Conn, *http.Request)) *rawServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	s := &rawServer{url: "http://" + listener.Addr().String()}
	serve := func(socket net.Conn) {
		defer s.closedCount.Add(1)
		defer socket.Close()
		context.AfterFunc(t.Context(), func() { socket.Close() })
		reader := bufio.NewReader(socket)
		for request, err := http.ReadRequest(reader); err == nil; request, err = http.ReadRequest(reader) {
			if request.URL.Path == "/next" {
				fmt.Fprint(socket, nextResponse)
			} else {
				s.handledCount.Add(1)
				handle(socket, request)
			}
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			s.connectionCount.Add(1)
			go serve(socket)
		}
	}()
	return s
}

// fetchText returns the status and as much of the body as the proxy reads.
func fetchText(ctx context.Context, transport http.RoundTripper, address string) (string, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, provider.MaxResponseBytes+1))
	return fmt.Sprint(response.StatusCode, " ", string(body)), err
}

func requireNextResponse(t *testing.T, transport http.RoundTripper, server *rawServer) {
	t.Helper()
	if text, err := fetchText(t.Context(), transport, server.url+"/next"); text != "200 next" {
		t.Fatalf("%T got %.40q and the error %v, expected the response to /next", transport, text, err)
	}
}

func buildGzipResponse(status int, content string, droppedByteCount int) string {
	var encoded bytes.Buffer
	encoder := gzip.NewWriter(&encoded)
	fmt.Fprint(encoder, content)
	encoder.Close()
	encoded.Truncate(encoded.Len() - droppedByteCount)
	return fmt.Sprintf("HTTP/1.1 %d X\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s", status, encoded.Len(), &encoded)
}

func TestPlainTransportAgreesWithTheStandardOne(t *testing.T) {
	const head = "HTTP/1.1 200 OK\r\n"
	longBody := strings.Repeat("x", provider.MaxResponseBytes+100)
	for name, test := range map[string]struct {
		// expected is empty for an error.
		response, expected   string
		isClosed, isReusable bool
	}{
		"length":           {response: head + "Content-Length: 2\r\n\r\nok", expected: "200 ok", isReusable: true},
		"chunks":           {response: head + "Transfer-Encoding: chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\nTrailer-Name: 1\r\n\r\n", expected: "200 ok", isReusable: true},
		"no body":          {response: "HTTP/1.1 204 X\r\nContent-Encoding: gzip\r\n\r\n", expected: "204 ", isReusable: true},
		"early hints":      {response: "HTTP/1.1 103 X\r\n\r\n" + head + "Content-Length: 2\r\n\r\nok", expected: "200 ok", isReusable: true},
		"gzip":             {response: buildGzipResponse(403, "ok", 0), expected: "403 ok", isReusable: true},
		"until the close":  {response: "HTTP/1.0 200 OK\r\n\r\nok", expected: "200 ok", isClosed: true},
		"announced close":  {response: head + "Connection: close\r\nContent-Length: 2\r\n\r\nok", expected: "200 ok"},
		"long body":        {response: fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", head, len(longBody), longBody), expected: "200 " + longBody[:provider.MaxResponseBytes+1]},
		"long gzip body":   {response: buildGzipResponse(200, longBody, 0), expected: "200 " + longBody[:provider.MaxResponseBytes+1]},
		"long headers":     {response: head + "Name: " + strings.Repeat("x", maxWireBytes) + "\r\n\r\n"},
		"truncated body":   {response: head + "Content-Length: 3\r\n\r\nok", isClosed: true},
		"truncated chunks": {response: head + "Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n", isClosed: true},
		"truncated gzip":   {response: buildGzipResponse(200, "ok", 3)},
		"no response":      {isClosed: true},
		"not HTTP":         {response: "SSH-2.0\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, transport := range []http.RoundTripper{node.NewSingleAttemptTransport(1), newPlainTransport(nil, 1)} {
				server := startRawServer(t, func(socket net.Conn, request *http.Request) {
					if encoding := request.Header.Get("Accept-Encoding"); encoding != "gzip" {
						t.Errorf("%T sent the Accept-Encoding %q, expected gzip", transport, encoding)
					}
					if fmt.Fprint(socket, test.response); test.isClosed {
						socket.Close()
					}
				})
				requireNextResponse(t, transport, server)
				if text, err := fetchText(t.Context(), transport, server.url); (err != nil) != (test.expected == "") || err == nil && text != test.expected {
					t.Errorf("%T got %.40q and the error %v, expected %.40q", transport, text, err, test.expected)
				}
				requireNextResponse(t, transport, server)
				if _, isPlain := transport.(*plainTransport); server.handledCount.Load() != 1 || isPlain && (server.connectionCount.Load() == 1) != test.isReusable {
					t.Errorf("%T sent the request %d times, and opened %d connections", transport, server.handledCount.Load(), server.connectionCount.Load())
				}
			}
		})
	}
}

func TestPlainTransportDiscardsAnIdleConnectionThatTheServerHasUsed(t *testing.T) {
	const response = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
	for name, test := range map[string]struct {
		response string
		useIdle  func(net.Conn)
	}{
		"close":                    {response, func(socket net.Conn) { socket.Close() }},
		"later second response":    {response, func(socket net.Conn) { fmt.Fprint(socket, response) }},
		"buffered second response": {response + response, func(net.Conn) {}},
	} {
		t.Run(name, func(t *testing.T) {
			transport, sockets := newPlainTransport(nil, 1), make(chan net.Conn, 1)
			server := startRawServer(t, func(socket net.Conn, _ *http.Request) {
				fmt.Fprint(socket, test.response)
				sockets <- socket
			})
			if _, err := fetchText(t.Context(), transport, server.url); err != nil {
				t.Fatal(err)
			}
			test.useIdle(<-sockets)
			// Loopback may deliver after the sender's system call has returned.
			time.Sleep(50 * time.Millisecond)
			requireNextResponse(t, transport, server)
		})
	}
}

func TestPlainTransportBoundsItsConnectionsAndReleasesThem(t *testing.T) {
	transport, mayAnswer := newPlainTransport(nil, 1), make(chan struct{})
	server := startRawServer(t, func(socket net.Conn, _ *http.Request) {
		<-mayAnswer
		fmt.Fprint(socket, nextResponse)
	})
	requireTimeout := func() {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := fetchText(ctx, transport, server.url)
		if failure, ok := errors.AsType[net.Error](err); !ok || !failure.Timeout() {
			t.Fatalf("error is %v, expected a timeout", err)
		}
	}
	firstErr := make(chan error)
	go func() {
		_, err := fetchText(t.Context(), transport, server.url)
		firstErr <- err
	}()
	meshtest.WaitUntil(t, "the first request has arrived", func() bool { return server.handledCount.Load() == 1 })
	requireTimeout()
	mayAnswer <- struct{}{}
	if err := <-firstErr; err != nil || server.connectionCount.Load() != 1 {
		t.Fatalf("error is %v with %d connections, expected none and 1", err, server.connectionCount.Load())
	}
	// The late response to a request that has timed out must not answer the next one.
	requireTimeout()
	requireNextResponse(t, transport, server)
	close(mayAnswer)

	host := strings.TrimPrefix(server.url, "http://")
	transport.pools[host].idle[0].idleSince = time.Now().Add(-idleSweepInterval)
	if transport.sweepPool(host); len(transport.pools) != 0 {
		t.Errorf("%d pools remain after the last connection has expired", len(transport.pools))
	}
	meshtest.WaitUntil(t, "all connections are closed", func() bool { return server.closedCount.Load() == server.connectionCount.Load() })
}

func TestPlainTransportReadsAResponseThatPrecedesTheEndOfTheRequest(t *testing.T) {
	server := startRawServer(t, func(socket net.Conn, _ *http.Request) {
		fmt.Fprint(socket, "HTTP/1.1 413 X\r\nContent-Length: 0\r\n\r\n")
		socket.Close()
	})
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.url, bytes.NewReader(make([]byte, 16<<20)))
	response, err := newPlainTransport(nil, 1).RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusRequestEntityTooLarge {
		t.Fatalf("got %v and the error %v, expected the status 413", response, err)
	}
	response.Body.Close()
}

func TestOnlyHTTPToAnASCIIHostIsPlain(t *testing.T) {
	for address, expected := range map[string]bool{
		"http://127.0.0.1:8545/": true, "http://[::1]/": true, "http://localhost": true, "https://127.0.0.1/": false, "http://bücher.test/": false, "http:///path": false,
	} {
		if request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil); isPlainRequest(request) != expected {
			t.Errorf("isPlainRequest of %s is %t", address, !expected)
		}
	}
}
