// Package share divides the deployment's request budget among the components of a split mesh.
//
// Invariant: the shares of all components add up to at most 1, within the
// sampling error of one survival estimate per component.
//
// Three operations change a share. A loss multiplies it by the fraction of
// links that survived, but for the usual rate of losses, and is undone for each link that answers again. Routers
// that meet keep the higher share or an average, never the sum. A claim cancels
// the losses that are older than the component's id, after the tracker has shown
// no other id with a share or a higher rank. Routers that were lost later have
// the same id, so the tracker shows nothing about them, and their loss stays.
package share

import (
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// Min is the share under which a component sends no request: one of a version's eight.
	Min = 1.0 / 8
	// fullLevel is the level from which a share counts as 1, because the rest is under Min even with a sampling error.
	fullLevel = 1 - Min/2
	// minLostFraction is under Min, so that most routers count a loss of Min although their samples vary.
	minLostFraction = Min * 2 / 3
	// maxDeficit bounds the magnitude of every deficit and transfer.
	maxDeficit = 16
	// deficitDecay is the part of a deficit within fullLevel that remains after one call of Decay.
	deficitDecay = 0.8
	// spreadTime bounds the time in which a state reaches all routers of a component.
	spreadTime = 4 * time.Second
	// An overlay merges with another within minMergeTime, and mergeTimePerDoubling of its size.
	minMergeTime         = 10 * time.Second
	mergeTimePerDoubling = 1500 * time.Millisecond
	// MaxLimitTime bounds the duration of a Limit.
	MaxLimitTime = minMergeTime + 20*mergeTimePerDoubling
	// lossLifetime exceeds the time for which a lost link stays open, and that in which an id spreads.
	lossLifetime = time.Minute
	// HistoryTime covers the window of the limit per version.
	HistoryTime = 11 * time.Minute
	// Tolerance is the difference of deficits under which two routers agree.
	Tolerance = 0.03
)

// Label names a component, and one attempt of it to claim the whole share. The highest label spreads over all links.
type Label struct {
	// Component is drawn again after losses, so that the sides of a split differ. Zero means no label.
	Component uint32
	Attempt   uint32
	// IsNewMesh shortens the attempt: no member has seen a share, a loss or a tracker outage.
	IsNewMesh bool
	// IsContested means that another side of a split has aborted an attempt since the last one that succeeded.
	IsContested bool
}

func (l Label) isAfter(other Label) bool {
	if l.Component == 0 || other.Component == 0 {
		return l.Component != 0
	}
	if l.Attempt != other.Attempt {
		return int32(l.Attempt-other.Attempt) > 0
	}
	if l.IsNewMesh != other.IsNewMesh {
		return other.IsNewMesh
	}
	if l.Component == other.Component {
		return l.IsContested && !other.IsContested
	}
	return l.Component > other.Component
}

// getGrant returns the State.Grant that the success of this attempt produces at every member.
func (l Label) getGrant() uint32 { return (l.Component+l.Attempt*0x9e3779b9)<<1 | 1 }

// State is what routers gossip.
type State struct {
	Label
	// Grant names the claim from which the share descends. Zero means no share.
	Grant uint32
	// Deficit is the negative logarithm of the level. Losses add to it, so they commute with averaging.
	Deficit float64
	// RecentDeficit is the part of Deficit from the losses since DrawnAt, which is when Component was drawn.
	RecentDeficit float64
	DrawnAt       wire.Time
	Churn         Churn
	// SmallSidesUntil is in the future while the tracker has lately shown that no component has SmallShare.
	SmallSidesUntil wire.Time
	// MergedAt is when routers that were lost in a split last came back, and ClaimedAt when a claim last cancelled a loss.
	// Zero means not within HistoryTime.
	MergedAt, ClaimedAt wire.Time
	// WholeAt is when a router last had a share of 1, or zero likewise.
	WholeAt wire.Time
}

