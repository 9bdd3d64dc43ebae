package fetchmesh

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/proxy"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// proxyInstance is a server whose key can be replaced, as by a restart.
type proxyInstance struct {
	*httptest.Server
	current atomic.Pointer[proxy.Server]
}

func startProxyInstance(t *testing.T) *proxyInstance {
	instance := &proxyInstance{}
	instance.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		instance.current.Load().ServeHTTP(writer, request)
	}))
	t.Cleanup(instance.Close)
	return instance
}

func (i *proxyInstance) restart(t *testing.T, key ed25519.PrivateKey, documents ...string) {
	catalog := &provider.ProxyCatalog{}
	for _, document := range documents {
		if _, err := catalog.Add([]byte(document), nil); err != nil {
			t.Fatal(err)
		}
	}
	i.current.Store(proxy.NewServer(proxy.Options{Catalog: catalog, Key: key}))
}

func TestProxyIsolatesATokenThatWritesState(t *testing.T) {
	t.Parallel()
	nodeURL, call := startAnvil(t)
	token, reverting := fmt.Sprintf("0x%040x", 5001), fmt.Sprintf("0x%040x", 5002)
	// The token's balanceOf adds 1 to its storage and returns the sum.
	call("anvil_setCode", fmt.Sprintf(`%q,"0x6000546001018060005560005260206000f3"`, token))
	call("anvil_setCode", fmt.Sprintf(`%q,"0x63d93c06656000526004601cfd"`, reverting))
	call("anvil_mine", `"0x1"`)
	publicKey, key, _ := ed25519.GenerateKey(nil)
	instance := startProxyInstance(t)
	var feeds []*provider.Feed
	for index, contract := range []string{token, reverting, token, token} {
		document := fmt.Sprintf(`{"kind":"ethereum","query":"balances","token":%q,"addresses":["0x%040x"],"chainId":31337,"blockTimeMs":2000,"scope":"public","url":%q,"multicall":"deployless",`+
			`"maxRequestsPerMinute":60,"batch":{"allowedContracts":[%q,%q]},"proxy":{"url":%q,"publicKey":"%x"}}`, contract, index, nodeURL, token, reverting, instance.URL, publicKey)
		instance.restart(t, key, document)
		feeds = append(feeds, parseFeed(t, document, FeedOptions[Balances]{}).inner.Feed)
	}
	request := provider.BuildBatchRequest(feeds, driver.FetchRequest{})
	response, err := http.Post(request.URL, "text/plain", bytes.NewReader(request.Body))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	result, err := provider.ParseBatchResponse(feeds, provider.Response{Status: response.StatusCode, Body: body})
	if err != nil || result.Items[1].ItemError != driver.ItemErrorReverted || !strings.Contains(result.ItemErrors[1].Error(), "0xd93c0665") {
		t.Fatalf("response is %s, error %v, expected the revert of the second item", body, err)
	}
	for _, index := range []int{0, 2, 3} {
		if content := string(result.Items[index].Content); !strings.HasSuffix(content, `":"1"}}`) {
			t.Errorf("item %d is %s, expected the balance 1", index, content)
		}
	}
}

func TestFetchDirectRefusesAnOldCopyBehindAProxy(t *testing.T) {
	t.Parallel()
	providerURL := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Age", request.URL.Path[1:])
		_, _ = io.WriteString(writer, "1")
	}))
	publicKey, key, _ := ed25519.GenerateKey(nil)
	instance, mesh := startProxyInstance(t), startMesh(t, Options{})
	for age, isRefused := range map[int]bool{0: false, 30: true} {
		document := fmt.Sprintf(`{"key":"k","scope":"public","url":"%s/%d","maxRequestsPerMinute":60,"proxy":{"url":%q,"publicKey":"%x"}}`, providerURL, age, instance.URL, publicKey)
		instance.restart(t, key, document)
		if _, err := FetchDirect(t.Context(), mesh, parseFeed(t, document, FeedOptions[int]{})); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "cached copy") {
			t.Errorf("Age %d: error is %v", age, err)
		}
	}
}

const proxyBlockTime = 2 * time.Second

var watchedAddress = fmt.Sprintf("0x%040x", 7000)

// countingChain is an anvil and a JSON API. Each block has a new state, whose number is the balance of watchedAddress and the API's price.
type countingChain struct {
	call         func(method, parameters string) json.RawMessage
	url          string
	requestCount atomic.Int64

	mutex sync.Mutex
	// states has each state's mark by feed: text that its content has, and that of no other state.
	states []map[string]string
	// replacedAt is the start of the first slot after each state's own.
	replacedAt []time.Time
	slot       time.Time
}

