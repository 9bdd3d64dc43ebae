package transport

import "slices"

// sendShortReplies treats interactive messages of a few fragments like those of one packet. The
// requests and a backlog of overlay messages would otherwise keep the window full, so that no reply leaves.
func (t *Transport) sendShortReplies() {
	for index := 0; index < len(t.bulk) && t.bulk[index].class == ClassInteractive; index++ {
		b := t.bulk[index]
		for hasSent := b.countFragments() <= initialLinkWindow; hasSent && t.isInFlightBelow(interactiveWindowFactor*t.window); {
			hasSent = t.sendFragment(b)
		}
		if b.nextIndex == b.countFragments() {
			t.bulk = slices.Delete(t.bulk, index, index+1)
			index--
		}
	}
}
