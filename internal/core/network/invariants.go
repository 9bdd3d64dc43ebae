//go:build !wasm

package network

import "fmt"

// CheckInvariants returns an error if the links exceed their limits or disagree with their indexes, or a message to the peer itself is undelivered.
func (p *Protocol) CheckInvariants() error {
	s := &p.Links
	directCount, setupCount := 0, 0
	for index, l := range s.All {
		switch {
		case l.State == LinkClosed || s.IDs[index] != l.ID || s.Peers[index] != l.Peer:
			return fmt.Errorf("link %d at index %d is closed or has other keys than its index", l.ID, index)
		case l.Peer != 0 && s.GetByPeer(l.Peer) != l:
			return fmt.Errorf("peer %x has two links, expected at most 1", l.Peer)
		case l.Via == nil:
			directCount++
		}
		if l.Setup != nil {
			setupCount++
		}
	}
	switch limit := p.Options.Config.MaxLinkCount; {
	case directCount != s.DirectCount || setupCount != s.setupCount:
		return fmt.Errorf("%d links are direct and %d are in setup, but the counters say %d and %d", directCount, setupCount, s.DirectCount, s.setupCount)
	case directCount > limit:
		return fmt.Errorf("%d links are direct, expected at most MaxLinkCount, %d", directCount, limit)
	case len(p.loopback) > 0:
		return fmt.Errorf("%d messages to the peer itself are undelivered, expected 0 between calls", len(p.loopback))
	}
	return nil
}
