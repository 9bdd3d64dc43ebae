package relay

import (
	"net"
	"net/netip"
	"sync"

	"github.com/pion/turn/v5"
)

// maxGrantCount limits the permissions and channels of one client socket, each of which has an entry and a timer for
// minutes. An allocation serves one link, which needs one of each for every candidate of the other side.
const maxGrantCount = 128

// grant is a channel to peer or, if channel is zero, a permission for the address of peer.
type grant struct {
	relayedPort, channel uint16
	peer                 netip.Addr
}

// clientGrants mirrors the TURN server's permissions and channels. Its zero value is ready, and it is safe for concurrent use.
type clientGrants struct {
	mutex    sync.Mutex
	byClient map[netip.AddrPort]map[grant]bool
}

// observeEvents makes the server report its changes to g. It reports the end of an allocation as the deletion of each grant.
func (g *clientGrants) observeEvents(events *turn.EventHandler) {
	observePermission := func(isGranted bool) func(_, _ net.Addr, _, _, _ string, _ net.Addr, _ net.IP) {
		return func(client, _ net.Addr, _, _, _ string, relayed net.Addr, peer net.IP) {
			g.setGrant(client, grant{parseAddress(relayed).Port(), 0, parseIP(peer)}, isGranted)
		}
	}
	observeChannel := func(isGranted bool) func(_, _ net.Addr, _, _, _ string, _, _ net.Addr, _ uint16) {
		return func(client, _ net.Addr, _, _, _ string, relayed, peer net.Addr, channel uint16) {
			g.setGrant(client, grant{parseAddress(relayed).Port(), channel, parseAddress(peer).Addr()}, isGranted)
		}
	}
	events.OnPermissionCreated, events.OnPermissionDeleted = observePermission(true), observePermission(false)
	events.OnChannelCreated, events.OnChannelDeleted = observeChannel(true), observeChannel(false)
}

func (g *clientGrants) setGrant(client net.Addr, changed grant, isGranted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	key := parseAddress(client)
	if !isGranted {
		if delete(g.byClient[key], changed); len(g.byClient[key]) == 0 {
			delete(g.byClient, key)
		}
		return
	}
	if g.byClient == nil {
		g.byClient = map[netip.AddrPort]map[grant]bool{}
	}
	if g.byClient[key] == nil {
		g.byClient[key] = map[grant]bool{}
	}
	g.byClient[key][changed] = true
}

// hasRoom reports whether client may create or refresh a grant. The server does not say which of the two it asks for.
func (g *clientGrants) hasRoom(client net.Addr) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.byClient[parseAddress(client)]) < maxGrantCount
}
