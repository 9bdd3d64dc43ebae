package node

import (
	"crypto/sha256"
	"unsafe"
)

// credentialsIdentity is equal for feeds of one source that send the same credentials.
type credentialsIdentity struct {
	digest [sha256.Size]byte
	fetch  unsafe.Pointer
}

// replaceCredentials reports whether feed has other credentials than the last subscription to its source.
func (n *Node) replaceCredentials(feed *Feed) (hasChanged bool) {
	identity := credentialsIdentity{sha256.Sum256(feed.Source.AppendCredentials(nil)), feed.getFetchIdentity()}
	hasChanged, n.lastCredentials[feed.Source.Key] = n.lastCredentials[feed.Source.Key] != identity, identity
	return hasChanged
}

// getFetchIdentity returns a value that differs between two closures of one function literal, unlike reflect.Value.Pointer.
func (f *Feed) getFetchIdentity() unsafe.Pointer {
	return *(*unsafe.Pointer)(unsafe.Pointer(&f.Fetch)) //nolint:gosec // A func value is a pointer, which is only compared.
}

// selectCredentialsID returns the core.SubscribeOptions.CredentialsID of a feed that is not in n.watches yet.
func (n *Node) selectCredentialsID(feed *Feed) (id uint32) {
	if !feed.Source.IsPrivate || !feed.Descriptor.IsBatched() {
		return 0
	}
	for _, w := range n.watches {
		if w.credentialsID != 0 && w.feed.getFetchIdentity() == feed.getFetchIdentity() && w.feed.Source.HasSameCredentials(feed.Source) {
			return w.credentialsID
		}
		id = max(id, w.credentialsID)
	}
	return id + 1
}
