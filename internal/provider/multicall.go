package provider

import (
	"encoding/binary"
	"slices"
)

const (
	wordBytes    = 32
	addressBytes = 20
)

// Function selectors of Multicall3, ArbSys, ERC-20 and Solidity's Error(string).
const (
	selectorAggregate3               = "\x82\xad\x56\xcb"
	selectorGetBlockNumber           = "\x42\xcb\xb1\x5c"
	selectorGetCurrentBlockTimestamp = "\x0f\x28\xc9\x7d"
	selectorGetChainID               = "\x34\x08\xe4\x70"
	selectorGetEthBalance            = "\x4d\x23\x01\xcc"
	selectorBalanceOf                = "\x70\xa0\x82\x31"
	selectorArbBlockNumber           = "\xa3\xb1\xb3\x1d"
	selectorError                    = "\x08\xc3\x79\xa0"
)

// arbBlockNumberCall asks the ArbSys precompile for the chain's own block number. On Arbitrum and every chain built
// on it, the EVM's number is the parent chain's. Elsewhere the call returns nothing or fails, so no list of chains
// is needed. It is the last call of a batch, because a failing precompile uses up the gas that it is given.
var arbBlockNumberCall = contractCall{to: append(make([]byte, addressBytes-1), 0x64), data: []byte(selectorArbBlockNumber)}

// EVM opcodes.
const (
	opAdd            = 0x01
	opMul            = 0x02
	opLessThan       = 0x10
	opBalance        = 0x31
	opReturnDataSize = 0x3d
	opReturnDataCopy = 0x3e
	opTimestamp      = 0x42
	opNumber         = 0x43
	opChainID        = 0x46
	opPop            = 0x50
	opMStore         = 0x52
	opGas            = 0x5a
	opPush1          = 0x60
	opPush2          = 0x61
	opPush20         = 0x73
	opPush32         = 0x7f
	opDup1           = 0x80
	opDup2           = 0x81
	opDup3           = 0x82
	opDup4           = 0x83
	opCreate         = 0xf0
	opCall           = 0xf1
	opReturn         = 0xf3
	opRevert         = 0xfd
)

// contractCall calls to with data or, if isBalance, reads the native balance of to.
type contractCall struct {
	to, data  []byte
	isBalance bool
	// isOpcode means that the balance is requested as a contract sees it, and so needs no Check.
	isOpcode bool
	// isolated replaces the other fields. These calls run in a frame that reverts, so that no later call sees their writes.
	// The frame has no output if they have used three quarters of its gas, because one of them may then have run out.
	isolated []contractCall
}

// isolatorAddress has no code on any chain. A state override gives it isolatorCode.
var isolatorAddress = []byte("fetchmesh isolator 1")

// isolatorCode passes its call data back to its caller, Multicall3, and reverts with the output:
//
//	before = GAS; CALLDATACOPY(0, 0, CALLDATASIZE); CALL(GAS, CALLER, 0, 0, CALLDATASIZE, 0, 0)
//	RETURNDATACOPY(0, 0, RETURNDATASIZE); REVERT(0, RETURNDATASIZE * (4 * GAS > before))
const isolatorCode = "0x5a366000803760008036600080335af1503d6000803e5a600402113d026000fd"

// callBatch runs calls in one eth_call that also yields the block's number and
// timestamp and the chain id. A call that reverts does not revert the batch, so its reason is kept.
type callBatch struct {
	// contract is the address of Multicall3, or nil for a deployless call.
	contract []byte
	calls    []contractCall
	// isOneFeed means that each isolated frame has one call. A frame without output is then that call's failure with no data.
	isOneFeed bool
}

type batchOutput struct {
	blockNumber, timestamp, chainID uint64
	results                         []callResult
	// lacksIsolator means that the node has ignored the state override.
	lacksIsolator bool
}

type callResult struct {
	isSuccess bool
	data      []byte
}

// encodeTransaction returns the first parameter of eth_call.
func (b *callBatch) encodeTransaction() string {
	if b.contract == nil {
		return `{"data":"` + formatHexData(b.encodeCreationCode()) + `"}`
	}
	return `{"to":"` + formatHexData(b.contract) + `","data":"` + formatHexData(b.encodeAggregate()) + `"}`
}

