package writelog

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"
)

// A segment file has a header and then frames, with big-endian integers:
//
//	header: magic, generation (8 bytes), salt (8), CRC-32C of the preceding (4)
//	frame:  salt (8), size of the payload (4), CRC-32C of size and payload (4), payload
//
// A file is reused without being truncated, so that a sync has no metadata to write. Each use
// has a random salt, which neither the frames of an earlier use nor the bytes of a payload have.
const (
	magic            = "fmlog-1\n"
	saltBytes        = 8
	headerBytes      = len(magic) + 8 + saltBytes + 4
	frameHeaderBytes = saltBytes + 8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// segment is one of a log's two files.
type segment struct {
	path string
	// file is nil until the segment is read or written.
	file       *os.File
	generation uint64
	salt       [saltBytes]byte
	// end is the offset after the last synced frame. It is zero while the file has no valid header.
	end int64
	// firstFrameAt is when the first frame was written, or when load has found it.
	firstFrameAt time.Time
	// isApplied means that the database has the frames, and that a failed reset has left the header in doubt. No frame may be added.
	isApplied bool
}

func (s *segment) hasFrames() bool { return s.end > int64(headerBytes) }

// load opens the file if it exists, and returns its intact frames. isDamaged means that others are lost.
func (s *segment) load() (payloads [][]byte, isDamaged bool, err error) {
	if s.file, err = os.OpenFile(s.path, os.O_RDWR, 0); errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	data, err := io.ReadAll(s.file)
	if err != nil || len(bytes.TrimLeft(data, "\x00")) == 0 {
		// A crash can leave a file that was never written.
		return nil, false, err
	}
	if len(data) < headerBytes || string(data[:len(magic)]) != magic || crc32.Checksum(data[:headerBytes-4], checksumTable) != binary.BigEndian.Uint32(data[headerBytes-4:]) {
		return nil, true, nil
	}
	s.generation, s.salt = binary.BigEndian.Uint64(data[len(magic):]), [saltBytes]byte(data[len(magic)+8:])
	payloads, end, isDamaged := s.parseFrames(data)
	s.end, s.firstFrameAt = int64(end), time.Now()
	return payloads, isDamaged, nil
}

// parseFrames returns the intact frames in data and the offset after the last. Each frame was synced before the
// next was written, so invalid bytes are a write that a crash has interrupted if no frame follows, and otherwise damage.
func (s *segment) parseFrames(data []byte) (payloads [][]byte, end int, isDamaged bool) {
	end = headerBytes
	for offset := end; ; {
		index := bytes.Index(data[offset:], s.salt[:])
		if offset += index; index < 0 || len(data)-offset < frameHeaderBytes {
			return payloads, end, isDamaged
		}
		frame := data[offset+saltBytes:]
		size := binary.BigEndian.Uint32(frame)
		if uint64(size) > uint64(len(frame)-8) || computeFrameChecksum(frame[:4], frame[8:][:size]) != binary.BigEndian.Uint32(frame[4:]) {
			offset++
			continue
		}
		payloads, isDamaged = append(payloads, frame[8:][:size]), isDamaged || offset != end
		end = offset + frameHeaderBytes + int(size)
		offset = end
	}
}

func computeFrameChecksum(size, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(size, checksumTable), checksumTable, payload)
}

// readFrames returns the frames of an open segment. It fails if one has changed since it was synced.
func (s *segment) readFrames() ([][]byte, error) {
	data := make([]byte, s.end)
	if _, err := s.file.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	payloads, end, isDamaged := s.parseFrames(data)
	if isDamaged || end != len(data) {
		return payloads, fmt.Errorf("%s: %w", filepath.Base(s.path), ErrDamaged)
	}
	return payloads, nil
}

// reset makes the segment empty, durably, and creates its file if necessary. After an error the earlier frames may still be replayed.
func (s *segment) reset(generation uint64) (err error) {
	if s.file == nil {
		if s.file, err = os.OpenFile(s.path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	emptied := segment{path: s.path, file: s.file, generation: generation}
	_, _ = rand.Read(emptied.salt[:]) // It never returns an error.
	header := append(binary.BigEndian.AppendUint64([]byte(magic), generation), emptied.salt[:]...)
	if err = emptied.writeSynced(binary.BigEndian.AppendUint32(header, crc32.Checksum(header, checksumTable))); err == nil && s.end == 0 {
		err = SyncDirectory(filepath.Dir(s.path))
	}
	if s.isApplied = true; err == nil {
		*s = emptied
	}
	return err
}

func (s *segment) appendFrame(payload []byte) error {
	// A write beyond the end of a truncated file would succeed.
	if info, err := s.file.Stat(); err == nil && info.Size() < s.end {
		return fmt.Errorf("%s: %w: it was truncated while it was open", filepath.Base(s.path), ErrDamaged)
	}
	frame := append(make([]byte, 0, frameHeaderBytes+len(payload)), s.salt[:]...)
	frame = binary.BigEndian.AppendUint32(frame, uint32(len(payload)))
	frame = binary.BigEndian.AppendUint32(frame, computeFrameChecksum(frame[saltBytes:], payload))
	return s.writeSynced(append(frame, payload...))
}

// writeSynced advances end only on success, so the next write replaces a partial one.
func (s *segment) writeSynced(data []byte) error {
	if _, err := s.file.WriteAt(data, s.end); err != nil {
		return err
	}
	if err := syncData(s.file); err != nil {
		return err
	}
	s.end += int64(len(data))
	return nil
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(path string) error {
	if runtime.GOOS == "windows" { // It cannot sync a directory.
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
