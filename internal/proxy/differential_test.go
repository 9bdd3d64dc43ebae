package proxy

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// These tests serve one provider history to two meshes: directly, and through the proxy.

const (
	// Marks count from measureStart, and a fault lasts from faultStart to faultEnd. All three are times of the network.
	measureStart, faultStart, faultEnd, runEnd = 140 * time.Second, 200 * time.Second, 240 * time.Second, 280 * time.Second
	markInterval                               = 100 * time.Millisecond
	// forkStep is added to the price of a version that a reorg has replaced.
	forkStep = 1000
)

// timingForm is a declaration, with the schedule of a provider that keeps it.
type timingForm struct {
	members        string
	period, jitter time.Duration
	hasSlotTimes   bool
}

var timingForms = map[string]timingForm{
	"declared":     {`"mode":"declared","periodMs":6000,"jitterMs":100`, 6 * time.Second, 100 * time.Millisecond, false},
	"jitter":       {`"mode":"declared","periodMs":12000,"jitterMs":4000`, 12 * time.Second, 4 * time.Second, false},
	"large jitter": {`"mode":"declared","periodMs":20000,"jitterMs":9000`, 20 * time.Second, 9 * time.Second, false},
	"slot times":   {`"mode":"declared","periodMs":12000,"jitterMs":3000,"hasSlotTimes":true`, 12 * time.Second, 3 * time.Second, true},
	"max lag":      {`"mode":"declared","periodMs":6000,"jitterMs":100,"maxLagMs":8000`, 6 * time.Second, 100 * time.Millisecond, false},
	"hint":         {`"mode":"hint","maxIntervalMs":8000,"jitterMs":500`, 7 * time.Second, 500 * time.Millisecond, false},
	"intervals":    {`"minIntervalMs":3000,"maxIntervalMs":7000`, 5 * time.Second, 2 * time.Second, false},
	"sampled":      {`"mode":"sampled","periodMs":2000,"maxIntervalMs":7000`, 5 * time.Second, 2 * time.Second, false},
	"sampled busy": {`"mode":"sampled","periodMs":2000`, time.Second, 500 * time.Millisecond, false},
	"sampled lag":  {`"mode":"sampled","periodMs":2000,"maxIntervalMs":7000,"maxLagMs":0`, 5 * time.Second, 2 * time.Second, false},
}

// responseForms has the keys of response, besides content and nextAt.
var responseForms = []string{"version publishedAt asOf", "version publishedAt", "version asOf", "publishedAt", "version", "asOf", ""}

var faultNames = []string{"none", "stall", "lagging replica", "max-age", "cache", "late version", "reorg"}

// providerHistory answers by the time alone, so both meshes meet the same faults.
type providerHistory struct {
	timingForm
	fault string
	seed  uint64
}

func (h *providerHistory) getPublishTime(version int) time.Duration {
	slot := time.Duration(version) * h.period
	if isFirstOfFault := slot >= faultStart && slot-h.period < faultStart; isFirstOfFault && h.fault == "late version" {
		return slot + h.period*3/4
	}
	return slot + time.Duration(rand.New(rand.NewPCG(h.seed, uint64(version))).Int64N(int64(h.jitter))).Truncate(time.Millisecond)
}

// getVersion returns the latest version at now. The fault "reorg" pauses the provider.
func (h *providerHistory) getVersion(now time.Duration) int {
	if h.fault == "reorg" {
		now = min(now, faultStart)
	}
	version := int(now / h.period)
	if h.getPublishTime(version) > now {
		version--
	}
	return version
}

