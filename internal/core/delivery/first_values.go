package delivery

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A newcomer can subscribe only a round trip after its first hello, so that hello names its feeds. The router answers it
// with the versions that it has, and obtains the others meanwhile.

// minHedgedTabCount is the size of a mesh from which a route has enough hops for a second one to be shorter.
const minHedgedTabCount = 1000

// EncodeWatchedFeeds returns up to maxCount lists of up to maxBytes, which have the ids and descriptors of the watched public feeds.
func (p *Protocol) EncodeWatchedFeeds(maxCount, maxBytes int) (lists [][]byte) {
	for _, entry := range p.feeds.Entries {
		if f := entry.Feed; f.IsWatched && !p.feeds.IsFetchedLocally(f) {
			var w wire.Writer
			if w.PutUint64(uint64(f.ID)); f.Descriptor.IsBatched() {
				// Its first subscription also names its group and its stored requests, so the router must not make one.
				w.PutBytes(nil)
			} else {
				feed.PutDescriptor(&w, f.Descriptor)
			}
			switch {
			case len(lists) > 0 && len(lists[len(lists)-1])+len(w.Bytes) <= maxBytes:
				lists[len(lists)-1] = append(lists[len(lists)-1], w.Bytes...)
			case len(lists) < maxCount && len(w.Bytes) <= maxBytes:
				lists = append(lists, w.Bytes)
			}
		}
	}
	return lists
}

// HandleWatchedFeeds answers a list from EncodeWatchedFeeds on l, which need not be ready. It subscribes to
// the feeds that this router lacks, and of which it is not the root.
func (p *Protocol) HandleWatchedFeeds(l *network.Link, r *wire.Reader) {
	for len(r.Bytes) > 0 {
		id, descriptor := wire.FeedID(r.GetUint64()), r.GetBytes()
		if r.HasFailed {
			return
		}
		if f := FeedOf(p.feeds.GetPublic(id)); f != nil && !f.IsGroup() && (f.IsCarried() || f.Root != nil) {
			p.sendFirstValue(f, l)
		} else if len(descriptor) > 0 && p.network.SelectNextHop(uint64(id), 0) != nil && p.admitSubscription(id, l) {
			if f = FeedOf(p.feeds.Open(id, descriptor, false)); f != nil && !f.IsGroup() {
				f.prefetchUntil = p.Now + p.GetBackupDelay()
				p.ReconcileFeed(f)
			}
		}
	}
}

// selectNamedRouter returns the router that is answering this newcomer's hello, or reports that f waits for its link. The link
// opened before route, so half a round trip more shows that it has lost a packet.
func (p *Protocol) selectNamedRouter(f *Feed, route *network.Link) (selected *network.Link, isAwaited bool) {
	for _, l := range p.network.Links.All {
		waitUntil := l.FeedsNamedAt + route.GetRoundTrip()*3/2
		switch {
		case l.FeedsNamedAt == 0 || p.Now >= waitUntil:
		case l.State == network.LinkOpen:
			p.scheduleReview(f, waitUntil)
			return nil, true
		case l.IsUsable() && l.Role == network.RoleRouter:
			return l, false
		}
	}
	return nil, false
}

// sendFirstValue sends nothing that would cost much if the newcomer chose another parent, as it may under load.
func (p *Protocol) sendFirstValue(f *Feed, l *network.Link) {
	if f.Announcement == nil || p.awaitsRestart(f) || p.network.IsUnderLoad() || !p.network.Transport.HasRoom() || slices.Contains(l.FirstValues, f.describeFirstValue()) {
		return
	}
	if m := p.buildCatchUp(f, true); m.Record != nil && m.Size() <= transport.MaxIdleMessageBytes {
		p.sendUpdate(f, l, m)
		l.FirstValues = append(l.FirstValues, f.describeFirstValue())
	}
}

func (f *Feed) describeFirstValue() network.FirstValue {
	return network.FirstValue{Feed: f.ID, AcceptedAt: f.AcceptedAt, CheckedAt: f.Notice.CheckedAt}
}

// takeFirstValue reports whether f's latest update has answered the hello on l, and so answers its first subscription too.
func (p *Protocol) takeFirstValue(f *Feed, l *network.Link) bool {
	if l.FirstValues != nil && p.Now-l.ReadyAt > l.GetRetryTimeout() {
		// The newcomer has declined the values for which it had no subscription yet.
		l.FirstValues = nil
	}
	count := len(l.FirstValues)
	l.FirstValues = slices.DeleteFunc(l.FirstValues, func(sent network.FirstValue) bool { return sent == f.describeFirstValue() })
	return len(l.FirstValues) < count
}

// hedgeFirstValue subscribes to a newly watched feed that no neighbor has on a second route too, which may meet the tree sooner.
// A newcomer does not, because it subscribes to all its feeds at once, and may be part of a crowd.
func (p *Protocol) hedgeFirstValue(f *Feed) {
	isSettled := p.network.Join.JoinedAt != 0 && p.Now-p.network.Join.JoinedAt > BackupInterval
	if !f.IsWatched || f.Record != nil || f.Standby != nil || f.Backup != nil || !isSettled || p.isBandwidthBound() || p.network.IsUnderLoad() {
		return
	}
	if p.network.EstimateTabCount() < minHedgedTabCount {
		return
	}
	if backup := p.selectBackup(f); backup != nil && p.network.Transport.TakeRepairTokens(1, transport.UrgencyLow) {
		p.SetBackup(f, backup, p.Now+2*p.GetBackupDelay())
	}
}
