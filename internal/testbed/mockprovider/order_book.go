package mockprovider

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// Prices are in hundredths and sizes in hundred-thousandths. Both are written with 8 decimals.
const (
	priceScale  = 100
	sizeScale   = 100_000
	middlePrice = 97_000 * priceScale
	minPriceGap = 1
	maxPriceGap = 40
	meanSize    = 0.3 * sizeScale
	// maxSize keeps the length of a level constant.
	maxSize = 10*sizeScale - 1

	firstUpdateID  = 70_000_000_000
	emptyBookBytes = len(`{"lastUpdateId":70000000000,"bids":[],"asks":[]}`)
	levelBytes     = len(`["97000.01000000","0.31250000"],`)
	// checkpointVersionCount is the number of versions between two stored states of a book.
	checkpointVersionCount = 64
)

type level struct{ price, size int32 }

// orderBook computes the versions of one feed whose content is scenario.ContentOrderBook. It is safe for concurrent use.
type orderBook struct {
	workload *workload.Workload
	feed     *workload.Feed

	mutex sync.Mutex
	// checkpoints[i] has the levels of version i*checkpointVersionCount, by ascending price. The lower half are the bids.
	checkpoints [][]level
}

// newOrderBook returns nil if feed has other content.
func newOrderBook(source *workload.Workload, feed *workload.Feed) *orderBook {
	if feed.Group.Content != scenario.ContentOrderBook {
		return nil
	}
	random := source.NewRandom("order book", uint64(feed.Index), 0)
	levels := make([]level, max(feed.PayloadBytes-emptyBookBytes, 0)/levelBytes)
	price := int32(middlePrice - len(levels)*(minPriceGap+maxPriceGap)/4)
	for index := range levels {
		price += minPriceGap + random.Int32N(maxPriceGap-minPriceGap+1)
		levels[index] = level{price, drawSize(random)}
	}
	return &orderBook{workload: source, feed: feed, checkpoints: [][]level{levels}}
}

func drawSize(random *rand.Rand) int32 {
	return int32(min(math.Ceil(random.ExpFloat64()*meanSize), maxSize))
}

// applyChanges turns the levels of version-1 into those of version.
func (b *orderBook) applyChanges(levels []level, version uint64) {
	random := b.workload.NewRandom("order book", uint64(b.feed.Index), version)
	changedCount := int(math.Round(b.feed.Group.ChangedFraction * float64(len(levels))))
	for order, index := range random.Perm(len(levels))[:changedCount] {
		if levels[index].size = drawSize(random); order%2 == 0 {
			levels[index].price = drawOtherPrice(random, levels, index)
		}
	}
}

// drawOtherPrice returns another price for levels[index] that keeps both gaps within their limits, or its own if there is none.
func drawOtherPrice(random *rand.Rand, levels []level, index int) int32 {
	own := levels[index].price
	low, high := own-maxPriceGap, own+maxPriceGap
	if index > 0 {
		low, high = levels[index-1].price+minPriceGap, levels[index-1].price+maxPriceGap
	}
	if index+1 < len(levels) {
		low, high = max(low, levels[index+1].price-maxPriceGap), min(high, levels[index+1].price-minPriceGap)
	}
	if low == high {
		return own
	}
	price := low + random.Int32N(high-low)
	if price >= own {
		price++
	}
	return price
}

// computeLevels returns the levels of version in a new slice.
func (b *orderBook) computeLevels(version uint64) []level {
	advance := func(index int, until uint64) []level {
		levels := slices.Clone(b.checkpoints[index])
		for next := uint64(index)*checkpointVersionCount + 1; next <= until; next++ {
			b.applyChanges(levels, next)
		}
		return levels
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := int(version / checkpointVersionCount)
	for count := len(b.checkpoints); count <= index; count++ {
		b.checkpoints = append(b.checkpoints, advance(count-1, uint64(count)*checkpointVersionCount))
	}
	return advance(index, version)
}

// buildContent returns the JSON of version, padded with spaces to the feed's PayloadBytes. It is longer only if an empty book is.
func (b *orderBook) buildContent(version uint64) []byte {
	levels := b.computeLevels(version)
	bids, asks := levels[:len(levels)/2], levels[len(levels)/2:]
	slices.Reverse(bids)
	content := append(make([]byte, 0, b.feed.PayloadBytes), `{"lastUpdateId":`...)
	content = strconv.AppendUint(content, firstUpdateID+version, 10)
	content = appendLevels(append(content, `,"bids":[`...), bids)
	content = appendLevels(append(content, `],"asks":[`...), asks)
	content = append(content, `]}`...)
	for len(content) < b.feed.PayloadBytes {
		content = append(content, ' ')
	}
	return content
}

func appendLevels(content []byte, levels []level) []byte {
	for index, current := range levels {
		if index > 0 {
			content = append(content, ',')
		}
		content = strconv.AppendFloat(append(content, `["`...), float64(current.price)/priceScale, 'f', 8, 64)
		content = strconv.AppendFloat(append(content, `","`...), float64(current.size)/sizeScale, 'f', 8, 64)
		content = append(content, `"]`...)
	}
	return content
}
