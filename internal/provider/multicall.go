package provider

import (
	"encoding/binary"
	"slices"
)

const (
	wordBytes    = 32
	addressBytes = 20
)

// Function selectors of Multicall3 and ERC-20.
const (
	selectorAggregate                = "\x25\x2d\xba\x42"
	selectorGetCurrentBlockTimestamp = "\x0f\x28\xc9\x7d"
	selectorGetChainID               = "\x34\x08\xe4\x70"
	selectorGetEthBalance            = "\x4d\x23\x01\xcc"
	selectorBalanceOf                = "\x70\xa0\x82\x31"
)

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
	opJumpI          = 0x57
	opPC             = 0x58
	opGas            = 0x5a
	opJumpDest       = 0x5b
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
	opRevert         = 0xfd
)

// contractCall calls to with data or, if isBalance, reads the native balance of to.
type contractCall struct {
	to, data  []byte
	isBalance bool
}

// callBatch runs calls in one eth_call that also yields the block's number and
// timestamp and the chain id. It reverts if any call does.
type callBatch struct {
	// contract is the address of Multicall3, or nil for a deployless call.
	contract []byte
	calls    []contractCall
}

type batchOutput struct {
	blockNumber, timestamp, chainID uint64
	results                         [][]byte
}

// encodeTransaction returns the first parameter of eth_call.
func (b *callBatch) encodeTransaction() string {
	if b.contract == nil {
		return `{"data":"` + formatHexData(b.encodeCreationCode()) + `"}`
	}
	return `{"to":"` + formatHexData(b.contract) + `","data":"` + formatHexData(b.encodeAggregate()) + `"}`
}

// encodeAggregate returns the ABI encoding of aggregate((address,bytes)[]).
func (b *callBatch) encodeAggregate() []byte {
	calls := append([]contractCall{
		{to: b.contract, data: []byte(selectorGetCurrentBlockTimestamp)},
		{to: b.contract, data: []byte(selectorGetChainID)},
	}, b.calls...)
	head := appendInteger(appendInteger([]byte(selectorAggregate), wordBytes), len(calls))
	var tail []byte
	for _, call := range calls {
		if call.isBalance {
			call = contractCall{to: b.contract, data: appendWord([]byte(selectorGetEthBalance), call.to)}
		}
		head = appendInteger(head, len(calls)*wordBytes+len(tail))
		tail = appendInteger(appendInteger(appendWord(tail, call.to), 2*wordBytes), len(call.data))
		tail = append(tail, padToWords(call.data)...)
	}
	return append(head, tail...)
}

// encodeCreationCode returns a program that eth_call runs as a contract
// creation, so that the chain needs no contract. It returns the words number,
// timestamp and chain id, then a length word and the data of each result.
// Between steps the stack holds only the length of the output so far.
func (b *callBatch) encodeCreationCode() []byte {
	code := []byte{opPush1, 0}
	storeWord := []byte{opDup2, opMStore, opPush1, wordBytes, opAdd}
	for _, opcode := range [...]byte{opNumber, opTimestamp, opChainID} {
		code = append(append(code, opcode), storeWord...)
	}
	for _, call := range b.calls {
		if call.isBalance {
			code = append(code, slices.Concat([]byte{opPush1, wordBytes}, storeWord, []byte{opPush20}, call.to, []byte{opBalance}, storeWord)...)
			continue
		}
		// The call data is staged at the end of the output, which the result then overwrites.
		padded := padToWords(call.data)
		for offset := 0; offset < len(padded); offset += wordBytes {
			code = append(append(code, opPush32), padded[offset:offset+wordBytes]...)
			code = append(code, opDup2, opPush2, byte(offset>>8), byte(offset), opAdd, opMStore)
		}
		code = append(code, opPush1, 0, opDup1, opPush2, byte(len(call.data)>>8), byte(len(call.data)), opDup4, opPush1, 0, opPush20)
		code = append(append(code, call.to...), opGas, opCall)
		code = append(code, opPC, opPush1, 9, opAdd, opJumpI, opPush1, 0, opDup1, opRevert, opJumpDest)
		code = append(append(code, opReturnDataSize), storeWord...)
		code = append(code, opReturnDataSize, opPush1, 0, opDup3, opReturnDataCopy, opReturnDataSize, opAdd)
	}
	return append(code, opPush1, 0, opReturn)
}

func (b *callBatch) decodeOutput(encoded []byte) (batchOutput, bool) {
	r := abiReader{data: encoded}
	output := batchOutput{blockNumber: r.getInteger(0)}
	if b.contract == nil {
		output.timestamp, output.chainID = r.getInteger(wordBytes), r.getInteger(2*wordBytes)
		offset := uint64(3 * wordBytes)
		for range b.calls {
			result := r.getBytes(offset)
			output.results = append(output.results, result)
			offset += wordBytes + uint64(len(result))
		}
		return output, !r.hasFailed
	}
	elements := r.getInteger(wordBytes) + wordBytes
	locateElement := func(index int) uint64 { return elements + r.getInteger(elements+uint64(index)*wordBytes) }
	output.timestamp, output.chainID = r.getInteger(locateElement(0)+wordBytes), r.getInteger(locateElement(1)+wordBytes)
	for index := range b.calls {
		output.results = append(output.results, r.getBytes(locateElement(index+2)))
	}
	return output, r.getInteger(elements-wordBytes) == uint64(len(b.calls)+2) && !r.hasFailed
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
