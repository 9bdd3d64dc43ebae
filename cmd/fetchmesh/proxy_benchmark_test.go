//go:build unix

package main

import (
	"bufio"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/provider"
)

var (
	benchmarkRate      = flag.Int("proxy-rate", 5000, "requests a second of BenchmarkProxy")
	benchmarkCoreCount = flag.String("proxy-cores", "2", "GOMAXPROCS of the proxy in BenchmarkProxy")
	benchmarkCPUs      = flag.String("proxy-cpus", "", "CPU list for taskset, to which BenchmarkProxy pins the proxy")
	benchmarkPath      = flag.String("binary", "", "executable that BenchmarkProxy and BenchmarkManyFeeds measure; default a build of this package")
)

// warmUpSeconds lets the proxy open its connections and touch each page of its heap once.
const warmUpSeconds = 20

// buildBenchmarkBinary returns the path of the executable to measure.
func buildBenchmarkBinary(b *testing.B) string {
	if *benchmarkPath != "" {
		return *benchmarkPath
	}
	binary := filepath.Join(b.TempDir(), "fetchmesh")
	if output, err := exec.Command("go", "build", "-o", binary, ".").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, output)
	}
	return binary
}

// measureLatencies sends count requests at benchmarkRate, whatever the responses take, and returns their sorted latencies.
func measureLatencies(b *testing.B, count int, send func(index int) (*http.Response, error), expected string) []time.Duration {
	latencies, startedAt := make([]time.Duration, count), time.Now()
	var requests sync.WaitGroup
	for index := range count {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * time.Second / time.Duration(*benchmarkRate))))
		sentAt := time.Now()
		requests.Go(func() {
			response, err := send(index)
			if err != nil {
				b.Error(err)
				return
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body) // An incomplete body lacks the expected text.
			if latencies[index] = time.Since(sentAt); !strings.Contains(string(body), expected) {
				b.Errorf("response is %s, expected %q in it", body, expected)
			}
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	return latencies
}

// BenchmarkProxy compares requests through a proxy process with requests to its provider. No two name the same feed within a second, so none is merged.
// Both connections of a request have the same protocol.
func BenchmarkProxy(b *testing.B) {
	binary := buildBenchmarkBinary(b)
	b.Run("HTTP1", func(b *testing.B) { measureProxy(b, binary, false) })
	b.Run("HTTP2WithTLS", func(b *testing.B) { measureProxy(b, binary, true) })
}

// writeServerCertificate writes the certificate and the key of server into one PEM file.
func writeServerCertificate(server *httptest.Server, path string) error {
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: key})...)
	return errors.Join(err, os.WriteFile(path, text, 0o600))
}

func measureProxy(b *testing.B, binary string, usesHTTP2 bool) {
	directory := b.TempDir()
	keyPath, configPath, certificatePath := filepath.Join(directory, "key"), filepath.Join(directory, "proxy.json"), filepath.Join(directory, "tls.pem")
	arguments := []string{binary, "proxy", configPath, "--signing-key", keyPath, "--listen", "127.0.0.1:0", "--max-connections-per-address", "0"}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, `{"time":%d,"symbol":%q,"price":"97000.01","depth":"%0150d"}`, time.Now().UnixMilli(), request.URL.Path[1:], 0)
	}))
	defer server.Close()
	publicKey, err := writeSigningKey(keyPath)
	if server.EnableHTTP2 = usesHTTP2; usesHTTP2 {
		server.StartTLS()
		arguments, err = append(arguments, "--tls-cert", certificatePath, "--tls-key", certificatePath), errors.Join(err, writeServerCertificate(server, certificatePath))
	} else {
		server.Start()
	}
	providerURL, client := server.URL, server.Client()
	transport := client.Transport.(*http.Transport)
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = 1024, 1024
	if err := errors.Join(err, os.WriteFile(configPath, fmt.Appendf(nil, `{"sources":[{"key":"prices","scope":"public","feed":"{id}","url":"%s/{id}","response":{"publishedAt":"time"},`+
		`"maxRequestsPerMinute":1000000,"proxy":{"url":"http://proxy.test","publicKey":"%x","allowedParameters":{"id":"[0-9]{1,6}"}}}]}`, providerURL, publicKey), 0o600)); err != nil {
		b.Fatal(err)
	}
	if *benchmarkCPUs != "" {
		arguments = append([]string{"taskset", "--cpu-list", *benchmarkCPUs}, arguments...)
	}
	process := exec.CommandContext(b.Context(), arguments[0], arguments[1:]...)
	process.Env = append(os.Environ(), "GOMAXPROCS="+*benchmarkCoreCount, "SSL_CERT_FILE="+certificatePath)
	output, _ := process.StdoutPipe()
	if err := process.Start(); err != nil {
		b.Fatal(err)
	}
	proxyURL, _ := bufio.NewReader(output).ReadString('\n') // Without a URL every request fails.
	sendDirect := func(index int) (*http.Response, error) {
		return client.Get(fmt.Sprint(providerURL, "/", index%*benchmarkRate))
	}
	sendProxied := func(index int) (*http.Response, error) {
		body := fmt.Sprintf(`{"source":"prices","feeds":[{"name":"%d","parameters":{"id":"%[1]d"}}]}`, index%*benchmarkRate)
		return client.Post(strings.TrimSpace(proxyURL)+provider.ProxyPath, "text/plain", strings.NewReader(body))
	}
	// Until its first HTTP/2 connection is open, a client dials for every request.
	measureLatencies(b, 1, sendDirect, `"price"`)
	measureLatencies(b, 1, sendProxied, `"signature"`)
	// Rounds of one second alternate, so that both kinds of request meet the same load of the machine.
	measureLatencies(b, *benchmarkRate, sendDirect, `"price"`)
	measureLatencies(b, warmUpSeconds**benchmarkRate, sendProxied, `"signature"`)
	var direct, proxied []time.Duration
	for b.Loop() {
		direct = append(direct, measureLatencies(b, *benchmarkRate, sendDirect, `"price"`)...)
		proxied = append(proxied, measureLatencies(b, *benchmarkRate, sendProxied, `"signature"`)...)
	}
	client.CloseIdleConnections()
	_, _ = process.Process.Signal(syscall.SIGTERM), process.Wait()
	slices.Sort(direct)
	slices.Sort(proxied)
	for _, percentile := range []int{50, 99} {
		index := len(direct) * percentile / 100
		b.ReportMetric(direct[index].Seconds()*1000, fmt.Sprintf("direct-p%d-ms", percentile))
		b.ReportMetric((proxied[index]-direct[index]).Seconds()*1000, fmt.Sprintf("added-p%d-ms", percentile))
	}
	cpuTime := process.ProcessState.UserTime() + process.ProcessState.SystemTime()
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(len(proxied)+warmUpSeconds**benchmarkRate), "cpu-µs/request")
}
