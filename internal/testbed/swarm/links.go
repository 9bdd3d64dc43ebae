package swarm

import "github.com/fetchmesh/fetchmesh/internal/testbed/linkhost"

// SendLinkEvent implements linkhost.Scheduler.
func (t *tab) SendLinkEvent(target linkhost.Address, e linkhost.Event) {
	h := t.worker.host
	id := h.harness.GetTabID(int(target.Slot), int(target.Generation))
	h.transport.sendToTab(message{time: e.Time, target: id, id: e.LinkID, kind: messageKind(e.Kind), payload: e.Payload})
}

// ScheduleLinkEvent implements linkhost.Scheduler.
func (t *tab) ScheduleLinkEvent(e linkhost.Event) {
	mode := modeDeferred
	if e.Kind.IsDroppedByPause() {
		mode = modeDropped
	}
	t.schedule(e.Time, mode, func() { t.HandleLinkEvent(&e) })
}

// CancelSetupTimeout implements linkhost.Scheduler. The worker's queue cannot remove events.
func (t *tab) CancelSetupTimeout(uint32) {}
