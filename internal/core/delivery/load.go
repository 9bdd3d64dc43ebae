package delivery

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// On average a peer sends as many copies as it receives. Relays, second copies and precise placement multiply that, which a peer
// with few feeds can afford. One with many is bandwidth-bound. Among its like it takes each feed once, from any neighbor that
// watches it, and only the rest needs the routers, which admit those as their uplinks allow. Other neighbors serve it as usual.
const (
	// maxSpareWatchedLoad is the fraction of the uplink that the first packets of the watched feeds fill in a bandwidth-bound peer.
	maxSpareWatchedLoad = 0.07
	// maxRelayingLoad is the load of the children from which a deferrable subscription may not open a route.
	maxRelayingLoad = maxUplinkLoad / 2
	// A subscription is deferrable for maxDeferredRepairCount repairs, which take about half a minute.
	maxDeferredRepairCount = 6
	// One in feedsPerTrialBackup feeds of a bandwidth-bound peer may have a backup that has yet to deliver. For another peer under load it is
	// one in feedsPerLoadedBackup, so that the few feeds without a fetcher leave some backups to the rest.
	feedsPerTrialBackup  = 40
	feedsPerLoadedBackup = 8
	maxUrgentSearchCount = 6
)

// refreshLoads recomputes the loads once per tick, and whenever the feeds have multiplied, as when a page subscribes to all at once.
func (p *Protocol) refreshLoads() {
	if p.Now-p.loadsAt < driver.TickInterval && len(p.feeds.Entries) <= p.loadsFeedCount*5/4 {
		return
	}
	p.uplinkLoad, p.watchedLoad, p.loadsAt, p.loadsFeedCount = 0, 0, p.Now, len(p.feeds.Entries)
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if copyCount := f.Node.CountActive() + len(f.standbyChildren); copyCount > 0 {
			p.uplinkLoad += float64(copyCount) * max(p.getCopyLoad(f), p.estimateFirstPacketLoad(f))
		}
		if f.IsWatched && !f.IsPrivate {
			p.watchedLoad += p.estimateFirstPacketLoad(f)
		}
	}
}

// estimateFirstPacketLoad is getCopyLoad for at most one packet per update. f may be nil, or have no record yet.
func (p *Protocol) estimateFirstPacketLoad(f *Feed) float64 {
	size, interval := transport.MaxBodyBytes/2, driver.FreshnessBound
	if f != nil {
		if interval = f.GetUpdateInterval(); f.Record != nil {
			size = min(f.Record.GetUpdateBytes()+updateOverheadBytes, transport.MaxBodyBytes)
		} else if f.Descriptor.Contract.Period == 0 {
			interval = max(interval, driver.FreshnessBound)
		}
	}
	return float64(size) / interval.Seconds() / p.network.Transport.GetUplinkRate()
}

func (p *Protocol) isBandwidthBound() bool {
	p.refreshLoads()
	return p.watchedLoad > maxSpareWatchedLoad
}

// isDeferrable reports whether l may ignore a subscription for f's first value, which this peer repeats while it looks for a slot. No router's route depends on it.
func (p *Protocol) isDeferrable(f *Feed, l *network.Link) bool {
	return f.Announcement == nil && p.isBandwidthBound() && l != f.Placed && f.repairCount < maxDeferredRepairCount && !f.Node.HasPlacedChild() &&
		(p.network.Role != network.RoleRouter || !f.HasChildren())
}

// admitSubscription reports whether the uplink has room for l's deferrable subscription to a feed. A root has to take it, because all slots descend from there.
// A router that took them all would also fail to run its elections, and to pass on the searches that relieve it.
func (p *Protocol) admitSubscription(id wire.FeedID, l *network.Link) bool {
	f := FeedOf(p.feeds.GetPublic(id))
	switch p.refreshLoads(); {
	case !p.isBandwidthBound() || (f != nil && f.HasChild(l)) || p.network.SelectNextHop(uint64(id), 0) == nil:
		return true
	case p.network.Transport.HasFastUplink() || p.watchedLoad > 1:
		// The uplink's rate is then no bound. A peer that could not send each of its feeds once has not measured it yet, or no search would relieve it.
		return true
	case p.uplinkLoad > maxUplinkLoad:
		return false
	case (f == nil || !f.IsCarried()) && (p.uplinkLoad > maxRelayingLoad || p.network.IsCongested()):
		return false
	}
	p.uplinkLoad += p.estimateFirstPacketLoad(f)
	return true
}

// getSearchUrgency lets a few searches pass the repeated subscriptions, which keep the repair budget empty for as long as the routers are overloaded.
func (p *Protocol) getSearchUrgency(f *Feed, openCount int) transport.Urgency {
	if f.Placed == nil && openCount < maxUrgentSearchCount && p.isBandwidthBound() {
		// The rest of the overdraft is for Get.
		return transport.UrgencyDeadline / 2
	}
	return transport.UrgencyLow
}

// mayTryBackup reports whether the peer can afford another backup that has yet to deliver, or one has outdone parent. If none does, the updates are late for everyone.
func (p *Protocol) mayTryBackup(parent *network.Link) bool {
	feedsPerBackup := feedsPerLoadedBackup
	if p.isBandwidthBound() {
		feedsPerBackup = feedsPerTrialBackup
	} else if !p.network.IsUnderLoad() {
		return true
	}
	trialCount := 0
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if f.Parent == parent && f.Backup != nil && f.backupWinCount > 0 {
			return true
		}
		trialCount += driver.CompareBools(f.Backup != nil && f.backupWinCount == 0 && f.repairCount > 0, false)
	}
	return trialCount <= len(p.feeds.Entries)/feedsPerBackup
}
