package node

import (
	"context"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// requestBatch is Request for fetch.Items. It calls no CheckContent, because that belongs to one feed.
func (f Feed) requestBatch(ctx context.Context, fetch driver.FetchRequest) (provider.BatchResult, error) {
	feeds := f.ResolveItems(fetch)
	var result provider.BatchResult
	var err error
	f, finish := f.addFailover(fetch.RetryCount)
	defer func() { finish(&result.FetchResult, err) }()
	if check := f.TakeDeferredCheck(); check != nil {
		result.FetchResult, err = f.sendRequest(ctx, check.Request, nil, func(response provider.Response) (driver.FetchResult, error) {
			return check.ParseDeferredResponse(fetch, response)
		})
		return result, err
	}
	result.FetchResult, err = f.sendRequest(ctx, provider.BuildBatchRequest(feeds, fetch), nil, func(response provider.Response) (driver.FetchResult, error) {
		result, err = provider.ParseBatchResponse(feeds, response)
		return result.GetCoreResult(), err
	})
	if check := provider.BuildCheck(feeds, fetch, result.Items); check != nil {
		if failure, checkErr := f.sendCheck(ctx, check); checkErr != nil {
			err = check.FailBatch(&result, failure, checkErr)
		}
	}
	for index, item := range result.Items {
		if item.Outcome == driver.OutcomeContent {
			// The core checks the signature too, but cannot explain a failure to the application.
			result.FailItem(index, feeds[index].VerifySignature(item, f.Proofs))
		}
	}
	if err == nil {
		err = result.FailIfUnsigned()
	}
	return result, err
}

// fetchBatch is Fetch for a request with items. The application's functions check only the feeds that it watches.
func (h host) fetchBatch(ctx context.Context, feed Feed, request driver.FetchRequest) {
	watches := make([]*watch, len(request.Items))
	checks := make([]func([]byte) error, len(request.Items))
	for index, item := range request.Items {
		if watches[index] = h.watches[item.Feed]; watches[index] != nil {
			checks[index] = watches[index].feed.CheckContent
		}
	}
	// Close does not wait for this goroutine, because it runs the application's functions.
	go func() {
		result, err := feed.requestBatch(ctx, request)
		for index, item := range result.Items {
			if checks[index] != nil && item.Outcome == driver.OutcomeContent {
				result.FailItem(index, checks[index](item.Content))
			}
		}
		if err != nil && ctx.Err() == nil {
			h.options.Logger.Warn("provider request failed", "source", feed.Source.Key, "feedCount", len(request.Items), "error", err)
		}
		h.callInTurn(&h.requestQueue, func(now core.Time) {
			if ctx.Err() != nil {
				return
			}
			h.CancelFetch(request.ID)
			for index, w := range watches {
				if w != nil && err != nil {
					h.setFetchError(w, err)
				} else if w != nil {
					h.setFetchError(w, result.ItemErrors[index])
				}
			}
			h.peer.HandleFetchResult(now, request.ID, result.FetchResult)
		})
	}()
}
