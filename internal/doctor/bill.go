package doctor

import (
	"cmp"
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const (
	month = 30 * 24 * time.Hour
	// maxRequestsPerUpdate and quietRequestInterval are the limits of the cost promise.
	maxRequestsPerUpdate = 1.5
	quietRequestInterval = 10 * time.Minute / 8
)

// Bill estimates one source's requests in 30 days. The figures after are the ceiling of the cost promise.
type Bill struct {
	Source         string  `json:"source"`
	FeedCount      int     `json:"feedCount"`
	RequestsBefore float64 `json:"requestsBefore"`
	RequestsAfter  float64 `json:"requestsAfter"`
	CostBefore     float64 `json:"costBefore"`
	CostAfter      float64 `json:"costAfter"`
}

// estimateBill uses the declared cadence if meanGap is 0, and reports false if there is none.
func estimateBill(source *provider.Source, feedCount int, meanGap time.Duration, options *Options) (Bill, bool) {
	contract := source.Contract
	if meanGap = cmp.Or(meanGap, contract.Period, (contract.MinInterval+contract.MaxInterval)/2); meanGap <= 0 {
		return Bill{}, false
	}
	feedSeconds, buyerCount := float64(feedCount)*month.Seconds(), 1.0
	if source.IsPrivate {
		buyerCount = float64(options.TabCount)
	}
	bill := Bill{
		Source: source.Key, FeedCount: feedCount,
		RequestsBefore: math.Round(feedSeconds * float64(options.TabCount) / options.PollInterval.Seconds()),
		RequestsAfter:  math.Round(feedSeconds * buyerCount * max(maxRequestsPerUpdate/meanGap.Seconds(), 1/quietRequestInterval.Seconds())),
	}
	bill.CostBefore, bill.CostAfter = bill.RequestsBefore*options.PricePerMillion/1e6, bill.RequestsAfter*options.PricePerMillion/1e6
	return bill, true
}
