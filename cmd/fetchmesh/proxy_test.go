//go:build unix

package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// startProxyCommand runs `proxy` with arguments until the test ends, and returns the first line of its output, or its error.
func startProxyCommand(t *testing.T, arguments ...string) (string, error) {
	reader, writer := io.Pipe()
	ctx, cancel := context.WithCancel(context.Background())
	command, done := newProxyCommand(), make(chan struct{})
	command.SetArgs(arguments)
	command.SetOut(writer)
	command.SilenceUsage, command.SilenceErrors = true, true
	go func() {
		writer.CloseWithError(command.ExecuteContext(ctx))
		close(done)
	}()
	t.Cleanup(func() { cancel(); <-done })
	line, err := bufio.NewReader(reader).ReadString('\n')
	return strings.TrimSpace(line), err
}

func makeSigningKey(t *testing.T) (path, publicKey string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "signing-key.pem")
	publicKey, err := startProxyCommand(t, "keygen", path)
	if err != nil {
		t.Fatal(err)
	}
	return path, publicKey
}

func buildProxyConfig(providerURL, proxyURLs, publicKey, members string) string {
	return fmt.Sprintf(`{%s"feeds":[{"source":"prices","parameters":{"coin":"eth"}}],"sources":[{"key":"prices","scope":"public","url":"%s/{coin}",`+
		`"maxRequestsPerMinute":600,"proxy":{"url":%s,"publicKey":%q}}]}`, members, providerURL, proxyURLs, publicKey)
}

func startPriceProvider(t *testing.T) string {
	return meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, `{"price":1}`) }))
}

func TestKeygenWritesAPrivateFileAndReplacesNone(t *testing.T) {
	path, _ := makeSigningKey(t)
	original, _ := os.ReadFile(path)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("file is %v, error %v, expected mode 600", info, err)
	}
	_, err := startProxyCommand(t, "keygen", path)
	if current, _ := os.ReadFile(path); err == nil || string(current) != string(original) {
		t.Errorf("a second keygen has replaced the key, error %v", err)
	}
	if _, err := readSigningKey(writeInput(t, t.TempDir(), "key", "\ufeff"+strings.ReplaceAll(string(original), "\n", "\r\n"))); err != nil {
		t.Errorf("with a byte order mark and CRLF: %v", err)
	}
}

func TestProxyServesAListedFeedOverTLS(t *testing.T) {
	t.Parallel()
	directory, providerURL := t.TempDir(), startPriceProvider(t)
	keyPath, publicKey := makeSigningKey(t)
	client := writeCertificate(t, directory, time.Now().Add(time.Hour))
	transport, _ := client.Transport.(*http.Transport)
	transport.ForceAttemptHTTP2 = true
	url, err := startProxyCommand(t, writeInput(t, directory, "proxy.json", buildProxyConfig(providerURL, `"https://proxy.test"`, publicKey, "")),
		"--signing-key", keyPath, "--listen", "127.0.0.1:0", "--tls-cert", directory+"/chain", "--tls-key", directory+"/key")
	if err != nil {
		t.Fatal(err)
	}
	config, err := parsePeerConfig(strings.NewReader(buildProxyConfig(providerURL, `"`+url+`"`, publicKey, `"namespace":"test","trackers":"ws://tracker.test",`)), "")
	if err != nil {
		t.Fatal(err)
	}
	protocol := ""
	result, err := node.Feed{Feed: config.feeds[0].Feed, Proofs: proof.NewVerifier(nil), Fetch: func(request *http.Request) (*http.Response, error) {
		response, err := client.Do(request)
		if err == nil {
			protocol = response.Proto
		}
		return response, err
	}}.Request(t.Context(), driver.FetchRequest{}, nil)
	if err != nil || string(result.Content) != `{"price":1}` || protocol != "HTTP/2.0" {
		t.Errorf("content is %s over %s, error %v", result.Content, protocol, err)
	}
	metrics := fetchText(t, client, url+"/metrics")
	for _, expected := range []string{`upstream_requests_total{source="prices"} 1`, "certificate_expiry_timestamp_seconds"} {
		if !strings.Contains(metrics, "\nfetchmesh_proxy_"+expected) {
			t.Errorf("/metrics lacks %q:\n%s", expected, metrics)
		}
	}
}

func TestProxyRefusesABadConfigurationAndNamesTheKey(t *testing.T) {
	keyPath, publicKey := makeSigningKey(t)
	newKeyPath, newPublicKey := makeSigningKey(t)
	keyText, _ := os.ReadFile(keyPath)
	valid := buildProxyConfig("http://provider.test", `"https://proxy.test"`, publicKey, "")
	rotated := buildProxyConfig("http://provider.test", `"https://proxy.test"`, publicKey, fmt.Sprintf(`"signers":{%q:[{"threshold":1,"keys":[%q]}]},`, publicKey, newPublicKey))
	for _, test := range []struct{ config, flag, expected string }{
		{valid, "--signing-key=", "--signing-key is missing"},
		{valid, "--signing-key=" + string(keyText), "--signing-key: cannot read the file"},
		{valid, "--signing-key=" + writeInput(t, t.TempDir(), "key", publicKey), "--signing-key: file has no Ed25519 key"},
		{valid, "--signing-key=" + newKeyPath, "expected its proxy.publicKey"},
		{rotated, "--signing-key=" + keyPath, "expected its proxy.publicKey"},
		{rotated, "--signing-key=" + newKeyPath, ""},
		{valid, "--client-address-header=X-Forwarded-For:", "--client-address-header is"},
		{valid, "--allow-origin=app.example", "--allow-origin is"},
		{strings.Replace(valid, `"maxRequestsPerMinute":600,`, "", 1), "--signing-key=" + keyPath, `sources[0]: source "prices": maxRequestsPerMinute is missing`},
		{`{"sources":[{"key":"k","scope":"private","url":"http://provider.test"}]}`, "--signing-key=" + keyPath, `no element of sources has the key "proxy"`},
	} {
		_, err := startProxyCommand(t, writeInput(t, t.TempDir(), "proxy.json", test.config), "--listen=127.0.0.1:0", test.flag)
		if (err == nil) != (test.expected == "") || err != nil && (!strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "PRIVATE")) {
			t.Errorf("%.40s: error is %v, expected %q", test.flag, err, test.expected)
		}
	}
}

func TestDocumentedProxyConfigurationIsValid(t *testing.T) {
	text, err := os.ReadFile("../../docs/proxy.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(text), "```json")
	example, _, _ = strings.Cut(example, "```")
	t.Setenv("PROXY_PUBLIC_KEY", strings.Repeat("ab", 32))
	t.Setenv("NODE_API_KEY", "credential")
	if config, err := parseProxyConfig(strings.NewReader(example), ""); err != nil || len(config.catalog.ListUpstreams()) != 4 {
		t.Errorf("error is %v, expected the four queries of a chain", err)
	}
}
