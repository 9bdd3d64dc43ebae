package fetchmesh

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

const oracleFeedNumber = 7

func listMockSigners(scheme Scheme, generations ...mockoracle.Generation) (sets []SignerSet) {
	for _, generation := range generations {
		sets = append(sets, SignerSet(generation.ListSigners()[string(scheme)]))
	}
	return sets
}

func declareOracleFeed(t *testing.T, scheme Scheme, url string) *Feed[Price] {
	t.Helper()
	source, err := NewOracleSource(OracleSource{
		Scheme: scheme, Scope: ScopePublic, URL: url, Signers: listMockSigners(scheme, 0)[0], Timing: Timing{Mode: TimingSampled, Period: time.Second},
	})
	if err != nil {
		t.Fatal(err)
	}
	id := fmt.Sprint(oracleFeedNumber)
	if scheme == SchemePythHermes {
		id = fmt.Sprintf("0x%064X", oracleFeedNumber)
	}
	feed, err := NewFeed(source, FeedOptions[Price]{Parameters: map[string]string{"id": id}})
	if err != nil {
		t.Fatal(err)
	}
	return feed
}

func checkMockPrice(t *testing.T, value Value[Price]) {
	t.Helper()
	mantissa := mockoracle.ComputePrice(oracleFeedNumber, value.PublishedAt)
	confidence := uint64(mockoracle.Confidence)
	if !reflect.DeepEqual(value.Data, Price{mantissa, &confidence, mockoracle.Exponent, value.PublishedAt.UnixMilli()}) || value.Data.Value() != float64(mantissa)/1e8 {
		t.Errorf("got %+v at %v, expected the price %d", value.Data, value.PublishedAt, mantissa)
	}
}

func TestPriceWithoutAConfidenceDecodesToNil(t *testing.T) {
	// The second is what release 0.3.0 stored.
	for _, content := range []string{`{"price":"7","exponent":-8,"publishTime":9}`, `{"price":"7","confidence":"0","exponent":-8,"publishTime":9}`} {
		price := Price{Confidence: new(uint64)}
		if err := json.Unmarshal([]byte(content), &price); err != nil || price != (Price{Price: 7, Exponent: -8, PublishTime: 9}) {
			t.Errorf("%s: got %+v and error %v, expected a nil Confidence", content, price, err)
		}
	}
}

func TestPeersShareAnOracleAcrossARotationOfItsSigners(t *testing.T) {
	t.Parallel()
	for _, scheme := range []Scheme{SchemePythHermes, SchemePythProEd25519, SchemePythProECDSA} {
		t.Run(string(scheme), func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			oracle, routes := &mockoracle.Server{CountRequest: func(int) { requestCount.Add(1) }}, http.NewServeMux()
			oracle.AddRoutes(routes)
			feed, trackers := declareOracleFeed(t, scheme, meshtest.StartServer(t, routes)), []string{meshtest.StartTracker(t)}
			bothSets := map[string][]SignerSet{string(scheme): listMockSigners(scheme, 0, 1)}
			// Peers 0 and 1 have the next signers from the start. The last peer only holds and relays.
			var meshes []*Mesh
			var subscriptions []*Subscription[Price]
			for index := range 5 {
				options := Options{Trackers: trackers}
				if index < 2 {
					options.Signers = bothSets
				}
				if meshes = append(meshes, startMesh(t, options)); index < 4 {
					subscriptions = append(subscriptions, subscribeFeed(t, meshes[index], feed))
				}
			}
			waitForPrices := func(after time.Duration) {
				minimum := time.Now().Add(after)
				for index, subscription := range subscriptions {
					meshtest.WaitUntil(t, fmt.Sprintf("peer %d has a live price from after %v", index, minimum), func() bool {
						state := subscription.State()
						return state.Status == StatusLive && state.PublishedAt.After(minimum)
					})
					checkMockPrice(t, subscription.State().Value)
				}
			}
			waitForPrices(0)
			firstCount, startedAt := requestCount.Load(), time.Now()
			waitForPrices(3 * time.Second)
			for _, mesh := range meshes[2:] {
				if err := mesh.SetSigners(bothSets); err != nil {
					t.Fatal(err)
				}
			}
			oracle.SetGeneration(1)
			waitForPrices(3 * time.Second)
			if count, seconds := requestCount.Load()-firstCount, time.Since(startedAt).Seconds(); float64(count) > 1.5*seconds+1 {
				t.Errorf("got %d requests in %.1f periods, expected one shared feed", count, seconds)
			}

			direct, err := FetchDirect(t.Context(), meshes[0], feed)
			if err != nil {
				t.Fatal(err)
			}
			checkMockPrice(t, direct)
			meshtest.WaitUntil(t, "the peer that watches nothing retrieves a version", func() bool {
				held, err := Get(t.Context(), meshes[4], feed, subscriptions[0].State().Version)
				if err == nil {
					checkMockPrice(t, held)
				}
				return err == nil
			})
			if _, err := FetchDirect(t.Context(), startMesh(t, Options{}), feed); err == nil || !strings.Contains(err.Error(), "accepted signers") {
				t.Errorf("a peer with only the initial signers got error %v", err)
			}
		})
	}
}

func TestInvalidSignersNameTheirCause(t *testing.T) {
	t.Parallel()
	key := strings.Repeat("ab", 20)
	for expected, sets := range map[string][]SignerSet{
		"signers.prices is invalid, expected 1 to 8":       {},
		"signers.prices.threshold is 2, expected 1 to 1":   {{2, []string{key}}},
		"signers.prices.keys has an element twice":         {{1, []string{key, "0x" + strings.ToUpper(key)}}},
		"signers.prices.keys has an invalid element":       {{1, []string{key + "z"}}},
		"signers.prices.keys has 0 elements, expected 1 t": {{1, nil}},
	} {
		if _, err := New(Options{Signers: map[string][]SignerSet{"prices": sets}}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}
