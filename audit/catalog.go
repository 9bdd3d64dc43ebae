package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	productionNamespace = "production"
	stagingNamespace    = "staging"
	loneNamespace       = "lone"
	fixtureNamespace    = "fixture"
	privateKey          = "private"
	reorgKey            = "reorg"
	versionlessKey      = "versionless"
	resetKey            = "reset"
	signedResetKey      = "signed-reset"
	jumpKey             = "jump"
	feedsPerSource      = 5
	jitterMs            = 50
	minIntervalMs       = 2000
	maxIntervalMs       = 12000
)

// source is one of the provider's APIs. A signed source reports as_of, and an unsigned one does not.
type source struct {
	key      string
	isSigned bool
	mode     string
	periodMs int64
	// numbering is resetKey, jumpKey or empty. See feed.getProviderVersion.
	numbering string
	// The fields from here to batchLayout need provider.serveUnreliable.
	isSlow, isLagging, hasGlitches, hasNoTimes, isOracle bool
	// maxAgeMs is the lifetime of a response in the provider's caches, or 0 without caches.
	maxAgeMs int64
	// batchLayout is objectLayout, arrayLayout, or empty for a source without batches.
	batchLayout string
	// The remaining fields belong to wideAreaSources. isBook selects feed.buildBook.
	isBook bool
	// proxyCap is the maxRequestsPerMinute of each instance of the proxy, or 0 for a source without it.
	proxyCap int
	// stream is eventStream, pingStream, signedStream, or empty for a polled source.
	stream string
}

var sourcesByKey = func() map[string]source {
	sources := map[string]source{}
	for _, s := range slices.Concat(listLoopbackSources(), wideAreaSources) {
		sources[s.key] = s
	}
	return sources
}()

func listLoopbackSources() []source {
	return slices.Concat([]source{privateSource}, publicSources, orderingSources, epochSources, unreliableSources)
}

// getSource returns the source of a feed's path, or a zero source.
func getSource(feedPath string) source { return sourcesByKey[path.Base(path.Dir(feedPath))] }

var publicSources = []source{
	{key: "signed-2s", isSigned: true, mode: "declared", periodMs: 2000}, {key: "unsigned-2s", mode: "declared", periodMs: 2000},
	{key: "signed-5s", isSigned: true, mode: "declared", periodMs: 5000}, {key: "unsigned-5s", mode: "declared", periodMs: 5000},
	{key: "signed-hint", isSigned: true, mode: "hint"}, {key: "unsigned-hint", mode: "hint"},
	{key: "signed-none", isSigned: true, mode: "none"}, {key: "unsigned-none", mode: "none"},
}

// orderingSources have versions that do not count their publications. See feed.getProviderVersion.
var orderingSources = []source{{key: reorgKey, mode: "declared", periodMs: 3000}, {key: versionlessKey, mode: "declared", periodMs: 4000}}

// epochSources restart their numbering, or give one publication a wrong version, at every epochLength-th publication.
var epochSources = []source{
	{key: resetKey, mode: "declared", periodMs: 3000, numbering: resetKey},
	{key: signedResetKey, isSigned: true, mode: "declared", periodMs: 3000, numbering: resetKey},
	{key: jumpKey, mode: "declared", periodMs: 3000, numbering: jumpKey},
}

const epochLength = 25

var privateSource = source{key: privateKey, mode: "declared", periodMs: 4000}

// buildDocument returns the source document of docs/sources.md. Its URL and baseURLHeader name the client, for the provider's record.
func (s source) buildDocument(baseURL string, publicKey ed25519.PublicKey) map[string]any {
	document := map[string]any{
		"key": s.key, "scope": "public", "provider": "audit", "endpointGroup": "audit", "feed": "{name}", "url": baseURL + "/" + s.key + "/{name}",
		"trust": map[string]string{"publicKey": hex.EncodeToString(publicKey)}, "response": "envelope",
		// As a secret, the header's value is no part of the feed id.
		"headers": map[string]string{baseURLHeader: "{baseUrl}"}, "secrets": map[string]string{"baseUrl": baseURL},
		"timing": map[string]any{"mode": s.mode, "minIntervalMs": minIntervalMs, "maxIntervalMs": maxIntervalMs},
	}
	if s.mode == "declared" {
		document["timing"] = map[string]any{"mode": s.mode, "periodMs": s.periodMs, "jitterMs": jitterMs}
	}
	if !s.isSigned {
		response := map[string]string{"version": "version", "content": "content", "encoding": "base64", "publishedAt": "published_at"}
		if s.mode == "hint" {
			response["nextAt"] = "next_at"
		}
		if s.key == versionlessKey {
			delete(response, "version")
			delete(response, "publishedAt")
		}
		document["trust"], document["response"] = "trustPeers", response
	}
	if s.key == reorgKey {
		document["hasReorgs"] = true
	}
	if s.key == privateKey {
		document["scope"] = "private"
		delete(document, "trust")
	}
	if s.stream != "" {
		s.adjustStreamDocument(document, baseURL)
	} else if s.hasOwnAccount() {
		s.adjustDocument(document, baseURL, publicKey)
	}
	return document
}

