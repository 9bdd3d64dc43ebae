package delivery

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A child sends its parent nothing between updates, so it would notice a crash only when the next one is overdue.
// It therefore pings a quiet parent shortly before, if a crash would delay many watchers or crashes are frequent.
const (
	// minProbedSilence is the product of a subtree's watchers and its parent's silence from which a ping is worth its bytes.
	minProbedSilence = 20 * time.Second
	// While departureSilentCount links are silent, crashes are so frequent that a single watcher pings too.
	departureSilentCount = 2
	// A peer with few links cannot tell that, so one with reportedSilentCount silent links, of at most linksPerSilentLink
	// times as many, says it in its updates. That holds for crashReportLifetime.
	reportedSilentCount = 4
	linksPerSilentLink  = 10
	crashReportLifetime = 15 * time.Second
)

// countSilentLinks returns the number of silent links at about the last tick.
func (p *Protocol) countSilentLinks() int {
	if p.Now-p.silentLinksCountedAt >= driver.TickInterval/4 {
		p.silentLinkCount, p.silentLinksCountedAt = 0, p.Now
		for _, l := range p.network.Links.All {
			p.silentLinkCount += driver.CompareBools(l.IsSilent(), false)
		}
	}
	return p.silentLinkCount
}

// hasManyCrashedNeighbors reports whether this peer's own links show that crashes are frequent.
func (p *Protocol) hasManyCrashedNeighbors() bool {
	return p.countSilentLinks() >= max(reportedSilentCount, len(p.network.Links.All)/linksPerSilentLink)
}

// areCrashesFrequent reports whether this peer's links or a parent's show that.
func (p *Protocol) areCrashesFrequent() bool {
	return p.Now < p.crashesReportedUntil || p.hasManyCrashedNeighbors()
}

// scheduleProbe sets the time of the ping that leaves time to replace f's parent before an update arrives at expectedAt.
func (p *Protocol) scheduleProbe(f *Feed, expectedAt wire.Time) {
	lead := max(p.GetBackupDelay(), 2*(f.Parent.GetRetryTimeout()+p.network.Transport.GetTypicalRoundTrip()))
	if probeAt := expectedAt - lead; probeAt > p.Now {
		if f.probeAt = probeAt; f.HasChildren() {
			// The subtree adds its hops to those of the route, so its top starts earlier if the period allows.
			f.probeAt = min(max(probeAt-p.GetBackupDelay()/2, p.Now+p.GetBackupDelay()*5/4), probeAt)
		}
	}
}

// probeQuietParent pings f's parent if a crash since its last packet would delay enough watchers, or follows a ping that it has not answered.
func (p *Protocol) probeQuietParent(f *Feed) {
	l := f.Parent
	if f.probeAt = 0; l == nil || p.isDirect(f) {
		return
	}
	if l.IsSilent() {
		// A peer with several silent links suspects itself first, and would blame the parent only after the update.
		p.takeBackup(f)
		return
	}
	if f.repairCount > 0 {
		// The update is overdue, and one timeout is likelier to be a crash than a lost packet.
		if l.GetWaitStart() != 0 && p.Now-l.GetHeardTime() >= l.GetRetryTimeout() {
			p.takeBackup(f)
		}
		return
	}
	silence, exposedCount := p.Now-l.GetHeardTime(), max(f.SumWeights(), 1)
	if f.Standby != nil {
		// The subtree waits only if both fail.
		exposedCount = 1
	}
	isWorthProbe := silence >= minProbedSilence/time.Duration(exposedCount) || p.countSilentLinks() >= departureSilentCount || (f.Standby == nil && p.areCrashesFrequent())
	if silence > p.GetBackupDelay() && isWorthProbe {
		p.network.ProbeLink(l)
		f.probeAt = p.Now + l.GetRetryTimeout()*9/4
	}
}

// probeOverdueParent pings the parent of an update that is overdue.
func (p *Protocol) probeOverdueParent(f *Feed) {
	// A parent that is heard may still be slow, which only a round trip shows.
	l := f.Parent
	if margin := p.getOverdueMargin(); p.Now-l.GetAckTime() > margin && (p.Now-l.GetHeardTime() > margin || p.Now-l.GetAckTime() > driver.FreshnessBound) {
		if p.network.ProbeLink(l); p.areCrashesFrequent() && l.GetWaitStart() != 0 {
			f.probeAt = max(l.GetWaitStart()+l.GetRetryTimeout(), p.Now)
		}
	}
}
