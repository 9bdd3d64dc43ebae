package doctor

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestOtherLifetimesWithoutAReadableAgeAreReported(t *testing.T) {
	for _, test := range []struct{ name, value, expected string }{
		{"Expires", "Fri, 01 Jan 2100 00:00:00 GMT", "fail: Expires or Cache-Control lets a shared cache answer with a copy of any age"},
		{"CDN-Cache-Control", "max-age=15", "fail: CORS hides a header such as CDN-Cache-Control"},
	} {
		url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Access-Control-Allow-Origin", "*")
			writer.Header().Set(test.name, test.value)
			fmt.Fprint(writer, "1")
		}))
		feed := newFeed(t, `"scope":"public","url":"`+url+`/"`)
		expectFindings(t, Run(t.Context(), Options{Feeds: []*provider.Feed{feed}, Origin: "https://app.test"}), test.expected)
	}
}

func TestCacheControlWithoutAReadableAgeIsReported(t *testing.T) {
	const finding = "Cache-Control lets a shared cache answer for "
	for _, test := range []struct{ cacheControl, age, members, expected string }{
		{"s-maxage=20", "3", "", "fail: " + finding + "20s"},
		{"s-maxage=1, stale-while-revalidate=59", "", "", "fail: " + finding + "1m0s"},
		{"s-maxage=20", "3", `,"response":{"asOf":"time"}`, "warn: " + finding + "20s"},
		{"s-maxage=2", "1", "", "warn: " + finding + "2s"},
		{"s-maxage=2", "30", "", "fail: CORS hides the Age header"},
	} {
		url := meshtest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Access-Control-Allow-Origin", "*")
			if writer.Header().Set("Cache-Control", test.cacheControl); test.age != "" {
				writer.Header().Set("Age", test.age)
			}
			fmt.Fprintf(writer, `{"time":%d}`, time.Now().UnixMilli())
		}))
		feed := newFeed(t, `"scope":"public","url":"`+url+`/"`+test.members)
		expectFindings(t, Run(t.Context(), Options{Feeds: []*provider.Feed{feed}, Origin: "https://app.test"}), test.expected)
	}
}