// encodeAggregate returns the call data of the batch for Multicall3.
func (b *callBatch) encodeAggregate() []byte {
	var calls []contractCall
	for _, selector := range [...]string{selectorGetBlockNumber, selectorGetCurrentBlockTimestamp, selectorGetChainID} {
		calls = append(calls, contractCall{to: b.contract, data: []byte(selector)})
	}
	return b.encodeAggregateOf(append(append(calls, b.calls...), arbBlockNumberCall))
}

// encodeAggregateOf returns the ABI encoding of aggregate3((address,bool,bytes)[]), with every failure allowed.
func (b *callBatch) encodeAggregateOf(calls []contractCall) []byte {
	head := appendInteger(appendInteger([]byte(selectorAggregate3), wordBytes), len(calls))
	var tail []byte
	for _, call := range calls {
		if call.isBalance {
			call = contractCall{to: b.contract, data: appendWord([]byte(selectorGetEthBalance), call.to)}
		} else if call.isolated != nil {
			call = contractCall{to: isolatorAddress, data: b.encodeAggregateOf(call.isolated)}
		}
		head = appendInteger(head, len(calls)*wordBytes+len(tail))
		tail = appendInteger(appendInteger(appendInteger(appendWord(tail, call.to), 1), 3*wordBytes), len(call.data))
		tail = append(tail, padToWords(call.data)...)
	}
	return append(head, tail...)
}

// encodeCreationCode returns a program that eth_call runs as a contract creation, so that the chain needs no
// contract. It returns the words number, timestamp and chain id, then for each result one word, twice the
// length plus the success flag, and the data. Between steps the stack holds only the length of the output so far.
func (b *callBatch) encodeCreationCode() []byte {
	code := []byte{opPush1, 0}
	for _, opcode := range [...]byte{opNumber, opTimestamp, opChainID} {
		code = append(append(code, opcode), storeWord...)
	}
	for _, call := range b.calls {
		code = appendCallCode(code, call, opGas)
	}
	// A creation pays 200 gas for each byte that it returns, afterward.
	return append(appendCallCode(code, arbBlockNumberCall, opPush2, 0xff, 0xff), opPush1, 0, opReturn)
}

// Steps of a creation's program that append to its output: the word on the stack, and the last call's returned data.
var (
	storeWord       = []byte{opDup2, opMStore, opPush1, wordBytes, opAdd}
	storeReturnData = []byte{opReturnDataSize, opPush1, 0, opDup3, opReturnDataCopy, opReturnDataSize, opAdd}
)

// appendCallCode appends the step for call. pushGas is the code that pushes its gas.
func appendCallCode(code []byte, call contractCall, pushGas ...byte) []byte {
	if call.isBalance {
		return append(code, slices.Concat([]byte{opPush1, 2*wordBytes + 1}, storeWord, []byte{opPush20}, call.to, []byte{opBalance}, storeWord)...)
	}
	data := call.data
	if call.isolated != nil { // A nested creation makes the calls, and reverts with their results.
		data = []byte{opGas, opPush1, 0}
		for _, inner := range call.isolated {
			data = appendCallCode(data, inner, pushGas...)
		}
		data = append(data, opGas, opPush1, 4, opMul, opDup3, opLessThan, opMul, opPush1, 0, opRevert)
	}
	// The data is staged at the end of the output, which the result then overwrites.
	padded := padToWords(data)
	for offset := 0; offset < len(padded); offset += wordBytes {
		code = append(append(code, opPush32), padded[offset:offset+wordBytes]...)
		code = append(code, opDup2, opPush2, byte(offset>>8), byte(offset), opAdd, opMStore)
	}
	pushSize := []byte{opPush2, byte(len(data) >> 8), byte(len(data))}
	if call.isolated != nil {
		return append(code, slices.Concat(pushSize, []byte{opDup2, opPush1, 0, opCreate, opPop}, storeReturnData)...)
	}
	return append(code, slices.Concat([]byte{opPush1, 0, opDup1}, pushSize, []byte{opDup4, opPush1, 0, opPush20}, call.to, pushGas,
		[]byte{opCall, opReturnDataSize, opDup1, opAdd, opAdd}, storeWord, storeReturnData)...)
}

