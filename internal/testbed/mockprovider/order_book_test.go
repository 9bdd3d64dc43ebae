package mockprovider

import (
	"bytes"
	"encoding/json"
	"math"
	"regexp"
	"slices"
	"strconv"
	"testing"
)

const orderBookScenario = `feeds: {groups: [{name: books, count: 2, content: order_book, changed_fraction: 0.2, payload_bytes: {median: 30000, p99: 30000, max: 30000}}]}`

// parseLevels returns the levels of an order book by ascending price.
func parseLevels(t *testing.T, content []byte) (levels [][2]float64) {
	t.Helper()
	var book struct {
		LastUpdateID uint64
		Bids, Asks   [][2]string
	}
	if err := json.Unmarshal(content, &book); err != nil || book.LastUpdateID == 0 {
		t.Fatalf("content %.100s has error %v, expected JSON with lastUpdateId", content, err)
	}
	slices.Reverse(book.Bids)
	pattern := regexp.MustCompile(`^\d{5}\.\d\d0{6} \d\.\d{5}000$`)
	for _, texts := range slices.Concat(book.Bids, book.Asks) {
		if !pattern.MatchString(texts[0] + " " + texts[1]) {
			t.Fatalf("level is %q, expected a match of %v", texts, pattern)
		}
		price, _ := strconv.ParseFloat(texts[0], 64)
		size, _ := strconv.ParseFloat(texts[1], 64)
		levels = append(levels, [2]float64{price, size})
	}
	return levels
}

func TestOrderBookFollowsItsDistributions(t *testing.T) {
	m := buildModel(t, orderBookScenario, Options{})
	for _, version := range []uint64{2, checkpointVersionCount, 5*checkpointVersionCount + 1} {
		content := m.BuildContent(0, version)
		previous, levels := parseLevels(t, m.BuildContent(0, version-1)), parseLevels(t, content)
		if len(content) != 30000 || len(levels) != 936 {
			t.Fatalf("version %d has %d bytes and %d levels, expected 30000 and 936", version, len(content), len(levels))
		}
		var changedCounts [2]int
		sizeSum := 0.0
		for index, current := range levels {
			for field := range current {
				if current[field] != previous[index][field] {
					changedCounts[field]++
				}
			}
			sizeSum += current[1]
			if gap := math.Round(100 * (current[0] - levels[max(index-1, 0)][0])); index > 0 && (gap < 1 || gap > 40) {
				t.Errorf("version %d has a gap of %v hundredths at level %d, expected 1 to 40", version, gap, index)
			}
		}
		if mean := sizeSum / 936; changedCounts[0] < 90 || changedCounts[0] > 94 || changedCounts[1] != 187 || math.Abs(mean-0.3) > 0.04 {
			t.Errorf("version %d changes %v prices and sizes, and its mean size is %.3f, expected about 94, 187 and 0.3", version, changedCounts, mean)
		}
	}
}

func TestOrderBookDependsOnlyOnFeedAndVersion(t *testing.T) {
	first, second := buildModel(t, orderBookScenario, Options{}), buildModel(t, orderBookScenario, Options{HasReadableContent: true})
	if second.BuildContent(0, 1000); !bytes.Equal(first.BuildContent(0, 70), second.BuildContent(0, 70)) {
		t.Error("version 70 depends on earlier calls or on the options")
	}
	if bytes.Equal(first.BuildContent(0, 70), first.BuildContent(1, 70)) {
		t.Error("two feeds have the same content")
	}
}

func TestOrderBookOfOneByteIsEmpty(t *testing.T) {
	m := buildModel(t, `feeds: {groups: [{count: 1, content: order_book, payload_bytes: {median: 1, p99: 1, max: 1}}]}`, Options{})
	if levels := parseLevels(t, m.BuildContent(0, 3)); len(levels) != 0 {
		t.Errorf("the book has %d levels, expected 0", len(levels))
	}
}