func (h *providerHistory) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	now := time.Since(time.UnixMilli(coretest.Epoch))
	readAt, isFaulty, fork := now, now >= faultStart && now < faultEnd, 0
	switch {
	case h.fault == "stall" && isFaulty:
		readAt = faultStart
	case h.fault == "lagging replica" && isFaulty && now/(3*time.Second)%4 == 0:
		readAt -= 8 * time.Second
	case h.fault == "max-age":
		writer.Header().Set("Cache-Control", "max-age=60")
	case h.fault == "cache" && isFaulty:
		readAt = now.Truncate(15 * time.Second)
		writer.Header().Set("Age", strconv.Itoa(int((now - readAt).Seconds())))
	case h.fault == "reorg" && now > h.getPublishTime(h.getVersion(now)+1)+h.jitter/2:
		fork = forkStep
	}
	toUnix := func(at time.Duration) int64 { return coretest.Epoch + at.Milliseconds() }
	version := h.getVersion(readAt)
	publishedAt := h.getPublishTime(version)
	if h.hasSlotTimes {
		publishedAt = publishedAt.Truncate(h.period)
	}
	writer.Header().Set("Date", time.Now().UTC().Format(http.TimeFormat))
	body := map[string]any{"version": version, "publishedAt": toUnix(publishedAt), "asOf": toUnix(readAt), "nextAt": toUnix(time.Duration(version+1) * h.period)}
	for coin := range strings.SplitSeq(request.URL.Query().Get("coin"), ",") {
		body[coin] = version + fork
	}
	writeJSON(writer, body)
}

// meshOutcome is what the tabs of one mesh have shown.
type meshOutcome struct {
	// maxLateness is the longest time after a successor's publication for which a version was live.
	maxLateness time.Duration
	// liveFraction is that of the time before the fault.
	liveFraction float64
	lastPrices   []int
	requestCount int
}

// runMesh runs two tabs that watch the coins of document. It needs a synctest bubble, whose clock it makes follow the network's.
func runMesh(t *testing.T, h *providerHistory, document string, coins []string) (outcome meshOutcome) {
	n := coretest.NewSeededNetwork(t, 1, 2)
	n.Loss = 0
	n.Run(time.Duration(h.seed % uint64(h.period)))
	fetch := func(request *http.Request) (*http.Response, error) {
		recorder := httptest.NewRecorder()
		h.ServeHTTP(recorder, request)
		return recorder.Result(), nil
	}
	if strings.Contains(document, `"proxy"`) {
		fetch = startTestProxy(t, h.ServeHTTP, document).fetch
	}
	requester := node.Feed{Feed: declarePrice(t, document, coins[0]), Fetch: fetch, Proofs: proof.NewVerifier(nil)}
	n.RespondToBatch = func(items []driver.FetchItem) driver.FetchResult {
		time.Sleep(time.Until(time.UnixMilli(coretest.Epoch).Add(n.Now)))
		result, _ := requester.Request(t.Context(), driver.FetchRequest{Items: items}, nil) // The result has the outcome.
		return result
	}
	n.Respond = func(*core.Descriptor) driver.FetchResult { return n.RespondToBatch(nil) }
	var ids []core.FeedID
	for _, coin := range coins {
		feed := declarePrice(t, document, coin)
		for _, tab := range n.Tabs {
			tab.Subscribe(feed.Descriptor, feed.BuildSubscribeOptions(nil))
		}
		ids = append(ids, feed.Descriptor.ComputeID("test"))
	}
	n.Run(measureStart - n.Now)
	for weight := float64(markInterval) / float64(len(n.Tabs)*len(ids)); n.Now < runEnd; {
		n.Run(markInterval)
		outcome.lastPrices = outcome.lastPrices[:0]
		for index := range len(n.Tabs) * len(ids) {
			value, price := n.Tabs[index/len(ids)].Values[ids[index%len(ids)]], 0
			if value.Record != nil {
				price, _ = strconv.Atoi(string(value.Record.Content)) // Zero is no price.
			}
			if outcome.lastPrices = append(outcome.lastPrices, price); value.Status != driver.StatusLive {
				continue
			}
			if version := price % forkStep; version < h.getVersion(n.Now) {
				outcome.maxLateness = max(outcome.maxLateness, n.Now-h.getPublishTime(version+1))
			}
			if n.Now <= faultStart {
				outcome.liveFraction += weight / float64(faultStart-measureStart)
			}
		}
	}
	outcome.requestCount = len(n.RequestTimes)
	return outcome
}

