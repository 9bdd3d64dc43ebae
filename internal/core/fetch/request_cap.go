package fetch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// minCapFraction is the smallest fraction of a request per minute that earns a token. The period of a smaller one would overflow Time.
const minCapFraction = 1e-7

// RequestCap allows perMinute requests a minute, on average over many peers.
// The whole part is a sliding window. The fraction f is one extra token every
// 1/f minutes, at a random phase, which expires after a minute: a new or idle
// peer holds that token with a probability of at most f.
type RequestCap struct {
	perMinute float64
	times     []wire.Time // The requests of the last minute that the whole part paid for.
	extraAt   wire.Time   // When the next unused extra token becomes valid.
}

type sourceCap struct {
	source string
	RequestCap
}

// requestCaps holds the caps that a peer enforces on itself, whatever the mesh asks of it.
type requestCaps struct {
	tabWide *RequestCap // Nil without a cap.
	sources []*sourceCap
	// throttledUntil has the end of each Retry-After that this peer has received, by getThrottleKey.
	throttledUntil map[feed.ProviderKey]wire.Time
}

// getExtraPeriod returns the time between extra tokens, or zero if there are none.
func (c *RequestCap) getExtraPeriod() time.Duration {
	if _, fraction := math.Modf(c.perMinute); fraction >= minCapFraction {
		return time.Duration(float64(time.Minute) / fraction)
	}
	return 0
}

// SetLimit changes the cap and keeps the window. phase is uniform in [0, 1).
func (c *RequestCap) SetLimit(now wire.Time, perMinute, phase float64) {
	c.perMinute = perMinute
	c.extraAt = now + time.Duration(phase*float64(c.getExtraPeriod()))
}

// hasExtraToken also skips the extra tokens that have expired.
func (c *RequestCap) hasExtraToken(now wire.Time) bool {
	period := c.getExtraPeriod()
	if period == 0 {
		return false
	}
	if overdue := now - c.extraAt - time.Minute; overdue >= 0 {
		c.extraAt += (overdue/period + 1) * period
	}
	return now >= c.extraAt
}

func (c *RequestCap) countWholeTokens(now wire.Time) int {
	c.times = slices.DeleteFunc(c.times, func(sentAt wire.Time) bool { return now-sentAt >= time.Minute })
	return int(c.perMinute) - len(c.times)
}

// HasToken reports whether a request would leave reservedCount whole tokens. A nil cap has no limit.
func (c *RequestCap) HasToken(now wire.Time, reservedCount int) bool {
	return c == nil || c.countWholeTokens(now) > reservedCount || c.hasExtraToken(now)
}

// Charge counts a request. Without a token it uses up the next extra one.
func (c *RequestCap) Charge(now wire.Time) {
	switch {
	case c == nil:
	case c.hasExtraToken(now) || (c.countWholeTokens(now) <= 0 && c.getExtraPeriod() != 0):
		c.extraAt = min(c.extraAt, now+c.getExtraPeriod()) + c.getExtraPeriod()
	default:
		c.times = append(c.times, now)
	}
}

func (s *requestCaps) findSource(source string) *RequestCap {
	for _, c := range s.sources {
		if c.source == source {
			return &c.RequestCap
		}
	}
	return nil
}

// getRequestCaps returns the caps that apply to f. Each may be nil.
func (p *Protocol) getRequestCaps(f *Feed) (source, tabWide *RequestCap) {
	if f.MaxRequestsPerMinute > 0 {
		watched := f
		if f.IsGroup() {
			watched = cmp.Or(p.findSourceFeed(f), f)
		}
		key := cmp.Or(watched.capKey, f.Descriptor.Source)
		if source = p.caps.findSource(key); source == nil {
			added := &sourceCap{source: key}
			added.SetLimit(p.Now, f.MaxRequestsPerMinute, p.DrawFraction())
			p.caps.sources, source = append(p.caps.sources, added), &added.RequestCap
		}
	}
	if !f.IsPrivate {
		tabWide = p.caps.tabWide
	}
	return source, tabWide
}

// HasRequestToken reports whether the caps allow a request for f now. A source's cap
// keeps a tenth of its tokens, and at least one of two or more, for the application's own requests.
func (p *Protocol) HasRequestToken(f *Feed) bool {
	source, tabWide := p.getRequestCaps(f)
	reservedCount := 0
	if source != nil && source.perMinute >= 2 {
		reservedCount = max(int(source.perMinute/10), 1)
	}
	return source.HasToken(p.Now, reservedCount) && tabWide.HasToken(p.Now, 0)
}

// TakeRequestToken counts a request for f if the caps allow it, and reports whether they do.
func (p *Protocol) TakeRequestToken(f *Feed) bool {
	if !p.HasRequestToken(f) {
		return false
	}
	source, tabWide := p.getRequestCaps(f)
	source.Charge(p.Now)
	tabWide.Charge(p.Now)
	return true
}

// SetRequestCap sets the cap on all requests of this peer. Infinity removes it.
func (p *Protocol) SetRequestCap(perMinute float64) {
	if math.IsInf(perMinute, 1) {
		p.caps.tabWide = nil
	} else {
		if p.caps.tabWide == nil {
			p.caps.tabWide = &RequestCap{}
		}
		p.caps.tabWide.SetLimit(p.Now, perMinute, p.DrawFraction())
	}
}

// ChargeRequest counts a request that the driver has sent outside the core against the caps.
func (p *Protocol) ChargeRequest(source string, isTabWide bool) {
	p.caps.findSource(source).Charge(p.Now)
	if isTabWide {
		p.caps.tabWide.Charge(p.Now)
	}
}
