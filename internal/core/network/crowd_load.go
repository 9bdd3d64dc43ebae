package network

// IsUnderLoad reports whether this peer's uplink is busy, or its neighborhood is adding routers fast.
func (p *Protocol) IsUnderLoad() bool { return p.IsBusy() || p.IsNeighborhoodGrowing() || (p.Role != RoleRouter && p.areNeighborsGrowing()) }

// HasJoinedInCrowd reports whether this peer is one of many that have just arrived together.
func (p *Protocol) HasJoinedInCrowd() bool { return p.isNewcomer() && p.isInCrowd() }
