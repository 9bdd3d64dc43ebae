package proxy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/provider"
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
