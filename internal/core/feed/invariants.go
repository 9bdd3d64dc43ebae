//go:build !wasm

package feed

import (
	"crypto/sha256"
	"fmt"
)

// CheckInvariants returns an error if the table is not sorted, a timer is earlier than the table's deadline, or a record does not match its hash.
func (t *Table) CheckInvariants() error {
	for index, entry := range t.Entries {
		switch f := entry.Feed; {
		case entry.id != f.ID || t.Find(f.ID, f.IsPrivate) != f || (index > 0 && t.Entries[index-1].id > entry.id):
			return fmt.Errorf("feed %x is at index %d of the table, where a search by its id does not find it", f.ID, index)
		case entry.Deadline < t.Deadline:
			return fmt.Errorf("feed %x has a timer at %v, expected none before the table's deadline %v", f.ID, entry.Deadline, t.Deadline)
		case index/blockEntryCount < len(t.blockDeadlines) && entry.Deadline < t.blockDeadlines[index/blockEntryCount]:
			return fmt.Errorf("feed %x has a timer at %v, expected none before its block's deadline %v", f.ID, entry.Deadline, t.blockDeadlines[index/blockEntryCount])
		case f.Record != nil && (!f.Record.HasContent || sha256.Sum256(f.Record.Content) != f.Record.Hash):
			return fmt.Errorf("version %d of feed %x lacks the content that its hash names", f.Record.Version, f.ID)
		case f.Announcement != nil && f.Announcement.Compare(f.Record) != 0:
			return fmt.Errorf("feed %x has an announcement of version %d that is not its record's", f.ID, f.Announcement.Version)
		}
	}
	return nil
}
