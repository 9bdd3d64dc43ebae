package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
)

// peer is one `fetchmesh peer` process. demo.mutex guards IsRunning.
type peer struct {
	Name      string `json:"name"`
	IsRunning bool   `json:"isRunning"`
	process   *os.Process
}

// kill ends the process with SIGKILL, so its neighbors get no notice. The caller holds demo.mutex.
func (p *peer) kill() {
	p.IsRunning = false
	_ = p.process.Kill() // It fails only if the process has ended.
}

// findRunningPeer returns nil for a tab. The caller holds d.mutex.
func (d *demo) findRunningPeer(name string) *peer {
	index := slices.IndexFunc(d.state.Peers, func(p *peer) bool { return p.Name == name && p.IsRunning })
	if index < 0 {
		return nil
	}
	return d.state.Peers[index]
}

// startDashboardPeers starts count peers that watch the same feeds as the page.
func (d *demo) startDashboardPeers(count int) error {
	for range count {
		started, err := d.startPeer(d.ctx, d.dashboardFeeds, func(displayCount int) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.state.DisplayCount += displayCount
		})
		if err != nil {
			return err
		}
		d.mutex.Lock()
		d.state.Peers = append(d.state.Peers, started)
		d.mutex.Unlock()
	}
	return nil
}

// replacePeers starts one new peer for each of stopped.
func (d *demo) replacePeers(stopped ...*peer) error {
	d.mutex.Lock()
	d.state.Peers = slices.DeleteFunc(d.state.Peers, func(p *peer) bool { return slices.Contains(stopped, p) })
	d.mutex.Unlock()
	return d.startDashboardPeers(len(stopped))
}

// startPeer starts a process that leaves the mesh when ctx ends. addDisplays receives each increase of its display count.
func (d *demo) startPeer(ctx context.Context, feeds []mockprovider.CatalogFeed, addDisplays func(int)) (*peer, error) {
	name := d.allocateName("peer")
	var sources []object
	for _, feed := range feeds {
		source := d.buildSource(feed, name)
		source["kind"] = "http"
		sources = append(sources, source)
	}
	config, err := json.Marshal(object{"namespace": d.namespace, "trackers": d.trackerURL, "includeLoopback": true, "sources": sources})
	if err != nil {
		return nil, err
	}
	configPath := filepath.Join(d.configDirectory, name+".json")
	if err := os.WriteFile(configPath, config, 0o600); err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, d.cliPath, "peer", configPath, "--stats-interval", "500ms")
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	started := &peer{Name: name, IsRunning: true, process: command.Process}
	d.tasks.Go(func() {
		var line struct{ DisplayCount int }
		for decoder, previousCount := json.NewDecoder(output), 0; decoder.Decode(&line) == nil; previousCount = line.DisplayCount {
			addDisplays(line.DisplayCount - previousCount)
		}
		err := command.Wait()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		// Ctrl-C reaches the whole process group, and ends a starting peer before it cancels ctx.
		status, _ := command.ProcessState.Sys().(syscall.WaitStatus)
		if started.IsRunning && ctx.Err() == nil && err != nil && status.Signal() != syscall.SIGINT {
			fmt.Fprintf(os.Stderr, "%s ended: %v\n%s", name, err, &diagnostics)
		}
		started.IsRunning = false
	})
	return started, nil
}
