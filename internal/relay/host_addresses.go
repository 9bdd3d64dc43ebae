package relay

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"time"
)

// hostAddressLifetime is how long a list of the host's addresses is used. A floating address can be added at any time.
const hostAddressLifetime = time.Second

// hostAddresses knows the IPv4 addresses at which a packet is delivered to this host. It is safe for concurrent use.
type hostAddresses struct {
	listAddresses func() ([]net.Addr, error)

	mutex     sync.Mutex
	addresses map[netip.Addr]bool
	expiresAt time.Time
}

// contains reports whether address is one of the host's, or the broadcast address of one of its networks.
// While the system has never returned a list, that is assumed of every address.
func (h *hostAddresses) contains(address netip.Addr, now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !now.Before(h.expiresAt) {
		h.expiresAt = now.Add(hostAddressLifetime)
		if assigned, err := h.listAddresses(); err == nil {
			h.addresses = collectLocalAddresses(assigned)
		}
	}
	return h.addresses == nil || h.addresses[address]
}

func collectLocalAddresses(assigned []net.Addr) map[netip.Addr]bool {
	addresses := map[netip.Addr]bool{}
	for _, entry := range assigned {
		network, err := netip.ParsePrefix(entry.String())
		if err != nil || !network.Addr().Is4() {
			continue
		}
		// Networks of one or two addresses have no broadcast address (RFC 3021).
		if addresses[network.Addr()] = true; network.Bits() < 31 {
			broadcast := network.Addr().As4()
			binary.BigEndian.PutUint32(broadcast[:], binary.BigEndian.Uint32(broadcast[:])|^uint32(0)>>network.Bits())
			addresses[netip.AddrFrom4(broadcast)] = true
		}
	}
	return addresses
}
