package proxy

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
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

func requireObservedAt(t *testing.T, result driver.FetchResult, origin time.Time, expected time.Duration) {
	t.Helper()
	if observedAt := time.UnixMilli(int64(result.Revision)).Sub(origin); observedAt != expected {
		t.Errorf("observation time is %v after the origin, expected %v", observedAt, expected)
	}
}

// getRelayedLeaseTime returns how long after origin the lease of result starts on a new watcher, whose relay claims that it never ends.
func getRelayedLeaseTime(feed *provider.Feed, result driver.FetchResult, origin time.Time) time.Duration {
	const localOrigin = 1000 * time.Hour
	now, signed := localOrigin+time.Since(origin), provider.ConvertToRecord(&result)
	signed.Signature = result.Signature
	var reference lease.ReferenceClock
	reference.AddSample(now, time.Now(), time.Now())
	leaseAt := -localOrigin
	for _, isTimed := range []bool{false, true} {
		watch, claim := lease.Watch{}, lease.Claim{LeaseAt: now + time.Hour, CheckedAt: now, Basis: lease.Basis{IsTimed: isTimed, Adjustment: time.Hour}}
		watch.Observe(&feed.Descriptor.Contract, signed, claim, now)
		leaseAt = max(leaseAt, watch.GetLeaseTime(&feed.Descriptor.Contract, signed, claim, false, &reference, now)-localOrigin)
	}
	return leaseAt
}

func TestStalledNodeIsCurrentOnlyUntilItsNextBlockIsDue(t *testing.T) {
	for members, expected := range map[string]time.Duration{
		``: 12 * time.Second, `,"blockTimeMs":250`: 1250 * time.Millisecond,
		`,"timing":{"mode":"sampled","periodMs":2000}`:                                    13 * time.Second,
		`,"blockTimeMs":250,"timing":{"mode":"sampled","periodMs":2000}`:                  1250 * time.Millisecond,
		`,"timing":{"mode":"sampled","periodMs":2000,"maxLagMs":0}`:                       time.Minute,
		`,"timing":{"mode":"sampled","periodMs":2000,"maxLagMs":0,"maxIntervalMs":30000}`: 30 * time.Second,
		`,"blockTag":"finalized","timing":{"mode":"sampled","periodMs":4000}`:             time.Minute,
	} {
		synctest.Test(t, func(t *testing.T) {
			origin, document := time.Now(), buildCallSource("0x01", members)
			node, feed := &testNode{100, origin}, declareFeed(t, document, nil)
			// An instance that has seen no other block must not take it for current either.
			time.Sleep(time.Minute)
			result := startTestProxy(t, node.serveCall, document).requireResult(feed)
			requireObservedAt(t, result, origin, time.Minute)
			if leaseAt := getRelayedLeaseTime(feed, result, origin); leaseAt != expected || result.Lag != time.Minute-expected {
				t.Errorf("%s: lease starts at %v with a lag of %v, expected %v", members, leaseAt, result.Lag, expected)
			}
		})
	}
}

func TestChainWithoutABlockTimeIsDueAsMainnetIs(t *testing.T) {
	document := strings.Replace(buildCallSource("0x", `,"timing":{"mode":"sampled","periodMs":2000}`), `"chainId":1`, `"chainId":10`, 1)
	published := &record.Record{PublishedAt: 1000}
	if overdueAt := lease.GetOverdueTime(&declareFeed(t, document, nil).Descriptor.Contract, published, 0); overdueAt != 14*time.Second {
		t.Errorf("a block from 1 s is overdue at %v, expected 14 s", overdueAt)
	}
}

func TestRelayCannotExtendTheLeaseOfASignedResult(t *testing.T) {
	const timed, versioned = `"version":"version","publishedAt":"publishedAt"`, `"version":"version"`
	// The version was published at the origin, and is requested 10 s later.
	for _, test := range []struct {
		response, timing, header string
		expected                 time.Duration
	}{
		{timed, `"mode":"declared","periodMs":12000,"jitterMs":4000`, "", 8 * time.Second},
		{timed, `"mode":"declared","periodMs":12000`, "Cache-Control: max-age=60", 12 * time.Second},
		{timed, `"mode":"declared","periodMs":12000,"jitterMs":4000,"maxLagMs":500`, "", 9500 * time.Millisecond},
		{timed, `"maxIntervalMs":4000`, "", 4 * time.Second},
		{timed, `"maxIntervalMs":60000`, "", 10 * time.Second},
		{timed, `"maxIntervalMs":60000`, "Age: 6", 3 * time.Second},
		{timed + `,"asOf":"asOf"`, ``, "", 7 * time.Second},
		{versioned + `,"asOf":"futureAsOf"`, ``, "", 10 * time.Second},
		{versioned, ``, "", 10 * time.Second},
		{versioned, `"maxLagMs":1500`, "", 8500 * time.Millisecond},
		{versioned, `"mode":"declared","periodMs":6000`, "", 10 * time.Second},
		{versioned + `,"nextAt":"futureAsOf"`, `"mode":"declared","periodMs":6000`, "", 10 * time.Second},
		{``, `"mode":"sampled","periodMs":2000`, "", 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			origin, document := time.Now(), buildPricesSource(`"maxRequestsPerMinute":60,"response":{`+test.response+`},"timing":{`+test.timing+`}`)
			p, feed := startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
				if name, value, hasHeader := strings.Cut(test.header, ": "); hasHeader {
					writer.Header().Set(name, value)
				}
				writeJSON(writer, map[string]int64{"version": 1, "publishedAt": origin.UnixMilli(), "asOf": origin.UnixMilli() + 7000, "futureAsOf": origin.UnixMilli() + 14_000})
			}, document), declarePrice(t, document, "eth")
			time.Sleep(10 * time.Second)
			result := p.requireResult(feed)
			time.Sleep(time.Minute)
			if leaseAt := getRelayedLeaseTime(feed, result, origin); leaseAt != test.expected {
				t.Errorf("%+v: lease starts at %v", test, leaseAt)
			}
		})
	}
}

