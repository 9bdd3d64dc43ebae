package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// profile is what a client keeps across restarts.
type profile struct {
	namespace            string
	feeds                []*feed
	isCLI, isReceiveOnly bool
	// side selects the client's address, by which a partition filters packets.
	side       int
	requestCap *float64
	// directory is the name of the state directory, or empty for a new one.
	directory string
	// peer is the number of the client's first process.
	peer int
	// host is the namespace of a native client of a wide-area scenario.
	host *host
	// browser and tab, which counts from 1, belong to a page. With reloadedPage it replaces that page in the same tab.
	browser      *browser
	tab          int
	reloadedPage page
}

type process struct {
	profile
	number             int
	command            *exec.Cmd
	input              io.Writer
	isKilled, isPaused bool
	// The remaining fields belong to a page. It is loading until its first line.
	page                page
	isLoading, isLeader bool
}

func (p *process) isRunning() bool { return !p.isKilled && !p.isPaused && !p.isLoading }

type versionKey struct {
	feed    string
	version uint64
}

// fleet runs the client processes. Callers of its methods hold mutex, except those of readOutput.
type fleet struct {
	recorder                           *recorder
	random                             *rand.Rand
	publicKey                          ed25519.PublicKey
	outputDirectory, selfPath, cliPath string
	providerURL, trackerURL, proxyKey  string
	browserTemporaryDirectory          string
	sources                            []source
	fail                               context.CancelCauseFunc
	readers                            sync.WaitGroup

	mutex     sync.Mutex
	processes []*process
	feedPaths map[string]string
	// holders, saved and savedOrdering name feeds by id. The last has the feeds of isOrderingFeed, and saved has the others.
	holders              map[versionKey][]*process
	saved, savedOrdering []versionKey
	// savedHashes has the content that was last reported saved for each of those.
	savedHashes map[versionKey]string
	getCount    int
	// roots has the latest process that reported a saved version, by feed path, and fetchers the latest that was served.
	roots, fetchers map[string]*process
}

func (f *fleet) startClient(p profile) {
	// startBrowser opens every tab, so one that was to be replaced at that time may be open or about to be.
	if b := p.browser; b != nil && (b.command == nil || slices.ContainsFunc(f.listTabs(b), func(open *process) bool { return open.tab == p.tab })) {
		return
	}
	if err := f.startProcess(&process{profile: p, number: len(f.processes) + 1}); err != nil {
		f.fail(fmt.Errorf("start client %d: %w", len(f.processes)+1, err))
	}
}

// buildConfig returns the configuration file of p.
func (f *fleet) buildConfig(p *process) []byte {
	config := clientConfig{
		Namespace: getMeshNamespace(p.namespace), Trackers: []string{f.trackerURL}, StateDirectory: filepath.Join(f.outputDirectory, p.directory),
		BindAddress: getSideAddress(p.side), IncludeLoopback: true, ReceiveOnly: p.isReceiveOnly, MaxRequestsPerMinute: p.requestCap,
	}
	if p.host != nil {
		config.BindAddress, config.IncludeLoopback = p.host.address, false
	} else if p.browser != nil {
		config.ClockURL = f.providerURL + "/clock"
	}
	for _, s := range f.sources {
		// `fetchmesh peer` refuses a source that has placeholders and no feed.
		if p.isCLI && !slices.ContainsFunc(p.feeds, func(watched *feed) bool { return watched.key == s.key }) {
			continue
		}
		document := s.buildDocument(fmt.Sprintf("%s/%d/%s", f.providerURL, p.number, p.namespace), f.publicKey)
		if p.namespace == fixtureNamespace {
			delete(document, "endpointGroup")
		}
		if s.proxyCap != 0 {
			s.adjustProxiedDocument(document, f.proxyKey, false)
		}
		config.Sources = append(config.Sources, document)
	}
	for _, watched := range p.feeds {
		config.Feeds = append(config.Feeds, feedConfig{watched.key, map[string]string{watched.getParameter(): watched.name}})
	}
	text, _ := json.Marshal(config) // The configuration has only encodable fields.
	return text
}

