package writelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"runtime"
	"time"
)

// A segment file has a header and then frames, with big-endian integers:
//
//	header: magic, generation (8 bytes), offset after the last frame (8), CRC-32C of the preceding (4)
//	frame:  generation (8), size of the payload (4), CRC-32C of size and payload (4), payload
//
// A frame is synced before the header includes it. Invalid bytes before the header's offset are therefore
// damage, and those after it are an interrupted write. The header is within one sector, whose write is atomic.
//
// A file is reused without being truncated, so that a sync has no metadata to write. Each use has the next generation,
// and the first is random, so neither the frames of an earlier use nor the bytes of a payload pass for a frame.
//
// A header with format1Magic has no offset. In its position is the value with which the frames begin.
const (
	magic            = "fmlog-2\n"
	format1Magic     = "fmlog-1\n"
	headerBytes      = len(magic) + 8 + 8 + 4
	frameHeaderBytes = 8 + 4 + 4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// segment is one of a log's two files.
type segment struct {
	name string
	// file is nil until Log.CreateFiles.
	file       *os.File
	generation uint64
	// end is the offset after the last committed frame.
	end          int64
	firstFrameAt time.Time
	// isHeaderInDoubt means that a write of the header has failed. It must be repeated before a frame is written.
	isHeaderInDoubt bool
}

func (s *segment) hasFrames() bool { return s.end > int64(headerBytes) }

func newDamageError(name, format string, arguments ...any) error {
	return fmt.Errorf("%s: %w: %s", name, ErrDamaged, fmt.Sprintf(format, arguments...))
}

// parseFrames returns the intact frames in data that begin with prefix, the offset after the last, and whether invalid bytes precede one.
func parseFrames(data []byte, prefix uint64) (payloads [][]byte, end int, hasGap bool) {
	encodedPrefix := binary.BigEndian.AppendUint64(nil, prefix)
	end = headerBytes
	for offset := min(end, len(data)); ; {
		index := bytes.Index(data[offset:], encodedPrefix)
		if offset += index; index < 0 || len(data)-offset < frameHeaderBytes {
			return payloads, end, hasGap
		}
		frame := data[offset+len(encodedPrefix):]
		size := binary.BigEndian.Uint32(frame)
		if uint64(size) > uint64(len(frame)-8) || computeFrameChecksum(frame[:4], frame[8:][:size]) != binary.BigEndian.Uint32(frame[4:]) {
			offset++
			continue
		}
		payloads, hasGap = append(payloads, frame[8:][:size]), hasGap || offset != end
		end = offset + frameHeaderBytes + int(size)
		offset = end
	}
}

// parseCommittedFrames returns the intact frames before offset end, and ErrDamaged unless they fill that range.
func parseCommittedFrames(name string, data []byte, generation, end uint64) ([][]byte, error) {
	payloads, parsedEnd, hasGap := parseFrames(data[:min(end, uint64(len(data)))], generation)
	if hasGap || uint64(parsedEnd) != end {
		return payloads, newDamageError(name, "some of its %d committed bytes are missing or changed", end)
	}
	return payloads, nil
}

func computeFrameChecksum(size, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(size, checksumTable), checksumTable, payload)
}

// readFrames returns the intact frames of an open segment, and ErrDamaged if one has changed since it was synced.
func (s *segment) readFrames() ([][]byte, error) {
	data := make([]byte, s.end)
	size, err := s.file.ReadAt(data, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return parseCommittedFrames(s.name, data[:size], s.generation, uint64(s.end))
}

// reset makes the segment empty, durably. After an error the earlier frames may still be replayed.
func (s *segment) reset(generation uint64) error {
	s.generation, s.end = generation, int64(headerBytes)
	return s.commitHeader(s.end)
}

// commitHeader advances s.end only on success, so the next frame replaces one that has failed.
func (s *segment) commitHeader(end int64) error {
	header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(magic), s.generation), uint64(end))
	err := s.writeSynced(binary.BigEndian.AppendUint32(header, crc32.Checksum(header, checksumTable)), 0)
	if s.isHeaderInDoubt = err != nil; err == nil {
		s.end = end
	}
	return err
}

// repairHeader repeats a write of the header that has failed.
func (s *segment) repairHeader() error {
	if !s.isHeaderInDoubt {
		return nil
	}
	return s.commitHeader(s.end)
}

func (s *segment) appendFrame(payload []byte) error {
	if err := s.repairHeader(); err != nil {
		return err
	}
	if !s.hasFrames() {
		s.firstFrameAt = time.Now()
	} else if info, err := s.file.Stat(); err == nil && info.Size() < s.end {
		// A write beyond the end of a truncated file would succeed.
		return newDamageError(s.name, "it was truncated from %d to %d bytes while it was open", s.end, info.Size())
	}
	frame := binary.BigEndian.AppendUint64(make([]byte, 0, frameHeaderBytes+len(payload)), s.generation)
	frame = binary.BigEndian.AppendUint32(frame, uint32(len(payload)))
	frame = append(binary.BigEndian.AppendUint32(frame, computeFrameChecksum(frame[8:], payload)), payload...)
	if err := s.writeSynced(frame, s.end); err != nil {
		return err
	}
	return s.commitHeader(s.end + int64(len(frame)))
}

func (s *segment) writeSynced(data []byte, offset int64) error {
	if _, err := s.file.WriteAt(data, offset); err != nil {
		return err
	}
	return syncData(s.file)
}

// SyncDirectory makes the names durable in the directory that open returns for path.
func SyncDirectory(open func(path string) (*os.File, error), path string) error {
	if runtime.GOOS == "windows" { // It cannot sync a directory.
		return nil
	}
	directory, err := open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
