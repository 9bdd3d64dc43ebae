package overlay

import (
	"cmp"
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Link counts on this page are in 64ths of a peer's link limit.
const (
	// LinkScale is the free link count of a peer without links.
	LinkScale = 64
	// AttachmentCount is the number of routers to which a leaf keeps a link.
	AttachmentCount = 2
	// MinRouterCount routers are kept whatever their load, because every feed needs holders.
	MinRouterCount = 300
	// CrowdRouterFraction of a crowd become routers as they arrive. That is a third more than targetLeafCount needs,
	// because routers also carry a newcomer's feeds until it has found parents. See journal/crowds.md.
	CrowdRouterFraction = 0.125

	// Routers are added while they have more leaves than targetLeafCount or fewer free links than targetFreeLinkCount on average.
	targetLeafCount     = 19
	targetFreeLinkCount = 9
	// A router takes a leaf that has another router up to maxLeafCount, and while it has over reserveLeaf free links.
	maxLeafCount = 28
	reserveLeaf  = 10
	// urgentRoom extends both limits for a leaf that has no router.
	urgentRoom = 6
	// A router with under minFreeLinkCount free links asks its leaves to move.
	minFreeLinkCount = 8
	// loadStep is the change of room that a router reports to its neighbors at once.
	loadStep = 6

	// maxGrowthRate, in promotions per router and second, is about the inverse of the time to build a table.
	maxGrowthRate = 0.45
	// maxLoadGrowthRate applies to the promotions for more leaves, which other leaves serve meanwhile. Each promotion moves roots.
	maxLoadGrowthRate = 0.15
	// driftRate applies to the promotions that rest on the estimate of the router count, which may be wrong for a while.
	driftRate = 1.0 / 90
	// demotionRate is low, because each demotion costs the leaves and the neighbors about 40 dials.
	demotionRate = 1.0 / 600
	// minPromotionLinkCount free links hold a table and a few leaves.
	minPromotionLinkCount = 26
)

// Load is what a router tells its neighbors about its links.
type Load struct {
	// LeafCount counts the leaves that have this router as one of their AttachmentCount.
	LeafCount     int
	FreeLinkCount int
}

// Encode appends l to w.
func (l Load) Encode(w *wire.Writer) {
	w.PutByte(byte(min(l.LeafCount, math.MaxUint8)))
	w.PutByte(byte(l.FreeLinkCount))
}

// DecodeLoad reads what Load.Encode wrote.
func DecodeLoad(r *wire.Reader) Load { return Load{int(r.GetByte()), min(int(r.GetByte()), LinkScale)} }

// GetRoom returns how many more leaves the router takes. It is negative above the limits.
func (l Load) GetRoom() int { return min(maxLeafCount-l.LeafCount, l.FreeLinkCount-reserveLeaf) }

// AcceptsLeaf reports whether the router takes one more leaf. isUrgent means that the leaf has no router.
func (l Load) AcceptsLeaf(isUrgent bool) bool {
	return l.GetRoom() > 0 || (isUrgent && l.GetRoom() > -urgentRoom)
}

// HasMoreRoomThan reports whether the difference is worth another hop of an offer.
func (l Load) HasMoreRoomThan(other Load) bool { return l.GetRoom() >= other.GetRoom()+loadStep }

// CountExcessLeaves returns how many leaves should move to other routers.
func (l Load) CountExcessLeaves() int { return max(minFreeLinkCount-l.FreeLinkCount, 0) }

// Supersedes reports whether l differs enough from the load that the neighbors know.
func (l Load) Supersedes(reported Load) bool {
	return l.HasMoreRoomThan(reported) || reported.HasMoreRoomThan(l)
}

// Sample sums the loads of a router and its neighbors, which are a random sample of all routers.
type Sample struct{ count, leafCount, freeLinkCount int }

// Add takes in one router's load.
func (s *Sample) Add(l Load) {
	s.count, s.leafCount, s.freeLinkCount = s.count+1, s.leafCount+l.LeafCount, s.freeLinkCount+l.FreeLinkCount
}

// AddInvitations lets count future routers per router share the leaves. Without that, a table's building time makes growth overshoot twofold.
func (s *Sample) AddInvitations(count int) { s.leafCount /= 1 + count }

func (s Sample) getMeans() (leafCount, freeLinkCount float64) {
	count := float64(max(s.count, 1))
	return float64(s.leafCount) / count, float64(s.freeLinkCount) / count
}

// GetTabsPerRouter estimates the number of tabs over the number of routers.
func (s Sample) GetTabsPerRouter() float64 {
	leafCount, _ := s.getMeans()
	return 1 + leafCount/AttachmentCount
}

// CountMissingLeaves returns how many more leaves a router with load l should expect.
func (s Sample) CountMissingLeaves(l Load) int {
	leafCount, _ := s.getMeans()
	return max(int(leafCount)-l.LeafCount, 0)
}

// GetPressure returns a value that is positive if the routers are too few for their load, and 1 if they are all full.
func (s Sample) GetPressure() float64 {
	leafCount, freeLinkCount := s.getMeans()
	return min(1, max((leafCount-targetLeafCount)/(maxLeafCount-targetLeafCount), (targetFreeLinkCount-freeLinkCount)/urgentRoom))
}

// GetPromotionRate returns how many of its leaves a router invites per second, in a mesh of about routerCount routers.
func (s Sample) GetPromotionRate(routerCount float64) float64 {
	pressure := max(s.GetPressure(), 0)
	return max(min(pressure*math.Sqrt(pressure)*maxGrowthRate, maxLoadGrowthRate), (1-routerCount/MinRouterCount)*driftRate)
}

// GetChurnRate is GetPromotionRate for routers that keep losing neighbors. The links that are being set up, or have just failed, take the room of leaves.
func (s Sample) GetChurnRate() float64 {
	const churnLeafCount, gain = 13, 0.005
	leafCount, _ := s.getMeans()
	return (leafCount - churnLeafCount) * gain
}

// GetBandwidthRate is GetPromotionRate for a router whose uplink is loaded, as are those of loadedFraction of its neighbors.
// More routers relieve none that has few leaves left.
func (s Sample) GetBandwidthRate(loadedFraction float64) float64 {
	const minLoadedFraction, minLeafCount, gain = 0.3, 7, 0.12
	if leafCount, _ := s.getMeans(); leafCount < minLeafCount {
		return 0
	}
	return (loadedFraction - minLoadedFraction) * gain
}

// GetReplacementRate is GetPromotionRate for routers that have lost many neighbors. A split or a departure
// takes leaves too, so more tabs per router than usual show that only routers were lost.
func GetReplacementRate(tabsPerRouter, usual float64) float64 {
	const tolerance, gain = 1.1, 0.25
	if usual < 1 {
		return 0
	}
	return min((tabsPerRouter/usual-tolerance)*gain, maxGrowthRate/4)
}

// GetReliefRate is GetPromotionRate for a router that is the root of rootCount feeds. Routers must outnumber
// the feeds, or the loss of some feeds' holders would be the loss of most routers.
func GetReliefRate(rootCount int) float64 {
	const maxRootCount, gain = 1.5, 6
	return min((float64(rootCount)-maxRootCount)*gain*driftRate, maxGrowthRate)
}

// GetDemotionRate returns the probability per second with which a router becomes a leaf. Without
// any one router of a sample that has a rate, the others are still far from a positive pressure.
func (s Sample) GetDemotionRate(routerCount float64) float64 {
	if leafCount, freeLinkCount := s.getMeans(); routerCount < 2*MinRouterCount || leafCount > targetLeafCount/2 || freeLinkCount < targetFreeLinkCount+loadStep {
		return 0
	}
	return demotionRate
}

// Ticket ranks a leaf for promotion: the highest is invited first.
type Ticket uint8

// The lowest tickets. Those of other leaves are higher.
const (
	// TicketNone is for a leaf that declines.
	TicketNone Ticket = iota
	// TicketMobile is invited only where the routers are full or nearly absent.
	TicketMobile
)

// Candidate is what a leaf knows of its own fitness.
type Candidate struct {
	Age           time.Duration
	FreeLinkCount int
	// FeedCount is the number of watched feeds, each of which needs a link to a parent.
	FeedCount int
	// Of SetupCount connections whose descriptions were exchanged, FailedSetupCount did not open.
	SetupCount, FailedSetupCount int
	IsMobile                     bool
	UplinkClass                  UplinkClass
}

// GetTicket returns the logarithm of the tab's age, less penalties. An old tab is likely to stay, and one behind a strict NAT fails to link more often.
func (c Candidate) GetTicket() Ticket {
	switch {
	case c.FreeLinkCount < minPromotionLinkCount:
		return TicketNone
	case c.IsMobile:
		return TicketMobile
	}
	const stepsPerDoubling, failureExponent, priorSetupCount = 6, 16, 4
	const feedExponent, freeFeedCount = 4, 5
	successRate := 1 - float64(c.FailedSetupCount)/float64(c.SetupCount+priorSetupCount)
	score := math.Log2(1+c.Age.Seconds()) + failureExponent*math.Log2(successRate) + 2*math.Log2(float64(c.FreeLinkCount)/LinkScale) -
		feedExponent*math.Log2(float64(max(c.FeedCount, freeFeedCount))/freeFeedCount)
	// Two classes outweigh any likely difference of age.
	const classExponent = 3
	score += classExponent * (float64(cmp.Or(c.UplinkClass, baseUplinkClass)) - float64(baseUplinkClass))
	return Ticket(min(max(math.MaxInt8+stepsPerDoubling*score, float64(TicketMobile+1)), math.MaxUint8))
}
