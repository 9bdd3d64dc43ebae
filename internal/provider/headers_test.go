package provider

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// js/test/cache-headers.test.ts runs the same table.
func TestAgeBoundFollowsAgeOrElseCacheControl(t *testing.T) {
	text, err := os.ReadFile("../../testdata/age-bound-cases.json")
	if err != nil {
		t.Fatal(err)
	}
	var cases []struct {
		Name       string
		Headers    map[string]string
		AgeBoundMs int64
	}
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	for _, test := range cases {
		var headers []Header
		for name, value := range test.Headers {
			headers = append(headers, Header{name, value})
		}
		var result driver.FetchResult
		if readCacheHeaders(&result, headers); result.AgeBound.Milliseconds() != test.AgeBoundMs {
			t.Errorf("%s: got AgeBound %v, expected %d ms", test.Name, result.AgeBound, test.AgeBoundMs)
		}
	}
}
