package main

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
)

// siteAddress is on each browser's loopback interface, which makes the page a secure context.
const siteAddress = "127.0.0.1:8000"

// The reasons of a tab's kill and pause entries that select how it is done. Any other crashes or freezes the tab.
const (
	reasonReload = "reload"
	reasonClose  = "close"
	reasonHang   = "hang"
	// reasonBrowser means that the signal goes to all processes of the browser.
	reasonBrowser = "browser"
	hangSeconds   = 7
)

//go:embed page.js
var pageScript string

// browser is a headless Chromium on a host. Its tabs are clients, and each page load has a new number.
// The fleet's mutex guards its fields.
type browser struct {
	host      *host
	directory string
	// command is nil between a kill and the next start.
	command  *exec.Cmd
	devTools *devTools
	// tabs has the profile of the latest page of each tab.
	tabs []profile
}

// page identifies a tab in the DevTools protocol.
type page struct{ targetID, sessionID string }

// serveSite serves the page, the package in distDirectory and the clients' configuration files to the browser on h.
func (f *fleet) serveSite(h *host, distDirectory string) error {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "<!doctype html><script type=module>%s</script>", pageScript)
	})
	routes.Handle("GET /dist/", http.StripPrefix("/dist", http.FileServer(http.Dir(distDirectory))))
	routes.Handle("GET /config/", http.StripPrefix("/config", http.FileServer(http.Dir(f.outputDirectory))))
	return h.runInside(func() error {
		listener, err := net.Listen("tcp", siteAddress)
		if err == nil {
			go func() { _ = http.Serve(listener, routes) }() // It serves until the audit exits.
		}
		return err
	})
}

