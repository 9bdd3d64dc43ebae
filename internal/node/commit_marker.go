package node

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

// markerHeaderSize is the length of the four big-endian fields of commitState, which the database's path follows.
const markerHeaderSize = 32

// orphanRetention is how long after its last write a marker outlasts its database, whose volume may only be unmounted for a rollback.
const orphanRetention = 24 * time.Hour

// commitState identifies the last transaction of the state database at one path.
type commitState struct {
	inode, transactionID uint64
	// intactAfter is the Unix milliseconds after which every value was saved under the marker.
	intactAfter int64
	// writtenAt is the time under writtenKey. It orders two transactions of different branches, whose ids do not.
	writtenAt int64
}

// markerFile is the marker under one path of the database.
type markerFile struct {
	path, databasePath string
	// previous is zero if no earlier run has recorded a state.
	previous commitState
	// modifiedAt is when an earlier run last began or ended a commit.
	modifiedAt time.Time
}

// commitMarker keeps a commitState in files in memory, which outlive the process and which no rollback of a disk affects.
// They are lost at a reboot, so their absence proves nothing. It is safe for concurrent use.
type commitMarker struct {
	// files has one entry for the path with its symbolic links resolved, and one for the path as given if that differs.
	// It is empty if the platform has no directory for markers.
	files []markerFile
	mutex sync.Mutex
	state commitState
	// epochs has the last saved epoch of each feed, or no entry for zero.
	epochs             map[core.FeedID]uint64
	hasUnwrittenEpochs bool
}

func computeMarkerName(databasePath string) string {
	hash := sha256.Sum256([]byte(databasePath))
	return hex.EncodeToString(hash[:16])
}

// openCommitMarker returns the marker of the database at databasePath, which the caller has locked.
func openCommitMarker(databasePath string) *commitMarker {
	directory, m := createMarkerDirectory(), &commitMarker{epochs: map[core.FeedID]uint64{}}
	databasePath, err := filepath.Abs(databasePath)
	resolvedPath, resolveErr := filepath.EvalSymlinks(databasePath)
	if err != nil || resolveErr != nil || directory == "" {
		return m
	}
	for _, path := range slices.Compact([]string{resolvedPath, databasePath}) {
		file := markerFile{path: filepath.Join(directory, computeMarkerName(path)), databasePath: path}
		encoded, _ := os.ReadFile(file.path)
		if info, err := os.Stat(file.path); err == nil && len(encoded) > markerHeaderSize && string(encoded[markerHeaderSize:]) == path {
			file.previous = commitState{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:]), decodeTime(encoded[16:24]), decodeTime(encoded[24:markerHeaderSize])}
			file.modifiedAt = info.ModTime()
		}
		m.files = append(m.files, file)
	}
	m.loadEpochs()
	removeOrphanedMarkers(directory)
	return m
}

// removeOrphanedMarkers removes the markers of deleted databases after orphanRetention. It ignores errors, which only leave a marker in place.
func removeOrphanedMarkers(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || time.Since(info.ModTime()) < orphanRetention || strings.Contains(entry.Name(), epochFileSuffix) {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		if encoded, err := os.ReadFile(path); err == nil && len(encoded) > markerHeaderSize {
			if _, err := os.Stat(string(encoded[markerHeaderSize:])); errors.Is(err, fs.ErrNotExist) {
				_ = os.Remove(path + epochFileSuffix)
				_ = os.Remove(path)
			}
		}
	}
}

// compareDatabase takes in the state of the database that was found at the start, with its last save as intactAfter, and reports whether it lacks a transaction of an earlier run.
// attemptedAt is when a run last began or ended a commit on that state, or zero if unknown. It must precede every other use of m.
func (m *commitMarker) compareDatabase(found commitState) (isRolledBack bool, attemptedAt time.Time) {
	m.state = found
	for _, file := range m.files {
		previous := file.previous
		isRolledBack = isRolledBack || previous.transactionID != 0 && (found.inode != previous.inode || found.transactionID < previous.transactionID || found.writtenAt < previous.writtenAt)
	}
	if isRolledBack || len(m.files) == 0 {
		return isRolledBack, time.Time{}
	}
	// A crash can follow a commit and precede its marker. More transactions are those of another release or machine.
	if resolved := m.files[0]; resolved.previous.transactionID != 0 && found.transactionID <= resolved.previous.transactionID+1 {
		m.state.intactAfter, attemptedAt = resolved.previous.intactAfter, resolved.modifiedAt
	}
	return false, attemptedAt
}

// recordAttempt precedes the writes of a commit, which move the database's change time even if the commit fails.
func (m *commitMarker) recordAttempt() {
	if len(m.files) > 0 {
		// After an error, a failed commit only makes the next run take the database for a copy.
		_ = os.Chtimes(m.files[0].path, time.Time{}, time.Now())
	}
}

// recordCommit must return before a value of the transaction is shown.
func (m *commitMarker) recordCommit(transactionID uint64, writtenAt int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if transactionID > m.state.transactionID {
		m.state.transactionID, m.state.writtenAt = transactionID, writtenAt
	}
	var encoded []byte
	for _, field := range [...]uint64{m.state.inode, m.state.transactionID, uint64(m.state.intactAfter), uint64(m.state.writtenAt)} {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	for _, marker := range m.files {
		// The length is constant, and a truncation would let a crash erase the marker.
		file, err := os.OpenFile(marker.path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err == nil {
			_, err = file.Write(append(encoded, marker.databasePath...))
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			// An outdated marker would match a snapshot of its time.
			_ = os.Remove(marker.path)
		}
	}
}

// isIntact reports whether no run that has updated the marker has shown a later value than the one with the entry savedAt of savedBucket, which may be nil.
func (m *commitMarker) isIntact(savedAt []byte) bool {
	return decodeTime(savedAt) > m.state.intactAfter
}