func startCountingChain(t *testing.T) *countingChain {
	nodeURL, call := startAnvil(t)
	c := &countingChain{call: call}
	target, _ := url.Parse(nodeURL)
	node := httputil.NewSingleHostReverseProxy(target)
	c.url = meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c.requestCount.Add(1)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if request.URL.Path == "/price" {
			fmt.Fprintf(writer, `{"price":%d,"time":%d}`, len(c.states), c.slot.UnixMilli())
		} else {
			node.ServeHTTP(writer, request)
		}
	}))
	// The contract returns its own balance.
	call("anvil_setCode", fmt.Sprintf(`%q,"0x4760005260206000f3"`, watchedAddress))
	return c
}

// advanceState mines the block of slot or, in a reorg, replaces the head by another block of its slot.
func (c *countingChain) advanceState(slot time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := len(c.states) + 1
	if slot.Equal(c.slot) {
		c.call("anvil_rollback", "1")
	}
	c.call("anvil_setCoinbase", fmt.Sprintf(`"0x%040x"`, state))
	c.call("evm_mine", fmt.Sprint(slot.Unix()))
	c.call("anvil_setBalance", fmt.Sprintf(`%q,"%#x"`, watchedAddress, state))
	var head struct{ Hash string }
	_ = json.Unmarshal(c.call("eth_getBlockByNumber", `"latest",false`), &head) // Without a hash no block matches.
	c.slot, c.replacedAt = slot, append(c.replacedAt, slot.Add(proxyBlockTime))
	c.states = append(c.states, map[string]string{
		"block": `"hash":"` + head.Hash + `"`, "balances": fmt.Sprintf(`":"%d"}}`, state), "call": fmt.Sprintf(`"0x%064x"`, state), "price": fmt.Sprintf(`{"price":%d,`, state),
	})
}

// findState returns the index of the state that content shows, or -1.
func (c *countingChain) findState(feed string, content []byte) int {
	return slices.IndexFunc(c.states, func(marks map[string]string) bool { return bytes.Contains(content, []byte(marks[feed])) })
}

// forgeRecords makes mesh rewrite each record that it sends: in turn with other content under a key of its own, with a later time, and as the feed's first.
func forgeRecords(mesh *Mesh, feeds map[string]*Feed[any], count *atomic.Int64) {
	_, ownKey, _ := ed25519.GenerateKey(nil)
	firstRecords, descriptors := map[wire.FeedID]*record.Record{}, map[wire.FeedID]*record.Descriptor{}
	for _, feed := range feeds {
		descriptors[feed.inner.Descriptor.ComputeID("test")] = feed.inner.Descriptor
	}
	mesh.node.SetFaults(driver.Faults{RewriteRecord: func(id wire.FeedID, encoded []byte) []byte {
		original, err := record.Decode(encoded)
		if err != nil || descriptors[id] == nil {
			return encoded
		}
		if firstRecords[id] == nil {
			firstRecords[id] = original
		}
		forged := *firstRecords[id]
		switch count.Add(1) % 3 {
		case 0:
			forged = *original
			forged.Version, forged.Content, forged.Hash = forged.Version+1, []byte(`{}`), sha256.Sum256([]byte(`{}`))
			forged.Signature = proof.SignAsProxy(ownKey, forged.BuildProviderStatement(descriptors[id]))
		case 1:
			forged.Version, forged.PublishedAt, forged.AsOf, forged.Revision = original.Version, original.PublishedAt, original.AsOf, original.Revision
		}
		return forged.Encode()
	}})
}

