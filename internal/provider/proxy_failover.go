package provider

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ProxyHeaderTimeout is how long a request waits for an instance's response headers before it goes
// to the next instance. A running proxy sends them in a quarter of that, however slow its provider is.
const ProxyHeaderTimeout = 2 * time.Second

// demotionTime is how long a peer prefers the other instances after one has failed it.
const demotionTime = 5 * time.Minute

// ProxyFailover remembers which instances of signing proxies have failed a peer. The zero value is ready, and it is safe for concurrent use.
//
// A driver sends a request to each URL of ListURLs in turn, until one answers within ProxyHeaderTimeout with a status
// under 500. It calls Demote for each that did not, and for the one that did if the request failed or IsOverdue.
type ProxyFailover struct {
	mutex     sync.Mutex
	demotedAt map[string]wire.Time
}

// ListURLs returns the values for Request.URL of source's requests, or nil if it has no proxy. They are in the declared order, with the demoted
// ones last. All peers thus use one instance while it works, which can then merge their requests and knows each block of the chain.
func (f *ProxyFailover) ListURLs(source *Source, now wire.Time) (urls []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, url := range source.ListProxyURLs() {
		urls = append(urls, url+ProxyPath)
	}
	getRemainingTime := func(url string) time.Duration {
		if demotedAt, isDemoted := f.demotedAt[url]; isDemoted {
			return max(demotedAt+demotionTime-now, 0)
		}
		return 0
	}
	slices.SortStableFunc(urls, func(a, b string) int { return cmp.Compare(getRemainingTime(a), getRemainingTime(b)) })
	return urls
}

// Demote makes url, an element of ListURLs, the last that the next requests try.
func (f *ProxyFailover) Demote(url string, now wire.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.demotedAt == nil {
		f.demotedAt = map[string]wire.Time{}
	}
	f.demotedAt[url] = now
}

// IsOverdue reports whether the proxy has found result, or its first item, to be outdated. Its node may lag behind that of another instance.
func (s *Source) IsOverdue(result *driver.FetchResult) bool {
	if len(result.Items) > 0 {
		result = &result.Items[0]
	}
	return result.Lag > s.Contract.Jitter+ProxyHeaderTimeout
}
