package network

import "github.com/fetchmesh/fetchmesh/internal/core/overlay"

// CountOwnTabs returns a router's part of the peers: itself, and its share of each of its leaves. The parts of all routers add up to the mesh.
func (p *Protocol) CountOwnTabs() float64 {
	if p.Role != RoleRouter {
		return 0
	}
	return 1 + float64(p.getLoad().LeafCount)/overlay.AttachmentCount
}
