package bootstrap

import "time"

const (
	// FirstOfferCount is one more than the links that a leaf keeps. The fastest delivers the first values.
	FirstOfferCount = 3
	// SlowPathOfferCount are added to those while the connection opens slowly. On such a path a second attempt
	// takes seconds, and so does a lost packet of a handshake.
	SlowPathOfferCount = 5
	// RetryOfferCount is the usual number of offers in an attempt after the first.
	RetryOfferCount = 4
	// MaxOfferCount applies where few members of the tracker answer, because the others sleep.
	MaxOfferCount = 10
	// holderOfferCount applies to a peer that rejoins among over largeMemberCount others, and may have the only copy of a version.
	holderOfferCount = 12
	largeMemberCount = 100
	maxJoinBackoff   = 60 * time.Second

	// founderCount waiting tabs are expected to found a mesh per attempt in which no router answers.
	founderCount = 0.8
	// fewCandidateCount tabs that have all had each other's offers found a mesh without further attempts.
	fewCandidateCount = 3
)

// Attempts counts the signals since the peer connected to the tracker, or lost its mesh.
type Attempts struct {
	count, sentOfferCount, answerCount int
	// loneAnswerCount counts the answers of routers that have no neighbor.
	loneAnswerCount int
	// crowdAnswerCount counts the answers of tabs that are no routers. answerCount leaves them out.
	crowdAnswerCount int
	// candidateOfferCount counts the offers from tabs that may found a mesh.
	candidateOfferCount int
	// receiveOnlyCount counts the members that answered the first attempt, and can neither give a link nor found a mesh.
	receiveOnlyCount int
}

// RecordAttempt counts one announce with offerCount offers.
func (a *Attempts) RecordAttempt(offerCount int) {
	a.count, a.sentOfferCount = a.count+1, a.sentOfferCount+offerCount
}

// MayAddSlowPathOffers reports whether the first attempt has only its first offers.
func (a *Attempts) MayAddSlowPathOffers() bool {
	return a.count == 1 && a.sentOfferCount == FirstOfferCount
}

// RecordAddedOffers counts offerCount more offers of an attempt that has not been announced yet.
func (a *Attempts) RecordAddedOffers(offerCount int) { a.sentOfferCount += offerCount }

// RecordAnswer counts an answer with a description. isFromLoneRouter means that its sender is a component by itself.
func (a *Attempts) RecordAnswer(isFromLoneRouter bool) {
	if a.answerCount++; isFromLoneRouter {
		a.loneAnswerCount++
	}
}

// RecordCrowdAnswer counts an answer with a description from a tab that is no router.
func (a *Attempts) RecordCrowdAnswer() { a.crowdAnswerCount++ }

// CountCrowdOffers returns how many offers a tab adds to its first attempt on a crowded tracker, once the answers are overdue.
func (a *Attempts) CountCrowdOffers() int {
	if a.answerCount > 0 {
		return 0
	}
	return min(2*max(FirstOfferCount-a.crowdAnswerCount, 0), RetryOfferCount)
}

// RecordCandidateOffer counts an offer from a tab that is not receive-only.
func (a *Attempts) RecordCandidateOffer() { a.candidateOfferCount++ }

// RecordReceiveOnly counts the refusal of a receive-only tab without a mesh, and reports whether every offer that had a recipient is refused.
// Such tabs stop refusing once they have a mesh, so only the tabs that start within about a second can all found one.
// Only the offers of one announce go to different members.
func (a *Attempts) RecordReceiveOnly(memberCount int) bool {
	if a.count != 1 {
		return false
	}
	a.receiveOnlyCount++
	return a.receiveOnlyCount == min(memberCount-1, a.sentOfferCount)
}

// HasOffered reports whether any attempt had an offer.
func (a *Attempts) HasOffered() bool { return a.sentOfferCount > 0 }

// IsExhausted reports whether the peer should leave the tracker for a while.
// Behind a symmetric NAT most members cannot be reached, so the first failures are only bad draws.
func (a *Attempts) IsExhausted() bool { return a.count >= 10 || (a.count >= 3 && a.answerCount >= 4) }

// GetJoinBackoff returns the time away from the tracker after failureCount exhausted Attempts in a row.
// A tab that has had links is probably cut off by a partition, which may end at any time, and not by its own network.
func GetJoinBackoff(failureCount int, hadLinks bool) time.Duration {
	limit := maxJoinBackoff
	if hadLinks {
		limit = maxTrackerBackoff
	}
	return min(time.Second<<min(2*(failureCount-1), 6), limit)
}

// CountJoinOffers returns the size of the next attempt of a tab without a mesh. isHolder means that it has stored versions.
func (a *Attempts) CountJoinOffers(memberCount int, isHolder bool) int {
	switch {
	case isHolder && memberCount > largeMemberCount:
		return holderOfferCount
	case a.count > 0 && a.answerCount+a.candidateOfferCount == 0 && memberCount > MaxOfferCount:
		return MaxOfferCount
	case a.answerCount > 0 && memberCount <= 2*PeerCount:
		// Answers gave no link. A small mesh may have just one member that this tab can reach.
		return min(max(RetryOfferCount, memberCount-1), MaxOfferCount)
	}
	return RetryOfferCount
}

// CountRejoinOffers is CountJoinOffers for a tab whose routers have fallen silent.
func (a *Attempts) CountRejoinOffers(memberCount int) int {
	if a.count > 0 && a.answerCount == 0 && memberCount > MaxOfferCount {
		return MaxOfferCount
	}
	return RetryOfferCount
}

// DrawFounder reports whether this waiting tab founds a mesh. drawFraction returns a uniform number in [0, 1).
func (a *Attempts) DrawFounder(memberCount int, drawFraction func() float64) bool {
	if a.sentOfferCount == 0 || memberCount == 0 {
		return false
	}
	if a.count > 1 && a.answerCount > 0 && a.loneAnswerCount == a.answerCount && memberCount <= RetryOfferCount+1 {
		// Every member has had an offer, and only tabs that nobody has linked to have answered. They will found no mesh for the others.
		return true
	}
	// The tracker also counts sleeping and receive-only tabs. Every other member answers offers or sends as many as this one.
	otherCount := float64(memberCount - 1)
	if a.count == 1 {
		otherCount = max(otherCount-float64(a.receiveOnlyCount), 0)
	}
	deliveredCount := min(float64(a.sentOfferCount), float64(a.count)*otherCount)
	candidateCount := 1 + otherCount*min(1, float64(a.candidateOfferCount+a.answerCount)/max(deliveredCount, 1))
	hasWaited := a.count > 2 || (a.answerCount == 0 && candidateCount <= fewCandidateCount && deliveredCount >= otherCount)
	// The first tabs of a crowd have had offers from many more than they counted. If they all lose the draw, as when the very
	// first is receive-only and does not draw, the others wait for three more attempts.
	isFirstOfCrowd := a.count == 1 && a.candidateOfferCount > 2*fewCandidateCount
	return hasWaited && (candidateCount == 1 || isFirstOfCrowd || drawFraction()*candidateCount < founderCount)
}

// GetFounderFactor returns by how much a tab that has just resumed raises its chance in DrawFounder.
// Unless a router has answered, it is 2 after the third attempt and 4 after later ones.
func (a *Attempts) GetFounderFactor() float64 {
	if a.answerCount > 0 {
		return 1
	}
	return float64(int(1) << min(max(a.count-2, 0), 2))
}
