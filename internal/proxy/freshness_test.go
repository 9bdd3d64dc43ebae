package proxy

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// testNode answers every deployless eth_call with one result, in the block number at timestamp.
type testNode struct {
	number    uint64
	timestamp time.Time
}

func (n *testNode) serveCall(writer http.ResponseWriter, _ *http.Request) {
	// The words are the number, the timestamp, the chain id, an empty result of the call, and a failure of ArbSys.
	writeJSON(writer, map[string]string{"result": fmt.Sprintf("0x%064x%064x%064x%064x%064x", n.number, n.timestamp.Unix(), 1, 1, 0)})
}

func buildCallSource(data, members string) string {
	const contract = "0x00000000000000000000000000000000000000aa"
	return `{"kind":"ethereum","query":"call","to":"` + contract + `","data":"` + data + `","chainId":1,"scope":"public","proxy":{` + proxyMembers + `},` +
		`"url":"http://node.test","multicall":"deployless","maxRequestsPerMinute":600,"batch":{"allowedContracts":["` + contract + `"]}` + members + `}`
}

func requireAsOf(t *testing.T, result driver.FetchResult, origin time.Time, expected time.Duration) {
	t.Helper()
	if asOf := time.UnixMilli(result.AsOf).Sub(origin); asOf != expected {
		t.Errorf("asOf is %v after the origin, expected %v", asOf, expected)
	}
}

func TestStalledNodeIsCurrentOnlyUntilItsNextBlockIsDue(t *testing.T) {
	for members, expected := range map[string]time.Duration{
		``: 12 * time.Second, `,"blockTimeMs":250`: 1250 * time.Millisecond,
		`,"timing":{"mode":"sampled","periodMs":2000}`:                                    time.Second,
		`,"timing":{"mode":"sampled","periodMs":2000,"maxLagMs":0}`:                       time.Minute,
		`,"timing":{"mode":"sampled","periodMs":2000,"maxLagMs":0,"maxIntervalMs":30000}`: 30 * time.Second,
		`,"blockTag":"finalized","timing":{"mode":"sampled","periodMs":4000}`:             time.Minute,
	} {
		synctest.Test(t, func(t *testing.T) {
			origin, document := time.Now(), buildCallSource("0x01", members)
			node, feed := &testNode{100, origin}, declareFeed(t, document, nil)
			time.Sleep(time.Second)
			requireAsOf(t, startTestProxy(t, node.serveCall, document).requireResult(feed), origin, time.Second)
			// An instance that has seen no other block must not take it for current either.
			time.Sleep(59 * time.Second)
			requireAsOf(t, startTestProxy(t, node.serveCall, document).requireResult(feed), origin, expected)
		})
	}
}

func TestBlockBehindOneThatAnyFeedHasSeenIsNotCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const members = `,"timing":{"mode":"sampled","periodMs":2000,"maxLagMs":0}`
		origin, node := time.Now(), &testNode{}
		p := startTestProxy(t, node.serveCall, buildCallSource("0x", members))
		for index, test := range []struct {
			name      string
			number    uint64
			second    time.Duration
			isCurrent bool
		}{
			{"first block", 100, 1, true}, {"next block of the same second", 101, 1, true}, {"lagging node in that second", 100, 1, false},
			{"lagging node", 90, 0, false}, {"same block", 101, 1, true}, {"reorg to a shorter, later chain", 99, 2, true}, {"node on the withdrawn chain", 101, 1, false},
		} {
			time.Sleep(3 * time.Second)
			*node = testNode{test.number, origin.Add(test.second * time.Second)}
			result := p.requireResult(declareFeed(t, buildCallSource(fmt.Sprintf("0x%02x", index), members), nil))
			if expected := map[bool]int64{true: time.Now().UnixMilli(), false: result.PublishedAt}[test.isCurrent]; result.AsOf != expected || result.Version != test.number {
				t.Errorf("%s: version %d has asOf %d, expected %d", test.name, result.Version, result.AsOf, expected)
			}
		}
	})
}

func TestBlockFromTheFutureIsNotSignedAndOutranksNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		document, node := buildCallSource("0x", ""), &testNode{5000, time.Now().Add(time.Hour)}
		p, feed := startTestProxy(t, node.serveCall, document), declareFeed(t, document, nil)
		_, err := p.requestFeed(feed)
		requireErrorText(t, err, "ahead of the proxy's clock")
		*node = testNode{100, time.Now()}
		time.Sleep(time.Second)
		requireAsOf(t, p.requireResult(feed), node.timestamp, time.Second)
	})
}