// GetLevel returns the estimated fraction, in [0, 1], of the granted mesh that is in this component.
func (s State) GetLevel() float64 {
	if s.Grant == 0 {
		return 0
	}
	return math.Exp(-max(s.Deficit-s.Churn.getUsualPart(), 0))
}

// GetShare returns 0, 1 or a level between Min and fullLevel.
func (s State) GetShare() float64 { return Round(s.GetLevel()) }

// Round converts a level to a share.
func Round(level float64) float64 {
	switch {
	case level >= fullLevel:
		return 1
	case level >= Min:
		return level
	}
	return 0
}

// Encode appends s to w, with its time relative to now.
func (s State) Encode(w *wire.Writer, now wire.Time) {
	w.PutUint32(s.Component)
	w.PutUvarint(uint64(s.Attempt))
	w.PutFlags(s.IsNewMesh, s.IsContested)
	w.PutUint32(s.Grant)
	encodeDeficit(w, s.Deficit)
	encodeDeficit(w, s.RecentDeficit)
	w.PutDuration(min(now-s.DrawnAt, lossLifetime))
	s.Churn.encode(w)
	w.PutDuration(max(s.SmallSidesUntil-now, 0))
	encodePastTime(w, s.MergedAt, now)
	encodePastTime(w, s.ClaimedAt, now)
	encodePastTime(w, s.WholeAt, now)
}

// encodePastTime rounds at down to whole seconds before now, so that passing it on never makes it later.
func encodePastTime(w *wire.Writer, at, now wire.Time) {
	if at == 0 || now-at >= HistoryTime {
		w.PutUvarint(0)
		return
	}
	w.PutUvarint(uint64(max(now-at, 0)/time.Second) + 1)
}

func decodePastTime(r *wire.Reader, sentAt wire.Time) wire.Time {
	if seconds := r.GetCount(int(HistoryTime / time.Second)); seconds > 0 {
		return sentAt - time.Duration(seconds)*time.Second
	}
	return 0
}

// DecodeState reads what State.Encode wrote at sentAt, on the reader's clock.
func DecodeState(r *wire.Reader, sentAt wire.Time) (s State) {
	s.Component, s.Attempt = r.GetUint32(), uint32(r.GetUvarint())
	r.GetFlags(&s.IsNewMesh, &s.IsContested)
	s.Grant, s.Deficit, s.RecentDeficit = r.GetUint32(), decodeDeficit(r), decodeDeficit(r)
	s.DrawnAt = sentAt - min(max(r.GetDuration(), 0), lossLifetime)
	s.Churn = decodeChurn(r)
	if remaining := min(r.GetDuration(), smallSidesTime); remaining > 0 {
		s.SmallSidesUntil = sentAt + remaining
	}
	s.MergedAt, s.ClaimedAt, s.WholeAt = decodePastTime(r, sentAt), decodePastTime(r, sentAt), decodePastTime(r, sentAt)
	return s
}

const deficitUnit = 1.0 / 4096

func encodeDeficit(w *wire.Writer, deficit float64) {
	w.PutVarint(int64(math.Round(deficit / deficitUnit)))
}

func decodeDeficit(r *wire.Reader) float64 { return clampDeficit(float64(r.GetVarint()) * deficitUnit) }

func clampDeficit(deficit float64) float64 { return min(max(deficit, -maxDeficit), maxDeficit) }

// Account is one peer's view of its component's share. The zero value has no share.
type Account struct {
	state State
	// losses are this router's own that state.Deficit includes, oldest first.
	losses []*Loss
	// replacedGrant was state.Grant until replacedAt.
	replacedGrant uint32
	replacedAt    wire.Time
	claim         claim
	total         total
	limit         Limit
	correction    correction
	// excessTickCount counts the consecutive calls of Decay at which the fresh losses exceeded the usual ones.
	excessTickCount int
}

