package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
)

// The sides of a partition. Side 0 has all other clients.
const (
	minoritySide = 1 // 13 of the 44 production clients.
	smallSide    = 2 // 3 of them, which is under an eighth.
)

func getSideAddress(side int) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, byte(1 + side)}) }

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", name, strings.Join(arguments, " "), err, output)
	}
	return nil
}

// configureSides adds the sides' addresses and an empty packet filter. It refuses to change the host's own network.
func configureSides() error {
	if os.Getenv("FETCHMESH_ISOLATED") == "" {
		return errors.New("this --scenario changes the packet filter, so it needs the network namespace of e2e/isolate.sh")
	}
	for _, side := range []int{minoritySide, smallSide} {
		if err := runCommand("ip", "address", "replace", getSideAddress(side).String()+"/8", "dev", "lo"); err != nil {
			return err
		}
	}
	return runCommand("nft", "add table ip audit; add chain ip audit input { type filter hook input priority 0; }; flush chain ip audit input")
}

// setPartition drops the UDP packets between each of sides and all others. Every side still reaches the tracker and the provider.
func (r *run) setPartition(sides []int) {
	rules := "flush chain ip audit input"
	for _, side := range sides {
		rules += fmt.Sprintf("; add rule ip audit input meta l4proto udp ip saddr %[1]s ip daddr != %[1]s drop"+
			"; add rule ip audit input meta l4proto udp ip saddr != %[1]s ip daddr %[1]s drop", getSideAddress(side))
	}
	if err := runCommand("nft", rules); err != nil {
		r.fail(err)
	}
	r.recorder.addEntry(entry{Event: "partition", Sides: sides})
}

func (r *run) adjustSplitProfile(index int, p *profile) {
	switch {
	case index%14 == 7:
		p.side = smallSide
	case index%10 < 3 && index != 0:
		p.side = minoritySide
	}
}

// scheduleSplitFaults is the table in README.md. The run covers one whole window of the cost promise.
func (r *run) scheduleSplitFaults() {
	for _, partition := range []struct {
		start, length float64
		sides         []int
	}{{40, 200, []int{minoritySide}}, {310, 110, []int{minoritySide, smallSide}}, {490, 12, []int{minoritySide}}} {
		r.scheduleFault(partition.start, fmt.Sprintf("cut off sides %v for %.0f s", partition.sides, partition.length), func() { r.setPartition(partition.sides) })
		r.scheduleAction(partition.start+partition.length, func() { r.setPartition(nil) })
	}
	// The second partition starts while the tracker is down, so no side can learn of the others there.
	r.scheduleFault(300, faultTrackerStop, r.stopTracker)
	r.scheduleFault(345, faultTrackerRestart, r.startTracker)
	r.scheduleFault(445, faultProviderStall, func() { r.provider.stallEndMs.Store(445000 + providerStallMs) })
	// These restarts happen on both sides of a partition, so each newcomer has to take its own side's share.
	r.scheduleFault(130, "restart 10%", func() {
		for _, p := range r.selectShare(0.1) {
			r.restartClient(p, p.directory, 133)
		}
	})
	r.scheduleSweep(30, 540, 25)
}
