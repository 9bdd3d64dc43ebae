package meshtest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

// StartStreamProvider returns a provider that signs, with four feeds of one source that each have a new version every second.
func StartStreamProvider(t testing.TB) *Provider {
	return startScenarioProvider(t, `feeds: {groups: [{name: prices, count: 4, timing: stream, batch_limit: 4, interval: {min: 1s, max: 1s}}]}`)
}

// ListStreamShapes returns the formats in which a provider streams: its own as server-sent events, two exchanges' and two oracles'.
func ListStreamShapes() []string {
	return []string{"events", "binance", "hyperliquid", "pyth-hermes", "pyth-pro-ed25519"}
}

// BuildStreamSource returns the source document of a shape. Its feeds have the parameters of BuildStreamParameters.
func (p *Provider) BuildStreamSource(shape string) string {
	const common = `"key":"prices","scope":"public","feed":"{id}","batch":{"parameter":"id","limit":4,"allowedPattern":"[0-9]"`
	socketURL := "ws" + strings.TrimPrefix(p.URL, "http")
	switch shape {
	case "events":
		return fmt.Sprintf(`{%s},"trust":{"publicKey":"%x"},"url":"%s/stream?ids={id}","stream":{},"response":{"version":"{id}.version","content":"{id}.content","encoding":"base64",`+
			`"publishedAt":"{id}.published_at","asOf":"{id}.as_of","signature":"{id}.signature","unchanged":"{id}.unchanged"}}`, common, p.Workload.Feeds[0].Descriptor.PublicKey, p.URL)
	case "binance":
		return fmt.Sprintf(`{%s},"trust":"trustPeers","url":"%s/binance/stream","response":{"content":"data","version":"data.lastUpdateId"},`+
			`"stream":{"subscribe":{"method":"SUBSCRIBE","params":["{id}@depth20"],"id":1},"unsubscribe":{"method":"UNSUBSCRIBE","params":["{id}@depth20"],"id":1},"match":{"stream":"{id}@depth20"},`+
			`"ping":{"send":{"method":"LIST_SUBSCRIPTIONS","id":2}},"heartbeat":{"id":2}}}`, common, socketURL)
	case "hyperliquid":
		return fmt.Sprintf(`{%s},"trust":"trustPeers","url":"%s/hyperliquid/ws","response":{"content":"data.levels","version":{"path":"data.time","format":"unixMs"}},`+
			`"stream":{"subscribe":{"method":"subscribe","subscription":{"type":"l2Book","coin":"{id}"}},"match":{"channel":"l2Book","data.coin":"{id}"},`+
			`"unsubscribe":{"method":"unsubscribe","subscription":{"type":"l2Book","coin":"{id}"}},"ping":{"send":{"method":"ping"}},"heartbeat":{"channel":"pong"}}}`, common, socketURL)
	case "pyth-hermes":
		socketURL = p.URL
	}
	signers, _ := json.Marshal(mockoracle.Generation(0).ListSigners()[shape]) // It has only strings and numbers.
	return fmt.Sprintf(`{"kind":"oracle","scheme":%q,"scope":"public","url":%q,"stream":true,"signers":%s,"batch":{"limit":4},"pollIntervalMs":1000,"headers":{"Authorization":"Bearer SECRET"}}`,
		shape, socketURL, signers)
}

// BuildStreamParameters returns the parameters of a shape's feed with index.
func BuildStreamParameters(shape string, index int) map[string]string {
	switch shape {
	case "pyth-hermes":
		return map[string]string{"id": fmt.Sprintf("%064x", index+1)}
	case "pyth-pro-ed25519":
		index++
	}
	return map[string]string{"id": strconv.Itoa(index)}
}

// InjectStreamFault calls POST /control/stream with query.
func (p *Provider) InjectStreamFault(t testing.TB, query string) {
	recorder := httptest.NewRecorder()
	if p.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/control/stream?"+query, nil)); recorder.Code != http.StatusNoContent {
		t.Fatalf("the fault %s gave HTTP %d: %s", query, recorder.Code, recorder.Body)
	}
}
