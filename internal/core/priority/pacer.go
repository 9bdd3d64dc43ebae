package priority

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxGap keeps the result of Pacer.GetAllowedTime within the range of a time.
const maxGap = 24 * time.Hour

// maxJitter is the largest fraction by which one wait differs from the gap.
const maxJitter = 0.35

// Pacer gives one feed a token every threshold / watchers seconds, of which it keeps one. The feeds start at random phases and
// keep them, so their requests are evenly spread, and a new threshold changes the rate of all at once without a burst.
// The zero value is that of a new feed.
type Pacer struct {
	// answeredAt is the time of the answer that used the last token.
	answeredAt wire.Time
	// tokenAt is when the next token arrives or has arrived, at one per gap. It is unset while gap is zero.
	tokenAt wire.Time
	gap     time.Duration
	// releasedAt is when the last threshold ended a wait, or zero.
	releasedAt wire.Time
}

// ComputeGap returns the time in which a feed collects threshold watcher-seconds.
func ComputeGap(threshold, watcherCount float64) time.Duration {
	return time.Duration(min(threshold/max(watcherCount, 1), maxGap.Seconds()) * float64(time.Second))
}

// Input is a feed's state at Now.
type Input struct {
	Feed wire.FeedID
	// Round is equal for all members, and changes with each version.
	Round uint64
	// AnsweredAt is when its last request was answered, and DueAt when the next one would be made without a threshold.
	Now, AnsweredAt, DueAt wire.Time
	Gap                    time.Duration
}

// GetAllowedTime returns when the feed's next request has a token, or zero if that is no later than it is due.
func (p *Pacer) GetAllowedTime(in Input) wire.Time {
	if in.AnsweredAt > p.answeredAt {
		p.takeToken(in.AnsweredAt, DrawFraction(in.Feed, in.Round))
	}
	switch {
	case in.Gap == p.gap:
	case p.gap == 0:
		p.tokenAt, p.releasedAt = p.answeredAt+scale(in.Gap, DrawFraction(in.Feed, in.Round)), 0
	case in.Gap == 0 && p.tokenAt > in.Now:
		// The members must still be a step apart.
		p.releasedAt = in.Now
	case p.tokenAt > in.Now:
		p.tokenAt = in.Now + scale(p.tokenAt-in.Now, float64(in.Gap)/float64(p.gap))
	}
	allowedAt := p.tokenAt
	if p.gap = in.Gap; p.gap == 0 {
		allowedAt = p.releasedAt
	}
	if allowedAt <= in.DueAt {
		return 0
	}
	return allowedAt
}

// takeToken keeps the phase, unless another member has had its token earlier. The jitter, from random in [0, 1), dissolves groups of feeds with one phase.
func (p *Pacer) takeToken(at wire.Time, random float64) {
	if p.answeredAt, p.releasedAt = at, 0; p.gap > 0 {
		_, fraction := math.Modf(float64(max(at-p.tokenAt, 0)) / float64(p.gap))
		p.tokenAt = at + scale(p.gap, (1-fraction)*(1+maxJitter*(2*random-1)))
	}
}

func scale(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
