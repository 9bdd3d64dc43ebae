package feed

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// PackWhole returns the wire form of announced with the content of source, for a peer that may have no other version.
// A content that has come as a delta or from storage is compressed on its first such use.
func (f *Feed) PackWhole(announced, source *record.Record) []byte {
	if !source.NeedsCompression() {
		return announced.Pack(source)
	}
	if f.compressed == nil || f.compressed.Hash != source.Hash {
		f.compressed = source.Compress(nil)
	}
	return announced.Pack(f.compressed)
}

// PackUpdate is PackWhole for a peer that has the previous version. One that has not takes the result for an announcement.
func (f *Feed) PackUpdate(announced, source *record.Record) []byte {
	if source.HasDelta() {
		return announced.PackDelta(source)
	}
	return f.PackWhole(announced, source)
}

// CompressFetched returns the record of this peer's own request with its compressed forms. previous is the last published version, or nil.
// The base may be one version older than that, because the watchers keep the version that they have replaced.
func (f *Feed) CompressFetched(fetched, previous *record.Record) *record.Record {
	switch {
	case f.Record == nil:
	case f.Record.Hash == fetched.Hash:
		return fetched.WithContent(f.Record)
	case previous != nil && previous.Epoch == f.Record.Epoch && previous.Version <= f.Record.Version+1:
		return fetched.Compress(f.Record)
	}
	return fetched.Compress(nil)
}

// resolveDelta returns a verified record that HasDelta with its content, or without if the peer lacks its base.
func (t *Table) resolveDelta(f *Feed, received *record.Record) (*record.Record, error) {
	if f.Record != nil && f.Record.Hash == received.Hash {
		return received.WithContent(f.Record), nil
	}
	for _, base := range [...]*record.Record{f.Record, f.replaced} {
		if base != nil && base.GetDigest() == received.GetBaseDigest() {
			return received.ApplyDelta(base)
		}
	}
	if base := t.handler.FindHeldContent(f, received.GetBaseDigest()); base != nil {
		return received.ApplyDelta(base)
	}
	return received, nil
}