func TestAsOfAllowsForCachesAndDeclaredDelays(t *testing.T) {
	const versioned = `"response":{"version":"version"}`
	for _, test := range []struct {
		members, header string
		age             time.Duration
	}{
		{versioned, "", 0}, {versioned, "Age: 7", 8 * time.Second}, {versioned, "Cache-Control: max-age=20", 20 * time.Second},
		{versioned, "Date: Fri, 31 Dec 1999 23:59:30 GMT", 30 * time.Second}, {versioned + `,"timing":{"maxLagMs":1500}`, "", 1500 * time.Millisecond},
		{versioned + `,"timing":{"publishDelayMs":2000}`, "", 2 * time.Second}, {`"response":{"version":"version","asOf":"asOf"}`, "", 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			document := buildPricesSource(`"maxRequestsPerMinute":60,` + test.members)
			p := startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
				if name, value, hasHeader := strings.Cut(test.header, ": "); hasHeader {
					writer.Header().Set(name, value)
				}
				writeJSON(writer, map[string]int64{"version": 1, "asOf": time.Now().Add(-3 * time.Second).UnixMilli()})
			}, document)
			requireAsOf(t, p.requireResult(declarePrice(t, document, "eth")), time.Now(), -test.age)
		})
	}
}

func TestInstancesAgreeOnVersionsWithoutSharedState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publishedAt := time.Now().UnixMilli()
		serve := func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, map[string]int64{"time": publishedAt})
		}
		timed, untimed := buildPricesSource(`"maxRequestsPerMinute":60,"response":{"publishedAt":"time"}`), buildPricesSource(`"maxRequestsPerMinute":60`)
		for range 2 {
			time.Sleep(time.Second)
			for document, expected := range map[string]int64{timed: publishedAt, untimed: time.Now().UnixMilli()} {
				if result := startTestProxy(t, serve, document).requireResult(declarePrice(t, document, "eth")); result.Version != uint64(expected) {
					t.Errorf("version is %d, expected %d", result.Version, expected)
				}
			}
		}
	})
}

func TestOlderAndImplausibleVersionsAreNotSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		document, version := buildPricesSource(`"maxRequestsPerMinute":600,"response":{"version":"version"}`), ""
		p := startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, map[string]json.Number{"version": json.Number(version)})
		}, document)
		for _, step := range [][2]string{{"100"}, {"101"}, {"100", "older version"}, {"900000000", "held back"}, {"102"}} {
			time.Sleep(time.Second)
			version = step[0]
			if _, err := p.requestFeed(declarePrice(t, document, "eth")); step[1] != "" {
				requireErrorText(t, err, step[1])
			} else if err != nil {
				t.Errorf("version %s: %v", version, err)
			}
		}
	})
}

// A slow request overlaps one for another batch, which returns version 102. Version 101 was known before both.
func TestSlowResponseIsSignedOnlyIfItWasCurrentAtItsStart(t *testing.T) {
	for slowVersion, isSigned := range map[int]bool{100: false, 101: true} {
		synctest.Test(t, func(t *testing.T) {
			document := buildPricesSource(`"maxRequestsPerMinute":600,"response":{"version":"version","content":"{coin}"},"batch":{"parameter":"coin","limit":2,"allowedPattern":"[a-z]{3}"}`)
			origin, eth := time.Now(), declarePrice(t, document, "eth")
			p := startTestProxy(t, func(writer http.ResponseWriter, request *http.Request) {
				version := 101 + int(time.Since(origin).Seconds())/2
				if request.URL.Query().Get("coin") != "eth" {
					version = slowVersion
					time.Sleep(2 * time.Second)
				}
				writeJSON(writer, map[string]int{"version": version, "eth": version, "btc": version})
			}, document)
			p.requireResult(eth)
			time.Sleep(time.Second)
			time.AfterFunc(time.Second, func() { p.post("192.0.2.2", buildPriceBody("eth")) })
			result, err := p.requestBatch(eth, declarePrice(t, document, "btc"))
			if err != nil || (result.ItemErrors[0] == nil) != isSigned {
				t.Errorf("version %d has the errors %v and %v, expected a signature: %t", slowVersion, err, result.ItemErrors, isSigned)
			}
		})
	}
}
