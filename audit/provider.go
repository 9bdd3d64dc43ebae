package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// provider serves the catalog as docs/sources.md specifies, on a clock that differs from the host's, and records each request.
type provider struct {
	catalog    *catalog
	recorder   *recorder
	signingKey ed25519.PrivateKey
	// epochMs is the provider's clock at record time 0.
	epochMs int64
	// hasOwnDate selects that clock for the Date header, which otherwise has the host's.
	hasOwnDate bool
	limiter    *rate.Limiter
	isFailing  atomic.Bool
	// stallEndMs is the record time until which ServeHTTP delays every request.
	stallEndMs atomic.Int64
	// onResponse runs when a successful response has been sent.
	onResponse func(client int, feedPath string)
	// clientStatuses maps a client's number to the HTTP status with which all of its requests fail.
	clientStatuses sync.Map
	// itemFaults maps a feed's path to one of itemFaultNames.
	itemFaults sync.Map
	// hasOnlyBadProofs applies to the signed feeds of unreliableSources.
	hasOnlyBadProofs atomic.Bool
	requestCount     atomic.Int64
	// streamFault has the time and the name of the latest fault of the streams.
	streamFault atomic.Pointer[entry]
	// onRequest runs for each feed of a request to unreliableSources, before the response.
	onRequest func(client int, feedPath string)
	mutex     sync.Mutex
	random    *rand.Rand
}

// envelope is the documented layout "envelope".
type envelope struct {
	Version     uint64 `json:"version"`
	PublishedAt int64  `json:"published_at"`
	AsOf        int64  `json:"as_of,omitempty"`
	NextAt      int64  `json:"next_at,omitempty"`
	Content     []byte `json:"content,omitempty"`
	Signature   []byte `json:"signature,omitempty"`
}

func (p *provider) recordPublications() {
	for path, f := range p.catalog.byPath {
		for index, publishTime := range f.publishTimes {
			version := uint64(index + 1)
			// The fraction keeps a time of 0 from being read as absent.
			e := entry{Time: float64(publishTime) + 0.001, Event: "publish", Feed: path, Version: version, Hash: hashContent(f.buildContent(version))}
			if isVersionless(path) {
				e.ProviderVersion = uint64(p.recorder.start.UnixMilli() + publishTime)
			} else if f.isOracle {
				e.ProviderVersion, e.Hash = p.getOracleVersion(f, version), hashContent(p.buildOracleContent(f, version))
			} else if isOrderingFeed(path) {
				e.ProviderVersion = f.getProviderVersion(version)
			} else if f.isBook {
				e.ByteCount = measureDeflatedSize(f.buildContent(version))
			}
			p.recorder.addEntry(e)
		}
	}
}

// buildEnvelope returns the response at record time now. A lagging replica is one version behind, and says so in as_of.
func (p *provider) buildEnvelope(f *feed, now int64, isLagging bool) envelope {
	count, _ := slices.BinarySearch(f.publishTimes, now+1)
	if isLagging && count > 1 {
		count--
		now = f.publishTimes[count] - 1
	}
	response := envelope{Version: uint64(count), PublishedAt: p.epochMs + f.publishTimes[count-1], Content: f.buildContent(uint64(count))}
	if f.mode == "hint" {
		response.NextAt = p.epochMs + f.publishTimes[count]
	}
	if f.isSigned {
		response.AsOf = p.epochMs + now
		signed := response
		signed.Version = f.getProviderVersion(response.Version)
		response.Signature = signEnvelope(p.signingKey, signed, f.key, f.name)
	}
	return response
}

func signEnvelope(key ed25519.PrivateKey, response envelope, sourceKey, feedName string) []byte {
	statement := []byte("fetchmesh statement 2\x00")
	for _, field := range []int64{int64(response.Version), response.PublishedAt, response.AsOf, response.NextAt} {
		statement = binary.BigEndian.AppendUint64(statement, uint64(field))
	}
	hash := sha256.Sum256(response.Content)
	statement = binary.BigEndian.AppendUint16(append(statement, hash[:]...), uint16(len(sourceKey)))
	return ed25519.Sign(key, append(statement, sourceKey+feedName...))
}

// baseURLHeader repeats the base URL of the sender's configuration.
const baseURLHeader = "Audit-Base-Url"

// readClient returns the sender's number, or 0 if the URL is not from its own configuration, which fails checkRequestOwner.
func readClient(request *http.Request) int {
	baseURL := request.Header.Get(baseURLHeader)
	client, err := strconv.Atoi(request.PathValue("client"))
	if err != nil || !strings.HasPrefix("http://"+request.Host+request.URL.Path, baseURL+"/") {
		return 0
	}
	return client
}

// ServeHTTP answers /{client}/{feed...}. Of the responses of signed sources, 2% lag and 1% have content that does not match the signature.
func (p *provider) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var stalledAt float64
	if stall := time.Until(p.recorder.start.Add(time.Duration(p.stallEndMs.Load()) * time.Millisecond)); stall > 0 {
		stalledAt = p.recorder.getTime()
		time.Sleep(stall)
	}
	p.mutex.Lock()
	draw, delay := p.random.Float64(), time.Duration(5+p.random.IntN(35))*time.Millisecond
	p.mutex.Unlock()
	client := readClient(request)
	e := entry{Time: p.recorder.getTime(), Event: "request", Client: client, Feed: request.PathValue("feed"), CalledAt: stalledAt}
	f, status := p.catalog.byPath[e.Feed], http.StatusOK
	var body []byte
	clientStatus, isRefused := p.clientStatuses.Load(client)
	switch {
	case f == nil:
		status = http.StatusNotFound
	case isRefused:
		status, e.Reason = clientStatus.(int), reasonClientRefused
	case p.isFailing.Load():
		status = http.StatusServiceUnavailable
	case !p.limiter.Allow():
		status = http.StatusTooManyRequests
	default:
		isLagging := f.isSigned && draw < 0.02
		response := p.buildEnvelope(f, int64(e.Time), isLagging)
		if isLagging {
			e.Reason = "lagging"
		} else if f.isSigned && draw > 0.99 {
			response.Content[0]++
			e.Reason = "corrupt"
		}
		e.Version, response.Version = response.Version, f.getProviderVersion(response.Version)
		body, _ = json.Marshal(response) // An envelope has only encodable fields.
	}
	if status == http.StatusTooManyRequests {
		writer.Header().Set("Retry-After", strconv.Itoa(retryAfterMs/1000))
	}
	e.Status = strconv.Itoa(status)
	if p.hasOwnDate {
		date := time.UnixMilli(p.epochMs + int64(p.recorder.getTime())).Add(delay).Truncate(time.Second)
		e.Date = uint64(date.UnixMilli())
		writer.Header().Set("Date", date.UTC().Format(http.TimeFormat))
	}
	p.recorder.addEntry(e)
	time.Sleep(delay)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(status)
	// The client may have been killed, so write errors are expected.
	_, _ = writer.Write(body)
	_ = http.NewResponseController(writer).Flush()
	if status == http.StatusOK && !isPrivate(e.Feed) {
		p.onResponse(client, e.Feed)
	}
}
