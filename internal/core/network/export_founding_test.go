package network

// IsFounder exposes isFounder.
func (p *Protocol) IsFounder() bool { return p.isFounder() }

// HasJustFounded exposes hasJustFounded.
func (p *Protocol) HasJustFounded() bool { return p.hasJustFounded() }
