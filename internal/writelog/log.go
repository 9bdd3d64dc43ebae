// Package writelog is a write-ahead log in front of a database whose commits are costly.
//
// A commit of bbolt writes ten or more pages, and an append to this log two or three.
// The log has two files. While one takes the appends, a checkpoint applies the other to the database in a single transaction.
// A log that was closed has no files, so they exist only while the process runs and after a crash.
//
// The loss of a committed write is always detected: a file's header says where its writes end, and the database has a marker while the files exist.
package writelog

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"
)

// ErrDamaged means that a write which was reported as durable cannot be read.
var ErrDamaged = errors.New("the log is damaged")

// maxSegmentFactor times Options.SegmentBytes bounds a segment while a checkpoint is slow or fails.
const maxSegmentFactor = 4

// maxSegmentAge bounds the writes that the loss of one file can take.
const maxSegmentAge = time.Minute

// Options configures a Log.
type Options struct {
	// Directory has the database, whose name is Name. The log's files add a suffix to that.
	Directory *os.Root
	Name      string
	// CheckLock returns an error if the caller's database is no longer the one in Directory, so that the log's names may be another process's.
	CheckLock func() error
	// SegmentBytes is the size from which a segment is checkpointed.
	SegmentBytes int64
	// Marker is the last one that Apply has stored, or zero. It is the generation of the last applied segment, and zero while the log needs no files.
	Marker uint64
	// Apply writes payloads, in order, and marker to the database, atomically and durably. It may
	// get the same payloads again, before any later ones. It may run concurrently with Append.
	Apply func(payloads [][]byte, marker uint64) error
	// SelectAdditions returns payloads that have only those writes of payloads that undo nothing in the database. It is called unless the database
	// has the files' marker. The files are then applied already, or are from before the database was replaced by an older or a newer copy.
	SelectAdditions func(payloads [][]byte) ([][]byte, error)
	// ReportDamage makes the log go on without the writes that damage has taken. If it is nil, damage is an error with ErrDamaged.
	ReportDamage func(error)
}

// Log is not safe for concurrent use.
// Invariant: every frame of other precedes those of active, and is applied before them.
type Log struct {
	options       Options
	active, other *segment
	// recovered has the payloads of an earlier process. While needsRecovery is set, they or the removal of its marker are not applied.
	recovered     [][]byte
	needsRecovery bool
	// leftoverNames lists the files that an earlier process may have left. The older of two precedes the newer, without which it must not be replayed.
	leftoverNames []string
	// isStarted means that both files have a header, and that the database has their marker.
	isStarted bool
	// checkpoint has the result of the checkpoint of other. It is nil if none is running.
	checkpoint chan error
	// checkpointErr is the result of the last one. It is repeated once active has grown to retryEnd.
	checkpointErr error
	retryEnd      int64
}

// listNames returns the files of the log of the database name.
func listNames(name string) []string { return []string{name + ".log2", name + ".log3"} }

// listEarlierNames is listNames for release 0.4.0. It creates and removes those by path, also in the directory of a successor that has taken its path.
func listEarlierNames(name string) []string { return []string{name + ".log0", name + ".log1"} }

// Open returns the payloads of a process that did not close the log, which may not have been applied.
// It writes nothing. The caller holds the database's lock.
func Open(options Options) (l *Log, payloads [][]byte, err error) {
	names := listNames(options.Name)
	l = &Log{options: options, active: &segment{name: names[0]}, other: &segment{name: names[1]}}
	found, err := recoverLog(options.Directory, names, options.Marker)
	other, otherErr := recoverLog(options.Directory, listEarlierNames(options.Name), options.Marker)
	if err := errors.Join(err, otherErr); err != nil {
		return nil, nil, err
	}
	// A directory has both if a copy from one release was restored over the crash of the other.
	if other.hasData && (!found.hasData || (other.hasMarker && !found.hasMarker)) {
		found, other = other, found
	}
	if err := l.handleDamage(found.damage); err != nil {
		return nil, nil, err
	}
	l.leftoverNames, l.recovered = slices.Concat(other.names, found.names), found.payloads
	if !found.hasMarker && len(l.recovered) > 0 {
		if l.recovered, err = options.SelectAdditions(l.recovered); err != nil {
			return nil, nil, err
		}
	}
	l.needsRecovery = len(l.recovered) > 0 || options.Marker != 0
	return l, l.recovered, nil
}

// handleDamage returns err, unless Options.ReportDamage takes it.
func (l *Log) handleDamage(err error) error {
	if l.options.ReportDamage == nil || !errors.Is(err, ErrDamaged) {
		return err
	}
	l.options.ReportDamage(err)
	return nil
}

