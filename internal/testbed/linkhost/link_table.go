package linkhost

import "github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"

const minLinkTableSize = 16

// link is one side of a connection.
type link struct {
	// id is zero in an empty entry of a linkTable.
	id uint32
	// remoteID and remote are set by the remote side's description.
	remoteID uint32
	remote   Address
	isOpen   bool
	model    linkmodel.Link
}

// linkTable maps link ids to links by linear probing. Unlike a map, it finds a
// link with one cache miss. Pointers into it are valid until it changes.
type linkTable struct {
	entries []link
	count   int
}

// findIndex returns the index of id, or of the empty entry where it belongs.
func (t *linkTable) findIndex(id uint32) int {
	mask := len(t.entries) - 1
	index := int(id) & mask
	for t.entries[index].id != id && t.entries[index].id != 0 {
		index = (index + 1) & mask
	}
	return index
}

func (t *linkTable) get(id uint32) *link {
	if t.count == 0 {
		return nil
	}
	if l := &t.entries[t.findIndex(id)]; l.id != 0 {
		return l
	}
	return nil
}

// add inserts l, whose id must be new.
func (t *linkTable) add(l link) {
	if t.count++; t.count*8 > len(t.entries)*7 {
		previous := t.entries
		t.entries = make([]link, max(2*len(previous), minLinkTableSize))
		for _, entry := range previous {
			if entry.id != 0 {
				t.entries[t.findIndex(entry.id)] = entry
			}
		}
	}
	t.entries[t.findIndex(l.id)] = l
}

// remove deletes id, which must be present, and inserts the rest of its cluster again.
func (t *linkTable) remove(id uint32) {
	index, mask := t.findIndex(id), len(t.entries)-1
	t.entries[index] = link{}
	t.count--
	for index = (index + 1) & mask; t.entries[index].id != 0; index = (index + 1) & mask {
		moved := t.entries[index]
		t.entries[index] = link{}
		t.entries[t.findIndex(moved.id)] = moved
	}
}
