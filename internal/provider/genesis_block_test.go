package provider

import "testing"

// A syncing node returns this block as the latest.
func TestBlockWithTimestampZeroHasAPublishTime(t *testing.T) {
	if result := buildBlockResult("number", 0, 0, ""); result.PublishedAt <= 0 || result.PublishedAt >= 1000 {
		t.Errorf("PublishedAt is %d, expected a time in the first second", result.PublishedAt)
	}
}