// feed is one stream of versions. Both namespaces use the same source keys and feed names, with different content.
type feed struct {
	source
	namespace, name string
	size            int
	// publishTimes[v-1] is the record time of version v.
	publishTimes []int64
}

func formatFeedPath(namespace, key, name string) string { return namespace + "/" + key + "/" + name }

func getNamespace(path string) string {
	namespace, _, _ := strings.Cut(path, "/")
	return namespace
}

// getMeshNamespace returns the mesh of the clients that watch the feeds of namespace. The client of fixtureNamespace has
// the mesh, the source keys and the feed names of stagingNamespace, but an endpoint with other content.
func getMeshNamespace(namespace string) string {
	if namespace == fixtureNamespace {
		return stagingNamespace
	}
	return namespace
}

func isPrivate(path string) bool { return strings.Contains(path, "/"+privateKey+"/") }

func isVersionless(path string) bool { return strings.Contains(path, "/"+versionlessKey+"/") }

func isEpochFeed(path string) bool { return getSource(path).numbering != "" }

// isOrderingFeed reports whether the feed's versions do not count its publications.
func isOrderingFeed(path string) bool {
	return isVersionless(path) || isEpochFeed(path) || strings.Contains(path, "/"+reorgKey+"/")
}

// getProviderVersion returns the version field of the publication with the given number.
// Every fourth publication of a reorg feed repeats the previous version with other content.
func (f *feed) getProviderVersion(number uint64) uint64 {
	switch {
	case f.key == reorgKey:
		return number - number/4
	case f.numbering == jumpKey && number%epochLength == 0:
		return number + 1e9
	case f.numbering == resetKey && number < epochLength:
		return number + 5000
	case f.numbering == resetKey:
		return number%epochLength + 1
	}
	return number
}

func (f *feed) getPath() string { return formatFeedPath(f.namespace, f.key, f.name) }

func (f *feed) buildContent(version uint64) []byte {
	if f.isBook {
		return f.buildBook(version)
	}
	content := make([]byte, f.size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, f.getPath(), " ", version))).Read(content) // It never fails.
	return content
}

func hashContent(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:])
}

// drawFeed draws the size of a feed, and its publish times from before the run until after the last possible lease.
func drawFeed(random *rand.Rand, namespace string, s source, index int, duration time.Duration) *feed {
	f := &feed{source: s, namespace: namespace, name: strconv.Itoa(index), size: 200 + random.IntN(1200)}
	if random.IntN(8) == 0 {
		f.size = 4000 + random.IntN(60000)
	}
	for due := -1000 - random.Int64N(maxIntervalMs); due < duration.Milliseconds()+60000; {
		if s.mode == "declared" {
			f.publishTimes = append(f.publishTimes, due+random.Int64N(jitterMs))
			due += s.periodMs
		} else {
			f.publishTimes = append(f.publishTimes, due)
			due += minIntervalMs + random.Int64N(maxIntervalMs-minIntervalMs)
		}
	}
	return f
}

// catalog holds the feeds of a run. production is in order of popularity.
type catalog struct {
	production, staging []*feed
	// ordering has the production feeds of orderingSources, and lone those of the only client of loneNamespace.
	// epochs has the production feeds of epochSources, and fixture those of the only client of fixtureNamespace.
	ordering, lone, epochs, fixture []*feed
	private                         *feed
	byPath                          map[string]*feed
}

// drawCatalog draws ordering, lone, epochs and fixture from extraRandom, so that they do not affect the other draws of a seed.
func drawCatalog(random, extraRandom *rand.Rand, duration time.Duration) *catalog {
	c := &catalog{byPath: map[string]*feed{}}
	addFeed := func(namespace string, s source, index int) *feed {
		f := drawFeed(random, namespace, s, index, duration)
		c.byPath[f.getPath()] = f
		return f
	}
	for _, s := range publicSources {
		for index := range feedsPerSource {
			c.production = append(c.production, addFeed(productionNamespace, s, index))
		}
	}
	random.Shuffle(len(c.production), func(a, b int) { c.production[a], c.production[b] = c.production[b], c.production[a] })
	for _, s := range publicSources[:4] {
		c.staging = append(c.staging, addFeed(stagingNamespace, s, 0))
	}
	c.private = addFeed(productionNamespace, privateSource, 0)
	random = extraRandom
	for _, s := range orderingSources {
		c.ordering = append(c.ordering, addFeed(productionNamespace, s, 0), addFeed(productionNamespace, s, 1))
	}
	for _, s := range publicSources[3:7] {
		c.lone = append(c.lone, addFeed(loneNamespace, s, 0))
	}
	for _, s := range epochSources {
		c.epochs = append(c.epochs, addFeed(productionNamespace, s, 0))
	}
	for _, f := range c.staging {
		c.fixture = append(c.fixture, addFeed(fixtureNamespace, f.source, 0))
	}
	return c
}
