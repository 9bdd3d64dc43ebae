//go:build unix

package main

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
)

const trackerProcessVariable = "FETCHMESH_TEST_TRACKER"

// TestTrackerProcess is the body of the process of startTracker, which needs a file descriptor limit of its own.
func TestTrackerProcess(t *testing.T) {
	flags, isChild := os.LookupEnv(trackerProcessVariable)
	if !isChild {
		t.Skip("only startTracker runs it")
	}
	os.Exit(runCommand(t.Context(), strings.Fields("tracker --listen 127.0.0.1:0 "+flags)))
}

// startTracker returns the tracker's address and the path of its log.
func startTracker(t *testing.T, descriptorLimit int, flags string) (address, logPath string) {
	t.Helper()
	logPath = filepath.Join(t.TempDir(), "log")
	script := fmt.Sprintf(`ulimit -n %d && exec "$0" -test.run '^TestTrackerProcess$' 2>"$1"`, descriptorLimit)
	command := exec.CommandContext(t.Context(), "sh", "-c", script, os.Args[0], logPath)
	command.Env = append(os.Environ(), trackerProcessVariable+"="+flags)
	output, err := command.StdoutPipe()
	if err != nil || command.Start() != nil {
		t.Fatalf("start the tracker: %v", err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	line, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		t.Fatalf("read the tracker's URL: %v", err)
	}
	_, address, _ = strings.Cut(strings.TrimSpace(line), "://")
	return address, logPath
}

func waitForLog(t *testing.T, logPath, expected string, poll func()) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		poll()
		if text, _ := os.ReadFile(logPath); strings.Contains(string(text), expected) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the log lacks %q:\n%s", expected, text)
		}
	}
}

func fetchText(t *testing.T, client *http.Client, url string) string {
	t.Helper()
	response, err := client.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s: got status %d and error %v, expected 200", url, response.StatusCode, err)
	}
	return string(body)
}

func TestOneAddressCannotFillTheTrackerByDefault(t *testing.T) {
	address, _ := startTracker(t, 1024, "--max-connections 200")
	dial := func(client string) error {
		socket, _, err := websocket.Dial(t.Context(), "ws://"+address, &websocket.DialOptions{HTTPHeader: http.Header{"X-Forwarded-For": {client}}})
		if err == nil {
			t.Cleanup(func() { _ = socket.CloseNow() })
		}
		return err
	}
	for index := range minConnectionsPerAddress + 1 {
		if err := dial("203.0.113.1"); (err != nil) != (index == minConnectionsPerAddress) {
			t.Fatalf("connection %d has the error %v", index, err)
		}
	}
	if err := dial("203.0.113.2"); err != nil {
		t.Errorf("another address has the error %v", err)
	}
}

func TestTrackerAnswersAndWarnsAtItsDescriptorLimit(t *testing.T) {
	const descriptorLimit, allowedCount = 64, 32
	address, logPath := startTracker(t, descriptorLimit, "")
	waitForLog(t, logPath, "WARN msg=\"the file descriptor limit is too low", func() {})
	for index := range 2 * descriptorLimit {
		socket, response, err := websocket.Dial(t.Context(), "ws://"+address, nil)
		if err == nil {
			t.Cleanup(func() { _ = socket.CloseNow() })
		}
		if isRefused := response != nil && response.StatusCode == http.StatusServiceUnavailable; isRefused != (index >= allowedCount) {
			t.Fatalf("connection %d: got error %v, expected status 503 from connection %d on", index, err, allowedCount)
		}
	}
	if health := fetchText(t, http.DefaultClient, "http://"+address+"/healthz"); health != "ok\n" {
		t.Errorf("/healthz is %q, expected ok", health)
	}
	metrics := fetchText(t, http.DefaultClient, "http://"+address+"/metrics")
	for _, expected := range []string{"connections 32", "max_connections 32", "refused_total 96"} {
		if !strings.Contains(metrics, "\n"+trackerMetricPrefix+expected+"\n") {
			t.Errorf("/metrics lacks %q:\n%s", expected, metrics)
		}
	}
	waitForLog(t, logPath, "WARN msg=\"out of file descriptors", func() {
		if idle, err := net.Dial("tcp", address); err == nil {
			t.Cleanup(func() { _ = idle.Close() })
		}
	})
}

