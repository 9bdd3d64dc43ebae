package node

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

const (
	maxRedirectTargetCount = 4096
	redirectTargetLifetime = 10 * time.Minute
)

// redirectTargets remembers lasting redirects, so that later requests skip the paid hop. It is safe for concurrent use.
type redirectTargets struct {
	mutex   sync.Mutex
	targets map[redirectKey]redirectTarget
}

// redirectKey is a hash of one exact request, or of a path for a redirect that only changes its trailing slash.
// A provider may redirect one query, body or user of a path and not the others.
type redirectKey [sha256.Size]byte

type redirectTarget struct {
	path, rawPath string
	expiresAt     time.Time
}

func computeRedirectKeys(request *http.Request) (exactKey, pathKey redirectKey) {
	hash := sha256.New()
	fmt.Fprintln(hash, request.Method, request.URL, request.Header)
	if request.GetBody != nil {
		if body, err := request.GetBody(); err == nil {
			_, _ = io.Copy(hash, body) // NewHTTPRequest has a body in memory.
		}
	}
	return redirectKey(hash.Sum(nil)), sha256.Sum256([]byte(request.Method + " " + getOrigin(request.URL) + request.URL.EscapedPath()))
}

func isSamePathButSlash(a, b *url.URL) bool {
	return strings.TrimSuffix(a.EscapedPath(), "/") == strings.TrimSuffix(b.EscapedPath(), "/")
}

// isLastingRedirect reports whether the request hop, which follows a redirect, stays equivalent
// to its predecessor. The target of a temporary redirect may be that of one version.
func isLastingRedirect(hop *http.Request) bool {
	previous, status := hop.Response.Request, hop.Response.StatusCode
	if hop.Method != previous.Method || hop.URL.RawQuery != previous.URL.RawQuery {
		return false
	}
	cacheControl := strings.ToLower(hop.Response.Header.Get("Cache-Control"))
	isRestricted := strings.Contains(cacheControl, "no-") || strings.Contains(cacheControl, "max-age") || hop.Response.Header.Get("Expires") != ""
	isPermanent := (status == http.StatusMovedPermanently || status == http.StatusPermanentRedirect) && !isRestricted
	return isPermanent || isSamePathButSlash(hop.URL, previous.URL)
}

// send is client.Do with the remembered target. It calls chargeHop before each further request that a redirect causes.
func (r *redirectTargets) send(client http.Client, request *http.Request, chargeHop func()) (*http.Response, error) {
	exactKey, pathKey := computeRedirectKeys(request)
	declared := request.URL
	r.mutex.Lock()
	for _, key := range [...]redirectKey{pathKey, exactKey} {
		if target := r.targets[key]; time.Now().Before(target.expiresAt) {
			request = request.Clone(request.Context())
			request.URL.Path, request.URL.RawPath = target.path, target.rawPath
		}
	}
	r.mutex.Unlock()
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
		delete(r.targets, exactKey)
		delete(r.targets, pathKey)
	case moved != nil && status < http.StatusMultipleChoices:
		if r.targets == nil || len(r.targets) >= maxRedirectTargetCount {
			r.targets = map[redirectKey]redirectTarget{}
		}
		key := exactKey
		if isSamePathButSlash(moved, declared) {
			delete(r.targets, exactKey)
			key = pathKey
		}
		r.targets[key] = redirectTarget{moved.Path, moved.RawPath, time.Now().Add(redirectTargetLifetime)}
	}
	return response, nil
}
