package core

// countRootedFeeds returns the number of trees whose root this peer is.
func (p *Peer) countRootedFeeds() (count int) {
	for _, entry := range p.feeds.Entries {
		if feedOf(entry.Feed).Root != nil && feedOf(entry.Feed).isCarried() {
			count++
		}
	}
	return count
}
