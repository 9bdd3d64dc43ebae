package provider

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	// undeclaredGasLimit stands for an absent gasLimit in feed ids. It is not sent, because some nodes refuse more gas than their cap.
	undeclaredGasLimit = 30_000_000
	minGasLimit        = 100_000
	// maxOverrideStateCount bounds the memory for URLs that have a changing token.
	maxOverrideStateCount = 256
)

func (f *ethereumFormat) readBatch(root section, s *Source) {
	if !root.has("batch") {
		return
	}
	batch := root.getSection("batch")
	batch.checkKeys("limit allowedContracts gasLimit")
	s.batch.readLimit(batch, maxCallCount, maxCallCount)
	var contracts []string
	for index, text := range batch.getStrings("allowedContracts") {
		contracts = append(contracts, string(parseAddress(batch, "allowedContracts."+strconv.Itoa(index), text)))
	}
	s.batch.setAllowedValues(contracts)
	gasLimit := batch.getInteger("gasLimit", undeclaredGasLimit, 1<<32)
	if gasLimit < minGasLimit {
		batch.fail("gasLimit", "is "+strconv.FormatUint(gasLimit, 10)+", expected at least 100000")
	}
	if s.batch.addIdentity(strconv.FormatUint(gasLimit, 10)); batch.has("gasLimit") {
		f.gasLimit = gasLimit
	}
}

// overrideStates has the ethereumFormat.lacksOverrides of each URL. Shared reads declare a new feed whenever their set of calls changes.
var overrideStates = struct {
	sync.Mutex
	byURL map[string]*atomic.Bool
}{byURL: map[string]*atomic.Bool{}}

func getOverrideState(url string) *atomic.Bool {
	overrideStates.Lock()
	defer overrideStates.Unlock()
	if overrideStates.byURL[url] == nil {
		if len(overrideStates.byURL) == maxOverrideStateCount {
			clear(overrideStates.byURL)
		}
		overrideStates.byURL[url] = new(atomic.Bool)
	}
	return overrideStates.byURL[url]
}

// recordRefusedOverride reports whether the HTTP status may refuse a state override of the request for feeds. The next request is then a creation.
func recordRefusedOverride(feeds []*Feed, status int) bool {
	f := feeds[0].getEthereumFormat()
	mayBeRefusal := f != nil && feeds[0].Source.proxy == nil && (status == 400 || status == 422)
	return mayBeRefusal && f.batch.contract != nil && f.joinCalls(feeds).hasIsolatedCalls() && !f.lacksOverrides.Swap(true)
}

// joinCalls returns the calls of all feeds, in their order. Those that may write are isolated from the other feeds.
func (f *ethereumFormat) joinCalls(feeds []*Feed) *callBatch {
	joined := &callBatch{contract: f.batch.contract, isOneFeed: len(feeds) == 1}
	for _, feed := range feeds {
		switch own := feed.getEthereumFormat(); {
		case own.isolatesCalls:
			for _, call := range own.batch.calls {
				if !call.isBalance {
					call = contractCall{isolated: []contractCall{call}}
				}
				joined.calls = append(joined.calls, call)
			}
		case own.mayWrite() && len(feeds) > 1:
			joined.calls = append(joined.calls, contractCall{isolated: own.batch.calls})
		default:
			joined.calls = append(joined.calls, own.batch.calls...)
		}
	}
	return joined
}

// mayWrite reports whether f's calls need isolation in a batch. A token's balanceOf can write too.
func (f *ethereumFormat) mayWrite() bool {
	return len(f.batch.calls) > 0 && (f.query != queryBalances || !f.batch.calls[0].isBalance)
}

// convertToCreation returns b for a node without state overrides. Isolated calls still go through Multicall3, so that their caller is the same.
func (b *callBatch) convertToCreation() *callBatch {
	converted := &callBatch{calls: slices.Clone(b.calls)}
	for index, call := range b.calls {
		if call.isolated != nil {
			converted.calls[index].isolated = []contractCall{{to: b.contract, data: b.encodeAggregateOf(call.isolated)}}
		}
	}
	return converted
}

func (b *callBatch) hasIsolatedCalls() bool {
	return slices.ContainsFunc(b.calls, func(call contractCall) bool { return call.isolated != nil })
}

// mayLackGas reports whether a call that is not isolated has failed with no data, as it does when earlier feeds have used the gas.
func mayLackGas(feeds []*Feed, outputs []batchOutput) bool {
	isEmptyFailure := func(result callResult) bool { return !result.isSuccess && len(result.data) == 0 }
	for index, feed := range feeds[1:] {
		if feed.getEthereumFormat().query == queryBalances && slices.ContainsFunc(outputs[index+1].results, isEmptyFailure) {
			return true
		}
	}
	return false
}

func (f *Feed) getEthereumFormat() *ethereumFormat {
	return f.Source.getEthereumFormat()
}

// encodeCall returns the method and the parameters of the JSON-RPC request for feeds.
func (f *ethereumFormat) encodeCall(feeds []*Feed) string {
	if f.query == queryBlock {
		return `"eth_getBlockByNumber","params":["` + f.blockTag + `",false]`
	}
	joined, overrides := f.joinCalls(feeds), ""
	if joined.contract != nil && joined.hasIsolatedCalls() && f.lacksOverrides.Load() {
		joined = joined.convertToCreation()
	} else if joined.contract != nil && joined.hasIsolatedCalls() {
		overrides = `,{"` + formatHexData(isolatorAddress) + `":{"code":"` + isolatorCode + `"}}`
	}
	transaction := joined.encodeTransaction()
	if f.gasLimit != 0 {
		transaction = strings.TrimSuffix(transaction, "}") + `,"gas":"0x` + strconv.FormatUint(f.gasLimit, 16) + `"}`
	}
	return `"eth_call","params":[` + transaction + `,"` + f.blockTag + `"` + overrides + `]`
}

// splitOutput returns the part of output that belongs to each of feeds.
func splitOutput(output batchOutput, feeds []*Feed) []batchOutput {
	outputs, remaining := slices.Repeat([]batchOutput{output}, len(feeds)), output.results
	for index, feed := range feeds {
		count := len(feed.getEthereumFormat().batch.calls)
		outputs[index].results, remaining = remaining[:count], remaining[count:]
	}
	return outputs
}