// Limit keeps the level that a component had before it met one with a higher
// share. Until their overlays have merged, both have a shortlist for each feed.
type Limit struct {
	Level float64
	Until wire.Time
}

// GetLimit returns the last limit, which may have expired.
func (a *Account) GetLimit() Limit { return a.limit }

// EndLimit is for a peer whose overlay has merged before the limit has expired.
func (a *Account) EndLimit() { a.limit = Limit{} }

// GetLevel returns the level on which this peer may act.
func (a *Account) GetLevel(now wire.Time) float64 {
	if now < a.limit.Until {
		return min(a.limit.Level, a.state.GetLevel())
	}
	return a.state.GetLevel()
}

// RecordMerge takes in that routers which this one had lost in a split are its neighbors again.
func (a *Account) RecordMerge(now wire.Time) { a.state.MergedAt = now }

// HasClaimedFromAbsent reports whether a claim since the time since has taken the share of routers that have not come back.
func (s State) HasClaimedFromAbsent(since wire.Time) bool {
	return s.ClaimedAt >= since && (s.MergedAt < since || s.MergedAt < s.ClaimedAt-2*claimTime)
}

// GetState returns the state to gossip.
func (a *Account) GetState() State { return a.state }

// Inherit replaces the state. It is for a peer that is no router, or a router without other neighbors.
func (a *Account) Inherit(now wire.Time, other State, limit Limit) {
	a.recordInherit(other)
	a.setLabel(now, other.Label, other.DrawnAt)
	a.state, a.limit, a.losses = other, limit, nil
}

// Merge takes in a neighboring router's state, and reports whether the two still have to exchange anything.
// size is as for Advertise.
func (a *Account) Merge(now wire.Time, other State, size float64) (isDifferent bool) {
	own := a.state
	isFull, isOtherFull := own.GetShare() == 1, other.GetShare() == 1
	a.state.MergedAt, a.state.ClaimedAt, a.state.WholeAt = max(own.MergedAt, other.MergedAt), max(own.ClaimedAt, other.ClaimedAt), max(own.WholeAt, other.WholeAt)
	if other.Grant == own.getGrant() && other.Grant != own.Grant {
		a.completeAttempt(now)
	}
	// A group that rejoins a whole mesh takes its label, and does not flood it with another.
	if (isFull == isOtherFull && other.isAfter(own.Label)) || (isOtherFull && !isFull) {
		a.setLabel(now, other.Label, other.DrawnAt)
	}
	// During a loss levels vary between routers. Changing back to whichever grant looks higher would raise their mean.
	isReplaced := other.Grant == a.replacedGrant && now-a.replacedAt < 2*spreadTime
	if grant := a.state.Grant; grant != other.Grant && grant != other.getGrant() && !isReplaced && other.isPreferredTo(own) {
		a.limit = Limit{a.GetLevel(now), now + minMergeTime + time.Duration(math.Log2(size)*float64(mergeTimePerDoubling))}
		a.adoptGrant(now, other)
	}
	a.state.Churn.Usual, a.state.SmallSidesUntil = (own.Churn.Usual+other.Churn.Usual)/2, max(own.SmallSidesUntil, other.SmallSidesUntil)
	isDeficitDifferent := max(math.Abs(own.Deficit-other.Deficit), math.Abs(own.RecentDeficit-other.RecentDeficit)) > Tolerance
	return own.Label != other.Label || own.Grant != other.Grant || isDeficitDifferent || (own.SmallSidesUntil-other.SmallSidesUntil).Abs() > smallSidesTime/4
}

// isPreferredTo orders states of different grants: by the number of requests per version, then arbitrarily.
func (s State) isPreferredTo(other State) bool {
	if count, otherCount := int(s.GetShare()/Min), int(other.GetShare()/Min); count != otherCount {
		return count > otherCount
	}
	return s.Grant > other.Grant
}

