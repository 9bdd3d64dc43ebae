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
	opBalance        = 0x31
	opReturnDataSize = 0x3d
	opReturnDataCopy = 0x3e
	opTimestamp      = 0x42
	opNumber         = 0x43
	opChainID        = 0x46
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
	opCall           = 0xf1
	opReturn         = 0xf3
)

// contractCall calls to with data or, if isBalance, reads the native balance of to.
type contractCall struct {
	to, data  []byte
	isBalance bool
}

// callBatch runs calls in one eth_call that also yields the block's number and
// timestamp and the chain id. A call that reverts does not revert the batch, so its reason is kept.
type callBatch struct {
	// contract is the address of Multicall3, or nil for a deployless call.
	contract []byte
	calls    []contractCall
}

type batchOutput struct {
	blockNumber, timestamp, chainID uint64
	results                         []callResult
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

// encodeAggregate returns the ABI encoding of aggregate3((address,bool,bytes)[]), with every failure allowed.
func (b *callBatch) encodeAggregate() []byte {
	var calls []contractCall
	for _, selector := range [...]string{selectorGetBlockNumber, selectorGetCurrentBlockTimestamp, selectorGetChainID} {
		calls = append(calls, contractCall{to: b.contract, data: []byte(selector)})
	}
	calls = append(append(calls, b.calls...), arbBlockNumberCall)
	head := appendInteger(appendInteger([]byte(selectorAggregate3), wordBytes), len(calls))
	var tail []byte
	for _, call := range calls {
		if call.isBalance {
			call = contractCall{to: b.contract, data: appendWord([]byte(selectorGetEthBalance), call.to)}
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
	storeWord := []byte{opDup2, opMStore, opPush1, wordBytes, opAdd}
	for _, opcode := range [...]byte{opNumber, opTimestamp, opChainID} {
		code = append(append(code, opcode), storeWord...)
	}
	for index, call := range append(slices.Clip(b.calls), arbBlockNumberCall) {
		if call.isBalance {
			code = append(code, slices.Concat([]byte{opPush1, 2*wordBytes + 1}, storeWord, []byte{opPush20}, call.to, []byte{opBalance}, storeWord)...)
			continue
		}
		// The call data is staged at the end of the output, which the result then overwrites.
		padded := padToWords(call.data)
		for offset := 0; offset < len(padded); offset += wordBytes {
			code = append(append(code, opPush32), padded[offset:offset+wordBytes]...)
			code = append(code, opDup2, opPush2, byte(offset>>8), byte(offset), opAdd, opMStore)
		}
		code = append(code, opPush1, 0, opDup1, opPush2, byte(len(call.data)>>8), byte(len(call.data)), opDup4, opPush1, 0, opPush20)
		if code = append(code, call.to...); index < len(b.calls) {
			code = append(code, opGas)
		} else {
			code = append(code, opPush2, 0xff, 0xff) // A creation pays 200 gas for each byte that it returns, afterward.
		}
		code = append(append(code, opCall, opReturnDataSize, opDup1, opAdd, opAdd), storeWord...)
		code = append(code, opReturnDataSize, opPush1, 0, opDup3, opReturnDataCopy, opReturnDataSize, opAdd)
	}
	return append(code, opPush1, 0, opReturn)
}

func (b *callBatch) decodeOutput(encoded []byte) (batchOutput, bool) {
	r := abiReader{data: encoded}
	var output batchOutput
	chainState := [...]*uint64{&output.blockNumber, &output.timestamp, &output.chainID}
	if b.contract == nil {
		offset := uint64(0)
		for _, target := range chainState {
			*target, offset = r.getInteger(offset), offset+wordBytes
		}
		for range len(b.calls) + 1 {
			header := r.getInteger(offset)
			result := callResult{isSuccess: header%2 == 1, data: r.getRaw(offset+wordBytes, header/2)}
			output.results, offset = append(output.results, result), offset+wordBytes+uint64(len(result.data))
		}
	} else {
		elements, count := r.getInteger(0)+wordBytes, len(chainState)+len(b.calls)+1
		r.hasFailed = r.getInteger(elements-wordBytes) != uint64(count) || r.hasFailed
		for index := range count {
			element := elements + r.getInteger(elements+uint64(index)*wordBytes)
			data := element + r.getInteger(element+wordBytes)
			if index < len(chainState) {
				*chainState[index] = r.getInteger(data + wordBytes)
			} else {
				output.results = append(output.results, callResult{isSuccess: r.getInteger(element) == 1, data: r.getBytes(data)})
			}
		}
	}
	if own := output.results[len(b.calls)]; own.isSuccess && len(own.data) == wordBytes {
		output.blockNumber = binary.BigEndian.Uint64(own.data[wordBytes-8:])
	}
	output.results = output.results[:len(b.calls)]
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
