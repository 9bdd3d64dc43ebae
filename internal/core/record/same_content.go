package record

// HasSameContent reports whether p and other name the same bytes, under any number.
func (p Position) HasSameContent(other Position) bool { return p[hashIndex] == other[hashIndex] }