// completeAttempt cancels the losses that are older than the component's id.
func (a *Account) completeAttempt(now wire.Time) {
	a.replacedGrant, a.replacedAt = a.state.Grant, now
	a.state.ClaimedAt = now
	a.removeLossesBefore(a.state.DrawnAt)
	a.state.Grant, a.state.Deficit = a.state.getGrant(), a.state.RecentDeficit
}

// adoptGrant replaces the deficit by that of another component. A loss so recent that its grant may predate it stays in force.
func (a *Account) adoptGrant(now wire.Time, other State) {
	a.replacedGrant, a.replacedAt = a.state.Grant, now
	a.losses = slices.DeleteFunc(a.losses, func(loss *Loss) bool { return now-loss.recordedAt >= spreadTime })
	a.state.Grant, a.state.Deficit, a.state.RecentDeficit, a.state.Churn.Fresh = other.Grant, other.Deficit, other.RecentDeficit, other.Churn.Fresh
	for _, loss := range a.losses {
		a.addLossDeficit(loss, loss.getDeficit())
	}
}

func (a *Account) removeLossesBefore(at wire.Time) {
	a.losses = slices.DeleteFunc(a.losses, func(loss *Loss) bool { return loss.getStartTime() < at })
}

// Transfer is a change of a State's two deficits, and of its Churn.Fresh.
type Transfer struct{ Deficit, RecentDeficit, Fresh float64 }

// IsSignificant reports whether the change of either deficit exceeds Tolerance.
func (t Transfer) IsSignificant() bool {
	return max(math.Abs(t.Deficit), math.Abs(t.RecentDeficit)) > Tolerance
}

// Encode appends t to w.
func (t Transfer) Encode(w *wire.Writer) {
	encodeDeficit(w, t.Deficit)
	encodeDeficit(w, t.RecentDeficit)
	encodeDeficit(w, t.Fresh)
}

// DecodeTransfer reads what Transfer.Encode wrote.
func DecodeTransfer(r *wire.Reader) Transfer {
	return Transfer{decodeDeficit(r), decodeDeficit(r), decodeDeficit(r)}
}

// Average moves the deficits halfway to a neighbor's, and returns the transfer
// that the neighbor must pass to AddTransfer, so that their sums are conserved.
func (a *Account) Average(other State) Transfer {
	own := &a.state
	t := a.restrictTransfer(other, Transfer{(own.Deficit - other.Deficit) / 2, (own.RecentDeficit - other.RecentDeficit) / 2, (own.Churn.Fresh - other.Churn.Fresh) / 2})
	a.addDeficits(Transfer{-t.Deficit, -t.RecentDeficit, -t.Fresh})
	return t
}

// AddTransfer completes an Average of a neighbor whose state is other.
func (a *Account) AddTransfer(other State, t Transfer) { a.addDeficits(a.restrictTransfer(other, t)) }

// restrictTransfer leaves out a deficit that other counts from a different grant or id.
func (a *Account) restrictTransfer(other State, t Transfer) Transfer {
	if other.Grant != a.state.Grant {
		t.Deficit = 0
	}
	if other.Component != a.state.Component {
		t.RecentDeficit = 0
	}
	return t
}

func (a *Account) addDeficits(t Transfer) {
	a.state.Deficit, a.state.RecentDeficit = clampDeficit(a.state.Deficit+t.Deficit), clampDeficit(a.state.RecentDeficit+t.RecentDeficit)
	a.state.Churn.Fresh = clampDeficit(a.state.Churn.Fresh + t.Fresh)
}

// addLossDeficit applies a change of loss.getDeficit to the sums that still count the loss.
func (a *Account) addLossDeficit(loss *Loss, change float64) {
	t := Transfer{Deficit: loss.getChargedPart(change), Fresh: change * loss.getFreshFraction()}
	if loss.getStartTime() >= a.state.DrawnAt {
		t.RecentDeficit = t.Deficit
	}
	a.addDeficits(t)
}

