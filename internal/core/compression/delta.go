package compression

import (
	"encoding/binary"
	"math/bits"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A delta is a list of edits, each of which appends some literal bytes and then copies a range of the base. A copy
// usually continues the previous one after as many bytes as were replaced, so an edit names only a change of that alignment.
// The edits are stored by column, and each column is deflated with codes of its own.
const (
	// literalCountColumn has twice the number of literal bytes, plus one if the alignment changes.
	literalCountColumn = iota
	copyCountColumn
	shiftColumn
	literalColumn
	columnCount
)

const (
	// minAlignedBytes is the shortest copy that is worth an edit.
	minAlignedBytes = 4
	// A copy at another alignment must match anchorBytes, and shiftCostBytes more than the present alignment does.
	anchorBytes    = 16
	shiftCostBytes = 24
)

// anchorIndex finds a position in base at which given anchorBytes occur.
type anchorIndex struct {
	base      []byte
	positions []int32
	hashShift int
}

func newAnchorIndex(base []byte) anchorIndex {
	hashBits := bits.Len(uint(len(base)))
	index := anchorIndex{base, make([]int32, 1<<hashBits), 64 - hashBits}
	for position := len(base) - anchorBytes; position >= 0; position-- {
		index.positions[index.computeHash(base[position:])] = int32(position)
	}
	return index
}

func (a anchorIndex) computeHash(anchor []byte) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	return (bits.RotateLeft64(binary.LittleEndian.Uint64(anchor)*multiplier, 32) + binary.LittleEndian.Uint64(anchor[8:])) * multiplier >> a.hashShift
}

// findMatch returns a position in base, and how many bytes from there on are the start of content.
func (a anchorIndex) findMatch(content []byte) (position, count int) {
	if len(content) < anchorBytes {
		return 0, 0
	}
	position = int(a.positions[a.computeHash(content)])
	return position, countMatching(content, a.base, position)
}

func countMatching(content, base []byte, position int) (count int) {
	for base = base[min(position, len(base)):]; count < min(len(content), len(base)) && content[count] == base[count]; {
		count++
	}
	return count
}

// computeEdits takes time in proportion to the two sizes: each comparison either ends within a few bytes, or is followed by a copy as long.
func computeEdits(content, base []byte) (columns [columnCount]wire.Writer) {
	anchors, literalStart, shift := newAnchorIndex(base), 0, 0
	putEdit := func(start, count, newShift int) {
		columns[literalColumn].PutRaw(content[literalStart:start])
		code := uint64(start-literalStart) << 1
		if newShift != shift {
			code++
			columns[shiftColumn].PutVarint(int64(newShift - shift))
		}
		columns[literalCountColumn].PutUvarint(code)
		columns[copyCountColumn].PutUvarint(uint64(count))
		literalStart, shift = start+count, newShift
	}
	for offset := 0; offset < len(content); offset = max(offset+1, literalStart) {
		alignedCount := countMatching(content[offset:], base, offset+shift)
		if position, count := anchors.findMatch(content[offset:]); count >= alignedCount+shiftCostBytes {
			for offset > literalStart && position > 0 && content[offset-1] == base[position-1] {
				offset, position, count = offset-1, position-1, count+1
			}
			putEdit(offset, count, position-offset)
		} else if alignedCount >= minAlignedBytes {
			putEdit(offset, alignedCount, shift)
		}
	}
	if literalStart < len(content) {
		putEdit(len(content), 0, shift)
	}
	return columns
}

// Diff returns the delta from base to content, or nil if that takes over maxBytes.
func Diff(content, base []byte, maxBytes int) []byte {
	var sizes []byte
	var parts [columnCount][]byte
	for index, column := range computeEdits(content, base) {
		sizes, parts[index] = binary.AppendUvarint(sizes, uint64(len(column.Bytes))), column.Bytes
	}
	return deflateParts(sizes, maxBytes, parts[:]...)
}

// Patch fills content from base and the result of Diff. It fails unless that yields exactly len(content) bytes, and allocates at most twice as many.
func Patch(content, delta, base []byte) error {
	source := wire.Reader{Bytes: delta}
	var sizes [columnCount]int
	totalBytes := 0
	for index := range sizes {
		sizes[index] = source.GetCount(2*len(content) + binary.MaxVarintLen32 - totalBytes)
		totalBytes += sizes[index]
	}
	inflated := wire.Reader{Bytes: make([]byte, totalBytes)}
	if source.HasFailed || Decompress(inflated.Bytes, source.Bytes) != nil {
		return ErrMalformed
	}
	var columns [columnCount]wire.Reader
	for index := range columns {
		columns[index].Bytes = inflated.GetRaw(sizes[index])
	}
	offset, shift := 0, int64(0)
	for len(columns[literalCountColumn].Bytes) > 0 {
		code := columns[literalCountColumn].GetCount(2*(len(content)-offset) + 1)
		if offset += copy(content[offset:], columns[literalColumn].GetRaw(code>>1)); code&1 != 0 {
			shift += columns[shiftColumn].GetVarint()
		}
		count, position := columns[copyCountColumn].GetCount(len(content)-offset), int64(offset)+shift
		if count > 0 && (position < 0 || position > int64(len(base)-count)) {
			return ErrMalformed
		} else if count > 0 {
			offset += copy(content[offset:], base[position:][:count])
		}
	}
	for _, column := range columns {
		if column.HasFailed || len(column.Bytes) > 0 || offset != len(content) {
			return ErrMalformed
		}
	}
	return nil
}
