// Package share divides the deployment's request budget among the components of a split mesh.
//
// Invariant: the shares of all components add up to at most 1, within the
// sampling error of one survival estimate per component.
//
// Three operations change a share. A loss multiplies it by the fraction of
// links that survived, and is undone for each link that answers again. Routers
// that meet keep the higher share or an average, never the sum. A claim raises
// it to 1, after the tracker has shown no component with a share or a higher rank.
package share

import (
	"math"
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
	// Tolerance is the difference of deficits under which two routers agree.
	Tolerance = 0.03
)

// Label names a component, and one attempt of it to claim the whole share. The highest label spreads over all links.
type Label struct {
	// Component is drawn again after each loss, so that the sides of a split differ. Zero means no label.
	Component uint32
	Attempt   uint32
	// IsNewMesh shortens the attempt: no member has seen a share, a loss or a tracker outage.
	IsNewMesh bool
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
}

// GetLevel returns the estimated fraction, in [0, 1], of the granted mesh that is in this component.
func (s State) GetLevel() float64 {
	if s.Grant == 0 {
		return 0
	}
	return math.Exp(-max(s.Deficit, 0))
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

// Encode appends s to w.
func (s State) Encode(w *wire.Writer) {
	w.PutUint32(s.Component)
	w.PutUvarint(uint64(s.Attempt))
	w.PutFlags(s.IsNewMesh)
	w.PutUint32(s.Grant)
	EncodeDeficit(w, s.Deficit)
}

// DecodeState reads what State.Encode wrote.
func DecodeState(r *wire.Reader) (s State) {
	s.Component, s.Attempt = r.GetUint32(), uint32(r.GetUvarint())
	r.GetFlags(&s.IsNewMesh)
	s.Grant, s.Deficit = r.GetUint32(), DecodeDeficit(r)
	return s
}

const deficitUnit = 1.0 / 4096

// EncodeDeficit appends a deficit or a transfer to w.
func EncodeDeficit(w *wire.Writer, deficit float64) {
	w.PutVarint(int64(math.Round(deficit / deficitUnit)))
}

// DecodeDeficit reads what EncodeDeficit wrote.
func DecodeDeficit(r *wire.Reader) float64 { return clampDeficit(float64(r.GetVarint()) * deficitUnit) }

func clampDeficit(deficit float64) float64 { return min(max(deficit, -maxDeficit), maxDeficit) }

// Account is one peer's view of its component's share. The zero value has no share.
type Account struct {
	state State
	// generation counts the times that the deficit was replaced, which voids earlier losses.
	generation uint32
	lastLoss   *Loss
	claim      claim
	limit      Limit
}

// Limit keeps the level that a component had before it met one with a higher
// share. Until their overlays have merged, both have a shortlist for each feed.
type Limit struct {
	Level float64
	Until wire.Time
}

// GetLimit returns the last limit, which may have expired.
func (a *Account) GetLimit() Limit { return a.limit }

// GetLevel returns the level on which this peer may act.
func (a *Account) GetLevel(now wire.Time) float64 {
	if now < a.limit.Until {
		return min(a.limit.Level, a.state.GetLevel())
	}
	return a.state.GetLevel()
}

// GetState returns the state to gossip.
func (a *Account) GetState() State { return a.state }

// Inherit replaces the state. It is for a peer that is no router, or a router without other neighbors.
func (a *Account) Inherit(now wire.Time, other State, limit Limit) {
	a.setLabel(now, other.Label)
	a.state, a.limit = other, limit
	a.generation++
}

// Merge takes in a neighboring router's state, and reports whether the two still have to exchange anything.
// size is as for Advertise.
func (a *Account) Merge(now wire.Time, other State, size float64) (isDifferent bool) {
	own := a.state
	isFull, isOtherFull := own.GetShare() == 1, other.GetShare() == 1
	// A group that rejoins a whole mesh takes its label, and does not flood it with another.
	if (isFull == isOtherFull && other.isAfter(own.Label)) || (isOtherFull && !isFull) {
		a.setLabel(now, other.Label)
	}
	if other.Grant != own.Grant && other.isPreferredTo(own) {
		if other.Grant != own.getGrant() {
			a.limit = Limit{a.GetLevel(now), now + minMergeTime + time.Duration(math.Log2(size)*float64(mergeTimePerDoubling))}
		}
		a.setGrant(now, other.Grant, other.Deficit)
	}
	return own.Label != other.Label || own.Grant != other.Grant || math.Abs(own.Deficit-other.Deficit) > Tolerance
}

// isPreferredTo orders states of different grants: by the number of requests per version, then arbitrarily.
func (s State) isPreferredTo(other State) bool {
	if count, otherCount := int(s.GetShare()/Min), int(other.GetShare()/Min); count != otherCount {
		return count > otherCount
	}
	return s.Grant > other.Grant
}

// setGrant replaces the deficit. A loss so recent that the grant may predate it stays in force.
func (a *Account) setGrant(now wire.Time, grant uint32, deficit float64) {
	a.generation++
	if loss := a.lastLoss; loss != nil && loss.generation == a.generation-1 && now-loss.recordedAt < spreadTime {
		loss.generation = a.generation
		deficit += loss.getDeficit()
	}
	a.state.Grant, a.state.Deficit = grant, clampDeficit(deficit)
}

// Average moves the deficit halfway to a neighbor's, and returns the transfer
// that the neighbor must pass to AddTransfer, so that their sum is conserved.
func (a *Account) Average(other State) (transfer float64) {
	if other.Grant == a.state.Grant {
		transfer = (a.state.Deficit - other.Deficit) / 2
		a.state.Deficit -= transfer
	}
	return transfer
}

// AddTransfer completes an Average of a neighbor that had the given grant.
func (a *Account) AddTransfer(grant uint32, transfer float64) {
	if grant == a.state.Grant {
		a.addDeficit(transfer)
	}
}

func (a *Account) addDeficit(change float64) {
	a.state.Deficit = clampDeficit(a.state.Deficit + change)
}

// Decay is called once a second. It keeps small losses from accumulating, and a negative deficit from hiding a later loss.
func (a *Account) Decay() {
	if a.state.GetShare() == 1 {
		a.state.Deficit *= deficitDecay
	}
}

// Loss is one sample of a router's links, of which LostCount fell silent together.
type Loss struct {
	LinkCount, LostCount int
	// RouterCount estimates the routers before the loss. It only weighs the sampling router itself.
	RouterCount float64

	recordedAt wire.Time
	generation uint32
}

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

// getDeficit is a logarithm, so the average over a component is a geometric mean, which errs low.
func (l *Loss) getDeficit() float64 { return -math.Log(l.GetSurvivingFraction()) }

// RecordLoss lowers the share by a significant loss. The Account keeps the pointer.
func (a *Account) RecordLoss(now wire.Time, loss *Loss) {
	loss.recordedAt, loss.generation = now, a.generation
	a.lastLoss = loss
	if c := &a.claim; c.suspectedAt == 0 || now-c.suspectedAt > claimTime {
		c.suspectedAt, c.suspectedState = now, a.state
	}
	a.addDeficit(loss.getDeficit())
	a.NoteDisruption(now)
}

// RestoreLink undoes the loss of one link of a recorded loss, because it has answered.
func (a *Account) RestoreLink(loss *Loss) {
	previous := loss.getDeficit()
	if loss.LostCount--; loss.generation == a.generation {
		a.addDeficit(loss.getDeficit() - previous)
	}
}

// HasRecentLoss reports whether the neighbors may not have sampled their own links yet.
func (a *Account) HasRecentLoss(now wire.Time) bool {
	return a.lastLoss != nil && a.lastLoss.LostCount > 0 && now-a.lastLoss.recordedAt < spreadTime
}
