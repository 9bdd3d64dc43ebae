package main

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The reasons of request entries whose item is bad.
const (
	itemMissing   = "missing"
	itemInvalid   = "invalid"
	itemOversized = "oversized"
	itemRefused   = "refused"
)

// The reasons of request entries whose proof is bad.
const (
	proofContent   = "corrupt"
	proofSignature = "bad signature"
	proofSigner    = "other signer"
	proofVersion   = "unsigned version"
	proofFeed      = "other feed"
)

var (
	itemFaultNames  = []string{itemMissing, itemInvalid, itemOversized, itemRefused}
	proofFaultNames = []string{proofContent, proofSignature, proofSigner, proofVersion, proofFeed}
	// undeclaredKey is a signer that no source names.
	undeclaredKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func (s source) getRoute() string {
	if s.isOracle {
		return "POST /{client}/{namespace}/" + s.key + "/v1/latest_price"
	}
	return "GET /{client}/{namespace}/" + s.key + "/{names}"
}

// readNames returns the feeds that request names, or one empty name if it is malformed.
func (s source) readNames(request *http.Request) (names []string) {
	if !s.isOracle {
		return strings.Split(request.PathValue("names"), ",")
	}
	var body struct{ PriceFeedIDs []json.Number }
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil || len(body.PriceFeedIDs) == 0 {
		return []string{""}
	}
	for _, id := range body.PriceFeedIDs {
		names = append(names, id.String())
	}
	return names
}

// drawDelay returns a response time: for a slow source 0.2 to 1.2 s, and 3 s one time in 30.
func (s source) drawDelay(random *rand.Rand) time.Duration {
	switch {
	case !s.isSlow:
		return time.Duration(5+random.IntN(35)) * time.Millisecond
	case random.IntN(30) == 0:
		return 3 * time.Second
	}
	return time.Duration(200+random.IntN(1000)) * time.Millisecond
}

// getCacheAge returns the age of a cached response at record time now. There are two caches, half a lifetime apart,
// which the provider's other customers refill as soon as they expire.
func (s source) getCacheAge(client int, now int64) int64 {
	if s.maxAgeMs == 0 {
		return 0
	}
	return (now + int64(client%2)*s.maxAgeMs/2) % s.maxAgeMs
}

// serveUnreliable answers a request to one of unreliableSources with the data and the headers of the time of its arrival.
func (p *provider) serveUnreliable(s source, writer http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	random := rand.New(rand.NewPCG(p.random.Uint64(), 0))
	p.mutex.Unlock()
	client := readClient(request)
	common := entry{Time: p.recorder.getTime(), Event: "request", Client: client, RequestID: p.requestCount.Add(1)}
	ageMs := s.getCacheAge(client, int64(common.Time))
	dataTime := int64(common.Time) - ageMs
	writer.Header().Set("Date", time.UnixMilli(p.epochMs+dataTime).UTC().Format(http.TimeFormat))
	if s.maxAgeMs > 0 {
		writer.Header().Set("Age", strconv.FormatInt(ageMs/1000, 10))
		writer.Header().Set("Cache-Control", fmt.Sprintf("public, max-age=%d", s.maxAgeMs/1000))
	}
	if s.isLagging && random.IntN(10) == 0 {
		dataTime, common.Reason = dataTime-500-random.Int64N(3500), "lagging"
	}
	if s.isOracle {
		if common.Reason = p.drawProofFault(random); common.Reason == "" && random.IntN(50) == 0 {
			dataTime, common.Reason = dataTime-20000, "lagging"
		}
	}
	var entries []entry
	status := http.StatusOK
	for _, name := range s.readNames(request) {
		e := common
		e.Feed = formatFeedPath(request.PathValue("namespace"), s.key, name)
		if fault, exists := p.itemFaults.Load(e.Feed); exists {
			e.Reason = fault.(string)
		}
		if e.Reason == itemRefused || p.catalog.byPath[e.Feed] == nil {
			status = http.StatusBadRequest
		}
		entries = append(entries, e)
	}
	var body any = map[string]string{"message": "bad request"}
	if status == http.StatusOK && s.isOracle {
		body = p.buildOracleResponse(entries, dataTime)
	} else if status == http.StatusOK {
		body = p.buildItemResponse(s, entries, dataTime, random)
	}
	for _, e := range entries {
		e.Status = strconv.Itoa(status)
		p.recorder.addEntry(e)
		p.onRequest(client, e.Feed)
	}
	time.Sleep(s.drawDelay(random))
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // The client may have been killed.
}

// drawProofFault returns one of proofFaultNames one time in 20, and otherwise the empty string.
func (p *provider) drawProofFault(random *rand.Rand) string {
	if p.hasOnlyBadProofs.Load() || random.IntN(20) == 0 {
		return proofFaultNames[random.IntN(len(proofFaultNames))]
	}
	return ""
}

// buildItemResponse returns the body for entries in the layout of s, and sets their Version and Reason.
func (p *provider) buildItemResponse(s source, entries []entry, dataTime int64, random *rand.Rand) any {
	object, array := map[string]any{}, []any{}
	for index := range entries {
		e := &entries[index]
		f := p.catalog.byPath[e.Feed]
		var item any
		switch e.Reason {
		case itemMissing:
			continue
		case itemInvalid:
			item = map[string]any{"name": f.name, "version": "none", "content": 7}
		default:
			item = struct {
				Name string `json:"name"`
				envelope
			}{f.name, p.buildItem(f, e, max(dataTime, f.publishTimes[0]), random)}
		}
		object[f.name], array = item, append(array, item)
	}
	switch s.batchLayout {
	case objectLayout:
		return map[string]any{"items": object}
	case arrayLayout:
		return map[string]any{"items": array}
	}
	return array[0]
}

func (p *provider) buildItem(f *feed, e *entry, dataTime int64, random *rand.Rand) envelope {
	item := p.buildEnvelope(f, dataTime, false)
	e.Version, item.Version = item.Version, f.getProviderVersion(item.Version)
	if f.isSigned {
		e.Reason = p.drawProofFault(random)
	}
	// A first response has nothing to be compared with, so glitches start after 20 s. No two have the same version.
	if f.hasGlitches && e.Time > 20000 && random.IntN(30) == 0 {
		item.Version, e.Reason = uint64(e.RequestID)*1e9, "glitch"
	}
	switch e.Reason {
	case itemOversized:
		item.Content = make([]byte, 256<<10+1)
	case proofContent:
		item.Content[0]++
	case proofSignature:
		item.Signature[0]++
	case proofSigner:
		item.Signature = signEnvelope(undeclaredKey, item, f.key, f.name)
	case proofVersion:
		item.Version++
	case proofFeed:
		item.Signature = signEnvelope(p.signingKey, item, f.key, f.name+"0")
	}
	return item
}

// getOracleVersion returns the time of the publication with the given number, in microseconds of the provider's clock.
func (p *provider) getOracleVersion(f *feed, number uint64) uint64 {
	return uint64(p.epochMs+f.publishTimes[number-1]) * 1000
}

func (f *feed) getPrice(number uint64) uint64 {
	return 1 + uint64(binary.LittleEndian.Uint32(f.buildContent(number)))
}

// buildOracleContent returns what a client must display for a publication.
func (p *provider) buildOracleContent(f *feed, number uint64) []byte {
	return fmt.Appendf(nil, `{"price":"%d","confidence":"1","exponent":-8,"publishTime":%d}`, f.getPrice(number), p.getOracleVersion(f, number)/1000)
}

// buildOracleResponse returns one Pyth Pro message in the format "solana" for all entries, and sets their Version.
func (p *provider) buildOracleResponse(entries []entry, dataTime int64) any {
	const (
		messageMagic, payloadMagic                                           = 0x821a01b9, 0x93c7d375
		channel                                                              = 4
		priceProperty, exponentProperty, confidenceProperty, updatedProperty = 0, 4, 5, 12
	)
	order, fault, first := binary.LittleEndian, entries[0].Reason, p.catalog.byPath[entries[0].Feed]
	count, _ := slices.BinarySearch(first.publishTimes, dataTime+1)
	number := uint64(count)
	timestamp := p.getOracleVersion(first, number)
	payload := append(order.AppendUint64(order.AppendUint32(nil, payloadMagic), timestamp), channel, byte(len(entries)))
	priceOffset := 0
	for index := range entries {
		entries[index].Version = number
		f := p.catalog.byPath[entries[index].Feed]
		id, _ := strconv.Atoi(f.name) // The names of an oracle's feeds are integers.
		if fault == proofFeed {
			id += 100
		}
		payload = append(order.AppendUint32(payload, uint32(id)), 4, priceProperty)
		priceOffset = len(payload)
		payload = order.AppendUint64(payload, f.getPrice(number))
		payload = order.AppendUint16(append(payload, exponentProperty), 1<<16-8)
		payload = order.AppendUint64(append(payload, confidenceProperty), 1)
		payload = order.AppendUint64(append(payload, updatedProperty, 1), timestamp)
	}
	key := p.signingKey
	if fault == proofSigner {
		key = undeclaredKey
	}
	signature := ed25519.Sign(key, payload)
	switch fault {
	case proofContent:
		payload[priceOffset]++
	case proofSignature:
		signature[0]++
	case proofVersion:
		order.PutUint64(payload[4:], timestamp+1e6)
	}
	message := slices.Concat(order.AppendUint32(nil, messageMagic), signature, []byte(key.Public().(ed25519.PublicKey)), order.AppendUint16(nil, uint16(len(payload))), payload)
	return map[string]any{"solana": map[string]any{"encoding": "base64", "data": message}}
}