// decodeOutput returns one result for each call, with those of isolated calls in their place.
func (b *callBatch) decodeOutput(encoded []byte) (batchOutput, bool) {
	r := abiReader{data: encoded}
	var output batchOutput
	chainState := [...]*uint64{&output.blockNumber, &output.timestamp, &output.chainID}
	// Isolated calls are sent as a creation to a node without state overrides. Its output starts with a block's number and time.
	if b.contract == nil || b.hasIsolatedCalls() && (r.getInteger(0) != wordBytes || r.getInteger(wordBytes) != uint64(len(chainState)+len(b.calls)+1)) {
		offset := uint64(0)
		for _, target := range chainState {
			*target, offset = r.getInteger(offset), offset+wordBytes
		}
		readResult := func() callResult {
			header := r.getInteger(offset)
			result := callResult{isSuccess: header%2 == 1, data: r.getRaw(offset+wordBytes, header/2)}
			offset += wordBytes + uint64(len(result.data))
			return result
		}
		for _, call := range append(slices.Clip(b.calls), arbBlockNumberCall) {
			if b.contract != nil && call.isolated != nil {
				inner := abiReader{data: readResult().data}
				output.results = append(output.results, inner.getAggregateResults(len(call.isolated))...)
				r.hasFailed = r.hasFailed || inner.hasFailed
				continue
			}
			for range max(len(call.isolated), 1) {
				output.results = append(output.results, readResult())
			}
		}
	} else {
		for index, result := range r.getAggregateResults(len(chainState) + len(b.calls) + 1) {
			inner := abiReader{data: result.data}
			switch callIndex := index - len(chainState); {
			case callIndex < 0:
				*chainState[index] = inner.getInteger(0)
			case callIndex < len(b.calls) && b.calls[callIndex].isolated != nil:
				output.lacksIsolator = output.lacksIsolator || result.isSuccess
				if b.isOneFeed && len(result.data) == 0 {
					output.results = append(output.results, callResult{})
				} else {
					output.results = append(output.results, inner.getAggregateResults(len(b.calls[callIndex].isolated))...)
				}
			default:
				output.results = append(output.results, result)
			}
			r.hasFailed = r.hasFailed || inner.hasFailed
		}
	}
	last := len(output.results) - 1
	if own := output.results[last]; own.isSuccess && len(own.data) == wordBytes {
		output.blockNumber = binary.BigEndian.Uint64(own.data[wordBytes-8:])
	}
	output.results = output.results[:last]
	return output, !r.hasFailed
}

// appendWord appends value, padded on the left to one word.
func appendWord(buffer, value []byte) []byte {
	return append(append(buffer, make([]byte, wordBytes-len(value))...), value...)
}

func appendInteger(buffer []byte, value int) []byte {
	return appendWord(buffer, binary.BigEndian.AppendUint64(nil, uint64(value)))
}

func padToWords(data []byte) []byte {
	return slices.Concat(data, make([]byte, -len(data)&(wordBytes-1)))
}

// abiReader reads at byte offsets. After an invalid read it sets hasFailed and returns zero values.
type abiReader struct {
	data      []byte
	hasFailed bool
}

func (r *abiReader) getRaw(offset, size uint64) []byte {
	if offset > uint64(len(r.data)) || size > uint64(len(r.data))-offset {
		r.hasFailed = true
		return nil
	}
	return r.data[offset : offset+size]
}

func (r *abiReader) getInteger(offset uint64) uint64 {
	word := r.getRaw(offset, wordBytes)
	if word == nil || slices.Max(word[:wordBytes-8]) != 0 {
		r.hasFailed = true
		return 0
	}
	return binary.BigEndian.Uint64(word[wordBytes-8:])
}

// getBytes reads a length word and that many bytes.
func (r *abiReader) getBytes(offset uint64) []byte {
	return r.getRaw(offset+wordBytes, r.getInteger(offset))
}

// getAggregateResults reads the output of aggregate3 for count calls. It fails if their data exceeds
// the whole, because offsets that all name one large result would multiply it.
func (r *abiReader) getAggregateResults(count int) []callResult {
	results, dataBytes := make([]callResult, count), 0
	elements := r.getInteger(0) + wordBytes
	isCountValid := r.getInteger(elements-wordBytes) == uint64(count)
	for index := range results {
		element := elements + r.getInteger(elements+uint64(index)*wordBytes)
		results[index] = callResult{isSuccess: r.getInteger(element) == 1, data: r.getBytes(element + r.getInteger(element+wordBytes))}
		dataBytes += len(results[index].data)
	}
	r.hasFailed = r.hasFailed || !isCountValid || dataBytes > len(r.data)
	return results
}
