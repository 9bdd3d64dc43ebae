package delivery

import (
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// StreamUpdate passes a parent's update on to the children as its fragments arrive.
func (p *Protocol) StreamUpdate(from *network.Link, a *transport.Assembly) {
	r := &wire.Reader{Bytes: a.GetFirstFragment()}
	id, n, last := p.getUpdateHead(from, r)
	if f := FeedOf(p.feeds.GetPublic(id)); !r.HasFailed && f != nil && from == f.Parent {
		p.startStream(f, from, a, r.Bytes, n, last.originAt)
	}
}

// StreamPublication does that at a holder or a first-hop relay, for what a fetcher sends.
func (p *Protocol) StreamPublication(from *network.Link, a *transport.Assembly) {
	m := p.network.DecodeRouted(wire.MsgPublish, &wire.Reader{Bytes: a.GetFirstFragment()}, from)
	if m == nil || p.IsLiteral() {
		return
	}
	r := &wire.Reader{Bytes: m.Payload}
	n, f := p.GetPublishedNotice(m, r), FeedOf(p.feeds.GetPublic(m.Feed))
	if !r.HasFailed && f != nil && p.network.IsDestination(m) {
		if len(r.Bytes) > 0 && f.Root != nil {
			f.Root.SetReachedFirstHopRelays(r.GetPeers(MaxListedFirstHopRelays))
		}
		f.Node.InitArrival()
		p.startStream(f, from, a, m.Record, n, p.Now+p.network.Transport.EstimateSlowStart(a.GetSizeLimit())-f.Node.GetArrival())
	}
}

// StreamAnswer passes the answer to a Get on as its fragments arrive. Only the requester verifies it.
func (p *Protocol) StreamAnswer(from *network.Link, a *transport.Assembly) {
	m := p.network.DecodeRouted(wire.MsgGot, &wire.Reader{Bytes: a.GetFirstFragment()}, from)
	if m == nil || m.HopCount >= network.MaxHops || p.Faults.RewriteRecord != nil {
		return
	}
	p.replication.RedirectAnswer(m)
	if next, _ := p.network.SelectRoute(m); next != nil {
		// An answer has no times, and its header must not outgrow the fragment.
		m.HopCount, m.StampUncertainty = m.HopCount+1, 0
		p.network.Transport.Stream(a, wire.MsgGot, 0, append(m.Encode().Head, m.Record...), []*transport.Link{&next.Link})
	}
}

// startStream verifies the announcement in the first fragment of a record. forwardUpdate releases the last fragment.
func (p *Protocol) startStream(f *Feed, from *network.Link, a *transport.Assembly, start []byte, n feed.Notice, originAt wire.Time) {
	if !f.HasChildren() || p.Faults.RewriteRecord != nil {
		return
	}
	announcement, err := p.Options.VerifyRecord(f.ID, f.Descriptor, record.CutAnnouncement(start))
	if err != nil || announcement.Compare(f.Record) <= 0 {
		return
	}
	var w wire.Writer
	p.PutUpdateHead(&w, f, &n, originAt)
	w.PutRaw(start)
	var recipients []*transport.Link
	for _, c := range f.Node.ListChildren() {
		if c.Link != from && c.Link.IsUsable() && !p.hasOwnCopy(f, &c, a.GetSizeLimit()) {
			recipients = append(recipients, &c.Link.Link)
		}
	}
	p.network.Transport.Stream(a, wire.MsgUpdate, f.ID, w.Bytes, recipients)
}
