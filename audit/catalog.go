package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	productionNamespace = "production"
	stagingNamespace    = "staging"
	loneNamespace       = "lone"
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
}

var publicSources = []source{
	{"signed-2s", true, "declared", 2000}, {"unsigned-2s", false, "declared", 2000},
	{"signed-5s", true, "declared", 5000}, {"unsigned-5s", false, "declared", 5000},
	{"signed-hint", true, "hint", 0}, {"unsigned-hint", false, "hint", 0},
	{"signed-none", true, "none", 0}, {"unsigned-none", false, "none", 0},
}

// orderingSources have versions that do not count their publications. See feed.getProviderVersion.
var orderingSources = []source{{reorgKey, false, "declared", 3000}, {versionlessKey, false, "declared", 4000}}

// epochSources restart their numbering, or give one publication a wrong version, at every epochLength-th publication.
var epochSources = []source{{resetKey, false, "declared", 3000}, {signedResetKey, true, "declared", 3000}, {jumpKey, false, "declared", 3000}}

const epochLength = 25

var privateSource = source{privateKey, false, "declared", 4000}

// buildDocument returns the source document of docs/sources.md. Its URL names the client, for the provider's record.
func (s source) buildDocument(baseURL string, publicKey ed25519.PublicKey) map[string]any {
	document := map[string]any{
		"key": s.key, "scope": "public", "provider": "audit", "endpointGroup": "audit", "feed": "{name}", "url": baseURL + "/" + s.key + "/{name}",
		"trust": map[string]string{"publicKey": hex.EncodeToString(publicKey)}, "response": "envelope",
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

func isPrivate(path string) bool { return strings.Contains(path, "/"+privateKey+"/") }

func isVersionless(path string) bool { return strings.Contains(path, "/"+versionlessKey+"/") }

func isEpochFeed(path string) bool {
	return slices.ContainsFunc(epochSources, func(s source) bool { return strings.Contains(path, "/"+s.key+"/") })
}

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
	case f.key == jumpKey && number%epochLength == 0:
		return number + 1e9
	case (f.key == resetKey || f.key == signedResetKey) && number < epochLength:
		return number + 5000
	case f.key == resetKey || f.key == signedResetKey:
		return number%epochLength + 1
	}
	return number
}

func (f *feed) getPath() string { return formatFeedPath(f.namespace, f.key, f.name) }

func (f *feed) buildContent(version uint64) []byte {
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
	// epochs has the production feeds of epochSources.
	ordering, lone, epochs []*feed
	private                *feed
	byPath                 map[string]*feed
}

// drawCatalog draws ordering, lone and epochs from extraRandom, so that they do not affect the other draws of a seed.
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
	return c
}
