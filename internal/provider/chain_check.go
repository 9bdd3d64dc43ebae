package provider

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxKnownHashCount covers the blocks that lagging replicas return. An older block costs another check.
	maxKnownHashCount = 32
	// deferredAge is the age that a response is given once its check has been deferred, so that it counts as no sign of the current version.
	deferredAge = time.Hour
)

// chainEvidence is what the checks of one peer have shown about its node. The feeds built from one declaration share it.
type chainEvidence struct {
	mutex sync.Mutex
	// knownHashes has recent blocks of the declared chain, oldest first.
	knownHashes []string
	// lastNumber is the highest number of those blocks.
	lastNumber uint64
	// hasEqualBalance is set once the opcode BALANCE has equaled eth_getBalance. hasEqualUnit needs a balance other than zero.
	hasEqualBalance, hasEqualUnit bool
	deferred                      *Check
}

// Check is a further request that must succeed before content is used, because the response does not say what it answers:
//
//   - A block does not name its chain, and each request to a URL can reach another node. Unless the block or its parent is a known block,
//     an eth_call at its hash must return the declared chain id.
//   - A native balance comes from the opcode BALANCE, whose unit is not that of eth_getBalance on every chain. The two must have been equal.
type Check struct {
	Request Request
	// HasSkippedVersion means that the check is needed because a version was not fetched, and so replaces the request for that one.
	// A sampled source has none: its updates are its samples.
	HasSkippedVersion bool

	feed *Feed
	// result is that of the fetch, if it was for one feed.
	result driver.FetchResult
	// subject completes the phrase "cannot confirm".
	subject string
	// indexes has the feeds whose content depends on the check.
	indexes []int
	// acceptResult takes in the JSON-RPC result.
	acceptResult func(*node) (driver.Outcome, error)
	// mayLackBlock means that a node has answered with an error other than a refusal or a throttle.
	mayLackBlock, isRetried bool
}

// TakeRetry follows ParseResponse, and reports once whether Request should be sent again. Behind a load balancer it may have reached a node
// that lacks the block. A new fetch would name a newer block and, if the nodes answer in turn, reach the same node.
func (c *Check) TakeRetry() bool {
	if !c.mayLackBlock || c.isRetried {
		return false
	}
	c.isRetried, c.HasSkippedVersion = true, false
	return true
}

// BuildCheck returns the check that results, one for each of the feeds of fetch, still need, or nil.
// fetch.KnownContent counts as checked by its fetcher. Otherwise every new member of a mesh would pay for a check.
func BuildCheck(feeds []*Feed, fetch driver.FetchRequest, results []driver.FetchResult) *Check {
	format := feeds[0].getEthereumFormat()
	if format == nil || len(results) == 0 || feeds[0].Source.proxy != nil { // A proxy makes the checks before it signs.
		return nil
	}
	format.chain.mutex.Lock()
	defer format.chain.mutex.Unlock()
	var check *Check
	if format.query == queryBlock && results[0].Outcome == driver.OutcomeContent {
		check = format.buildBlockCheck(feeds[0], fetch.KnownContent, results[0].Content)
	} else {
		for _, known := range format.listNativeBalances(fetch.KnownContent) {
			format.chain.addEqualBalance(known.text)
		}
		check = format.buildBalanceCheck(feeds, results)
	}
	if check != nil && len(fetch.Items) == 0 {
		check.result = results[0]
	}
	return check
}

// Defer takes in that the caps allow no request for c. It then replaces the request of the next fetch, so that any cap lets it pass.
func (c *Check) Defer() {
	chain := c.feed.getEthereumFormat().chain
	chain.mutex.Lock()
	defer chain.mutex.Unlock()
	chain.deferred = c
}

// TakeDeferredCheck returns the check to send in place of the request of the next fetch, or nil.
func (f *Feed) TakeDeferredCheck() (check *Check) {
	if format := f.getEthereumFormat(); format != nil {
		format.chain.mutex.Lock()
		defer format.chain.mutex.Unlock()
		check, format.chain.deferred = format.chain.deferred, nil
	}
	return check
}