// startBrowser starts b on its profile directory, and opens its tabs.
func (f *fleet) startBrowser(b *browser) error {
	logFile, err := os.OpenFile(filepath.Join(f.outputDirectory, b.directory+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	commandReader, commandWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer commandReader.Close()
	replyReader, replyWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer replyWriter.Close()
	// The sandbox cannot start as root, and a native peer cannot resolve mDNS candidates without multicast.
	command := exec.Command(cmp.Or(os.Getenv("CHROMIUM_PATH"), "chromium"), "--headless", "--remote-debugging-pipe", "--no-sandbox", "--no-first-run",
		"--disable-gpu", "--disable-background-networking", "--disable-component-update", "--disable-extensions", "--disable-breakpad",
		"--disable-features=WebRtcHideLocalIpsWithMdns", "--enable-logging=stderr", "--user-data-dir="+filepath.Join(f.outputDirectory, b.directory), "about:blank")
	command.Stderr, command.ExtraFiles, command.SysProcAttr = logFile, []*os.File{commandReader, replyWriter}, &syscall.SysProcAttr{Setpgid: true}
	command.Env = append(os.Environ(), "TMPDIR="+f.browserTemporaryDirectory)
	if err := b.host.runInside(command.Start); err != nil {
		return err
	}
	tools := &devTools{writer: commandWriter, closed: make(chan struct{}), calls: map[int]chan devToolsMessage{}}
	b.command, b.devTools = command, tools
	f.readers.Go(func() {
		tools.readMessages(replyReader, f.handleBrowserEvent)
		err := errors.Join(command.Wait(), replyReader.Close(), commandWriter.Close())
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if b.command == command {
			f.fail(fmt.Errorf("the browser on %s exited by itself: %w", b.directory, err))
		}
	})
	go func() {
		_, err := tools.callMethod("", "Browser.getVersion", nil)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if err == nil && b.command == command {
			for _, tab := range b.tabs {
				f.startClient(tab)
			}
		}
	}()
	return nil
}

// listTabs returns the pages of b that have not been killed.
func (f *fleet) listTabs(b *browser) []*process {
	return slices.DeleteFunc(slices.Clone(f.processes), func(p *process) bool { return p.browser != b || p.isKilled })
}

// signalBrowser is sendSignal for all processes of b.
func (f *fleet) signalBrowser(b *browser, event string) {
	if b.command == nil {
		return
	}
	tabs := f.listTabs(b)
	signalGroup := func(signal syscall.Signal) { _ = syscall.Kill(-b.command.Process.Pid, signal) } // startBrowser reports an exit.
	if event == "resume" {
		signalGroup(syscall.SIGCONT)
	}
	for _, p := range tabs {
		f.sendSignal(p, event, reasonBrowser)
	}
	switch event {
	case "pause":
		signalGroup(syscall.SIGSTOP)
	case "kill":
		signalGroup(syscall.SIGKILL)
		b.command = nil
	}
}

// openPage loads the page of p, in the tab of its profile's previous page if that has been reloaded.
func (f *fleet) openPage(p *process) {
	url, tools := fmt.Sprintf("http://%s/?client=%d", siteAddress, p.number), p.browser.devTools
	p.page, p.reloadedPage = p.reloadedPage, page{}
	p.browser.tabs[p.tab-1] = p.profile
	if p.page.sessionID != "" {
		p.evaluateScript(fmt.Sprintf("history.replaceState(null, '', %q); location.reload()", url))
		return
	}
	go func() {
		target, err := tools.callMethod("", "Target.createTarget", map[string]any{"url": "about:blank"})
		var session devToolsMessage
		if err == nil {
			session, err = tools.callMethod("", "Target.attachToTarget", map[string]any{"targetId": target.Result.TargetID, "flatten": true})
		}
		if err != nil {
			if !errors.Is(err, errBrowserClosed) {
				f.fail(fmt.Errorf("open the page of client %d: %w", p.number, err))
			}
			return
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		p.page = page{target.Result.TargetID, session.Result.SessionID}
		tools.sendCommand(p.page.sessionID, "Runtime.enable", nil)
		tools.sendCommand(p.page.sessionID, "Runtime.addBinding", map[string]any{"name": "reportLine"})
		tools.sendCommand(p.page.sessionID, "Page.navigate", map[string]any{"url": url})
	}()
}

func (p *process) evaluateScript(script string) {
	p.browser.devTools.sendCommand(p.page.sessionID, "Runtime.evaluate", map[string]any{"expression": script})
}

// signalTab does to a page what event and reason of its entry say. startClient does a reload, with the next page's number.
func (p *process) signalTab(event, reason string) {
	tools := p.browser.devTools
	closeTab := func() { tools.sendCommand("", "Target.closeTarget", map[string]any{"targetId": p.page.targetID}) }
	switch {
	case reason == reasonBrowser || reason == reasonReload || reason == reasonHang && event == "resume":
	case reason == reasonClose:
		closeTab()
	case event == "kill":
		// handleBrowserEvent closes the tab once it has crashed.
		tools.sendCommand(p.page.sessionID, "Page.crash", nil)
	case reason == reasonHang:
		p.evaluateScript(fmt.Sprintf("for (const end = Date.now() + %d; Date.now() < end; );", 1000*hangSeconds))
	case event == "pause":
		tools.sendCommand(p.page.sessionID, "Page.setWebLifecycleState", map[string]any{"state": "frozen"})
	default:
		tools.sendCommand(p.page.sessionID, "Page.setWebLifecycleState", map[string]any{"state": "active"})
	}
}

// handleBrowserEvent records the lines of page.js, and a crash that the audit did not cause.
func (f *fleet) handleBrowserEvent(message devToolsMessage) {
	switch message.Method {
	case "Runtime.bindingCalled":
		var line struct {
			clientLine
			Client int
		}
		if err := json.Unmarshal([]byte(message.Params.Payload), &line); err != nil {
			f.fail(fmt.Errorf("a page reported %q: %w", message.Params.Payload, err))
			return
		}
		f.mutex.Lock()
		p := f.processes[line.Client-1]
		p.isLoading = false
		if line.Event == "stats" {
			p.isLeader = line.IsLeader
		}
		f.mutex.Unlock()
		f.recordLine(p, line.clientLine)
	case "Inspector.targetCrashed":
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for _, p := range f.processes {
			if p.browser != nil && p.page.sessionID == message.SessionID {
				if !p.isKilled {
					p.isKilled = true
					f.recorder.addEntry(entry{Event: "exit", Client: p.number, Reason: "the page crashed"})
				}
				p.signalTab("kill", reasonClose)
			}
		}
	}
}
