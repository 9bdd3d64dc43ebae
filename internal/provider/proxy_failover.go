package provider

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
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
// under 500. It calls Demote for each that did not, and for the one that did if the request failed, HasOnlyFailedItems or IsOverdue.
type ProxyFailover struct {
	mutex     sync.Mutex
	demotedAt map[string]wire.Time
}

// ListProxyRequestURLs returns the values for Request.URL of the source's requests, or nil if it has no proxy. They are in the declared order, so all peers
// use one instance while it works, which can then merge their requests and knows each block of the chain. Each of retryCount retries starts one instance
// further: the next request is usually another member's, which knows nothing of the instance that has failed.
func (s *Source) ListProxyRequestURLs(retryCount int) (urls []string) {
	instances := s.ListProxyURLs()
	if s.Contract.Timing == record.TimingDeclared && !s.hasPublishTime() {
		// The first retry may follow a probe of the phase. The instance bounds the next versions only if it sees both.
		retryCount = max(retryCount-1, 0)
	}
	for index := range instances {
		urls = append(urls, instances[(index+retryCount)%len(instances)]+ProxyPath)
	}
	return urls
}

// ListURLs is Source.ListProxyRequestURLs with the demoted instances last.
func (f *ProxyFailover) ListURLs(source *Source, retryCount int, now wire.Time) []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	urls := source.ListProxyRequestURLs(retryCount)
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

// HasOnlyFailedItems reports whether the provider has answered for no feed of result, an unbatched feed's or a batch's, although it refuses none.
func HasOnlyFailedItems(result *driver.FetchResult) bool {
	isFailure := func(item driver.FetchResult) bool {
		return item.Outcome == driver.OutcomeFailed && item.ItemError == driver.ItemErrorInvalid
	}
	if len(result.Items) == 0 {
		return isFailure(*result)
	}
	return !slices.ContainsFunc(result.Items, func(item driver.FetchResult) bool { return !isFailure(item) })
}
