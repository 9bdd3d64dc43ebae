package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
)

const (
	faultProxyKill  = "one proxy is killed"
	faultProxyPause = "one proxy is paused"
	faultProxyLoss  = "both proxies are killed"
	// proxyFaultSeconds is the length of the first two, and proxyLossSeconds that of the third.
	proxyFaultSeconds = 25
	proxyLossSeconds  = 8
	// lowProxyCap is under what the feeds of its source need. highProxyCap is over three times that.
	lowProxyCap  = 15
	highProxyCap = 600
)

var proxyAddresses = []string{serviceAddress + ":8081", serviceAddress + ":8082"}

// proxyInstance is one process of `fetchmesh proxy`. Its number is negative, and is the client of its requests in the record.
type proxyInstance struct {
	number  int
	command *exec.Cmd
}

// adjustProxiedDocument turns a source's document into that of a client of the proxy or, if isInstance, of the proxy itself.
func (s source) adjustProxiedDocument(document map[string]any, publicKey string, isInstance bool) {
	option := map[string]any{"url": []string{"http://" + proxyAddresses[0], "http://" + proxyAddresses[1]}, "publicKey": publicKey}
	document["proxy"] = option
	delete(document, "trust")
	delete(document, "endpointGroup")
	if isInstance {
		document["maxRequestsPerMinute"], option["allowedParameters"] = s.proxyCap, map[string]any{"name": allowedNames}
	} else {
		delete(document, "url")
		delete(document, "headers")
		delete(document, "secrets")
	}
}

func (r *run) getProxyKeyPath() string { return filepath.Join(r.outputDirectory, "proxy-key.pem") }

// startProxies makes the signing key, and starts both instances.
func (r *run) startProxies() {
	output, err := exec.Command(r.cliPath, "proxy", "keygen", r.getProxyKeyPath()).Output()
	if err != nil {
		r.fail(fmt.Errorf("run fetchmesh proxy keygen: %w", err))
		return
	}
	r.proxyKey = strings.TrimSpace(string(output))
	for index := range proxyAddresses {
		r.startProxy(index)
	}
}

func (r *run) startProxy(index int) {
	r.proxyStartCount++
	instance := &proxyInstance{number: -r.proxyStartCount}
	var documents []map[string]any
	for _, s := range r.sources {
		if s.proxyCap != 0 {
			document := s.buildDocument(fmt.Sprintf("%s/%d/%s", r.providerURL, instance.number, productionNamespace), r.publicKey)
			s.adjustProxiedDocument(document, r.proxyKey, true)
			documents = append(documents, document)
		}
	}
	text, _ := json.Marshal(map[string]any{"sources": documents}) // The configuration has only encodable fields.
	pathPrefix := filepath.Join(r.outputDirectory, fmt.Sprint("proxy", instance.number))
	instance.command = exec.Command(r.cliPath, "proxy", pathPrefix+".json", "--signing-key", r.getProxyKeyPath(), "--listen", proxyAddresses[index])
	logFile, err := os.Create(pathPrefix + ".log")
	if err == nil {
		defer logFile.Close()
		instance.command.Stderr = logFile
		err = os.WriteFile(pathPrefix+".json", text, 0o600)
	}
	if err == nil {
		err = instance.command.Start()
	}
	if err != nil {
		r.fail(fmt.Errorf("start the proxy at %s: %w", proxyAddresses[index], err))
		return
	}
	r.proxies[index] = instance
}

// stopProxy kills the instance at index, and records an exit if it had ended by itself.
func (r *run) stopProxy(index int) {
	instance := r.proxies[index]
	if instance == nil {
		return
	}
	r.proxies[index] = nil
	_ = instance.command.Process.Kill() // It fails only if the process has exited.
	if err := instance.command.Wait(); instance.command.ProcessState.Exited() {
		r.recorder.addEntry(entry{Event: "exit", Client: instance.number, Reason: fmt.Sprint(err)})
	}
}

// findActiveProxy returns the index of the instance that has sent the latest request.
func (r *run) findActiveProxy() int {
	if r.proxies[1] != nil && r.proxies[1].number == r.activeProxyNumber {
		return 1
	}
	return 0
}

func (r *run) killProxy(index int, seconds float64) {
	r.stopProxy(index)
	r.scheduleAfter(seconds, func() { r.startProxy(index) })
}

// pauseProxy stops the active instance, whose port still accepts connections.
func (r *run) pauseProxy() {
	if instance := r.proxies[r.findActiveProxy()]; instance != nil {
		// A signal fails only if the process has exited, which stopProxy records.
		_ = instance.command.Process.Signal(syscall.SIGSTOP)
		r.scheduleAfter(proxyFaultSeconds, func() { _ = instance.command.Process.Signal(syscall.SIGCONT) })
	}
}
