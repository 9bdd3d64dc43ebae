//go:build wasip1

package main

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// The exports in this file need no peer: in direct mode the page calls them in an instance of its own.

var proofs = proof.NewVerifier(hostCurve{})

// hostCurve implements proof.Curve with a script that the host loads on first use.
type hostCurve struct{}

func (hostCurve) Load() bool { return hostLoadCurve() }

func (hostCurve) HashKeccak256(data []byte) (hash [32]byte) {
	hostHashKeccak256(viewBytes(data), &hash)
	return hash
}

func (hostCurve) RecoverAddress(digest *[32]byte, signature *[65]byte) (address [20]byte, isValid bool) {
	isValid = hostRecoverAddress(digest, signature, &address)
	return address, isValid
}

// deferUntilVerifiable reports whether the host must repeat the current call, once it has loaded what feed's proofs need.
func deferUntilVerifiable(feed *provider.Feed) bool {
	policy := feed.Descriptor.Proof
	if policy == nil || proofs.Prepare(policy.Scheme) {
		return false
	}
	hostDeferCall()
	return true
}

// verifyProof fails a result with an invalid proof. The core checks that too, but cannot explain a failure.
func verifyProof(feed *provider.Feed, result driver.FetchResult, err error) (driver.FetchResult, error) {
	if err == nil && feed.Descriptor.Proof != nil {
		if err = feed.VerifySignature(result, proofs); err != nil {
			result = result.Refuse()
		}
	}
	return result, err
}

// SetSigners takes the argument signer sets by source key.
//
//go:wasmexport setSigners
func SetSigners(_ float64) {
	if rotations, err := provider.ParseRotations(arguments[0]); err != nil {
		hostReportError(err.Error())
	} else {
		proofs.SetRotations(rotations)
	}
}

// BuildDirectRequest takes the arguments of parseFeeds, and calls hostFetch.
//
//go:wasmexport buildDirectRequest
func BuildDirectRequest(_ float64) {
	if feeds, err := parseFeeds(arguments); err != nil {
		hostFailDirect(err.Error(), true)
	} else if deferUntilVerifiable(feeds[0]) {
		return
	} else if feeds[0].Source.IsStream() {
		sendDirectStreamRequest(feeds)
	} else {
		sendRequest(0, 0, feeds[0].Source, provider.BuildBatchRequest(feeds, driver.FetchRequest{}))
	}
}

// VerifyDirectResponse takes the arguments of a successful BuildDirectRequest and then the Date header and the body.
// It calls hostDeliverReading or hostFailDirect for each feed, or for none if the body is a stream's message about none.
//
//go:wasmexport verifyDirectResponse
func VerifyDirectResponse(_ float64) {
	last := len(arguments) - 1
	feeds, _ := parseFeeds(arguments[:last-1])
	var batch provider.BatchResult
	var batchErr error
	if !feeds[0].Source.IsStream() {
		batch, batchErr = provider.ParseBatchResponse(feeds, provider.Response{Status: 200, Headers: []provider.Header{{Name: "Date", Value: string(arguments[last-1])}}, Body: arguments[last]})
	} else if batch, batchErr = parseDirectMessage(feeds, arguments[last]); batchErr == nil && len(batch.Items) != len(feeds) {
		return
	}
	for index, feed := range feeds {
		result, err := batch.FetchResult, batchErr
		if err == nil {
			result, err = verifyProof(feed, batch.Items[index], batch.ItemErrors[index])
		}
		if err != nil {
			hostFailDirect(err.Error(), result.Outcome == driver.OutcomeRejected)
		} else {
			hostDeliverReading(result.Version, float64(result.PublishedAt), float64(result.AsOf), float64(result.NextAt), float64(result.Date),
				result.HasAge, float64(result.Age.Milliseconds()), float64(result.AgeBound.Milliseconds()), float64(result.Lag.Milliseconds()), viewBytes(result.Content))
		}
	}
}

//go:wasmimport fetchmesh loadCurve
func hostLoadCurve() bool

//go:wasmimport fetchmesh hashKeccak256
func hostHashKeccak256(data string, hash *[32]byte)

//go:wasmimport fetchmesh recoverAddress
func hostRecoverAddress(digest *[32]byte, signature *[65]byte, address *[20]byte) bool

//go:wasmimport fetchmesh deferCall
func hostDeferCall()

//go:wasmimport fetchmesh deliverReading
func hostDeliverReading(version uint64, publishedAt, asOf, nextAt, date float64, hasAge bool, ageMs, ageBoundMs, lagMs float64, content string)

//go:wasmimport fetchmesh failDirect
func hostFailDirect(message string, isRejected bool)
