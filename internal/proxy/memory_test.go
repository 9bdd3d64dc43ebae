package proxy

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func startOrderBookProxy(t *testing.T) *testProxy {
	return startTestProxy(t, func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, map[string]string{"eth": strings.Repeat("x", 200_000)})
	}, buildPricesSource(sampledMembers+`,"response":{"content":"{coin}"},"batch":{"parameter":"coin","limit":250,"allowedValues":["eth"]}`))
}

func buildRepeatingBody(count int) string {
	return `{"source":"prices","feeds":[` + strings.Repeat(`,{"name":"price/eth","parameters":{"coin":"eth"}}`, count)[1:] + `]}`
}

func TestRepeatedFeedIsRefusedWithoutACopyOfEach(t *testing.T) {
	p := startOrderBookProxy(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	response := p.post("192.0.2.1", buildRepeatingBody(250))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 16<<20 || !strings.Contains(response.Body.String(), "more than 2097152 bytes") {
		t.Errorf("the request allocated %d bytes and has a response of %d, expected under 16 MiB and a refusal", allocated, response.Body.Len())
	}
}

// unreadResponse blocks a successful response until isRead is closed.
type unreadResponse struct {
	*httptest.ResponseRecorder
	isRead chan struct{}
}

func (r unreadResponse) Write(data []byte) (int, error) {
	if r.Code == http.StatusOK {
		<-r.isRead
	}
	return len(data), nil
}

func TestUnreadResponsesOfOneAddressAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, body, isRead := startOrderBookProxy(t), buildRepeatingBody(7), make(chan struct{})
		for range maxResponseBytesPerCaller/p.post("192.0.2.1", body).Body.Len() + 1 {
			request := httptest.NewRequest(http.MethodPost, provider.ProxyPath, strings.NewReader(body))
			go p.ServeHTTP(unreadResponse{httptest.NewRecorder(), isRead}, request)
			synctest.Wait()
		}
		statuses := fmt.Sprint(p.post("192.0.2.1", body).Code, p.post("192.0.2.2", body).Code)
		close(isRead)
		synctest.Wait()
		if statuses += fmt.Sprint(" ", p.post("192.0.2.1", body).Code); statuses != "429 200 200" {
			t.Errorf("statuses are %s, expected 429, then 200 for another address and for a later request", statuses)
		}
	})
}

func TestOpenRequestsOfOneAddressAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startTestProxy(t, func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(100 * time.Millisecond)
			servePrice(writer, request)
		}, buildPricesSource(sampledMembers))
		body := buildPriceBody("eth")
		for range maxOpenRequestCount {
			go p.post("192.0.2.1", body)
		}
		synctest.Wait()
		statuses := fmt.Sprint(p.post("192.0.2.1", body).Code, p.post("192.0.2.2", body).Code)
		synctest.Wait()
		if statuses += fmt.Sprint(" ", p.post("192.0.2.1", body).Code); statuses != "429 200 200" {
			t.Errorf("statuses are %s, expected 429, then 200 for another address and for a later request", statuses)
		}
	})
}

// countedBody calls onEnd when its last byte is read.
type countedBody struct {
	io.Reader
	onEnd func()
}

func (b countedBody) Read(buffer []byte) (int, error) {
	size, err := b.Reader.Read(buffer)
	if err != nil {
		b.onEnd()
	}
	return size, err
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestLargeResponsesOfAProviderAreReadInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 40
		p, text := startTestProxy(t, nil, buildPricesSource(sampledMembers+`,"response":{"content":"a"}`)), `{"a":1}`+strings.Repeat(" ", 2*smallBodyBytes)
		var readCount, signedCount atomic.Int32
		p.options.Transport = roundTripFunc(func(*http.Request) (*http.Response, error) {
			body := countedBody{strings.NewReader(text), func() { readCount.Add(1); time.Sleep(time.Second) }}
			return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(body)}, nil
		})
		var callers sync.WaitGroup
		for index := range requestCount {
			callers.Go(func() {
				if strings.Contains(p.post("192.0.2.1", buildPriceBody(fmt.Sprint(index))).Body.String(), "signature") {
					signedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		firstCount := readCount.Load()
		if callers.Wait(); firstCount != maxReadingBytes/provider.MaxResponseBytes || signedCount.Load() != requestCount {
			t.Errorf("%d bodies were read at once and %d signed, expected %d and %d", firstCount, signedCount.Load(), maxReadingBytes/provider.MaxResponseBytes, requestCount)
		}
	})
}

func TestPlainTransportReadsWithinTheBudget(t *testing.T) {
	url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, strings.Repeat(" ", 2*smallBodyBytes))
	}))
	reader := &bodyReader{ctx: t.Context(), budget: newBodyBudget()}
	request, _ := http.NewRequestWithContext(context.WithValue(t.Context(), bodyReaderKey{}, reader), http.MethodGet, url, nil) // The URL is valid.
	response, err := newPlainTransport(http.DefaultTransport, 1).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if canCheckIdleConnection && reader.parsingBytes != 2*smallBodyBytes {
		t.Errorf("the body has taken %d bytes of the budget for parsing, expected %d", reader.parsingBytes, 2*smallBodyBytes)
	}
}
