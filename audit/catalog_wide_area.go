package main

import (
	"bytes"
	"compress/flate"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"
)

// timedSources are the publicSources whose small feeds can get a second fetcher.
var timedSources = []source{publicSources[0], publicSources[1], publicSources[3], publicSources[4]}

// wideAreaSources exist only in the wide-area scenarios. Each stream and each proxied source has its own account.
var wideAreaSources = []source{
	{key: "book-2s", isSigned: true, mode: "declared", periodMs: 2000, isBook: true},
	{key: "book-hint", mode: "hint", isBook: true},
	{key: "proxy-3s", mode: "declared", periodMs: 3000, isLagging: true, proxyCap: highProxyCap},
	{key: "proxy-batch", mode: "declared", periodMs: 4000, batchLayout: objectLayout, proxyCap: highProxyCap},
	{key: "proxy-capped", mode: "declared", periodMs: 2000, proxyCap: lowProxyCap},
	{key: "stream-events", mode: "declared", periodMs: 1000, stream: eventStream},
	{key: "stream-ping", mode: "none", stream: pingStream},
	{key: "stream-signed", isSigned: true, mode: "declared", periodMs: 3000, stream: signedStream},
}

func (s source) hasOwnAccount() bool { return s.isUnreliable() || s.proxyCap != 0 || s.stream != "" }

// isCappedByProxy reports whether the proxy refuses most requests for the feed, so that no delivery is due.
func isCappedByProxy(feedPath string) bool { return getSource(feedPath).proxyCap == lowProxyCap }

// drawWideAreaFeeds replaces all feeds but the reorg feeds. The feeds of timedSources are the most popular.
func (c *catalog) drawWideAreaFeeds(random *rand.Rand, duration time.Duration) {
	*c = catalog{ordering: c.ordering[:2], byPath: map[string]*feed{}}
	addFeeds := func(sources []source) {
		first := len(c.production)
		for _, s := range sources {
			feedCount := 2
			if s.isBatchedStream() || s.batchLayout != "" || slices.Contains(timedSources, s) {
				feedCount = 3
			}
			for index := range feedCount {
				c.production = append(c.production, drawFeed(random, productionNamespace, s, index+1, duration))
			}
		}
		added := c.production[first:]
		random.Shuffle(len(added), func(a, b int) { added[a], added[b] = added[b], added[a] })
	}
	addFeeds(timedSources)
	addFeeds(wideAreaSources)
	for _, f := range slices.Concat(c.production, c.ordering) {
		if f.size = 200 + random.IntN(600); f.isBook {
			f.size = 16000 + random.IntN(16000)
		}
		c.byPath[f.getPath()] = f
	}
}

// buildBook returns the text of an order book in which one line in 100 changes with each version.
func (f *feed) buildBook(version uint64) []byte {
	const lineLifetime = 100
	var content []byte
	feedSeed := uint64(crc32.ChecksumIEEE([]byte(f.getPath())))
	for level := uint64(0); len(content) < f.size; level++ {
		amount := rand.NewPCG(feedSeed<<32|level, (version+37*level)/lineLifetime).Uint64()
		content = fmt.Appendf(content, "%d.50,%010d\n", 60000+level, amount%1e10)
	}
	return content
}

func measureDeflatedSize(content []byte) int64 {
	var deflated bytes.Buffer
	// The level is valid, and a bytes.Buffer accepts every write.
	writer, _ := flate.NewWriter(&deflated, flate.DefaultCompression)
	_, _ = writer.Write(content)
	_ = writer.Close()
	return int64(deflated.Len())
}
