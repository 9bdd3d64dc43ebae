package proxy

import (
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestDoesNotInheritTheCapErrorOfAnotherCaller(t *testing.T) {
	// The other caller arrives while the flooding caller's request is open, or after its end.
	for _, delay := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			p := startTestProxy(t, func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Get("coin") != "eth" {
					servePrice(writer, request)
					return
				}
				time.Sleep(50 * time.Millisecond)
				http.Redirect(writer, request, "/moved", http.StatusFound)
			}, buildPricesSource(`"maxRequestsPerMinute":30`))
			// The share of one address is 20 requests, and eth needs 2.
			for index := range 19 {
				p.post("192.0.2.1", buildPriceBody(strconv.Itoa(index)))
			}
			otherStatus := make(chan int)
			time.AfterFunc(delay, func() { otherStatus <- p.post("192.0.2.2", buildPriceBody("eth")).Code })
			if flooding, other := p.post("192.0.2.1", buildPriceBody("eth")).Code, <-otherStatus; flooding != http.StatusTooManyRequests || other != http.StatusOK {
				t.Errorf("after %v the statuses are %d and %d, expected 429 only for the flooding caller", delay, flooding, other)
			}
		})
	}
}

func TestExpiredFlightsAreRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startTestProxy(t, servePrice, buildPricesSource(sampledMembers))
		for index := range 100 {
			time.Sleep(mergeWindow / 4)
			p.post("192.0.2.1", buildPriceBody(strconv.Itoa(index)))
		}
		synctest.Wait()
		for _, u := range p.upstreams {
			if len(u.flights) != 4 {
				t.Errorf("upstream has %d flights, expected 4", len(u.flights))
			}
		}
	})
}
