package main

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"
)

const (
	objectLayout = "object"
	arrayLayout  = "array"
	batchLimit   = 6
	itemsKey     = "batch-items"
	// disallowedName is a feed that clients watch and that no declaration allows in a batch.
	disallowedName      = "x"
	faultBadItem        = "bad item"
	itemFaultSeconds    = 20
	oracleSampleSeconds = 2
	quietStartMs        = 280000
	quietEndMs          = 400000
)

// allowedNames are the feeds of each batched source. They are more than batchLimit.
var allowedNames = []string{"1", "2", "3", "4", "5", "6", "7", "8"}

// unreliableSources each have their own account and endpoint, so none gets budget or evidence for its leases from another.
var unreliableSources = []source{
	{key: "slow-2s", mode: "declared", periodMs: 2000, isSlow: true},
	{key: "slow-12s", mode: "declared", periodMs: 12000, isSlow: true},
	{key: "cached-4s", mode: "declared", periodMs: 4000, isSlow: true, maxAgeMs: 3000},
	{key: "cached-12s", mode: "declared", periodMs: 12000, isSlow: true, maxAgeMs: 8000},
	{key: "cached-none", mode: "none", isSlow: true, maxAgeMs: 2000},
	{key: "lagging-5s", mode: "declared", periodMs: 5000, isSlow: true, isLagging: true},
	{key: "lagging-hint", mode: "hint", isSlow: true, isLagging: true},
	{key: "lagging-none", mode: "none", isSlow: true, isLagging: true},
	{key: "lagging-untimed", mode: "declared", periodMs: 5000, isSlow: true, isLagging: true, hasNoTimes: true},
	{key: "lagging-reset", mode: "declared", periodMs: 3000, isSlow: true, isLagging: true, numbering: resetKey},
	{key: "cached-jump", mode: "declared", periodMs: 3000, isSlow: true, maxAgeMs: 1000, numbering: jumpKey},
	{key: "glitch", mode: "declared", periodMs: 3000, isSlow: true, hasGlitches: true},
	{key: "proof", mode: "declared", periodMs: 3000, isSlow: true, isSigned: true},
	{key: "oracle", isSigned: true, isOracle: true},
	{key: itemsKey, mode: "declared", periodMs: 3000, batchLayout: objectLayout},
	{key: "batch-12s", mode: "declared", periodMs: 12000, isSlow: true, batchLayout: objectLayout},
	{key: "batch-none", mode: "none", isSlow: true, batchLayout: arrayLayout},
	{key: "batch-lagging", mode: "hint", isSlow: true, isLagging: true, hasGlitches: true, batchLayout: arrayLayout},
	{key: "batch-cached", mode: "declared", periodMs: 5000, isSlow: true, maxAgeMs: 3000, batchLayout: objectLayout},
	{key: "batch-reset", mode: "declared", periodMs: 3000, isSlow: true, numbering: resetKey, batchLayout: arrayLayout},
	{key: "batch-jump", mode: "declared", periodMs: 3000, isSlow: true, numbering: jumpKey, batchLayout: objectLayout},
	{key: "batch-proof", mode: "declared", periodMs: 5000, isSlow: true, isSigned: true, batchLayout: objectLayout},
	{key: "batch-oracle", isSigned: true, isOracle: true, batchLayout: arrayLayout},
}

func (s source) isUnreliable() bool { return slices.Contains(unreliableSources, s) }

func (s source) getParameter() string {
	if s.isOracle {
		return "id"
	}
	return "name"
}

// isQuietFeed reports whether the feed publishes nothing from quietStartMs to quietEndMs.
func isQuietFeed(feedPath string) bool {
	return path.Base(feedPath) == "2" && slices.Contains([]string{"slow-2s", "lagging-none", "batch-12s", "batch-none"}, getSource(feedPath).key)
}

// adjustDocument completes the document of a source of provider.serveUnreliable.
func (s source) adjustDocument(document map[string]any, baseURL string, publicKey ed25519.PublicKey) {
	document["provider"], document["endpointGroup"] = s.key, s.key
	batch := map[string]any{"limit": batchLimit, "allowedValues": allowedNames}
	if s.batchLayout != "" {
		document["batch"] = batch
	}
	if s.isOracle {
		for _, key := range []string{"trust", "response", "feed"} {
			delete(document, key)
		}
		document["kind"], document["scheme"], document["url"] = "oracle", "pyth-pro-ed25519", baseURL+"/"+s.key
		document["signers"] = map[string]any{"threshold": 1, "keys": []string{hex.EncodeToString(publicKey)}}
		document["timing"] = map[string]any{"mode": "sampled", "periodMs": 1000 * oracleSampleSeconds}
		return
	}
	prefix := ""
	batch["parameter"] = "name"
	switch s.batchLayout {
	case objectLayout:
		prefix = "items.{name}."
	case arrayLayout:
		delete(batch, "allowedValues")
		prefix, batch["items"], batch["itemKey"], batch["allowedPattern"] = "items.0.", "items", "name", "[1-8]"
	}
	response := map[string]string{"version": prefix + "version", "content": prefix + "content", "encoding": "base64"}
	if !s.hasNoTimes {
		response["publishedAt"] = prefix + "published_at"
	}
	if s.mode == "hint" {
		response["nextAt"] = prefix + "next_at"
	}
	if s.isSigned {
		response["asOf"], response["signature"] = prefix+"as_of", prefix+"signature"
	}
	if s.hasGlitches {
		document["maxVersionsPerSecond"] = 1
	}
	document["response"] = response
}

