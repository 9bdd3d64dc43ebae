package core

// getShare returns the fraction of the deployment's request budget that this peer's component may spend.
func (p *Peer) getShare() float64 {
	if !p.mayPay() || p.isIsland() {
		return 0
	}
	return 1
}
