package node

import (
	"encoding/binary"
	"os"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

// A copy of state.db lacks the epochs that a later run has begun, and the mesh cannot count those of every feed.
// A second file beside each markerFile therefore has the big-endian id and epoch of each feed whose last saved epoch is not zero.
const (
	epochFileSuffix = ".epochs"
	epochEntrySize  = 16
)

// loadEpochs reads the epochs of earlier runs. It must precede every concurrent use of m.
func (m *commitMarker) loadEpochs() {
	for _, file := range m.files {
		// A missing file leaves only the database's epochs.
		encoded, _ := os.ReadFile(file.path + epochFileSuffix)
		for ; len(encoded) >= epochEntrySize; encoded = encoded[epochEntrySize:] {
			feed := core.FeedID(binary.BigEndian.Uint64(encoded))
			m.epochs[feed] = max(m.epochs[feed], binary.BigEndian.Uint64(encoded[8:]))
		}
	}
}

// getEpoch returns the epoch that was last saved for feed under the database's path, or zero if unknown.
func (m *commitMarker) getEpoch(feed core.FeedID) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.epochs[feed]
}

// recordEpochs follows the commit of records, and must return before one of them is shown. It writes only if an epoch has changed.
func (m *commitMarker) recordEpochs(records map[core.FeedID]storedValue) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for feed, value := range records {
		if m.epochs[feed] != value.epoch {
			m.epochs[feed], m.hasUnwrittenEpochs = value.epoch, true
		}
	}
	if !m.hasUnwrittenEpochs {
		return
	}
	var encoded []byte
	for feed, epoch := range m.epochs {
		if epoch != 0 {
			encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, uint64(feed)), epoch)
		}
	}
	m.hasUnwrittenEpochs = false
	for _, file := range m.files {
		// The rename keeps a crash from erasing the earlier epochs.
		path := file.path + epochFileSuffix
		if os.WriteFile(path+".new", encoded, 0o600) != nil || os.Rename(path+".new", path) != nil {
			_ = os.Remove(path + ".new")
			m.hasUnwrittenEpochs = true
		}
	}
}
