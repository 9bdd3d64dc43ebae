package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// startStream passes the fragments of an update on to the children as they arrive, once the
// announcement in the first has been verified. forwardUpdate releases the last one.
func (p *Peer) startStream(from *link, a *transport.Assembly) {
	r := &wire.Reader{Bytes: a.GetFirstFragment()}
	id, n, last := p.getUpdateHead(from, r)
	f := p.feeds.getPublic(id)
	if r.HasFailed || f == nil || from != f.parent || !f.hasChildren() || p.faults.RewriteRecord != nil {
		return
	}
	announcement, err := p.options.VerifyRecord(id, f.descriptor, record.CutAnnouncement(r.Bytes))
	if err != nil || announcement.Compare(f.record) <= 0 {
		return
	}
	var w wire.Writer
	putUpdateHead(&w, f, &n, last.originAt)
	w.PutRaw(r.Bytes)
	var recipients []*transport.Link
	for _, c := range f.node.ListChildren() {
		if c.Link != from && c.Link.isUsable() {
			recipients = append(recipients, &c.Link.Link)
		}
	}
	p.transport.Stream(a, msgUpdate, id, w.Bytes, recipients)
}
