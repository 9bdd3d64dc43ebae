package refclock

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const roundTrip = 80 * time.Millisecond

// fakeNetwork answers each request in virtual time, by the handler of its host. UTC is the local time plus offset.
type fakeNetwork struct {
	offset time.Duration

	mutex    sync.Mutex
	handlers map[string]handler
	methods  []string
}

type handler func(method string, utc time.Time, header http.Header)

func sendCurrentDate(_ string, utc time.Time, header http.Header) {
	header.Set("Date", utc.UTC().Format(http.TimeFormat))
}

func (n *fakeNetwork) setHandlers(handlers map[string]handler) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.handlers = handlers
}

func (n *fakeNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	n.mutex.Lock()
	handle := n.handlers[request.URL.Scheme+"://"+request.URL.Host]
	n.methods = append(n.methods, request.Method)
	n.mutex.Unlock()
	if handle == nil {
		return nil, errors.New("connection refused")
	}
	time.Sleep(roundTrip / 2)
	recorder := httptest.NewRecorder()
	handle(request.Method, time.Now().Add(n.offset), recorder.Header())
	time.Sleep(roundTrip / 2)
	return recorder.Result(), nil
}

// checkBounds fails unless bounds contain UTC, and returns how far their upper end is ahead of it.
func (n *fakeNetwork) checkBounds(t *testing.T, bounds Bounds) time.Duration {
	t.Helper()
	utc := bounds.ReadAt.Add(n.offset)
	if utc.Before(bounds.Earliest) || utc.After(bounds.Latest) {
		t.Errorf("bounds are %v to %v from UTC, expected them to contain it", bounds.Earliest.Sub(utc), bounds.Latest.Sub(utc))
	}
	return bounds.Latest.Sub(utc)
}

// newCache returns a cache that has held the response to HEAD for age, and passes other methods on.
func newCache(age time.Duration, keepsDate bool) handler {
	var storedAt time.Time
	return func(method string, utc time.Time, header http.Header) {
		if storedAt.IsZero() {
			storedAt = utc.Add(-age)
		}
		sendCurrentDate(method, utc, header)
		if header.Set("Age", "0"); method != http.MethodHead {
			return
		}
		if header.Set("Age", strconv.Itoa(int(utc.Sub(storedAt)/time.Second))); keepsDate {
			sendCurrentDate(method, storedAt, header)
		}
	}
}

func TestSamplesContainUTCAndNarrowToARoundTrip(t *testing.T) {
	for name, test := range map[string]struct {
		newHandler      func() handler
		maxOptionsCount int
	}{
		"an origin":                          {func() handler { return sendCurrentDate }, 0},
		"a cache that sends the stored Date": {func() handler { return newCache(time.Hour, true) }, maxSampleCount},
		"a cache with a new copy":            {func() handler { return newCache(900*time.Millisecond, true) }, maxSampleCount},
		"a cache without Age":                {func() handler { return sendStoredDate("public, max-age=600") }, maxSampleCount},
		"a cache that sends a current Date":  {func() handler { return newCache(time.Hour, false) }, 1},
	} {
		for phase := time.Duration(0); phase < time.Second; phase += 37 * time.Millisecond {
			t.Run(fmt.Sprint(name, " ", phase), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					network := &fakeNetwork{offset: 3*time.Minute + phase, handlers: map[string]handler{"https://site.test": test.newHandler()}}
					var excess time.Duration
					host, err := Measure(t.Context(), Options{URL: "https://site.test/", Transport: network}, func(bounds Bounds) { excess = network.checkBounds(t, bounds) })
					optionsCount := strings.Count(strings.Join(network.methods, " "), http.MethodOptions)
					if host != "site.test" || err != nil || excess > targetWidth+roundTrip || optionsCount > test.maxOptionsCount {
						t.Errorf("got host %q, error %v and an upper bound %v ahead after the requests %v", host, err, excess, network.methods)
					}
				})
			})
		}
	}
}

// sendStoredDate returns a cache that answers HEAD with the Date of a minute before its first request, and without Age.
func sendStoredDate(cacheControl string) handler {
	cache := newCache(time.Minute, true)
	return func(method string, utc time.Time, header http.Header) {
		cache(method, utc, header)
		header.Del("Age")
		header.Set("Cache-Control", cacheControl)
	}
}

func TestDateThatNeverAdvancesIsReplacedThoughNoHeaderShowsACache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &fakeNetwork{handlers: map[string]handler{"https://site.test": sendStoredDate("")}}
		var last Bounds
		if _, err := Measure(t.Context(), Options{URL: "https://site.test/", Transport: network}, func(bounds Bounds) { last = bounds }); err != nil {
			t.Fatal(err)
		}
		if excess := network.checkBounds(t, last); excess > resolution/2 {
			t.Errorf("the upper bound is %v ahead after the requests %v", excess, network.methods)
		}
	})
}

