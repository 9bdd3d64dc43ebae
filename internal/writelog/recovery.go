package writelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"
)

// recoveredLog is what a process that did not close its log has left in two files.
type recoveredLog struct {
	// names has the older file first.
	names    []string
	payloads [][]byte
	damage   error
	// hasMarker means that the payloads follow the database's last checkpoint.
	hasData, hasMarker bool
}

// recoverLog reads the two files names of directory. marker is Options.Marker.
func recoverLog(directory *os.Root, names []string, marker uint64) (recoveredLog, error) {
	older, olderErr := recoverSegment(directory, names[0], marker)
	newer, newerErr := recoverSegment(directory, names[1], marker)
	if older.generation > newer.generation {
		names, newer, older = []string{names[1], names[0]}, older, newer
	}
	found := recoveredLog{
		names: names, payloads: slices.Concat(older.payloads, newer.payloads), damage: cmp.Or(newer.damage, older.damage),
		hasData: older.hasData || newer.hasData, hasMarker: marker != 0 && newer.generation-marker <= 2,
	}
	if found.damage == nil && marker != 0 && !found.hasMarker {
		found.damage = newDamageError(names[1], "it has generation %d, and its database expects %d to %d", newer.generation, marker, marker+2)
	}
	return found, errors.Join(olderErr, newerErr)
}

// recoveredSegment is what a process that did not close its log has left in one file.
type recoveredSegment struct {
	generation uint64
	payloads   [][]byte
	hasData    bool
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
		found.hasData = len(data) > 0
		return found, nil
	}
	found.hasData, found.generation = true, binary.BigEndian.Uint64(data[len(magic):])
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