// ParseDeferredResponse is ParseResponse for a check that has replaced the request of fetch. Its result is that of the earlier fetch,
// unless one of the two is for a batch, or fetch is not the core's and so needs a current value.
func (c *Check) ParseDeferredResponse(fetch driver.FetchRequest, response Response) (driver.FetchResult, error) {
	if failure, err := c.ParseResponse(response); err != nil {
		return failure, err
	} else if c.result.Content == nil || fetch.ID == 0 || len(fetch.Items) > 0 {
		return driver.FetchResult{Outcome: driver.OutcomeFailed}, errors.New("the request that maxRequestsPerMinute allows was needed to confirm " + c.subject)
	}
	result := c.result
	result.Age, result.AgeBound, result.HasAge, result.Date = deferredAge, deferredAge, true, 0
	return result, nil
}

func newCheck(feed *Feed, subject, method, parameters string) *Check {
	request := feed.BuildRequest(driver.FetchRequest{})
	request.Body = []byte(`{"jsonrpc":"2.0","id":1,"method":"` + method + `","params":[` + parameters + `]}`)
	return &Check{Request: request, feed: feed, subject: subject}
}

// ParseResponse takes in the response to c.Request. With an error, the result replaces that of the fetch.
func (c *Check) ParseResponse(response Response) (driver.FetchResult, error) {
	var value *node
	outcome, err := ClassifyErrorStatus(response.Status), errors.New("provider returned HTTP "+strconv.Itoa(response.Status))
	if response.Status/100 == 2 {
		value, outcome, err = parseRPCResponse(response.Body, c.feed.Source)
	}
	_, isRPCError := err.(rpcError) //nolint:errorlint // Nothing wraps it, and errors.As needs reflection.
	if c.mayLackBlock = isRPCError && outcome == driver.OutcomeFailed; err == nil {
		chain := c.feed.getEthereumFormat().chain
		chain.mutex.Lock()
		defer chain.mutex.Unlock()
		outcome, err = c.acceptResult(value)
	}
	if err != nil {
		isUnauthorized := IsUnauthorizedStatus(response.Status) || isUnauthorizedRPCError(err)
		return driver.FetchResult{Outcome: outcome, IsUnauthorized: isUnauthorized, RetryAfter: parseRetryAfter(response.Headers)}, errors.New("cannot confirm " + c.subject + ": " + err.Error())
	}
	return driver.FetchResult{}, nil
}

// FailBatch takes in the failure of c for a batch, and returns the error of the whole request. A rejection fails only the feeds that depend on c.
func (c *Check) FailBatch(batch *BatchResult, failure driver.FetchResult, err error) error {
	if failure.Outcome != driver.OutcomeRejected || failure.IsUnauthorized {
		*batch = BatchResult{FetchResult: failure}
		return err
	}
	for _, index := range c.indexes {
		batch.Items[index], batch.ItemErrors[index] = driver.FetchResult{Outcome: driver.OutcomeRejected, ItemError: driver.ItemErrorInvalid}, err
	}
	return nil
}

// blockLink is the part of the content of the query "block" that orders it in its chain.
type blockLink struct {
	number           uint64
	hash, parentHash string
}

// parseBlockLink returns false for content that is not a block, which a peer can have forged.
func parseBlockLink(content []byte) (blockLink, bool) {
	document, _ := parseJSON(content)
	number, err := strconv.ParseUint(document.findText("number"), 10, 64)
	block := blockLink{number, document.findText("hash"), document.findText("parentHash")}
	return block, err == nil && len(block.hash) == 2+2*wordBytes && len(block.parentHash) == len(block.hash)
}

func (c *chainEvidence) addBlock(block blockLink) {
	for _, hash := range [...]string{block.parentHash, block.hash} {
		// Every chain's first block has the parent zero.
		if strings.Trim(hash, "0x") != "" && !slices.Contains(c.knownHashes, hash) {
			c.knownHashes = append(c.knownHashes[max(len(c.knownHashes)+1-maxKnownHashCount, 0):], hash)
		}
	}
	c.lastNumber = max(c.lastNumber, block.number)
}

func (c *chainEvidence) addEqualBalance(text string) {
	c.hasEqualBalance, c.hasEqualUnit = true, c.hasEqualUnit || text != "0"
}

