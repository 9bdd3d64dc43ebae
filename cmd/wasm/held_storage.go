//go:build wasip1

package main

import (
	"strconv"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// WriteHeld implements core.Storage.
func (*wasmDriver) WriteHeld(batch *store.Batch) {
	for index := range batch.Deletes {
		hostDeleteHeld(viewBytes(batch.Deletes[index][:]))
	}
	for index := range batch.Puts {
		hostPutHeld(viewBytes(batch.Puts[index].Key[:]), viewBytes(batch.Puts[index].Value))
	}
	hostCommitHeld()
}

// HandleWriteResult completes hostCommitHeld.
//
//go:wasmexport handleWriteResult
func HandleWriteResult(nowMs float64, isSuccess bool) {
	d := beginCall(nowMs)
	d.peer.HandleWriteResult(d.now, isSuccess)
}

// RestoreHeld takes a key and a value for each stored entry as its arguments.
//
//go:wasmexport restoreHeld
func RestoreHeld(nowMs float64) {
	entries := make([]store.Entry, len(arguments)/2)
	for index := range entries {
		copy(entries[index].Key[:], arguments[2*index])
		entries[index].Value = arguments[2*index+1]
	}
	d := beginCall(nowMs)
	if damagedCount := d.peer.RestoreHeld(d.now, entries); damagedCount > 0 {
		hostReportError("held versions that fail their hash or checksum are not served: " + strconv.Itoa(damagedCount) + " entries of IndexedDB")
	}
}

//go:wasmimport fetchmesh deleteHeld
func hostDeleteHeld(key string)

//go:wasmimport fetchmesh putHeld
func hostPutHeld(key, value string)

// hostCommitHeld writes the deletes and puts since its last call in one transaction.
//
//go:wasmimport fetchmesh commitHeld
func hostCommitHeld()
