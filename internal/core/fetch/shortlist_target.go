package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// A registration costs about as much as three rounds, and a crowd brings volunteers for every vacancy of every feed at once.
// So while the routers are short of uplink, a feed with few watchers keeps only the members that it needs to be fetched.

// reducedShortlistSize leaves one member for the case that the first fails.
const reducedShortlistSize = 2

// getShortlistTarget returns the number of members up to which this peer calls for and lists f's volunteers.
func (p *Protocol) getShortlistTarget(f *Feed) int {
	if f.CountWatchers() < delivery.PopularWeight && !f.IsGroup() && p.network.IsUnderLoad() {
		return int(network.Tune("SIZE", reducedShortlistSize))
	}
	return election.ShortlistSize
}

// countVacancies returns the number of volunteers that f needs beside memberCount members.
func (p *Protocol) countVacancies(f *Feed, memberCount int) int {
	return max(p.getShortlistTarget(f)-memberCount, 0)
}

// ignoresCall reports whether this watcher leaves f's vacancies to others. A first update repeats the call of its version,
// whose threshold is for the watchers of that time, and a crowd may have multiplied them since.
func (p *Protocol) ignoresCall(watched *Feed) bool {
	return p.network.HasJoinedInCrowd() && watched.Notice.CheckedAt < p.network.Join.JoinedAt+callInterval && p.Now < watched.Notice.DueAt+callInterval
}