func (f *ethereumFormat) buildBlockCheck(feed *Feed, knownContent, content []byte) *Check {
	chain := f.chain
	known, hasKnown := parseBlockLink(knownContent)
	if hasKnown {
		chain.addBlock(known)
	}
	block, _ := parseBlockLink(content)
	if slices.Contains(chain.knownHashes, block.hash) || slices.Contains(chain.knownHashes, block.parentHash) {
		chain.addBlock(block)
		return nil
	}
	subject := "the chain of block " + strconv.FormatUint(block.number, 10) + " with eth_call"
	check := newCheck(feed, subject, "eth_call", f.batch.encodeTransaction()+`,{"blockHash":"`+block.hash+`"}`)
	check.HasSkippedVersion = hasKnown && block.number > chain.lastNumber+1 && feed.Source.Contract.Timing != record.TimingSampled
	check.acceptResult = func(value *node) (driver.Outcome, error) {
		encoded, _ := wire.DecodeHex(value.text)
		switch output, ok := f.batch.decodeOutput(encoded); {
		case !ok:
			return driver.OutcomeFailed, errors.New("eth_call result is malformed")
		case output.chainID != f.chainID:
			return driver.OutcomeRejected, f.buildChainError(output.chainID)
		case output.blockNumber != block.number:
			return driver.OutcomeFailed, errors.New("node ran the call in block " + strconv.FormatUint(output.blockNumber, 10))
		}
		chain.addBlock(block)
		return driver.OutcomeContent, nil
	}
	return check
}

// nativeBalance has an address in hex, and its balance in decimal.
type nativeBalance struct{ address, text string }

// listNativeBalances returns the balances in content that must be those of eth_getBalance. content is nil if its feed has failed.
func (f *ethereumFormat) listNativeBalances(content []byte) (balances []nativeBalance) {
	isChecked := func(call contractCall) bool { return call.isBalance && !call.isOpcode }
	if content == nil || !slices.ContainsFunc(f.batch.calls, isChecked) {
		return nil
	}
	document, _ := parseJSON(content)
	for index, call := range f.batch.calls {
		address := formatHexData(call.to)
		if text := document.findText("balances", address); text != "" {
			balances = append(balances, nativeBalance{address, text})
		} else if word, ok := parseQuantity(document.findText("results", strconv.Itoa(index), "data")); ok && isChecked(call) {
			balances = append(balances, nativeBalance{address, formatDecimal(word)})
		}
	}
	return balances
}

// buildBalanceCheck compares the first native balance that is not zero, or else the first one.
func (f *ethereumFormat) buildBalanceCheck(feeds []*Feed, results []driver.FetchResult) *Check {
	if f.chain.hasEqualUnit {
		return nil
	}
	var indexes []int
	var compared *nativeBalance
	for index, result := range results {
		balances := feeds[index].getEthereumFormat().listNativeBalances(result.Content)
		if len(balances) > 0 {
			indexes = append(indexes, index)
		}
		for _, balance := range balances {
			if compared == nil || compared.text == "0" && balance.text != "0" {
				compared = &balance
			}
		}
	}
	if compared == nil || compared.text == "0" && f.chain.hasEqualBalance {
		return nil
	}
	const subject = "the unit of native balances with eth_getBalance"
	check := newCheck(feeds[0], subject, "eth_getBalance", `"`+compared.address+`","0x`+strconv.FormatUint(results[indexes[0]].Version, 16)+`"`)
	check.indexes = indexes
	check.acceptResult = func(value *node) (driver.Outcome, error) {
		balance, ok := parseQuantity(value.text)
		if !ok {
			return driver.OutcomeFailed, errors.New("eth_getBalance result is malformed")
		} else if text := formatDecimal(balance); text != compared.text {
			return driver.OutcomeRejected, errors.New(compared.address + " has " + text + ", and " + compared.text + " by the opcode BALANCE")
		}
		f.chain.addEqualBalance(compared.text)
		return driver.OutcomeContent, nil
	}
	return check
}

func (f *ethereumFormat) buildChainError(chainID uint64) error {
	return errors.New("node is on chain " + strconv.FormatUint(chainID, 10) + ", expected chainId " + strconv.FormatUint(f.chainID, 10))
}
