package network

// ReportOverload makes a router say that it is overloaded, until its next tick.
func (p *Protocol) ReportOverload() { p.Roles.isOverloaded = true }
