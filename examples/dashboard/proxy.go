package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
)

// proxyRequestsPerMinute is the cap of the proxied feed, which has up to 15 updates a minute.
const proxyRequestsPerMinute = 120

// isProxied reports whether feed is the first balance. The demo ignores the provider's signature of that one, as if it were an Ethereum node.
func (d *demo) isProxied(feed mockprovider.CatalogFeed) bool {
	index := slices.IndexFunc(d.dashboardFeeds, func(other mockprovider.CatalogFeed) bool { return other.Kind == "balance" })
	return d.dashboardFeeds[index].Name == feed.Name
}

// startProxy runs the commands of docs/proxy.md, and sets d.proxy. It must precede every peer and tab.
func (d *demo) startProxy() error {
	keyPath := filepath.Join(d.configDirectory, "signing-key.pem")
	publicKey, err := exec.CommandContext(d.ctx, d.cliPath, "proxy", "keygen", keyPath).Output()
	if err != nil {
		return fmt.Errorf("make the proxy's key: %w", err)
	}
	// The proxy does not use its own URL, whose port is not known yet.
	d.proxy = object{"url": "http://127.0.0.1", "publicKey": strings.TrimSpace(string(publicKey))}
	fetchingTab := d.addParticipant("proxy")
	feed := d.dashboardFeeds[slices.IndexFunc(d.dashboardFeeds, d.isProxied)]
	source := d.buildSource(feed, fetchingTab.Name)
	source["url"], source["maxRequestsPerMinute"] = d.buildFeedURL(feed, fetchingTab.Name), proxyRequestsPerMinute
	config, err := json.Marshal(object{"sources": []object{source}})
	if err != nil {
		return err
	}
	command := exec.CommandContext(d.ctx, d.cliPath, "proxy", "-", "--signing-key", keyPath, "--listen", "127.0.0.1:0")
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	var diagnostics bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(config), &diagnostics
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return fmt.Errorf("start the proxy: %w", err)
	}
	url, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		return fmt.Errorf("proxy ended: %w\n%s", command.Wait(), &diagnostics)
	}
	d.proxy["url"], fetchingTab.process = strings.TrimSpace(url), command.Process
	d.tasks.Go(func() { _ = command.Wait() }) // Its feed shows stale if it ends early.
	return nil
}
