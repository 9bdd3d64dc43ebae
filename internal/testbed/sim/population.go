package sim

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

func (s *simulation) getTab(slot int) *tab {
	return &s.partitions[slot&(len(s.partitions)-1)].tabs[slot>>s.partitionBits]
}

func (s *simulation) getTabID(a address) int {
	return s.harness.GetTabID(int(a.slot), int(a.generation))
}

// IsCounted implements harness.Population.
func (s *simulation) IsCounted(slot int) bool { return s.getTab(slot).IsCounted() }

// IsAlive implements harness.Population.
func (s *simulation) IsAlive(id int) bool {
	slot, generation := s.harness.SplitTabID(id)
	t := s.getTab(slot)
	return t.IsAlive() && t.Generation == generation
}

// ScheduleProbe implements harness.Population.
func (s *simulation) ScheduleProbe(at time.Duration, slot int, probe check.Probe) {
	s.workers[0].send(s.commands.stamp(event{time: at, target: s.getTab(slot).address, kind: eventProbe, detail: &detail{probe: probe}}))
}

// ScheduleCrash implements harness.Population.
func (s *simulation) ScheduleCrash(at time.Duration, id int) {
	slot, generation := s.harness.SplitTabID(id)
	s.workers[0].send(s.commands.stamp(event{time: at, target: address{uint32(slot), uint32(generation)}, kind: eventCrash}))
}
