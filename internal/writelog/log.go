// Package writelog is a write-ahead log in front of a database whose commits are costly.
//
// A commit of bbolt writes ten or more pages and syncs twice. An append to this log writes one or two, and syncs once.
// The log has two files. While one takes the appends, a checkpoint applies the other to the database in a single transaction.
// A log that was closed has no files, so they exist only while the process runs and after a crash.
package writelog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// ErrDamaged means that a write which was reported as durable cannot be read.
var ErrDamaged = errors.New("the log is damaged")

// maxSegmentFactor times Options.SegmentBytes bounds a segment while a checkpoint is slow or fails.
const maxSegmentFactor = 4

// maxSegmentAge bounds what a segment that has lost its end can have held. That damage looks like an interrupted write.
const maxSegmentAge = time.Minute

// Options configures a Log.
type Options struct {
	// Path is that of the database. The log's files add a suffix to it.
	Path string
	// SegmentBytes is the size from which a segment is checkpointed.
	SegmentBytes int64
	// Apply writes payloads to the database in order, atomically and durably. It may get
	// the same payloads again, before any later ones. It may run concurrently with Append.
	Apply func(payloads [][]byte) error
	// SkipsDamage makes the log go on without the writes that damage has taken, in place of ErrDamaged.
	SkipsDamage bool
}

// Log is not safe for concurrent use.
// Invariant: every frame of other precedes those of active, and is applied before them.
type Log struct {
	options       Options
	active, other *segment
	// checkpoint has the result of the checkpoint of other. It is nil if none is running.
	checkpoint chan error
	// checkpointErr is the result of the last one. It is repeated once active has grown to retryEnd.
	checkpointErr error
	retryEnd      int64
}

// listPaths returns the files that the log of the database at path may have.
func listPaths(path string) []string { return []string{path + ".log0", path + ".log1"} }

// Recovery is what Open has found of a process that did not close the log.
type Recovery struct {
	// Payloads may not have been applied.
	Payloads [][]byte
	// IsDamaged means that some are missing.
	IsDamaged bool
}

// Open reads the log, and writes nothing. The caller holds the database's lock.
func Open(options Options) (l *Log, found Recovery, err error) {
	// The files are created later, perhaps in another working directory.
	if options.Path, err = filepath.Abs(options.Path); err != nil {
		return nil, found, err
	}
	paths := listPaths(options.Path)
	l = &Log{options: options, active: &segment{path: paths[0]}, other: &segment{path: paths[1]}}
	var payloads [2][][]byte
	for index, s := range [...]*segment{l.other, l.active} {
		var isDamaged bool
		if payloads[index], isDamaged, err = s.load(); err == nil && isDamaged && !options.SkipsDamage {
			err = fmt.Errorf("%s: %w", filepath.Base(s.path), ErrDamaged)
		}
		if found.IsDamaged = found.IsDamaged || isDamaged; err != nil {
			return nil, found, errors.Join(err, l.Abandon())
		}
	}
	if l.other.hasFrames() && (!l.active.hasFrames() || l.other.generation > l.active.generation) {
		l.active, l.other, payloads[0], payloads[1] = l.other, l.active, payloads[1], payloads[0]
	}
	found.Payloads = slices.Concat(payloads[:]...)
	return l, found, nil
}

// Append returns when payload is durable.
func (l *Log) Append(payload []byte) error {
	if l.advanceCheckpoint(); l.active.end >= maxSegmentFactor*l.options.SegmentBytes {
		if err := l.Checkpoint(); err != nil {
			return err
		}
	}
	err := l.appendToActive(payload)
	// On a full disk, an emptied segment still has its blocks.
	if err != nil && !errors.Is(err, ErrDamaged) && l.active.hasFrames() && l.Checkpoint() == nil {
		err = l.appendToActive(payload)
	}
	return err
}

func (l *Log) appendToActive(payload []byte) error {
	if l.active.end == 0 || l.active.isApplied {
		if err := l.active.reset(l.active.generation); err != nil {
			return err
		}
	}
	if !l.active.hasFrames() {
		l.active.firstFrameAt = time.Now()
	}
	return l.active.appendFrame(payload)
}

// advanceCheckpoint starts the next checkpoint if one is due.
func (l *Log) advanceCheckpoint() {
	if l.checkpoint != nil {
		select {
		case l.checkpointErr = <-l.checkpoint:
			l.checkpoint, l.retryEnd = nil, l.active.end+l.options.SegmentBytes/8
		default:
			return
		}
	}
	isDue := l.active.end >= l.options.SegmentBytes || (l.active.hasFrames() && time.Since(l.active.firstFrameAt) >= maxSegmentAge)
	if !l.other.hasFrames() && !l.active.isApplied && isDue && l.other.reset(l.active.generation+1) == nil {
		l.active, l.other, l.checkpointErr = l.other, l.active, nil
	}
	if l.other.hasFrames() && (l.checkpointErr == nil || l.active.end >= l.retryEnd) {
		result, s := make(chan error, 1), l.other
		l.checkpoint = result
		go func() { result <- l.applySegment(s) }()
	}
}

// applySegment empties s after the database has its frames.
func (l *Log) applySegment(s *segment) error {
	if !s.hasFrames() {
		return nil
	}
	payloads, err := s.readFrames()
	if err != nil && (!l.options.SkipsDamage || !errors.Is(err, ErrDamaged)) {
		return err
	}
	if err := l.options.Apply(payloads); err != nil {
		return err
	}
	return s.reset(s.generation)
}

func (l *Log) waitForCheckpoint() {
	if l.checkpoint != nil {
		l.checkpointErr, l.checkpoint = <-l.checkpoint, nil
	}
}

// Checkpoint returns when the database has every payload.
func (l *Log) Checkpoint() error {
	if l.waitForCheckpoint(); l.other.hasFrames() {
		if l.checkpointErr = l.applySegment(l.other); l.checkpointErr != nil {
			return l.checkpointErr
		}
	}
	return l.applySegment(l.active)
}

// GetFile returns the file of the last Append, or nil.
func (l *Log) GetFile() *os.File { return l.active.file }

// Close checkpoints the log and removes its files. If that fails, they remain for the next Open.
func (l *Log) Close() error {
	checkpointErr := l.Checkpoint()
	if err := errors.Join(checkpointErr, l.Abandon()); err != nil {
		return err
	}
	return removeFiles(l.options.Path)
}

// Abandon closes the files, and leaves them as a crash would.
func (l *Log) Abandon() (err error) {
	l.waitForCheckpoint()
	for _, s := range [...]*segment{l.active, l.other} {
		if s.file != nil {
			err = errors.Join(err, s.file.Close())
		}
	}
	return err
}

func removeFiles(path string) (err error) {
	for _, segmentPath := range listPaths(path) {
		if removeErr := os.Remove(segmentPath); !errors.Is(removeErr, fs.ErrNotExist) {
			err = cmp.Or(err, removeErr)
		}
	}
	return err
}
