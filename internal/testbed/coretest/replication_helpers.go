package coretest

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

// LimitUplinks makes the packets of each tab queue for an uplink of bytesPerSecond.
func (n *Network) LimitUplinks(bytesPerSecond int) {
	freeTimes := map[*Tab]core.Time{}
	n.OnPacket = func(from, _ *Tab, packet []byte) {
		freeTimes[from] = max(freeTimes[from], n.Now) + time.Duration(len(packet))*time.Second/time.Duration(bytesPerSecond)
		from.SendDelay = freeTimes[from] - n.Now
	}
}

// RequireRetrievedContent fails unless, on every tab and within the time limit, GetByHash returns the expected content of version,
// and Get returns it too or lists it in its error.
func (s *OrderedSource) RequireRetrievedContent(version uint64, expected string) {
	n := s.Network
	n.T.Helper()
	for _, tab := range n.ListRunning() {
		byVersion, byHash := tab.StartGets(s.Descriptor, version, []byte(expected))
		if n.Run(replication.GetTimeLimit); tab.Gets[byHash] == nil || string(tab.Gets[byHash].Content) != expected {
			n.T.Fatalf("GetByHash of version %d returned %q on tab %d, expected %q", version, ListContentTexts(tab.ListFound(byHash)), tab.Index, expected)
		}
		if found := ListContentTexts(tab.ListFound(byVersion)); !slices.Contains(found, expected) {
			n.T.Fatalf("Get of version %d found %q on tab %d, expected %q among them", version, found, tab.Index, expected)
		}
	}
}