// CreateFiles applies what an earlier process has left, and replaces its files. From then on the log
// does not depend on what becomes of its directory. Append repeats a call that has failed.
func (l *Log) CreateFiles() (err error) {
	if l.active.file != nil && l.other.file != nil {
		return l.removeMarker()
	}
	if err := cmp.Or(l.removeMarker(), l.options.CheckLock()); err != nil {
		return err
	}
	// A process whose database was deleted may still write to them.
	if err := l.removeFiles(l.leftoverNames); err != nil {
		return err
	}
	l.leftoverNames = nil
	for _, s := range [...]*segment{l.active, l.other} {
		if s.file == nil {
			if s.file, err = l.options.Directory.OpenFile(s.name, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeFiles removes those of names that exist, durably and in order.
func (l *Log) removeFiles(names []string) error {
	for _, name := range names {
		err := l.options.Directory.Remove(name)
		if err == nil {
			err = l.syncDirectory()
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (l *Log) syncDirectory() error { return SyncDirectory(l.options.Directory.Open, ".") }

// startFiles gives both files a header, and the database their marker.
func (l *Log) startFiles() error {
	if err := l.CreateFiles(); err != nil {
		return err
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never returns an error.
	marker := binary.BigEndian.Uint64(random[:])>>1 | 1
	if err := l.other.reset(marker); err != nil {
		return err
	}
	if err := cmp.Or(l.active.reset(marker+1), l.syncDirectory()); err != nil {
		return err
	}
	err := l.options.Apply(nil, marker)
	l.isStarted, l.needsRecovery = err == nil, err != nil
	return err
}

// removeMarker applies the recovered payloads, and makes the database independent of the files.
func (l *Log) removeMarker() error {
	if !l.needsRecovery {
		return nil
	}
	if err := l.options.Apply(l.recovered, 0); err != nil {
		return err
	}
	l.recovered, l.needsRecovery = nil, false
	return nil
}

// Append returns when payload is durable.
func (l *Log) Append(payload []byte) error {
	if !l.isStarted {
		if err := l.startFiles(); err != nil {
			return err
		}
	}
	if l.advanceCheckpoint(); l.active.end >= maxSegmentFactor*l.options.SegmentBytes {
		if err := l.Checkpoint(); err != nil {
			return err
		}
	}
	err := l.active.appendFrame(payload)
	// On a full disk, an emptied segment still has its blocks.
	if err != nil && l.active.hasFrames() && l.Checkpoint() == nil {
		err = l.active.appendFrame(payload)
	}
	return err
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
	isDue := l.active.hasFrames() && (l.active.end >= l.options.SegmentBytes || time.Since(l.active.firstFrameAt) >= maxSegmentAge)
	if isDue && !l.other.hasFrames() && l.other.reset(l.active.generation+1) == nil {
		l.active, l.other, l.checkpointErr = l.other, l.active, nil
	}
	if l.other.hasFrames() && (l.checkpointErr == nil || l.active.end >= l.retryEnd) {
		result, s := make(chan error, 1), l.other
		l.checkpoint = result
		go func() { result <- l.applySegment(s, s.generation) }()
	}
}

// applySegment empties s after the database has its frames, and gives it nextGeneration.
func (l *Log) applySegment(s *segment, nextGeneration uint64) error {
	if !s.hasFrames() {
		return s.repairHeader()
	}
	payloads, err := s.readFrames()
	if err := l.handleDamage(err); err != nil {
		return err
	}
	if err := l.options.Apply(payloads, s.generation); err != nil {
		return err
	}
	return s.reset(nextGeneration)
}

func (l *Log) waitForCheckpoint() {
	if l.checkpoint != nil {
		l.checkpointErr, l.checkpoint = <-l.checkpoint, nil
	}
}

// Checkpoint returns when the database has every payload.
func (l *Log) Checkpoint() error {
	if !l.isStarted {
		return l.removeMarker()
	}
	l.waitForCheckpoint()
	if l.checkpointErr = l.applySegment(l.other, l.other.generation); l.checkpointErr != nil {
		return l.checkpointErr
	}
	return l.applySegment(l.active, l.active.generation+1)
}

// GetFile returns the file of the last Append, or nil.
func (l *Log) GetFile() *os.File { return l.active.file }

// Close checkpoints the log and removes its files. If that fails, they remain for the next Open.
func (l *Log) Close() error {
	err := l.Checkpoint()
	if err == nil && l.isStarted {
		err = l.options.Apply(nil, 0)
	}
	if err := errors.Join(err, l.Abandon()); err != nil || l.options.CheckLock() != nil {
		return err
	}
	return l.removeFiles(slices.Concat(l.leftoverNames, listEarlierNames(l.options.Name), []string{l.other.name, l.active.name}))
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
