package core

import (
	"bytes"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// BuildRoleKey returns the key of the stored role, which no version, ledger or run age has.
func BuildRoleKey() store.Key { return store.Key(bytes.Repeat([]byte{0xfd}, len(store.Key{}))) }

// storeRole writes or deletes the stored role when that is due.
func (p *Peer) storeRole() {
	switch value, isDue := p.network.TakeRoleWrite(); {
	case value != nil:
		p.replication.Store.PutEntry(store.Entry{Key: BuildRoleKey(), Value: value})
	case isDue:
		p.replication.Store.DeleteEntry(BuildRoleKey())
	}
}

// restoreRole reports whether entry is the stored role, and deletes it if it has expired.
func (p *Peer) restoreRole(entry store.Entry) bool {
	if entry.Key != BuildRoleKey() {
		return false
	}
	if !p.network.RestoreRole(entry.Value) {
		p.replication.Store.DeleteEntry(entry.Key)
	}
	return true
}
