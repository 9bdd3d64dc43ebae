package share

import (
	"cmp"
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The routers of a component that are on the tracker advertise it in their
// offers and answers. While its share is under 1, each of them watches the
// current attempt. One that sees a contender starts the next attempt, which
// aborts this one everywhere. One that sees none for the attempt's duration grants the share.
// A loss does not abort the attempt, so a mesh that keeps losing routers gets back all but its latest losses.
const (
	// claimTime covers spreadTime and the time in which another component returns to a tracker and sends an offer.
	claimTime = 16 * time.Second
	// watchTime covers one announce, its answers and the tick at which a router acts on them. Where an announce
	// reaches only a part of the tracker's members, sampledWatchTime also covers one of the contender.
	watchTime, sampledWatchTime = 3500 * time.Millisecond, 6 * time.Second
	// A label needs a round trip, and at least minHopTime, to reach twice as many routers.
	minHopTime = 200 * time.Millisecond
	// newMeshClaimTime applies to Label.IsNewMesh, and covers one offer and its answer.
	newMeshClaimTime = 2 * time.Second
	// A new mesh of minLargeMeshSize routers gets no second short attempt after a contest.
	minLargeMeshSize = 24
	// RecountDelay separates the two counts that show a new mesh to be alone.
	// The first tab at a tracker that has just restarted is not alone for long.
	RecountDelay = 700 * time.Millisecond
	// MinEvidence is the negative logarithm of the probability that all offers of an attempt miss one member of the tracker.
	// Sleeping members answer none, so the number of offers and not the time decides whether a contender is found.
	MinEvidence = 5
	// averagingTime is the time in which a loss of one router is spread over many, or restored.
	averagingTime = 1500 * time.Millisecond
	// minClaimedLevel is the least result for which an attempt continues. Under it, a new id gets more of the share back,
	// unless the attempt cancels more than it leaves. So steady losses cannot restart it forever.
	minClaimedLevel = 0.5
	// yieldDelay is the time for which two components try to merge before the lower ranked gives up its share.
	yieldDelay = 6 * time.Second
	// A component outranks another with rankFactor times fewer other members, whatever their labels.
	rankFactor = 3
	// maxShareSum is the sum of two shares that sampling errors cannot explain.
	maxShareSum = 1.25
	// maxSideShareSum exceeds that of two sides of a small mesh before the tracker has corrected them.
	maxSideShareSum = 1.4
)

// Advertisement describes a component to the other members of the tracker.
type Advertisement struct {
	Component uint32
	Share     float64
	// Size estimates the number of tabs, and is at least 1.
	Size float64
}

// sizeSteps is the number of encoded sizes per doubling.
const sizeSteps = 8

// Encode appends d to w.
func (d Advertisement) Encode(w *wire.Writer) {
	w.PutUint32(d.Component)
	EncodeShare(w, d.Share)
	w.PutByte(byte(min(math.Round(sizeSteps*math.Log2(d.Size)), math.MaxUint8)))
}

// DecodeAdvertisement reads what Advertisement.Encode wrote.
func DecodeAdvertisement(r *wire.Reader) Advertisement {
	return Advertisement{r.GetUint32(), DecodeShare(r), math.Exp2(float64(r.GetByte()) / sizeSteps)}
}

const shareUnit = 1.0 / 248

// EncodeShare appends a share to w, rounded down.
func EncodeShare(w *wire.Writer, share float64) { w.PutByte(byte(share/shareUnit + 1e-9)) }

// DecodeShare reads what EncodeShare wrote. The result is at most 1.
func DecodeShare(r *wire.Reader) float64 { return Round(float64(r.GetByte())*shareUnit + 1e-12) }

func (d Advertisement) isMuchLargerThan(other Advertisement) bool {
	return d.Size > 1 && d.Size-1 >= rankFactor*(other.Size-1)-0.5 && d.Size > other.Size
}

func (d Advertisement) outranks(other Advertisement) bool {
	return d.isMuchLargerThan(other) || (!other.isMuchLargerThan(d) && d.Component > other.Component)
}

// claim is one peer's view of the current attempt.
type claim struct {
	labelAt wire.Time
	// settleTime is how long after labelAt other members may still advertise an earlier id, or zero before the first Census.
	settleTime time.Duration
	// isContested aborts the attempt. hasSeenSide means that the contender's share also fits another side of a split.
	isContested, hasSeenSide bool
	// evidence is this peer's part of MinEvidence. It leaves out the lastOfferCount offers of the last announce, whose answers may be on their way.
	evidence                        float64
	lastOfferCount, lastMemberCount int
	// These are the last times of a loss, of a tracker outage, of a foreign share, and of any contender.
	lossAt, disruptedAt, shareSeenAt, contenderSeenAt wire.Time
	// inferiorSeenAt is when a lone tab that must yield to this component last showed a share.
	inferiorSeenAt wire.Time
	// superior is a component to which this one must yield, unless they merge.
	superior                      uint32
	superiorSince, superiorSeenAt wire.Time
}

// setLabel starts to watch label's attempt. drawnAt is the State.DrawnAt of its component.
func (a *Account) setLabel(now wire.Time, label Label, drawnAt wire.Time) {
	if s := &a.state; label.Component != s.Component {
		s.DrawnAt, s.RecentDeficit = drawnAt, 0
		for _, loss := range a.losses {
			if loss.getStartTime() >= drawnAt {
				a.addDeficits(Transfer{RecentDeficit: loss.getChargedPart(loss.getDeficit())})
			}
		}
	}
	if c := &a.claim; label != a.state.Label {
		a.state.Label = label
		c.labelAt, c.isContested, c.hasSeenSide, c.evidence, c.lastOfferCount = now, false, false, 0, 0
	}
}

// Advertise returns the advertisement of this peer's component, which has about size tabs.
func (a *Account) Advertise(size float64) Advertisement {
	return Advertisement{a.state.Component, a.state.GetShare(), size}
}

// RecordDisruption records that other components may exist without being on the tracker yet.
func (a *Account) RecordDisruption(now wire.Time) { a.claim.disruptedAt = now }

// ForgetSightings lets a mesh that was founded from since on claim as a new one, although its members saw another's share, or lost its routers, before that.
// If that mesh still exists, the attempt finds it as it would one that they had never seen.
func (a *Account) ForgetSightings(since wire.Time) {
	c := &a.claim
	if c.shareSeenAt < since {
		c.shareSeenAt, c.contenderSeenAt = 0, 0
	}
	if c.lossAt < since {
		c.lossAt = 0
	}
}

// RecordOffers counts the offers of one announce. The tracker gives them to different ones of its members.
// memberCount is from its reply to the previous announce, so it includes the members that arrived just before that one.
func (a *Account) RecordOffers(offerCount, memberCount int) {
	c := &a.claim
	missed := 1 - float64(c.lastOfferCount)/float64(max(max(memberCount, c.lastMemberCount)-1, 1))
	c.evidence += min(-math.Log(max(missed, 0)), MinEvidence)
	c.lastOfferCount, c.lastMemberCount = offerCount, memberCount
}

func (c *claim) reachesAllMembers() bool {
	return c.lastOfferCount > 0 && c.lastOfferCount >= c.lastMemberCount-1
}

// HasContender reports whether a component that may claim before this one was seen lately.
func (a *Account) HasContender(now wire.Time) bool { return isRecent(now, a.claim.contenderSeenAt) }

// IsPresumedWhole reports whether a peer with share may take the routers that its component has lost for crashed, as most are.
// A majority does so until the tracker shows a contender, which takes a few seconds after a split.
func (a *Account) IsPresumedWhole(now wire.Time, share float64) bool {
	return share >= majorityLevel && !a.isSplit(now)
}

// isSplit reports whether a contender has aborted an attempt so lately that it may still exist.
func (a *Account) isSplit(now wire.Time) bool {
	return a.state.hasContender() && isRecent(now, a.claim.labelAt)
}

func (s State) hasContender() bool { return s.IsContested && s.Grant != s.getGrant() }

func isRecent(now, eventAt wire.Time) bool { return eventAt != 0 && now-eventAt < claimTime }

// Observe takes in an advertisement from the tracker. size is as for Advertise.
func (a *Account) Observe(now wire.Time, other Advertisement, size float64) {
	c, own := &a.claim, a.Advertise(size)
	// A minority shows by its share that the mesh has split, before either side has a new id.
	if other.Share > 0 && other.Share < 1-majorityLevel && other.Size > own.Size*Min/2 && a.IsPresumedWhole(now, own.Share) && own.Share < 1 && !a.state.IsContested {
		c.isContested, c.hasSeenSide = true, true
	}
	if a.total.addSearched(other); other.Component == 0 || other.Component == own.Component {
		return
	}
	a.observeSides(now, other, size)
	if a.total.add(other); other.Share > 0 {
		c.shareSeenAt = now
	}
	// A router whose every announce reaches all members sees for itself when that tab has yielded, and needs no abort by another.
	if other.Share > 0 && other.Size == 1 && own.isMuchLargerThan(other) && c.reachesAllMembers() && !a.state.IsNewMesh {
		c.contenderSeenAt, c.inferiorSeenAt = now, now
	} else if other.Share > 0 || other.outranks(own) {
		c.contenderSeenAt = now
		// Until a label has spread, the component's own members advertise the previous one.
		c.isContested = c.isContested || a.state.IsNewMesh || now-c.labelAt >= cmp.Or(c.settleTime, spreadTime)
		// A label spreads slowly among routers that pause, and two majorities are one component under two labels.
		c.hasSeenSide = c.hasSeenSide || (c.isContested && own.Share+other.Share <= maxSideShareSum)
	}
	isDisproportionate := other.isMuchLargerThan(own) && own.Share > rankFactor*(own.Size-1)/(own.Size+other.Size-2)
	// ReconcileTotal corrects two partial shares, and keeps their ratio.
	isDoubleClaim := max(own.Share, other.Share) == 1 && own.Share+other.Share > maxShareSum
	if own.Share > 0 && other.outranks(own) && (isDisproportionate || isDoubleClaim) {
		a.considerYielding(now, other.Component)
	}
}

// considerYielding gives up the share to a component that stays separate. Otherwise
// the first tab of a deployment, if nobody can link to it, would keep the share from all others.
func (a *Account) considerYielding(now wire.Time, superior uint32) {
	c := &a.claim
	if !isRecent(now, c.superiorSeenAt) {
		c.superior, c.superiorSince = superior, now
	}
	if superior == c.superior {
		if c.superiorSeenAt = now; now-c.superiorSince >= yieldDelay {
			a.addDeficits(Transfer{Deficit: -math.Log(Min / 2)})
		}
	}
}

// Census is what a router on the tracker knows.
type Census struct {
	ConnectedAt wire.Time
	// MemberCount is the tracker's count at CountedAt, this router included.
	MemberCount int
	CountedAt   wire.Time
	// Size is as for Advertise.
	Size float64
	// MinContenderCount is the least number of members that a component with a share has on the tracker.
	MinContenderCount int
	RoundTrip         time.Duration
	// HasRecentOutage is the result of Outage.IsRecent.
	HasRecentOutage bool
	// IsSampling means that the router may be about to record a loss.
	IsSampling bool
}

// getSpreadTime returns the time in which a label reaches all routers of the component.
func (c Census) getSpreadTime() time.Duration {
	return time.Duration(float64(max(c.RoundTrip, minHopTime)) * math.Log2(c.Size+1))
}

// getAttemptDuration returns how long the current attempt must see no contender.
// The other sides of a split go to the tracker when this one does, unless it has just had an outage.
func (a *Account) getAttemptDuration(c Census) time.Duration {
	switch state := a.state; {
	case state.IsNewMesh && c.MemberCount == 1:
		return RecountDelay
	case state.IsNewMesh:
		return newMeshClaimTime
	case state.Grant == 0 || c.HasRecentOutage:
		return claimTime
	case c.MemberCount == 1 || a.claim.reachesAllMembers():
		return min(watchTime+2*c.getSpreadTime(), claimTime)
	}
	// The label must spread before the watch, and an abort after it.
	return min(sampledWatchTime+2*c.getSpreadTime(), claimTime)
}

// ReconcileClaim starts, aborts or completes an attempt, and reports whether the
// state changed. It is called by routers on the tracker. entropy is a random number.
func (a *Account) ReconcileClaim(now wire.Time, census Census, entropy uint32) (hasChanged bool) {
	c, s := &a.claim, a.state
	if c.settleTime = min(2*census.getSpreadTime(), spreadTime); s.GetShare() == 1 {
		return false
	}
	isNewMesh := s.Grant == 0 && !isRecent(now, max(c.lossAt, c.disruptedAt)) && (census.MemberCount == 1 || !isRecent(now, c.shareSeenAt))
	if census.Size >= minLargeMeshSize && s.Component != 0 && (c.isContested || !s.IsNewMesh) {
		// An abort needs about as long as a short attempt to cross such a mesh, so one of many attempts would outrun it.
		isNewMesh = false
	}
	watchedSince := max(c.labelAt, census.ConnectedAt)
	// A new mesh may be all that the tracker counts. Otherwise all its members are assumed to send offers.
	isSearched := census.MemberCount == 1 || (s.IsNewMesh && census.Size >= float64(census.MemberCount)) || c.evidence*census.Size*float64(census.MinContenderCount) >= MinEvidence
	isAborted, claimedLevel := c.isContested || s.Grant == s.getGrant() || (s.IsNewMesh && !isNewMesh), math.Exp(s.Churn.getUsualPart()-s.RecentDeficit)
	// Only an attempt under a new id can cancel the recent losses. An id that stays keeps the ranks of components stable.
	olderDeficit := s.Deficit - s.RecentDeficit
	needsNewID := (claimedLevel <= minClaimedLevel && s.RecentDeficit > olderDeficit-Tolerance) || (claimedLevel < fullLevel && (isAborted || olderDeficit < Tolerance))
	// Until a loss has been averaged, it may be this router's alone.
	isSettled := !census.IsSampling && !a.hasLossAfter(now-averagingTime)
	next := Label{s.Component, s.Attempt + 1, isNewMesh, c.hasSeenSide || a.isSplit(now)}
	awaitsYield := c.inferiorSeenAt != 0 && now-c.inferiorSeenAt < yieldDelay
	switch {
	case c.isContested && s.hasContender() && !s.IsNewMesh && now-c.labelAt < spreadTime:
		// Each abort reaches every router, and a split has many.
		return false
	case (s.Component == 0 || needsNewID) && isSettled:
		next.Component = max(entropy, 1)
		a.setLabel(now, next, now)
	case s.Component == 0 || (!isSettled && (s.Grant == s.getGrant() || s.IsNewMesh || olderDeficit < Tolerance)):
		return false
	case isAborted:
		a.setLabel(now, next, s.DrawnAt)
	case now-watchedSince >= a.getAttemptDuration(census) && census.CountedAt >= watchedSince+RecountDelay && isSearched && !awaitsYield:
		a.completeAttempt(now)
	default:
		return false
	}
	return true
}
