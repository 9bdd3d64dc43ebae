package sim

import "fmt"

// maxCheckedSlotCount bounds the slots whose invariants are checked each second, so that the cost does not grow with the run.
const maxCheckedSlotCount = 512

// checkInvariants returns the first violation among evenly spaced slots. Misbehaving tabs are exempt.
func (s *simulation) checkInvariants() error {
	stride := (s.slotCount + maxCheckedSlotCount - 1) / maxCheckedSlotCount
	for slot := 0; slot < s.slotCount; slot += stride {
		if t := s.getTab(slot); t.Peer != nil && !t.IsMisbehaving() {
			if err := s.options.checkPeer(t.Peer); err != nil {
				return fmt.Errorf("tab %d at %v violates an invariant: %w", t.GetTabID(), s.now, err)
			}
		}
	}
	return nil
}
