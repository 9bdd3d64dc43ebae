package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A large update would wait for a link's slow start at every hop. So once its
// announcement has been verified, its fragments are passed on as they arrive.
// The last one is held back until the content has been checked against the
// hash, so that no child can complete a message that this peer would reject.
const minStreamedFragments = 4

// startStream queues the update in a, whose first fragment has arrived, for the children.
func (p *Peer) startStream(from *link, a *assembly) {
	r := &wire.Reader{Bytes: a.fragments[0]}
	id := FeedID(r.GetUint64())
	n := p.getNotice(r, from.clockOffset)
	f := p.feeds.getPublic(id)
	if r.HasFailed || f == nil || from != f.parent || len(f.children) == 0 || p.faults.RewriteRecord != nil {
		return
	}
	announcement, err := p.options.VerifyRecord(id, f.descriptor, record.CutAnnouncement(r.Bytes))
	if err != nil || announcement.Compare(f.record) <= 0 {
		return
	}
	var w wire.Writer
	w.PutUint64(uint64(id))
	putNotice(&w, &n)
	if w.PutRaw(r.Bytes); len(w.Bytes) > fragmentBytes {
		return
	}
	a.restated = w.Bytes
	for _, c := range f.children {
		if c.link != from && c.link.isUsable() {
			transfer := &bulkTransfer{link: c.link, feed: id, stream: a, byteCount: len(a.fragments) * fragmentBytes, message: message{kind: msgUpdate}}
			if p.queueTransfer(transfer) {
				a.recipients = append(a.recipients, c.link)
			}
		}
	}
}

// getStreamed returns the fragment at index as it is passed on, or nil if it is not ready.
func (a *assembly) getStreamed(index int) []byte {
	switch {
	case index == 0:
		return a.restated
	case index == len(a.fragments)-1 && !a.isAccepted:
		return nil
	}
	return a.fragments[index]
}

// acceptStream releases the last fragment of the update being handled, and returns the links that get it.
func (t *transport) acceptStream() []*link {
	if t.completed == nil {
		return nil
	}
	t.completed.isAccepted = true
	return t.completed.recipients
}

// cancelStream drops the transfers of an update that was not accepted.
func (t *transport) cancelStream(a *assembly) {
	if len(a.recipients) > 0 && !a.isAccepted {
		t.bulk = slices.DeleteFunc(t.bulk, func(b *bulkTransfer) bool { return b.stream == a })
	}
}
