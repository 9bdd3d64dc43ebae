package boltfile

// visitUnreachableLeaves passes on, with a nil bucket, the values of the leaves that are neither reachable nor free.
// Those were below a damaged page. It must follow a complete walk and an intact freelist, because a free page has deleted and replaced entries.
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
