package record

import (
	"encoding/json"
	"os"
	"testing"
	"time"
)

// js/test/owners.test.ts runs the same cases.
func TestEarlierStateCases(t *testing.T) {
	var cases []struct {
		Name                    string
		IsUnversioned, Expected bool
		Shown, Fetched          Record
		AgeMs, UTC              int64
	}
	data, err := os.ReadFile("../../../testdata/earlier-state-cases.json")
	if err != nil || json.Unmarshal(data, &cases) != nil || len(cases) == 0 {
		t.Fatalf("read %d cases with error %v", len(cases), err)
	}
	for _, c := range cases {
		if actual := MayBeEarlierState(&Contract{IsUnversioned: c.IsUnversioned}, &c.Shown, &c.Fetched, time.Duration(c.AgeMs)*time.Millisecond, c.UTC); actual != c.Expected {
			t.Errorf("%s: got %t, expected %t", c.Name, actual, c.Expected)
		}
	}
}