// Versions come every 12 s from the origin, and a caller chooses the times of all requests.
func TestRequestsOfASourceWithoutPublishTimesBoundItsLease(t *testing.T) {
	const period = 12 * time.Second
	document := buildPricesSource(`"maxRequestsPerMinute":600,"response":{"version":"version"},"timing":{"mode":"declared","periodMs":12000}`)
	requestAt := func(t *testing.T, times []time.Duration) (lastLeaseAt time.Duration) {
		origin, feed := time.Now(), declarePrice(t, document, "eth")
		p := startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
			// The numbers have gaps.
			writeJSON(writer, map[string]time.Duration{"version": 1000 + 2*(time.Since(origin)/period)})
		}, document)
		for _, at := range times {
			time.Sleep(time.Until(origin.Add(at)))
			if lastLeaseAt = getRelayedLeaseTime(feed, p.requireResult(feed), origin); lastLeaseAt > at.Truncate(period)+period {
				t.Fatalf("after the requests at %v, that at %v gives a lease from %v", times, at, lastLeaseAt)
			}
		}
		return lastLeaseAt
	}
	for seed := range uint64(40) {
		random, times := rand.New(rand.NewPCG(seed, 0)), []time.Duration{0}
		for range 20 {
			times = append(times, times[len(times)-1]+mergeWindow+time.Duration(random.Int64N(int64(2*period)>>(seed%3))).Truncate(time.Millisecond))
		}
		synctest.Test(t, func(t *testing.T) { requestAt(t, times[1:]) })
	}
	synctest.Test(t, func(t *testing.T) {
		const margin = 200 * time.Millisecond
		if leaseAt := requestAt(t, []time.Duration{period - margin, period + margin, 2*period + margin}); leaseAt < 3*period-2*margin {
			t.Errorf("lease starts at %v after a request that has shown the phase, expected about %v", leaseAt, 3*period)
		}
	})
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
			if expected := map[bool]int64{true: time.Now().UnixMilli(), false: result.PublishedAt}[test.isCurrent]; int64(result.Revision) != expected || result.Version != test.number {
				t.Errorf("%s: version %d is observed at %d, expected %d", test.name, result.Version, result.Revision, expected)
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
		requireObservedAt(t, p.requireResult(feed), node.timestamp, time.Second)
	})
}

func TestObservationTimeAllowsForCaches(t *testing.T) {
	const versioned = `"response":{"version":"version"}`
	for _, test := range []struct {
		members, header string
		age             time.Duration
	}{
		{versioned, "", 0}, {versioned, "Age: 7", 8 * time.Second}, {versioned, "Cache-Control: max-age=20", 20 * time.Second},
		{versioned, "Date: Fri, 31 Dec 1999 23:59:30 GMT", 30 * time.Second}, {`"response":{"version":"version","asOf":"asOf"}`, "Age: 7", 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			document := buildPricesSource(`"maxRequestsPerMinute":60,` + test.members)
			p := startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
				if name, value, hasHeader := strings.Cut(test.header, ": "); hasHeader {
					writer.Header().Set(name, value)
				}
				writeJSON(writer, map[string]int64{"version": 1, "asOf": time.Now().Add(-3 * time.Second).UnixMilli()})
			}, document)
			requireObservedAt(t, p.requireResult(declarePrice(t, document, "eth")), time.Now(), -test.age)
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

func TestOlderVersionIsNotCurrentAndImplausibleOneIsNotSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		document, version := buildPricesSource(`"maxRequestsPerMinute":600,"response":{"version":"version"}`), ""
		p := startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, map[string]json.Number{"version": json.Number(version)})
		}, document)
		for _, step := range [][2]string{{"100"}, {"101"}, {"99"}, {"900000000", "held back"}, {"102"}} {
			time.Sleep(time.Second)
			version = step[0]
			if result, err := p.requestFeed(declarePrice(t, document, "eth")); step[1] != "" {
				requireErrorText(t, err, step[1])
			} else if isOlder := version == "99"; err != nil || (result.Revision == 1) != isOlder || (result.Lag > driver.FreshnessBound) != isOlder {
				t.Errorf("version %s is observed at %d with a lag of %v and the error %v", version, result.Revision, result.Lag, err)
			}
		}
	})
}

// A slow request overlaps one for another batch, which returns version 102. Version 101 was known before both.
func TestSlowResponseIsCurrentOnlyIfItWasAtItsStart(t *testing.T) {
	for slowVersion, isCurrent := range map[int]bool{100: false, 101: true} {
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
			if err != nil || result.ItemErrors[0] != nil || (int64(result.Items[0].Revision) >= origin.UnixMilli()) != isCurrent {
				t.Errorf("version %d has the error %v and the result %+v, expected it to be current: %t", slowVersion, err, result, isCurrent)
			}
		})
	}
}