// drawUnreliableFeeds replaces the feeds of production and lone. epochMs is the provider's clock at record time 0.
func (c *catalog) drawUnreliableFeeds(random *rand.Rand, duration time.Duration, epochMs int64) {
	for _, f := range slices.Concat(c.production, c.lone) {
		delete(c.byPath, f.getPath())
	}
	c.production, c.lone = nil, nil
	addFeed := func(namespace string, s source, name string) *feed {
		f := drawFeed(random, namespace, s, 0, duration)
		f.name = name
		if s.isOracle {
			f.publishTimes = nil
			for due := -60000 - epochMs%1000; due < duration.Milliseconds()+60000; due += 1000 {
				f.publishTimes = append(f.publishTimes, due)
			}
		}
		if isQuietFeed(f.getPath()) {
			f.publishTimes = slices.DeleteFunc(f.publishTimes, func(due int64) bool { return quietStartMs <= due && due < quietEndMs })
		}
		c.byPath[f.getPath()] = f
		return f
	}
	for _, s := range unreliableSources {
		names := allowedNames[:2]
		if s.batchLayout != "" {
			names = allowedNames
		}
		if s.key == itemsKey || s.key == "batch-none" {
			names = append(slices.Clone(names), disallowedName)
		}
		for _, name := range names {
			c.production = append(c.production, addFeed(productionNamespace, s, name))
		}
		c.lone = append(c.lone, addFeed(loneNamespace, s, names[0]))
	}
	random.Shuffle(len(c.production), func(a, b int) { c.production[a], c.production[b] = c.production[b], c.production[a] })
}

// adjustUnreliableProfile assigns the sides of the split scenario, and gives each feed about three more watchers.
func (r *run) adjustUnreliableProfile(index int, p *profile) {
	r.adjustSplitProfile(index, p)
	for _, f := range r.catalog.production {
		if r.random.Float64() < 0.07 && !slices.Contains(p.feeds, f) {
			p.feeds = append(p.feeds, f)
		}
	}
}

// scheduleUnreliableFaults is the table in README.md. No client has a fault while an item is bad.
func (r *run) scheduleUnreliableFaults() {
	for index, fault := range itemFaultNames {
		second, feedPath := float64(25+itemFaultSeconds*index), formatFeedPath(productionNamespace, itemsKey, allowedNames[index])
		r.scheduleAction(second, func() {
			r.recorder.addEntry(entry{Event: "fault", Reason: faultBadItem, Feed: feedPath, Status: fault})
			r.provider.itemFaults.Store(feedPath, fault)
		})
		r.scheduleAction(second+itemFaultSeconds, func() { r.provider.itemFaults.Delete(feedPath) })
	}
	r.scheduleFault(30, "every proof is bad for 15 s", func() { r.provider.hasOnlyBadProofs.Store(true) })
	r.scheduleAction(45, func() { r.provider.hasOnlyBadProofs.Store(false) })
	for _, second := range []float64{112, 118} {
		r.scheduleFault(second, "kill all holders of a version", func() { r.killAllHolders(second) })
	}
	r.scheduleFault(125, "rolling restart", func() {
		for index, p := range r.listRunning() {
			r.scheduleRollingRestart(index, p)
		}
	})
	r.scheduleFault(200, "pause 10% for 20 s", func() {
		for _, p := range r.selectShare(0.1) {
			r.sendSignal(p, "pause", "")
			r.scheduleAction(220, func() { r.sendSignal(p, "resume", "") })
		}
	})
	for index, key := range []string{"slow-12s", "batch-12s"} {
		second := float64(230 + 25*index)
		r.scheduleFault(second, "kill successive fetchers of "+key, func() {
			r.requestKillCounts = map[string]int{formatFeedPath(productionNamespace, key, "1"): 12}
		})
		r.scheduleAction(second+24, func() { r.requestKillCounts = nil })
	}
	for _, partition := range []struct {
		start, length float64
		sides         []int
	}{{300, 45, []int{minoritySide}}, {420, 60, []int{minoritySide, smallSide}}} {
		r.scheduleFault(partition.start, fmt.Sprintf("cut off sides %v for %.0f s", partition.sides, partition.length), func() { r.setPartition(partition.sides) })
		r.scheduleAction(partition.start+partition.length, func() { r.setPartition(nil) })
	}
	r.scheduleSweep(30, 540, 25)
}

// handleRequest kills the client if requestKillCounts asks for it, and restarts it a second later.
func (r *run) handleRequest(client int, feedPath string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if client < 0 {
		r.activeProxyNumber = client
	}
	if client < 1 || r.requestKillCounts[feedPath] == 0 || r.processes[client-1].isKilled {
		return
	}
	r.requestKillCounts[feedPath]--
	p := r.processes[client-1]
	r.restartClient(p, p.directory, r.recorder.getTime()/1000+1)
}
