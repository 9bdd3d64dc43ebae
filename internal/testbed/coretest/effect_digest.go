package coretest

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"testing"
)

// effectDigest is a checksum of every packet, request, displayed value and status of one test network.
// A change that preserves behavior preserves it, also for rules that no simulator scenario reaches.
type effectDigest struct {
	count    int
	checksum uint32
}

// startEffectDigest returns nil unless FETCHMESH_EFFECT_DIGESTS names a file, to which one line is appended when t ends.
func startEffectDigest(t testing.TB) *effectDigest {
	path := os.Getenv("FETCHMESH_EFFECT_DIGESTS")
	if path == "" {
		return nil
	}
	digest := &effectDigest{}
	t.Cleanup(func() {
		file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
		if err == nil {
			defer file.Close()
			_, err = fmt.Fprintf(file, "%s %d %08x\n", t.Name(), digest.count, digest.checksum)
		}
		if err != nil {
			t.Errorf("cannot append to FETCHMESH_EFFECT_DIGESTS: %v", err)
		}
	})
	return digest
}

func (tab *Tab) addEffect(kind byte, payload []byte, fields ...uint64) {
	digest := tab.Network.effects
	if digest == nil {
		return
	}
	header := []byte{kind}
	for _, field := range append(fields, uint64(tab.Index), uint64(tab.Network.Now)) {
		header = binary.AppendUvarint(header, field)
	}
	digest.count++
	digest.checksum = crc32.Update(crc32.Update(digest.checksum, crc32.IEEETable, header), crc32.IEEETable, payload)
}
