package cluster

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

const (
	// probeInterval is the time between retrieval probes, over all hosts.
	probeInterval = time.Second / 20
	// probeWindow is how long after it was saved a version is probed.
	probeWindow = 10 * time.Minute
	// partitionMargin is how long after a partition its longer time limit for probes applies.
	partitionMargin = time.Minute
	// generationMargin is how many generations other hosts may be ahead of twice this host's latest.
	generationMargin = 16
	// An external peer's tab is externalTabBase plus its id modulo externalTabCount. e2e/cluster-tabs.ts computes the same.
	externalTabBase  = 1_000_000_000
	externalTabCount = 1 << 28
)

type versionKey struct {
	feed    int
	version uint64
}

type versionEntry struct {
	versionKey
	holders []*supervisedTab
	isSaved bool
	savedAt time.Duration
	hash    check.Hash
}

// versionLog has the versions that this host's tabs hold or have reported saved.
type versionLog struct {
	entries map[versionKey]*versionEntry
	// saved is in order of arrival.
	saved []*versionEntry
	// tabIDs maps the peers of all slots, in generations below generationCount, to their tabs.
	tabIDs          map[core.PeerID]int
	generationCount int
	// probeCount counts the probes of random versions, of which every second is by version.
	probeCount int
}

func (l *versionLog) getEntry(event check.Event) *versionEntry {
	key := versionKey{event.Feed, event.Version}
	if l.entries[key] == nil {
		l.entries[key] = &versionEntry{versionKey: key}
	}
	return l.entries[key]
}

func (l *versionLog) addHolder(event check.Event, tab *supervisedTab) {
	if entry := l.getEntry(event); !entry.isSaved && !slices.Contains(entry.holders, tab) {
		entry.holders = append(entry.holders, tab)
	}
}

// markSaved returns the entry of event, or nil if it was saved before.
func (l *versionLog) markSaved(event check.Event) *versionEntry {
	entry := l.getEntry(event)
	if entry.isSaved {
		return nil
	}
	entry.isSaved, entry.savedAt, entry.hash, l.saved = true, event.Time, event.Hash, append(l.saved, entry)
	return entry
}

// findTabIDs returns the tabs of peers, which may run on any host or be external.
func (s *supervisor) findTabIDs(peers []core.PeerID) []int {
	latestGeneration := 0
	for _, tab := range s.tabs {
		latestGeneration = max(latestGeneration, tab.Generation)
	}
	log, tabIDs := &s.versions, []int{}
	for _, peer := range peers {
		id, isFound := log.tabIDs[peer]
		for ; !isFound && log.generationCount < 2*latestGeneration+generationMargin; id, isFound = log.tabIDs[peer] {
			s.addGeneration()
		}
		if !isFound {
			id = externalTabBase + int(peer%externalTabCount)
		}
		tabIDs = append(tabIDs, id)
	}
	return tabIDs
}

func (s *supervisor) addGeneration() {
	log := &s.versions
	if log.tabIDs == nil {
		log.tabIDs = map[core.PeerID]int{}
	}
	for slot := range s.Workload.Slots {
		// NewPeer derives the id from the seed and calls no Host method.
		if peer, err := core.NewPeer(0, buildPeerOptions(s.Config, s.Workload.DrawTab(slot, log.generationCount)), nil); err == nil {
			log.tabIDs[peer.ID()] = computeTabID(s.Workload, slot, log.generationCount)
		}
	}
	log.generationCount++
}

func (s *supervisor) probeRandomVersion() {
	log, now := &s.versions, s.clock.getTime()
	for len(log.saved) > 0 && log.saved[0].savedAt < now-probeWindow {
		log.saved = log.saved[1:]
	}
	// A trace does not say which side a tab is on, so merged traces cannot judge a probe near a partition.
	for _, event := range s.Workload.Events {
		if !s.isSingleHost() && event.Type == scenario.EventPartition && now > event.Start-replication.GetTimeout && now < event.End+partitionMargin {
			return
		}
	}
	if len(log.saved) > 0 {
		log.probeCount++
		s.probeVersion(log.saved[s.random.IntN(len(log.saved))], log.probeCount%2 == 0)
	}
}

// probeVersion makes a random counted tab retrieve a version.
func (s *supervisor) probeVersion(saved *versionEntry, isByVersion bool) {
	tabs := slices.DeleteFunc(s.listOpenTabs(), func(tab *supervisedTab) bool {
		return tab.isPaused || tab.isMisbehaving || tab.Class.NAT == scenario.NATBlocked
	})
	if len(tabs) == 0 {
		return
	}
	tab := tabs[s.random.IntN(len(tabs))]
	probe := check.Probe{Feed: saved.feed, Version: saved.version}
	if !isByVersion {
		probe.Hash = saved.hash
	}
	s.recordTabEvent(tab, probe.BuildEvent(check.KindProbe))
	tab.sendCommand(command{Kind: commandProbe, Probe: probe, StartedAt: s.clock.getTime()})
}
