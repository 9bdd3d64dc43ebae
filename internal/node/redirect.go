package node

import (
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const (
	maxRedirectTargetCount = 4096
	redirectTargetLifetime = 10 * time.Minute
)

// redirectTargets remembers where a provider has moved its paths, so that later requests skip the paid hop. It is safe for concurrent use.
type redirectTargets struct {
	mutex   sync.Mutex
	targets map[string]redirectTarget
}

type redirectTarget struct {
	path, rawPath string
	expiresAt     time.Time
}

func getRedirectKey(request *http.Request) string {
	return request.Method + " " + getOrigin(request.URL) + request.URL.EscapedPath()
}

// isLastingRedirect reports whether the request hop, which follows a redirect, stays equivalent
// to its predecessor. The target of a temporary redirect may be that of one version.
func isLastingRedirect(hop *http.Request) bool {
	previous, status := hop.Response.Request, hop.Response.StatusCode
	if hop.Method != previous.Method || hop.URL.RawQuery != previous.URL.RawQuery {
		return false
	}
	cacheControl := strings.ToLower(hop.Response.Header.Get("Cache-Control"))
	isRestricted := strings.Contains(cacheControl, "no-") || strings.Contains(cacheControl, "max-age")
	isPermanent := (status == http.StatusMovedPermanently || status == http.StatusPermanentRedirect) && !isRestricted
	return isPermanent || strings.TrimSuffix(hop.URL.EscapedPath(), "/") == strings.TrimSuffix(previous.URL.EscapedPath(), "/")
}

// send is client.Do with the remembered target. It calls chargeHop before each further request that a redirect causes.
func (r *redirectTargets) send(client http.Client, request *http.Request, chargeHop func()) (*http.Response, error) {
	key := getRedirectKey(request)
	r.mutex.Lock()
	target := r.targets[key]
	r.mutex.Unlock()
	if time.Now().Before(target.expiresAt) {
		request = request.Clone(request.Context())
		request.URL.Path, request.URL.RawPath = target.path, target.rawPath
	}
	var moved *url.URL
	isLasting := true
	client.CheckRedirect = func(hop *http.Request, previous []*http.Request) error {
		if err := CheckRedirect(hop, previous); err != nil {
			return err
		}
		if isLasting = isLasting && isLastingRedirect(hop); isLasting {
			moved = hop.URL
		}
		chargeHop()
		return nil
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch status := response.StatusCode; {
	case status == http.StatusNotFound || status == http.StatusMethodNotAllowed || status == http.StatusGone:
		delete(r.targets, key)
	case moved != nil && status < http.StatusMultipleChoices:
		if r.targets == nil || len(r.targets) >= maxRedirectTargetCount {
			r.targets = map[string]redirectTarget{}
		}
		r.targets[key] = redirectTarget{moved.Path, moved.RawPath, time.Now().Add(redirectTargetLifetime)}
	}
	return response, nil
}

// buildDefaultFetch returns the function that sends the requests of source, and counts those that a redirect adds.
func (n *Node) buildDefaultFetch(source *provider.Source) func(*http.Request) (*http.Response, error) {
	return func(request *http.Request) (*http.Response, error) {
		return n.transport.redirects.send(*n.transport.client, request, func() {
			n.call(func(now core.Time) {
				n.countRequest(source, false)
				n.directCount++
				n.peer.ChargeRequest(now, source.GetCapKey(), !source.IsPrivate)
			})
		})
	}
}