// Decay is called once a second. It keeps small losses from accumulating, and a negative deficit from hiding a later loss.
func (a *Account) Decay(hasTracker bool) {
	a.forgiveChurn(hasTracker)
	s := &a.state
	isFull, usual := s.GetShare() == 1, s.Churn.getUsualPart()
	if isFull {
		s.Deficit = usual + (s.Deficit-usual)*deficitDecay
	}
	if isFull || s.RecentDeficit < -Tolerance {
		s.RecentDeficit = usual + (s.RecentDeficit-usual)*deficitDecay
	}
}

// Loss is one sample of a router's links, of which LostCount fell silent together.
type Loss struct {
	LinkCount, LostCount int
	// RouterCount estimates the routers before the loss. It only weighs the sampling router itself.
	RouterCount float64
	// SampleTime is the time for which the lost links have been silent when the loss is recorded.
	SampleTime time.Duration

	recordedAt wire.Time
	// tickCount counts the calls of Decay since recordedAt, which have taken forgivenFraction of the loss off the deficits.
	tickCount        int
	forgivenFraction float64
}

func (l *Loss) getChargedPart(deficit float64) float64 { return deficit * (1 - l.forgivenFraction) }

func (l *Loss) getStartTime() wire.Time { return l.recordedAt - l.SampleTime }

// IsSignificant reports whether the lost part may be large enough to pay. A smaller loss is churn.
func (l *Loss) IsSignificant() bool {
	return l.LostCount > 0 && float64(l.LostCount) >= minLostFraction*float64(l.LinkCount+1)
}

// GetSurvivingFraction estimates the fraction of the routers that are on the sampling router's side.
func (l *Loss) GetSurvivingFraction() float64 {
	if l.LostCount == 0 {
		return 1
	}
	ownWeight := 1 / max(l.RouterCount, float64(l.LinkCount+1))
	return 1 - (1-ownWeight)*float64(l.LostCount)/float64(l.LinkCount)
}

// getMargin returns the standard error of the sum of the shares after an even split, or less for a small loss.
// All sides count the same lost links, so their errors have the same sign. A router with a link to every other has none.
func (l *Loss) getMargin() float64 {
	if l.LostCount == 0 {
		return 0
	}
	linkCount := float64(l.LinkCount)
	otherCount := max(l.RouterCount-1, linkCount)
	return math.Sqrt((1-linkCount/otherCount)/((otherCount+1)*linkCount/2)) * min(2*float64(l.LostCount)/linkCount, 1)
}

// getDeficit is a logarithm, so the average over a component is a geometric mean, which errs low.
func (l *Loss) getDeficit() float64 { return l.getMargin() - math.Log(l.GetSurvivingFraction()) }

// RecordLoss lowers the share by a significant loss. The Account keeps the pointer.
func (a *Account) RecordLoss(now wire.Time, loss *Loss) {
	a.removeLossesBefore(now - lossLifetime)
	loss.recordedAt, a.losses = now, append(a.losses, loss)
	a.addLossDeficit(loss, loss.getDeficit())
	a.claim.lossAt = now
}

// RestoreLink undoes the loss of one link of a recorded loss, because it has answered.
func (a *Account) RestoreLink(loss *Loss) {
	previous := loss.getDeficit()
	if loss.LostCount--; slices.Contains(a.losses, loss) {
		a.addLossDeficit(loss, loss.getDeficit()-previous)
	} else if slices.Contains(a.correction.losses, loss) {
		a.correction.deficit += loss.getChargedPart(loss.getDeficit() - previous)
	}
}

// HasRecentLoss reports whether the neighbors may not have sampled their own links yet.
func (a *Account) HasRecentLoss(now wire.Time) bool { return a.hasLossAfter(now - spreadTime) }

func (a *Account) hasLossAfter(at wire.Time) bool {
	return slices.ContainsFunc(a.losses, func(loss *Loss) bool { return loss.LostCount > 0 && loss.recordedAt > at })
}
