package writelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
)

// recoveredSegment is what a process that did not close its log has left in one file.
type recoveredSegment struct {
	generation uint64
	payloads   [][]byte
	// damage has ErrDamaged if a committed frame may be missing from payloads.
	damage error
}

// recoverSegment reads the file name of directory. marker is Options.Marker.
func recoverSegment(directory *os.Root, name string, marker uint64) (found recoveredSegment, err error) {
	data, err := directory.ReadFile(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return found, err
	}
	if len(data) < headerBytes || crc32.Checksum(data[:headerBytes-4], checksumTable) != binary.BigEndian.Uint32(data[headerBytes-4:]) {
		// Both headers are synced before the database gets a marker. Until then a crash can leave a file without one.
		if marker != 0 || len(bytes.TrimRight(data, "\x00")) > headerBytes {
			found = recoverWithoutHeader(data, marker)
			found.damage = newDamageError(name, "the file or its header is missing or changed")
		}
		return found, nil
	}
	found.generation = binary.BigEndian.Uint64(data[len(magic):])
	switch end := binary.BigEndian.Uint64(data[len(magic)+8:]); string(data[:len(magic)]) {
	case magic:
		found.payloads, found.damage = parseCommittedFrames(name, data, found.generation, end)
	case format1Magic:
		var hasGap bool
		if found.payloads, _, hasGap = parseFrames(data, end); hasGap {
			found.damage = newDamageError(name, "a write before the last is missing or changed")
		}
	default:
		found.damage = newDamageError(name, "its format is %q, expected %q", data[:len(magic)], magic)
	}
	return found, nil
}

// recoverWithoutHeader returns the frames of the two generations after marker, which are the only ones that the database can lack.
// Without a marker it returns those of the first frame's generation.
func recoverWithoutHeader(data []byte, marker uint64) (found recoveredSegment) {
	generations := []uint64{marker + 2, marker + 1}
	if marker == 0 && len(data) >= headerBytes+frameHeaderBytes {
		generations = []uint64{binary.BigEndian.Uint64(data[headerBytes:])}
	}
	for _, found.generation = range generations {
		if found.payloads, _, _ = parseFrames(data, found.generation); len(found.payloads) > 0 {
			return found
		}
	}
	return recoveredSegment{}
}
