package delivery

// IsBandwidthBound is isBandwidthBound for tests.
func (p *Protocol) IsBandwidthBound() bool { return p.isBandwidthBound() }