func TestProxiedFeedsAreTrueThroughAReorgARotationAndALostInstance(t *testing.T) {
	t.Parallel()
	chain, instances := startCountingChain(t), []*proxyInstance{startProxyInstance(t), startProxyInstance(t)}
	publicKey, key, _ := ed25519.GenerateKey(nil)
	newPublicKey, newKey, _ := ed25519.GenerateKey(nil)
	option := Proxy{URLs: []string{instances[0].URL, instances[1].URL}, PublicKey: hex.EncodeToString(publicKey)}
	encodedOption, _ := json.Marshal(option)
	common := fmt.Sprintf(`"scope":"public","proxy":%s,"maxRequestsPerMinute":600,`, encodedOption)
	documents := []string{
		`{` + common + `"kind":"ethereum","query":"block","chainId":31337,"blockTimeMs":2000,"multicall":"deployless","url":"` + chain.url + `","batch":{"allowedContracts":["` + watchedAddress + `"]}}`,
		`{` + common + `"key":"price","url":"` + chain.url + `/price","response":{"publishedAt":"time"},"timing":{"mode":"declared","periodMs":2000,"jitterMs":1000,"hasSlotTimes":true}}`,
	}
	for _, instance := range instances {
		instance.restart(t, key, documents...)
	}
	feeds := map[string]*Feed[any]{}
	addFeed := func(name string) func(*Source, error) {
		return func(source *Source, err error) {
			if err == nil {
				feeds[name], err = NewFeed(source, FeedOptions[any]{})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, query := range []EthereumSource{{Query: QueryBlock}, {Query: QueryBalances, Addresses: []string{watchedAddress}}, {Query: QueryCall, To: watchedAddress, Data: "0x"}} {
		query.ChainID, query.BlockTime, query.Scope, query.Proxy = 31337, proxyBlockTime, ScopePublic, option
		addFeed(string(query.Query))(NewEthereumSource(query))
	}
	addFeed("price")(NewHTTPSource(HTTPSource{
		Key: "price", Scope: ScopePublic, Proxy: option, Response: Response{PublishedAt: Field{Path: "time"}},
		Timing: Timing{Mode: TimingDeclared, Period: proxyBlockTime, Jitter: time.Second, HasSlotTimes: true},
	}))

	chain.advanceState(time.Now().Truncate(time.Second).Add(time.Second))
	options, meshes, subscriptions := Options{Trackers: []string{meshtest.StartTracker(t)}}, []*Mesh{}, map[*Subscription[any]]string{}
	for range 5 {
		meshes = append(meshes, startMesh(t, options))
		for name, feed := range feeds {
			subscriptions[subscribeFeed(t, meshes[len(meshes)-1], feed)] = name
		}
	}
	// runSlots mines count blocks, checks every live value meanwhile, and returns how many subscriptions are live at the end.
	runSlots := func(count int, isReorg bool) (liveCount int) {
		for range count {
			next := chain.slot.Add(proxyBlockTime)
			for ; time.Now().Before(next); time.Sleep(20 * time.Millisecond) {
				if isReorg && time.Until(next) < proxyBlockTime/4 {
					chain.advanceState(chain.slot)
					isReorg = false
				}
				liveCount = 0
				for subscription, name := range subscriptions {
					readAt := time.Now()
					if state := subscription.State(); state.IsLive() {
						if index := chain.findState(name, state.Content); index < 0 || readAt.Sub(chain.replacedAt[index]) > driver.FreshnessBound {
							t.Fatalf("%s is live with %s, which is state %d of %d", name, state.Content, index+1, len(chain.states))
						}
						liveCount++
					}
				}
			}
			chain.advanceState(next)
		}
		return liveCount
	}
	runUntilLive := func(phase string, minSlotCount int) {
		t.Helper()
		for deadline, liveCount := time.Now().Add(meshtest.Timeout), runSlots(minSlotCount, false); liveCount < len(subscriptions); liveCount = runSlots(1, false) {
			if time.Now().After(deadline) {
				t.Fatalf("%s: %d of %d subscriptions are live", phase, liveCount, len(subscriptions))
			}
		}
		t.Logf("%s: %d requests in %d states", phase, chain.requestCount.Load(), len(chain.states))
	}
	setSigners := func(keys ...ed25519.PublicKey) {
		set := SignerSet{Threshold: 1}
		for _, key := range keys {
			set.Keys = append(set.Keys, hex.EncodeToString(key))
		}
		for _, mesh := range meshes {
			if err := mesh.SetSigners(map[string][]SignerSet{option.PublicKey: {set}}); err != nil {
				t.Fatal(err)
			}
		}
	}

	runUntilLive("start", 4)
	firstRequestCount, firstStateCount := chain.requestCount.Load(), len(chain.states)
	runSlots(1, true)
	runUntilLive("reorg", 4)
	setSigners(publicKey, newPublicKey)
	for _, instance := range instances {
		instance.restart(t, newKey, documents...)
		runSlots(1, false)
	}
	setSigners(newPublicKey)
	runUntilLive("rotation", 4)
	instances[0].Close()
	runUntilLive("lost instance", 4)
	requestCount, updateCount := chain.requestCount.Load()-firstRequestCount, (len(chain.states)-firstStateCount)*len(feeds)
	if float64(requestCount) > 1.2*float64(updateCount) {
		t.Errorf("%d upstream requests for %d updates, expected at most 1.2 for each", requestCount, updateCount)
	}
	if value, err := FetchDirect(t.Context(), meshes[0], feeds["balances"]); err != nil || chain.findState("balances", value.Content) != len(chain.states)-1 {
		t.Errorf("FetchDirect returned %s, error %v", value.Content, err)
	}

	// A modified peer can delay feeds, so this phase requires only that no live value is false.
	var forgedCount atomic.Int64
	for _, mesh := range meshes[:3] {
		forgeRecords(mesh, feeds, &forgedCount)
	}
	if runSlots(6, false); forgedCount.Load() < 3 {
		t.Errorf("the modified peers have sent %d records, expected one of each kind", forgedCount.Load())
	}
	setSigners(publicKey)
	if _, err := FetchDirect(t.Context(), meshes[4], feeds["balances"]); !errors.Is(err, proof.ErrNotSigned) {
		t.Errorf("FetchDirect with other signers returned the error %v, expected %v", err, proof.ErrNotSigned)
	}
}
