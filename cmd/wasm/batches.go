//go:build wasip1

package main

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// handleBatchResponse is HandleResponse for a request with items.
func (d *wasmDriver) handleBatchResponse(id uint32, r *request, response provider.Response) {
	result, err := provider.ParseBatchResponse(r.items, response)
	if err != nil {
		d.finishRequest(id, result.GetCoreResult(), err.Error())
		return
	}
	check := provider.BuildCheck(r.items, r.fetch, result.Items)
	d.sendCheck(r, check, func(failure driver.FetchResult, err error) {
		if err != nil && check.FailBatch(&result, failure, err) != nil {
			d.finishRequest(id, failure, err.Error())
		} else {
			d.verifyItems(id, r, result)
		}
	})
}

// verifyItems checks the proofs of a successful batch, and has the page check its contents.
func (d *wasmDriver) verifyItems(id uint32, r *request, result provider.BatchResult) {
	needsCheck := r.feed.Source.HasApplicationContent()
	for index, feed := range r.items {
		if item := result.Items[index]; item.Outcome == driver.OutcomeContent {
			_, err := verifyProof(feed, item, nil)
			if result.FailItem(index, err); needsCheck {
				hostAddItemCheck(feed.Descriptor.GetParameter(), viewBytes(item.Content))
				r.checkedIndexes = append(r.checkedIndexes, index)
			}
		}
	}
	if len(r.checkedIndexes) == 0 {
		var message string
		if err := result.FailIfUnsigned(); err != nil {
			message = err.Error()
		}
		d.finishRequest(id, result.FetchResult, message)
		return
	}
	r.unchecked = &result.FetchResult
	hostCheckItems(id)
}

// AcceptItems answers hostCheckItems. Its argument has one byte per item, which is zero if the content is invalid.
//
//go:wasmexport acceptItems
func AcceptItems(nowMs float64, id uint32) {
	d := beginCall(nowMs)
	if s := d.findStream(driver.RequestID(id)); s != nil {
		d.acceptStreamItems(s, arguments[0])
	}
	r := d.requests[driver.RequestID(id)]
	if r == nil {
		return
	}
	for position, index := range r.checkedIndexes {
		if arguments[0][position] == 0 {
			r.unchecked.Items[index] = r.unchecked.Items[index].RefuseItem()
		}
	}
	d.finishRequest(id, *r.unchecked, "")
}

// hostAddItemCheck adds an item to the next hostCheckItems.
//
//go:wasmimport fetchmesh addItemCheck
func hostAddItemCheck(parameter, content string)

//go:wasmimport fetchmesh checkItems
func hostCheckItems(id uint32)
