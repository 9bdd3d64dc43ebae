package delivery

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// IsLiteral reports whether a version is announced only after the holders have stored it.
func (p *Protocol) IsLiteral() bool { return p.Options.Config.Delivery == driver.DeliveryAnnouncePull }

// IsCopiedToReplicas reports whether a fetcher sends a record of size bytes to the replicas too.
// Copies of large content would delay each other in the uplink, which only a large tree without first-hop relays makes up for.
func (p *Protocol) IsCopiedToReplicas(f *Feed, size int, reachedFirstHopRelays []wire.PeerID) bool {
	return (size <= network.MaxBodyBytes || (p.handler.CountWatchers(f) >= PopularWeight && len(reachedFirstHopRelays) == 0)) && !f.Descriptor.IsBatched()
}

// GetPublishedNotice converts a notice from the fetcher's clock, whose reading is also in m.stamp.
func (p *Protocol) GetPublishedNotice(m *network.Routed, r *wire.Reader) feed.Notice {
	return p.feeds.GetNotice(r, r.GetUint32()-driver.ToStamp(m.Stamp))
}

// AcceptAtFirstHopRelay forwards a version that a fetcher sent to this peer as a first-hop relay.
func (p *Protocol) AcceptAtFirstHopRelay(m *network.Routed, n feed.Notice) {
	f := FeedOf(p.feeds.GetPublic(m.Feed))
	if f == nil || !f.IsCarried() {
		return
	}
	if received := p.feeds.VerifyRecord(f.AsFeed(), m.Record, m.Origin.Peer); received != nil {
		if p.RequestMissingBase(f, m, received, n, false); f.IsFirstHopRelay {
			p.SampleFirstHop(f, m, received)
			p.markDirect(f, n)
		}
		p.display.SampleUpdateClock(f.AsDisplay(), received, n)
		p.AcceptUpdate(f, received, n, nil, driver.OriginPeer, p.Now-f.Node.GetArrival())
	} else {
		p.PassOnUnverified(f, m, m.Payload)
	}
}

// SampleFirstHop takes in how much later than a fetcher's first copy of a new version this peer's has arrived.
func (p *Protocol) SampleFirstHop(f *Feed, m *network.Routed, received *record.Record) {
	if received.HasContent && received.Compare(f.Record) > 0 {
		firstCopyTime := p.network.Transport.GetTypicalRoundTrip()/2 + p.network.Transport.EstimateSlowStart(len(m.Record)) + p.getCopyTime(f)
		f.Node.AddArrivalSample(p.Now - m.GetUnbiasedStamp() - firstCopyTime)
	}
}

func (p *Protocol) getNextUpdateDeadline(n feed.Notice) wire.Time {
	return max(n.DueAt, p.Now) + driver.FreshnessBound
}

func (p *Protocol) markDirect(f *Feed, n feed.Notice) {
	f.Depth, f.directUntil = 0, p.getNextUpdateDeadline(n)
	f.Node.InitArrival()
	p.scheduleReview(f, p.Now+reportDelay)
}

// AcceptAnnouncement is AcceptUpdate for a record whose content may be in the store.
func (p *Protocol) AcceptAnnouncement(f *Feed, announced *record.Record, n feed.Notice, origin driver.Origin) {
	p.replication.RenewProof(f.AsReplication(), announced)
	// A replica that gets fragmented content only from the root is an ordinary child, which is served in the order of its weight.
	// The content of its own request says nothing about whether other fetchers send it a copy.
	isDirect := f.Root != nil || (announced.HasContent && announced != f.Record) || !f.IsLarge()
	if content := f.FindContent(announced); !announced.HasContent && content.Compare(f.Record) > 0 {
		announced = announced.WithContent(content)
	}
	if origin == driver.OriginPeer {
		p.display.SampleUpdateClock(f.AsDisplay(), announced, n)
		if f.HoldingUntil = p.getNextUpdateDeadline(n); isDirect {
			p.markDirect(f, n)
		}
	}
	// A fetcher's own subtree gets the update early, which says nothing about its slots.
	p.AcceptUpdate(f, announced, n, nil, origin, p.Now-f.Node.GetArrival())
}
