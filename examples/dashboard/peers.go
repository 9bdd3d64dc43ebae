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

// kill ends a native peer with SIGKILL, so its neighbors get no notice. The caller holds demo.mutex.
func (p *participant) kill() {
	p.markStopped()
	_ = p.process.Kill() // It fails only if the process has ended.
}

// startDashboardPeers starts count peers that watch the same feeds as the page.
func (d *demo) startDashboardPeers(count int) error {
	for range count {
		started, err := d.startPeer(d.ctx, d.dashboardFeeds)
		if err != nil {
			return err
		}
		d.mutex.Lock()
		d.peers = append(d.peers, started)
		d.mutex.Unlock()
	}
	return nil
}

// replacePeers starts one new peer for each of stopped.
func (d *demo) replacePeers(stopped ...*participant) error {
	d.mutex.Lock()
	d.peers = slices.DeleteFunc(d.peers, func(p *participant) bool { return slices.Contains(stopped, p) })
	d.writeLogLocked("Replacing the killed peers: %d.", len(stopped))
	d.mutex.Unlock()
	return d.startDashboardPeers(len(stopped))
}

// startPeer starts a process that leaves the mesh when ctx ends.
func (d *demo) startPeer(ctx context.Context, feeds []mockprovider.CatalogFeed) (*participant, error) {
	started := d.addParticipant("peer")
	name := started.Name
	var entries []object
	for _, feed := range feeds {
		entries = append(entries, object{"source": d.buildSource(feed, name)})
	}
	config, err := json.Marshal(object{"namespace": d.namespace, "trackers": d.trackerURL, "includeLoopback": true, "feeds": entries})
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
	d.mutex.Lock()
	started.process, started.StoppedAt = command.Process, 0
	d.mutex.Unlock()
	d.tasks.Go(func() {
		// Only stats lines have the key, and the others leave it unchanged.
		var line struct{ DisplayCount int }
		for decoder := json.NewDecoder(output); decoder.Decode(&line) == nil; {
			d.mutex.Lock()
			started.DisplayCount = line.DisplayCount
			d.mutex.Unlock()
		}
		err := command.Wait()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		// Ctrl-C reaches the whole process group, and ends a starting peer before it cancels ctx.
		status, _ := command.ProcessState.Sys().(syscall.WaitStatus)
		if started.StoppedAt == 0 && ctx.Err() == nil && err != nil && status.Signal() != syscall.SIGINT {
			fmt.Fprintf(os.Stderr, "%s ended: %v\n%s", name, err, &diagnostics)
		}
		started.markStopped()
	})
	return started, nil
}
