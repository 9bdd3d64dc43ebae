package network

// EstimateRouterCount returns the gossiped estimate of the number of routers, which is at least 1.
func (p *Protocol) EstimateRouterCount() float64 { return max(p.estimatePeerCount(), 1) }
