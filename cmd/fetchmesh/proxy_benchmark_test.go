//go:build unix

package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"net/http"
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
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

var (
	benchmarkRate = flag.Int("proxy-rate", 5000, "requests a second of BenchmarkProxy")
	benchmarkCPUs = flag.String("proxy-cpus", "", "CPU list for taskset, to which BenchmarkProxy pins the proxy")
)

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

// BenchmarkProxy compares requests through a proxy process with GOMAXPROCS=2 with requests to its provider. No two name the same feed within a second, so none is merged.
func BenchmarkProxy(b *testing.B) {
	directory := b.TempDir()
	binary, keyPath, configPath := filepath.Join(directory, "fetchmesh"), filepath.Join(directory, "key"), filepath.Join(directory, "proxy.json")
	providerURL := meshtest.StartServer(b, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, `{"time":%d,"symbol":%q,"price":"97000.01","depth":"%0150d"}`, time.Now().UnixMilli(), request.URL.Path[1:], 0)
	}))
	publicKey, err := writeSigningKey(keyPath)
	if err == nil {
		err = os.WriteFile(configPath, fmt.Appendf(nil, `{"sources":[{"key":"prices","scope":"public","feed":"{id}","url":"%s/{id}","response":{"publishedAt":"time"},`+
			`"maxRequestsPerMinute":1000000,"proxy":{"url":"http://proxy.test","publicKey":"%x","allowedParameters":{"id":"[0-9]{1,6}"}}}]}`, providerURL, publicKey), 0o600)
	}
	if output, buildErr := exec.Command("go", "build", "-o", binary, ".").CombinedOutput(); err != nil || buildErr != nil {
		b.Fatalf("%v, %v: %s", err, buildErr, output)
	}
	arguments := []string{binary, "proxy", configPath, "--signing-key", keyPath, "--listen", "127.0.0.1:0", "--max-connections-per-address", "0"}
	if *benchmarkCPUs != "" {
		arguments = append([]string{"taskset", "--cpu-list", *benchmarkCPUs}, arguments...)
	}
	process := exec.CommandContext(b.Context(), arguments[0], arguments[1:]...)
	process.Env = append(os.Environ(), "GOMAXPROCS=2")
	output, _ := process.StdoutPipe()
	if err := process.Start(); err != nil {
		b.Fatal(err)
	}
	proxyURL, _ := bufio.NewReader(output).ReadString('\n') // Without a URL every request fails.
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}
	sendDirect := func(index int) (*http.Response, error) {
		return client.Get(fmt.Sprint(providerURL, "/", index%*benchmarkRate))
	}
	sendProxied := func(index int) (*http.Response, error) {
		body := fmt.Sprintf(`{"source":"prices","feeds":[{"name":"%d","parameters":{"id":"%[1]d"}}]}`, index%*benchmarkRate)
		return client.Post(strings.TrimSpace(proxyURL)+provider.ProxyPath, "text/plain", strings.NewReader(body))
	}
	// Rounds of one second alternate, so that both kinds of request meet the same load of the machine. The first opens the connections.
	measureLatencies(b, *benchmarkRate, sendDirect, `"price"`)
	measureLatencies(b, *benchmarkRate, sendProxied, `"signature"`)
	var direct, proxied []time.Duration
	for b.Loop() {
		direct = append(direct, measureLatencies(b, *benchmarkRate, sendDirect, `"price"`)...)
		proxied = append(proxied, measureLatencies(b, *benchmarkRate, sendProxied, `"signature"`)...)
	}
	_, _ = process.Process.Signal(syscall.SIGTERM), process.Wait()
	slices.Sort(direct)
	slices.Sort(proxied)
	for _, percentile := range []int{50, 99} {
		index := len(direct) * percentile / 100
		b.ReportMetric(direct[index].Seconds()*1000, fmt.Sprintf("direct-p%d-ms", percentile))
		b.ReportMetric((proxied[index]-direct[index]).Seconds()*1000, fmt.Sprintf("added-p%d-ms", percentile))
	}
	cpuTime := process.ProcessState.UserTime() + process.ProcessState.SystemTime()
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(len(proxied)+*benchmarkRate), "cpu-µs/request")
}
