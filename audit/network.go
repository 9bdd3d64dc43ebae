package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The links of the wide-area scenarios. They apply to every packet, so also to TCP.
const (
	oneWayDelay    = 80 * time.Millisecond
	lossRate       = 0.02
	uplinkBitRate  = 1e6
	maxQueueDelay  = 200 * time.Millisecond
	serviceAddress = "10.214.0.1"
	// firstHostSide is the side of the first host outside minoritySide. Each such host is a side, so it can be cut off alone.
	firstHostSide = 10
)

// host is a network namespace whose only route is a TUN device of network.
type host struct {
	side              int
	address           netip.Addr
	namespace, device *os.File
	// peerByteCount counts the IP packets that other hosts have delivered to this one.
	peerByteCount atomic.Int64
}

// network forwards packets between its hosts and the services, which run in the audit's own namespace.
type network struct {
	mutex    sync.RWMutex
	services *host
	hosts    map[netip.Addr]*host
	// cutSides reach no other side. Those that are also in offlineSides do not reach the services either.
	cutSides, offlineSides []int
}

type packet struct {
	data        []byte
	destination *host
	dueAt       time.Time
}

func createNetwork() (*network, error) {
	if os.Getenv("FETCHMESH_ISOLATED") == "" {
		return nil, errors.New("this --scenario adds network devices, so it needs the network namespace of e2e/isolate.sh")
	}
	services := &host{address: netip.MustParseAddr(serviceAddress)}
	n := &network{services: services, hosts: map[netip.Addr]*host{services.address: services}}
	if err := services.createDevice(); err != nil {
		return nil, err
	}
	go n.forwardPackets(services)
	return n, nil
}

// addHost creates a host on minoritySide, or on a side of its own.
func (n *network) addHost(isMinority bool) (*host, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	h := &host{side: firstHostSide + len(n.hosts) - 1, address: netip.AddrFrom4([4]byte{10, 214, 1, byte(len(n.hosts))})}
	if isMinority {
		h.side = minoritySide
	}
	if err := h.createNamespace(); err != nil {
		return nil, fmt.Errorf("create the host %v: %w", h.address, err)
	}
	n.hosts[h.address] = h
	go n.forwardPackets(h)
	return h, nil
}

// findDestination returns the host that data is for, or nil if it is no IPv4 packet, its address is unknown or a partition drops it.
func (n *network) findDestination(source *host, data []byte) *host {
	if len(data) < 20 || data[0]>>4 != 4 {
		return nil
	}
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	destination, blockedSides := n.hosts[netip.AddrFrom4([4]byte(data[16:20]))], n.cutSides
	if source == n.services || destination == n.services {
		blockedSides = n.offlineSides
	}
	if destination == nil || source.side != destination.side && (slices.Contains(blockedSides, source.side) || slices.Contains(blockedSides, destination.side)) {
		return nil
	}
	return destination
}

// forwardPackets delays, drops and delivers the packets of source until the audit exits. The services have no uplink limit.
func (n *network) forwardPackets(source *host) {
	queue := make(chan packet, 8192)
	defer close(queue)
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.dueAt))
			if _, err := p.destination.device.Write(p.data); err == nil && source != n.services {
				p.destination.peerByteCount.Add(int64(len(p.data)))
			}
		}
	}()
	var idleAt time.Time
	for buffer := make([]byte, 2048); ; {
		size, err := source.device.Read(buffer)
		if err != nil {
			return
		}
		wait := max(0, time.Until(idleAt))
		if wait > maxQueueDelay {
			continue
		}
		if idleAt = time.Now().Add(wait); source != n.services {
			idleAt = idleAt.Add(time.Duration(float64(8*size) / uplinkBitRate * float64(time.Second)))
		}
		if destination := n.findDestination(source, buffer[:size]); destination != nil && rand.Float64() >= lossRate {
			queue <- packet{slices.Clone(buffer[:size]), destination, idleAt.Add(oneWayDelay)}
		}
	}
}

// setCut starts or ends the partition of side, and returns all sides that are then cut off.
func (n *network) setCut(side int, isCut, isOffline bool) []int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isSide := func(other int) bool { return other == side }
	n.cutSides, n.offlineSides = slices.DeleteFunc(n.cutSides, isSide), slices.DeleteFunc(n.offlineSides, isSide)
	if isCut {
		n.cutSides = append(n.cutSides, side)
	}
	if isOffline {
		n.offlineSides = append(n.offlineSides, side)
	}
	return slices.Clone(n.cutSides)
}
