package boltfile

// visitUnreachableLeaves passes on, with a nil bucket, the values of the leaves that are neither reachable nor free.
// Those were below a damaged page. It follows the walk and the freelist. If that is damaged too, deleted and replaced entries are among them, as in an older copy of the file.
func (i *inspector) visitUnreachableLeaves() {
	header := make([]byte, pageHeaderBytes)
	for id := uint64(2); id < min(i.pageCount, uint64(i.fileBytes/i.pageBytes)); id++ {
		if i.isClaimed[id] || !i.readAtPage(header, id) || order.Uint64(header) != id || order.Uint16(header[8:]) != leafPage {
			continue
		}
		elements, _, _ := decodeElements(i.readPage(id), keyRange{})
		for _, e := range elements {
			if !e.isBucket {
				i.visit(nil, e.key, e.value)
			}
		}
	}
}
