package sim

import (
	"iter"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/linkhost"
)

func (t *tab) newLinkEvent(e *linkhost.Event) event {
	converted := event{time: e.Time, kind: eventLink, linkKind: e.Kind, id: e.LinkID, isLost: e.IsLost, payload: e.Payload}
	if t.tracer != nil {
		t.attachHistory(&converted)
	}
	return converted
}

// SendLinkEvent implements linkhost.Scheduler.
func (t *tab) SendLinkEvent(target linkhost.Address, e linkhost.Event) {
	sent := t.newLinkEvent(&e)
	sent.target = address{target.Slot, target.Generation}
	t.post(sent)
}

// ScheduleLinkEvent implements linkhost.Scheduler.
func (t *tab) ScheduleLinkEvent(e linkhost.Event) { t.schedule(t.newLinkEvent(&e)) }

// CancelSetupTimeout implements linkhost.Scheduler. It keeps the local events empty for most of a tab's life.
func (t *tab) CancelSetupTimeout(linkID uint32) {
	t.local = slices.DeleteFunc(t.local, func(e event) bool { return e.linkKind == linkhost.KindSetupTimeout && e.id == linkID })
	slices.SortFunc(t.local, func(a, b event) int { return compareEvents(&a, &b) }) // A sorted slice is a heap.
}

// iterateLinks implements Snapshot.Links, with the partitions that are active at cutAt.
func (s *simulation) iterateLinks(cutAt time.Duration) iter.Seq2[int, int] {
	getHost := func(slot int) *linkhost.Host { return &s.getTab(slot).Host }
	return func(yield func(localID, remoteID int) bool) {
		for slot := range s.slotCount {
			t := s.getTab(slot)
			for _, remoteSlot := range t.ListLinkedSlots(cutAt, getHost) {
				if !yield(t.GetTabID(), s.getTab(remoteSlot).GetTabID()) {
					return
				}
			}
		}
	}
}