// buildDifferentialSource returns a source document without its trust.
func buildDifferentialSource(timing timingForm, response string, isBatched bool) string {
	keys, members := strings.Fields(response), `"content":"{coin}"`
	if strings.Contains(timing.members, "hint") {
		keys = append(keys, "nextAt")
	}
	for _, key := range keys {
		members += fmt.Sprintf(",%q:%q", key, key)
	}
	document := `"key":"prices","scope":"public","feed":"price/{coin}","url":"http://provider.test/?coin={coin}","maxRequestsPerMinute":6000,"response":{` + members + `},"timing":{` + timing.members + `}`
	if isBatched {
		document += `,"batch":{"parameter":"coin","limit":8,"allowedPattern":"[a-z]{3}"}`
	}
	return document
}

// compareWithDirect checks the marks and the forks of one history, and returns both outcomes.
func compareWithDirect(t *testing.T, h *providerHistory, members string, coins []string) (direct, proxied meshOutcome) {
	synctest.Test(t, func(t *testing.T) { direct = runMesh(t, h, `{"trust":"trustPeers",`+members+`}`, coins) })
	synctest.Test(t, func(t *testing.T) {
		proxied = runMesh(t, h, `{"proxy":{`+proxyMembers+`,"allowedParameters":{"coin":"[a-z]{3}"}},`+members+`}`, coins)
	})
	// Without usable times, a stall shows only by the request that first found the version, which is up to an interval later in one mesh.
	hasSchedule := strings.Contains(members, `"hint"`) || (strings.Contains(members, `"declared"`) && strings.Contains(members, "publishedAt"))
	tolerance := max(h.period, 2*time.Second) + h.jitter
	if strings.Contains(members, "asOf") || (hasSchedule && !strings.Contains(members, "maxLagMs")) {
		tolerance = 0
	}
	if proxied.maxLateness > max(driver.FreshnessBound, direct.maxLateness)+tolerance {
		t.Errorf("%s: a version is live %v after its successor, and %v without the proxy", h.fault, proxied.maxLateness, direct.maxLateness)
	}
	if h.fault == "late version" && slices.Min(proxied.lastPrices) < slices.Min(direct.lastPrices)-1 {
		t.Errorf("the last prices after a late version are %v, and %v without the proxy", proxied.lastPrices, direct.lastPrices)
	}
	if isOrphan := func(price int) bool { return price < forkStep }; h.fault == "reorg" && slices.ContainsFunc(proxied.lastPrices, isOrphan) && !slices.ContainsFunc(direct.lastPrices, isOrphan) {
		t.Errorf("the last prices after a reorg are %v, and %v without the proxy", proxied.lastPrices, direct.lastPrices)
	}
	return direct, proxied
}

func TestSourceBehavesBehindTheProxyAsWithoutIt(t *testing.T) {
	for timingName, timing := range timingForms {
		for _, response := range responseForms {
			if !strings.Contains(timing.members, "sampled") && !strings.Contains(response, "version") && response != "publishedAt" {
				// The proxy refuses that declaration.
				continue
			}
			t.Run(timingName+"/"+response, func(t *testing.T) {
				if testing.Short() && response != "version" {
					t.Skipf("response has %q, and -short runs only version", response)
				}
				t.Parallel()
				var liveShortfalls, requestRatios []float64
				for _, fault := range faultNames {
					digest := fnv.New64a()
					digest.Write([]byte(t.Name() + fault))
					h, coins := &providerHistory{timing, fault, digest.Sum64()}, []string{"eth"}
					isBatched := h.seed>>32%4 == 0 || fault == "late version"
					if isBatched {
						coins = append(coins, "btc")
					}
					direct, proxied := compareWithDirect(t, h, buildDifferentialSource(timing, response, isBatched), coins)
					liveShortfalls = append(liveShortfalls, direct.liveFraction-proxied.liveFraction)
					requestRatios = append(requestRatios, float64(proxied.requestCount)/float64(direct.requestCount))
				}
				// The search for a phase takes longer in some runs of either mesh, so the medians count.
				slices.Sort(liveShortfalls)
				slices.Sort(requestRatios)
				if liveShortfall, requestRatio := liveShortfalls[len(faultNames)/2], requestRatios[len(faultNames)/2]; liveShortfall > 0.1 || requestRatio > 1.25 {
					t.Errorf("the healthy feed is live for %.2f less of the time than without the proxy, at %.2f times the requests; expected at most 0.1 and 1.25", liveShortfall, requestRatio)
				}
			})
		}
	}
}
