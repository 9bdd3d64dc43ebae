package provider

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxBlockNumberSlack is how far two block numbers of one chain may differ beyond what their timestamps allow.
	maxBlockNumberSlack = 64
	// minRoundCount checks in a row must pass after a sign of another chain, each followed by a block that fits the previous one.
	minRoundCount = 3
	// maxDoublingCount bounds how often that count doubles because such a series fails, as it does at a URL that leads to several chains.
	maxDoublingCount = 2
)

// callSupport is what the checks have shown about the node's eth_call.
type callSupport int

const (
	callUnknown callSupport = iota
	// callFailed makes the next check an eth_chainId, which tells an outage from a proxy that fails this method alone.
	callFailed
	// callRetried follows callFailed once eth_chainId has passed. Another failure is a refusal.
	callRetried
	callRefused
	callSupported
)

const chainIDRequestBody = `{"jsonrpc":"2.0","id":1,"method":"eth_chainId","params":[]}`

// chainCheck is what a peer knows about the chain of its node, for the query "block". A block does not name its chain, so a check
// precedes the first request, and the next one after a block that cannot be of the same chain as the last. The check is an eth_call
// whose one response has the chain id and a block's position, because a URL can lead to several nodes. Without it, it is eth_chainId.
type chainCheck struct {
	mutex       sync.Mutex
	call        callSupport
	isConfirmed bool
	// isDenied is set from a check that was denied until the next response, which shows whether that applied to the method alone.
	isDenied                         bool
	last                             *blockPosition
	maxBlocksPerSecond               float64
	pendingRoundCount, doublingCount int
}

type blockPosition struct{ number, timestamp uint64 }

// isTooFar reports whether the two blocks cannot be of one chain, in which a higher number has no earlier timestamp.
func (c *chainCheck) isTooFar(lower, higher blockPosition) bool {
	if lower.number > higher.number {
		lower, higher = higher, lower
	}
	// Timestamps count whole seconds.
	seconds := float64(max(higher.timestamp, lower.timestamp)-lower.timestamp) + 1
	return float64(higher.number-lower.number) > maxBlockNumberSlack+c.maxBlocksPerSecond*seconds
}

// resetCallSupport makes the next check an eth_call. The caller holds the mutex.
func (c *chainCheck) resetCallSupport() {
	if c.call != callSupported {
		c.call = callUnknown
	}
}

// revokeConfirmation takes in a sign of another chain. The caller holds the mutex.
func (c *chainCheck) revokeConfirmation() {
	if c.pendingRoundCount > 0 && c.last != nil {
		c.doublingCount = min(c.doublingCount+1, maxDoublingCount)
	}
	c.isConfirmed, c.last, c.pendingRoundCount = false, nil, minRoundCount<<c.doublingCount
	c.resetCallSupport()
}

// handleFailure takes in that a response was a failure.
func (c *chainCheck) handleFailure() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDenied {
		c.isConfirmed, c.isDenied = false, false
		c.resetCallSupport()
	}
}

// getDueCheck returns whether a check is due, and whether it is an eth_call.
func (c *chainCheck) getDueCheck() (isDue, isCall bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isConfirmed, c.call != callFailed && c.call != callRefused
}

// refuseCall makes the next check an eth_chainId and returns true, unless an eth_call has passed before.
func (c *chainCheck) refuseCall() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.call != callSupported {
		c.call = callRefused
	}
	return c.call == callRefused
}

// acceptBlock fails, and calls for a new check, if the block may not be of the chain that was confirmed.
func (c *chainCheck) acceptBlock(number, timestamp uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDenied = false
	if last := c.last; last != nil && c.isTooFar(*last, blockPosition{number, timestamp}) {
		c.revokeConfirmation()
		return errors.New("block " + strconv.FormatUint(number, 10) + " is too far from block " + strconv.FormatUint(last.number, 10) + ", so the next request checks chainId")
	}
	if c.isConfirmed {
		c.last, c.pendingRoundCount = &blockPosition{number, timestamp}, max(c.pendingRoundCount-1, 0)
	}
	if c.pendingRoundCount > 0 {
		c.isConfirmed = false
		return errors.New("the URL may lead to several chains, so " + strconv.Itoa(c.pendingRoundCount) + " more checks of chainId must pass")
	}
	c.doublingCount = 0
	return nil
}

// BuildChainRequest returns the next request that must succeed, by ParseChainResponse, before that of BuildRequest is sent, and false if none is needed.
func (f *Feed) BuildChainRequest() (Request, bool) {
	format := f.getEthereumFormat()
	if format == nil || format.query != queryBlock {
		return Request{}, false
	}
	isDue, isCall := format.chain.getDueCheck()
	if !isDue {
		return Request{}, false
	}
	request := f.BuildRequest(driver.FetchRequest{})
	if request.Body = []byte(chainIDRequestBody); isCall {
		request.Body = []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_call","params":[` + new(callBatch).encodeTransaction() + `,"latest"]}`)
	}
	return request, true
}

