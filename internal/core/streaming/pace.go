package streaming

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Pace counts a group's requests against the rate that the deployment's cap leaves to it. A provider sends every version,
// so a connection can keep that rate only by being closed for part of the time. The zero value has no deficit.
type Pace struct {
	// Deficit is the number of requests that the time since has not made up for.
	Deficit   float64
	gap       time.Duration
	updatedAt wire.Time
}

// Advance lets the time until now pass, after which the group may make one request per gap. A gap of zero means no cap.
// It returns the number of requests that the time has made up for.
func (p *Pace) Advance(gap time.Duration, now wire.Time) (paidCount int) {
	before := p.Deficit
	if gap == 0 || p.gap == 0 {
		p.Deficit = 0
	} else {
		p.Deficit = max(p.Deficit-float64(now-p.updatedAt)/float64(p.gap), 0)
	}
	p.gap, p.updatedAt = gap, now
	return int(math.Ceil(before) - math.Ceil(p.Deficit))
}

// GetResumeTime returns when the deficit ends, from which time a connection may open.
func (p *Pace) GetResumeTime() wire.Time {
	return p.updatedAt + time.Duration(p.Deficit*float64(p.gap))
}

// IsExceeded reports whether a connection with feedCount feeds must close. Opening it may be up to half of its cost.
func (p *Pace) IsExceeded(feedCount int) bool {
	return p.gap != 0 && p.Deficit >= float64(2*(feedCount+1))
}