func TestURLExcludesTrackersAndTheSystemClockIsTheFallback(t *testing.T) {
	sendNoDate := func(string, time.Time, http.Header) {}
	sendWrongDate := func(method string, utc time.Time, header http.Header) {
		sendCurrentDate(method, utc.Add(time.Hour), header)
	}
	sendLateDate := func(string, time.Time, http.Header) { time.Sleep(requestTimeout) }
	for name, test := range map[string]struct {
		url           string
		handlers      map[string]handler
		isSystemClock bool
	}{
		"the URL":              {"https://site.test/", map[string]handler{"https://site.test": sendCurrentDate, "http://first.test": sendWrongDate}, false},
		"a tracker":            {"", map[string]handler{"https://second.test": sendCurrentDate}, false},
		"a URL that is down":   {"https://site.test/", map[string]handler{"http://first.test": sendWrongDate}, true},
		"a URL without a Date": {"https://site.test/", map[string]handler{"https://site.test": sendNoDate}, true},
		"a silent tracker":     {"", map[string]handler{"http://first.test": sendLateDate}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, startedAt := &fakeNetwork{offset: time.Minute, handlers: test.handlers}, time.Now()
				bounds := <-startFollowing(t, network, test.url)
				if !test.isSystemClock {
					network.checkBounds(t, bounds)
				} else if !bounds.Latest.Equal(bounds.ReadAt) || time.Since(startedAt) > fallbackDelay {
					t.Errorf("got %+v after %v, expected the system clock within %v", bounds, time.Since(startedAt), fallbackDelay)
				}
			})
		})
	}
}

func TestServerReplacesTheSystemClockAndItsOutageDoesNotBringThatBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &fakeNetwork{offset: time.Minute}
		reports := startFollowing(t, network, "https://site.test/")
		<-reports
		network.setHandlers(map[string]handler{"https://site.test": sendCurrentDate})
		time.Sleep(10 * time.Second)
		network.setHandlers(nil)
		time.Sleep(time.Hour)
		if len(reports) == 0 {
			t.Fatal("got no sample from the server that came up")
		}
		for len(reports) > 0 {
			network.checkBounds(t, <-reports)
		}
		network.setHandlers(map[string]handler{"https://site.test": sendCurrentDate})
		network.checkBounds(t, <-reports)
	})
}

func TestBoundsNarrowSoonAfterASlowServerHasRecovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recoversAt := time.Now().Add(20 * time.Second)
		network := &fakeNetwork{handlers: map[string]handler{"https://site.test": func(method string, _ time.Time, header http.Header) {
			if time.Now().Before(recoversAt) {
				time.Sleep(1500 * time.Millisecond)
			}
			sendCurrentDate(method, time.Now(), header)
		}}}
		reports := startFollowing(t, network, "https://site.test/")
		time.Sleep(time.Minute)
		var excess time.Duration
		for len(reports) > 0 {
			excess = network.checkBounds(t, <-reports)
		}
		if excess > targetWidth+roundTrip {
			t.Errorf("the upper bound is %v ahead, expected at most %v", excess, targetWidth+roundTrip)
		}
	})
}

func TestBoundsFollowSoonAfterBothLocalClocksHaveStoodStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = 3 * time.Second
		pausedAt := time.Now().Add(2 * time.Minute)
		network := &fakeNetwork{offset: pause, handlers: map[string]handler{"https://site.test": func(method string, utc time.Time, header http.Header) {
			if time.Now().Before(pausedAt) {
				utc = utc.Add(-pause)
			}
			sendCurrentDate(method, utc, header)
		}}}
		reports := startFollowing(t, network, "https://site.test/")
		time.Sleep(time.Until(pausedAt))
		for len(reports) > 0 {
			if bounds := <-reports; bounds.ReadAt.After(pausedAt.Add(-time.Minute)) {
				t.Fatal("a series has started although the bounds were right")
			}
		}
		if time.Sleep(checkInterval + 5*time.Second); len(reports) == 0 {
			t.Fatal("got no sample after the pause")
		}
		for len(reports) > 0 {
			network.checkBounds(t, <-reports)
		}
	})
}

func startFollowing(t *testing.T, network *fakeNetwork, address string) <-chan Bounds {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(func() {
		cancel()
		time.Sleep(requestTimeout + roundTrip) // Open requests end.
	})
	reports := make(chan Bounds, 1000)
	options := Options{URL: address, Trackers: []string{"ws://first.test/announce", "wss://second.test"}, Transport: network}
	go Follow(ctx, options, func(now time.Time) time.Time { return now }, slog.New(slog.DiscardHandler), func(bounds Bounds) { reports <- bounds })
	return reports
}
