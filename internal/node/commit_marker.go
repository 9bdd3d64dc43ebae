package node

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// markerHeaderSize is the length of the three big-endian fields of commitState, which the database's path follows.
const markerHeaderSize = 24

// commitState identifies the last transaction of the state database at one path.
type commitState struct {
	inode, transactionID uint64
	// intactAfter is the Unix milliseconds after which every value was saved under the marker.
	intactAfter int64
}

// commitMarker keeps a commitState in a file in memory, which outlives the process and which no rollback of a disk affects.
// It is lost at a reboot, so its absence proves nothing. It is safe for concurrent use.
type commitMarker struct {
	// path is empty if the platform has no directory for markers.
	path, databasePath string
	mutex              sync.Mutex
	state              commitState
}

// openCommitMarker returns the marker of the database at databasePath, which the caller has locked. Its state is zero if none was recorded.
func openCommitMarker(databasePath string) *commitMarker {
	directory := createMarkerDirectory()
	databasePath, err := filepath.Abs(databasePath)
	if err != nil || directory == "" {
		return &commitMarker{}
	}
	hash := sha256.Sum256([]byte(databasePath))
	m := &commitMarker{path: filepath.Join(directory, hex.EncodeToString(hash[:16])), databasePath: databasePath}
	if encoded, err := os.ReadFile(m.path); err == nil && len(encoded) > markerHeaderSize {
		m.state = commitState{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:]), decodeTime(encoded[16:markerHeaderSize])}
	}
	removeOrphanedMarkers(directory)
	return m
}

// removeOrphanedMarkers removes the markers of deleted databases. It ignores errors, which only leave a marker in place.
func removeOrphanedMarkers(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if encoded, err := os.ReadFile(path); err == nil && len(encoded) > markerHeaderSize {
			if _, err := os.Stat(string(encoded[markerHeaderSize:])); errors.Is(err, fs.ErrNotExist) {
				_ = os.Remove(path)
			}
		}
	}
}

// compareDatabase takes in the database that was found at the start, and reports whether it lacks a transaction of an earlier run.
// It must precede every other use of m.
func (m *commitMarker) compareDatabase(inode, transactionID uint64, lastSavedAt int64) (isRolledBack bool) {
	previous := m.state
	m.state = commitState{inode, transactionID, lastSavedAt}
	if previous.transactionID == 0 {
		return false
	}
	isRolledBack = inode != previous.inode || transactionID < previous.transactionID
	// A crash can follow a commit and precede its marker. More transactions are those of another release or machine.
	if !isRolledBack && transactionID <= previous.transactionID+1 {
		m.state.intactAfter = previous.intactAfter
	}
	return isRolledBack
}

// recordCommit must return before a value of the transaction is shown.
func (m *commitMarker) recordCommit(transactionID uint64) {
	if m.path == "" {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.transactionID = max(m.state.transactionID, transactionID)
	var encoded []byte
	for _, field := range [...]uint64{m.state.inode, m.state.transactionID, uint64(m.state.intactAfter)} {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	// The length is constant, and a truncation would let a crash erase the marker.
	file, err := os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.Write(append(encoded, m.databasePath...))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		// An outdated marker would match a snapshot of its time.
		_ = os.Remove(m.path)
	}
}

// isIntact reports whether no run can have shown a later value than the one with the entry savedAt of savedBucket, which may be nil.
func (m *commitMarker) isIntact(savedAt []byte) bool {
	return decodeTime(savedAt) > m.state.intactAfter
}