func (f *fleet) startProcess(p *process) error {
	name := fmt.Sprintf("client-%d", p.number)
	p.directory, p.peer = cmp.Or(p.directory, name), cmp.Or(p.peer, p.number)
	if p.browser != nil {
		p.directory = p.browser.directory
	}
	start := entry{Event: "start", Client: p.number, Peer: p.peer, Directory: p.directory, IsReceiveOnly: p.isReceiveOnly, Side: p.side, RequestCap: p.requestCap, Tab: p.tab}
	for _, watched := range p.feeds {
		start.Feeds = append(start.Feeds, watched.getPath())
	}
	configPath := filepath.Join(f.outputDirectory, name+".json")
	if err := os.WriteFile(configPath, f.buildConfig(p), 0o600); err != nil {
		return err
	}
	if p.browser != nil {
		f.recorder.addEntry(start)
		p.isLoading, f.processes = true, append(f.processes, p)
		f.openPage(p)
		return nil
	}
	logFile, err := os.Create(filepath.Join(f.outputDirectory, name+".log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	p.command = exec.Command(f.selfPath, "--client", configPath)
	if p.isCLI {
		p.command, start.Reason = exec.Command(f.cliPath, "peer", configPath, "--stats-interval", "1s"), "cli"
	}
	p.command.Env, p.command.Stderr = append(os.Environ(), "GOMAXPROCS=2"), logFile
	if p.input, err = p.command.StdinPipe(); err != nil {
		return err
	}
	output, err := p.command.StdoutPipe()
	if err != nil {
		return err
	}
	f.recorder.addEntry(start)
	if p.host != nil {
		p.host.peerByteCount.Store(0)
		err = p.host.runInside(p.command.Start)
	} else {
		err = p.command.Start()
	}
	if err != nil {
		return err
	}
	f.processes = append(f.processes, p)
	f.readers.Go(func() { f.readOutput(p, output) })
	return nil
}

// maxQueuedLineCount exceeds the output of a client in a minute.
const maxQueuedLineCount = 1 << 15

// queueLines reads the lines of output that end in delimiter while their receiver waits for a mutex.
// A client dates a line when it prints it, so a full pipe would make its events seem late.
func queueLines(output io.Reader, delimiter byte) <-chan []byte {
	lines := make(chan []byte, maxQueuedLineCount)
	go func() {
		defer close(lines)
		for reader := bufio.NewReader(output); ; {
			text, err := reader.ReadBytes(delimiter)
			if err != nil {
				return
			}
			lines <- text
		}
	}()
	return lines
}

// readOutput records every complete line of p, and an exit that the audit did not cause.
func (f *fleet) readOutput(p *process, output io.Reader) {
	for text := range queueLines(output, '\n') {
		var line clientLine
		if err := json.Unmarshal(text, &line); err != nil {
			f.fail(fmt.Errorf("client %d printed %q: %w", p.number, text, err))
			continue
		}
		f.recordLine(p, line)
	}
	err := p.command.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !p.isKilled {
		p.isKilled = true
		f.recorder.addEntry(entry{Event: "exit", Client: p.number, Reason: fmt.Sprint(err)})
	}
}

func (f *fleet) recordLine(p *process, line clientLine) {
	convertTime := f.recorder.convertTime
	e := entry{
		Time: convertTime(line.Time), Event: line.Event, Client: p.number, FeedID: line.FeedID, Version: line.Version, Hash: line.Hash,
		Status: line.Status, Origin: line.Origin, Reason: cmp.Or(line.StaleReason, line.Error), LiveUntil: convertTime(line.LiveUntil),
		CalledAt: convertTime(line.CalledAt), GetID: line.GetID, Unconfirmed: line.Unconfirmed, IsJoined: line.IsJoined,
		IsRouter: line.IsRouter, Epoch: line.Epoch, CachedHash: line.Cached.Hash, LatenessMs: line.LatenessMs,
	}
	if p.browser != nil {
		e.PeerID, e.IsLeader = line.PeerID, line.IsLeader
	}
	if line.Source != "" {
		e.Feed = formatFeedPath(p.namespace, line.Source, line.Feed)
	}
	f.recorder.addEntry(e)
	if e.FeedID == "" {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if e.Feed != "" {
		f.feedPaths[e.FeedID] = e.Feed
	}
	key := versionKey{e.FeedID, e.Version}
	if e.Event == "saved" {
		if f.savedHashes == nil {
			f.savedHashes = map[versionKey]string{}
		}
		f.savedHashes[key] = e.Hash
	}
	if e.Event == "held" && !slices.Contains(f.holders[key], p) {
		f.holders[key] = append(f.holders[key], p)
	} else if e.Event == "saved" && p.namespace == productionNamespace && !isOrderingFeed(f.feedPaths[e.FeedID]) {
		f.saved, f.roots[f.feedPaths[e.FeedID]] = append(f.saved, key), p
	} else if e.Event == "saved" && p.namespace == productionNamespace {
		f.savedOrdering = append(f.savedOrdering, key)
	}
}

// sendSignal records event just before SIGKILL or SIGSTOP, and just after SIGCONT, so a process runs whenever the record says so.
func (f *fleet) sendSignal(p *process, event, reason string) {
	if p.isKilled {
		return
	}
	e := entry{Event: event, Client: p.number, Reason: reason}
	if p.browser != nil {
		f.recorder.addEntry(e)
		p.signalTab(event, reason)
		p.isKilled, p.isPaused = event == "kill", event == "pause"
		return
	}
	// A signal fails only if the process has exited, which readOutput records.
	switch event {
	case "kill":
		if p.host != nil {
			f.recorder.addEntry(entry{Event: "traffic", Client: p.number, ByteCount: p.host.peerByteCount.Load()})
		}
		f.recorder.addEntry(e)
		p.isKilled = p.command.Process.Kill() == nil
	case "pause":
		f.recorder.addEntry(e)
		p.isPaused = p.command.Process.Signal(syscall.SIGSTOP) == nil
	case "resume":
		_ = p.command.Process.Signal(syscall.SIGCONT)
		p.isPaused = false
		f.recorder.addEntry(e)
	}
}

// listRunning returns the production processes that are not killed, paused or loading, in random order.
func (f *fleet) listRunning() []*process {
	running := slices.DeleteFunc(slices.Clone(f.processes), func(p *process) bool {
		return !p.isRunning() || p.namespace != productionNamespace
	})
	f.random.Shuffle(len(running), func(a, b int) { running[a], running[b] = running[b], running[a] })
	return running
}

// requestVersion makes the first of callers that can do so retrieve a saved content, whether or not it has joined.
// The calls of a sweep, and every second other one, name its hash.
func (f *fleet) requestVersion(callers []*process, requested *feed, version uint64, hash, reason string) {
	for _, p := range callers {
		if !p.isCLI && !p.isKilled {
			f.getCount++
			get := entry{Event: "get", Client: p.number, Feed: requested.getPath(), Version: version, Hash: hash, GetID: f.getCount, Reason: reason}
			command := clientLine{Event: "get", Source: requested.key, Feed: requested.name, Version: version, GetID: f.getCount}
			if get.IsByHash = reason == reasonSweep || f.getCount%2 == 0; get.IsByHash {
				command.Hash = hash
			}
			f.recorder.addEntry(get)
			text, _ := json.Marshal(command) // A line has only encodable fields.
			if p.browser != nil {
				p.evaluateScript(fmt.Sprintf("void printGetResult(%s)", text))
			} else {
				_, _ = p.input.Write(append(text, '\n')) // It fails only if the process has exited, which readOutput records.
			}
			return
		}
	}
}
