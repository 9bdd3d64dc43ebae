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
	id := FeedID(r.GetUint64())
	n := p.getNotice(r, from.GetClockOffset())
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
	w.PutRaw(r.Bytes)
	var recipients []*transport.Link
	for _, c := range f.children {
		if c.link != from && c.link.isUsable() {
			recipients = append(recipients, &c.link.Link)
		}
	}
	p.transport.Stream(a, msgUpdate, id, w.Bytes, recipients)
}