// writeCertificate writes a self-signed pair for 127.0.0.1, and returns a client that trusts only that pair.
func writeCertificate(t testing.TB, directory string, expiresAt time.Time) *http.Client {
	t.Helper()
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: expiresAt, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	key, keyErr := x509.MarshalPKCS8PrivateKey(privateKey)
	if certificateErr != nil || keyErr != nil {
		t.Fatal(certificateErr, keyErr)
	}
	chain, roots := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), x509.NewCertPool()
	roots.AppendCertsFromPEM(chain)
	writeInput(t, directory, "chain", string(chain))
	writeInput(t, directory, "key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
}

func TestTrackerKeepsAValidCertificateAndLoadsARenewedOne(t *testing.T) {
	t.Parallel()
	directory, expiresAt := t.TempDir(), time.Now().Add(time.Hour)
	first := writeCertificate(t, directory, expiresAt)
	address, logPath := startTracker(t, 256, fmt.Sprintf("--tls-cert %[1]s/chain --tls-key %[1]s/key", directory))
	url := "https://" + address + "/metrics"
	writeInput(t, directory, "key", "half written")
	waitForLog(t, logPath, "the previous certificate stays in use", func() { fetchText(t, first, url) })

	expiresAt = expiresAt.Add(time.Hour)
	renewed := writeCertificate(t, directory, expiresAt)
	waitForLog(t, logPath, "certificate reloaded", func() {
		if response, err := renewed.Get(url); err == nil {
			response.Body.Close()
		}
	})
	if expected := fmt.Sprint("certificate_expiry_timestamp_seconds ", float64(expiresAt.Unix())); !strings.Contains(fetchText(t, renewed, url), expected) {
		t.Errorf("/metrics lacks %q", expected)
	}
}

func TestTrackerListsItsICEServers(t *testing.T) {
	address, _ := startTracker(t, 1024, "--stun-listen 127.0.0.1:0 --turn-address 127.0.0.1 --stun-host relay.test")
	if servers := fetchText(t, http.DefaultClient, "http://"+address+"/ice-servers"); !strings.Contains(servers, `"turn:relay.test:`) {
		t.Errorf("/ice-servers is %s, expected a TURN URL", servers)
	}
	if metrics := fetchText(t, http.DefaultClient, "http://"+address+"/metrics"); !strings.Contains(metrics, trackerMetricPrefix+"turn_allocations 0") {
		t.Errorf("/metrics lacks turn_allocations:\n%s", metrics)
	}
}

func TestTrackerNamesAnInvalidRelayFlag(t *testing.T) {
	const valid = "--stun-listen 127.0.0.1:0 --turn-address 127.0.0.1 "
	for flags, expected := range map[string]string{
		"--turn-address 127.0.0.1":                            "expected --stun-listen",
		"--stun-listen 127.0.0.1:0 --turn-kbps 5":             "expected --turn-address",
		"--stun-listen 127.0.0.1:0 --turn-address relay.test": `--turn-address is "relay.test"`,
		"--stun-listen 127.0.0.1:99999":                       "--stun-listen",
		valid + "--turn-ports 9-8":                            `--turn-ports is "9-8"`,
		valid + "--turn-allow 10.0.0.1":                       `--turn-allow is "10.0.0.1"`,
		valid + "--turn-kbps 0":                               "expected at least 1",
		valid + "--turn-tls-listen 127.0.0.1:0":               "expected --tls-cert",
	} {
		command := newTrackerCommand()
		command.SetArgs(strings.Fields("--listen 127.0.0.1:0 " + flags))
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got error %v, expected %q in it", flags, err, expected)
		}
	}
}