// ParseChainResponse takes in the response to a request of BuildChainRequest. With an error, the result is that of the whole fetch.
func (f *Feed) ParseChainResponse(request Request, response Response) (driver.FetchResult, error) {
	if string(request.Body) == chainIDRequestBody {
		return f.parseChainID(response)
	}
	return f.parseChainCall(response)
}

// HandleChainFailure takes in that a request of BuildChainRequest has failed with outcome, with or without a response.
func (f *Feed) HandleChainFailure(request Request, outcome driver.Outcome) {
	c := f.getEthereumFormat().chain
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case string(request.Body) == chainIDRequestBody:
		c.resetCallSupport()
	case outcome != driver.OutcomeFailed:
	case c.call == callUnknown:
		c.call = callFailed
	case c.call == callRetried:
		c.call = callRefused
	}
}

func (f *Feed) parseChainCall(response Response) (driver.FetchResult, error) {
	format := f.getEthereumFormat()
	document, _ := parseResponseJSON(response.Body) // ParseBatchResponse reports invalid JSON.
	failure, isSuccess := document.find("error"), response.Status/100 == 2
	encoded, _ := wire.DecodeHex(document.findText("result"))
	output, isValid := new(callBatch).decodeOutput(encoded)
	c := format.chain
	if !isSuccess || !failure.isAbsent() || !isValid {
		// Nodes have no common code for a creation or an opcode that they lack. -32603 is an internal error.
		isRefused := isUnsupportedMethod(failure, response.Status) || response.Status/100 == 4 && !isTransientStatus(response.Status) || isSuccess && !document.find("result").isAbsent() ||
			isSuccess && !failure.isAbsent() && failure.findText("code") != "-32603" && classifyRPCError(failure) != driver.OutcomeThrottled
		if isRefused && c.refuseCall() {
			return driver.FetchResult{}, nil
		} else if result, err := ParseBatchResponse([]*Feed{f}, response); err != nil {
			return result.FetchResult, err
		}
		return driver.FetchResult{Outcome: driver.OutcomeFailed}, errors.New("eth_call result is malformed")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if output.chainID != format.chainID {
		c.revokeConfirmation()
		return driver.FetchResult{Outcome: driver.OutcomeRejected}, format.buildChainError(output.chainID)
	}
	c.confirm(f.Source, false)
	c.call, c.last, c.pendingRoundCount = callSupported, &blockPosition{output.blockNumber, output.timestamp}, 0
	return driver.FetchResult{}, nil
}

func (f *Feed) parseChainID(response Response) (driver.FetchResult, error) {
	format := f.getEthereumFormat()
	document, _ := parseResponseJSON(response.Body) // ParseResponse reports invalid JSON.
	failure := document.find("error")
	// A node or a proxy that does not offer the method cannot be checked. It may deny the method with the same status as a key.
	isUnsupported := isUnsupportedMethod(failure, response.Status)
	isDenied := !isUnsupported && (response.Status == 403 || response.Status == 405)
	isChecked := !isUnsupported && !isDenied
	if isChecked && (response.Status/100 != 2 || !failure.isAbsent() || document.find("result").isAbsent()) {
		return f.ParseResponse(response)
	}
	c := format.chain
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if chainID, err := formatHex.parse(document.findText("result")); isChecked && err == nil && chainID != format.chainID {
		c.revokeConfirmation()
		return driver.FetchResult{Outcome: driver.OutcomeRejected}, format.buildChainError(chainID)
	}
	switch c.call {
	case callFailed:
		c.call = callRetried
	case callRefused:
		c.confirm(f.Source, isDenied)
	}
	return driver.FetchResult{}, nil
}

// confirm admits requests for blocks. The caller holds the mutex.
func (c *chainCheck) confirm(source *Source, isDenied bool) {
	c.isConfirmed, c.isDenied, c.maxBlocksPerSecond = true, isDenied, float64(max(source.Contract.MaxVersionsPerSecond, maxBlocksPerSecond))
}

// isUnsupportedMethod reports whether failure has a code of JSON-RPC 2.0 or EIP-1474 for a method that the node does not offer, or a message that says so.
// The message of a throttle or of an internal error can have the same words.
func isUnsupportedMethod(failure *node, status int) bool {
	code, message := failure.findText("code"), strings.ToLower(failure.findText("message"))
	containsAny := func(words ...string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(message, word) })
	}
	isDescribed := containsAny("method", "eth_chainid") && containsAny("allow", "support", "whitelist", "permit", "found", "exist") &&
		containsAny("not ", "n't", "only", "unsupported", "disallowed", "whitelist")
	isTransient := isTransientStatus(status) || code == "-32603" || classifyRPCError(failure) == driver.OutcomeThrottled
	return code == "-32601" || code == "-32004" || isDescribed && !isTransient
}

// isTransientStatus reports whether the HTTP status of a failure says nothing about the request itself.
func isTransientStatus(status int) bool {
	return status >= 500 || slices.Contains([]int{408, 418, 425, 429}, status)
}

func (f *ethereumFormat) buildChainError(chainID uint64) error {
	return errors.New("node is on chain " + strconv.FormatUint(chainID, 10) + ", expected chainId " + strconv.FormatUint(f.chainID, 10))
}
