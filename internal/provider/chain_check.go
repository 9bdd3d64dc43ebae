package provider

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

const (
	// maxBlockNumberSlack is how far two block numbers of one chain may differ beyond what their timestamps allow.
	maxBlockNumberSlack = 64
	// minRoundCount checks in a row must pass after a sign of another chain, each followed by a block that fits the previous one.
	minRoundCount = 3
	// maxDoublingCount bounds how often that count doubles because such a series fails, as it does at a URL that leads to several chains.
	maxDoublingCount = 2
)

// chainCheck is what a peer knows about the chain of its node, for the query "block". A block does not name its chain,
// so eth_chainId precedes the first request, and the next ones after a block that cannot be of the same chain as the last.
type chainCheck struct {
	mutex       sync.Mutex
	isConfirmed bool
	// isDenied is set from a check that was denied until the next response, which shows whether that applied to the method alone.
	isDenied                         bool
	last                             *blockPosition
	maxBlocksPerSecond               float64
	pendingRoundCount, doublingCount int
}

type blockPosition struct{ number, timestamp uint64 }

func computeDistance(a, b uint64) float64 { return float64(max(a, b) - min(a, b)) }

// revokeConfirmation takes in a sign of another chain. The caller holds the mutex.
func (c *chainCheck) revokeConfirmation() {
	if c.pendingRoundCount > 0 && c.last != nil {
		c.doublingCount = min(c.doublingCount+1, maxDoublingCount)
	}
	c.isConfirmed, c.last, c.pendingRoundCount = false, nil, minRoundCount<<c.doublingCount
}

// handleFailure takes in that a response was a failure.
func (c *chainCheck) handleFailure() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDenied {
		c.isConfirmed, c.isDenied = false, false
	}
}

func (c *chainCheck) isCheckDue() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isConfirmed
}

// acceptBlock fails, and calls for a new check, if the block may not be of the chain that was confirmed.
func (c *chainCheck) acceptBlock(number, timestamp uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDenied = false
	// Timestamps count whole seconds.
	if last := c.last; last != nil && computeDistance(number, last.number) > maxBlockNumberSlack+c.maxBlocksPerSecond*(computeDistance(timestamp, last.timestamp)+1) {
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

// BuildChainRequest returns the request that must succeed, by ParseChainResponse, before that of BuildRequest is sent, and false if none is needed.
func (f *Feed) BuildChainRequest() (Request, bool) {
	if format := f.getEthereumFormat(); format == nil || format.query != queryBlock || !format.chain.isCheckDue() {
		return Request{}, false
	}
	request := f.BuildRequest(core.FetchRequest{})
	request.Body = []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_chainId","params":[]}`)
	return request, true
}

// ParseChainResponse takes in the response to BuildChainRequest. With an error, the result is that of the whole fetch.
func (f *Feed) ParseChainResponse(response Response) (core.FetchResult, error) {
	format := f.getEthereumFormat()
	document, _ := parseResponseJSON(response.Body) // ParseResponse reports invalid JSON.
	failure := document.find("error")
	// A node or a proxy that does not offer the method cannot be checked. It may deny the method with the same status as a key.
	isUnsupported := isUnsupportedMethod(failure)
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
		return core.FetchResult{Outcome: core.OutcomeRejected}, format.buildChainError(chainID)
	}
	c.isConfirmed, c.isDenied, c.maxBlocksPerSecond = true, isDenied, float64(max(f.Source.Contract.MaxVersionsPerSecond, maxBlocksPerSecond))
	return core.FetchResult{}, nil
}

// isUnsupportedMethod reports whether failure has a code of JSON-RPC 2.0 or EIP-1474 for a method that the node does not offer, or a message that says so.
func isUnsupportedMethod(failure *node) bool {
	code, message := failure.findText("code"), strings.ToLower(failure.findText("message"))
	containsAny := func(words ...string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(message, word) })
	}
	isDescribed := containsAny("method", "eth_chainid") && containsAny("allow", "support", "whitelist", "permit", "found", "exist")
	return code == "-32601" || code == "-32004" || isDescribed && classifyRPCError(failure) != core.OutcomeThrottled
}

func (f *ethereumFormat) buildChainError(chainID uint64) error {
	return errors.New("node is on chain " + strconv.FormatUint(chainID, 10) + ", expected chainId " + strconv.FormatUint(f.chainID, 10))
}
