package lease

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// newHintedWorld returns a provider without AsOf whose versions appear up to jitter after their hints. stamp sets the times that it reports.
func newHintedWorld(t *testing.T, seed uint64, jitter time.Duration, stamp func(p *publication)) *world {
	w := newWorld(t, seed)
	w.contract = record.Contract{Timing: record.TimingHint, MinInterval: 4 * time.Second, MaxInterval: 9 * time.Second, Jitter: jitter}
	w.hasPublishedAt, w.hasAsOf, w.maxServerTime, w.publications = true, false, 0, nil
	for at := -time.Minute; at < worldDuration+time.Minute; at += w.draw(5*time.Second, 8*time.Second) {
		p := publication{stampedAt: at, visibleAt: at + w.draw(0, jitter), dueAt: at}
		stamp(&p)
		w.publications = append(w.publications, p)
	}
	return w
}

func TestHintedLeaseEndsInTimeWhateverThePublishTimesRound(t *testing.T) {
	for name, c := range map[string]struct {
		jitter time.Duration
		stamp  func(p *publication)
	}{
		"exact":       {3 * time.Second, func(p *publication) { p.stampedAt = p.visibleAt }},
		"slot starts": {3 * time.Second, func(*publication) {}},
		"slot starts and a few exact times": {3 * time.Second, func(p *publication) {
			if p.visibleAt-p.dueAt > 2500*time.Millisecond {
				p.stampedAt = p.visibleAt
			}
		}},
		"times within the jitter": {3 * time.Second, func(p *publication) { p.stampedAt += (p.visibleAt - p.stampedAt) / 2 }},
		"whole seconds": {time.Second, func(p *publication) {
			p.stampedAt = (p.visibleAt + time.Hour).Truncate(time.Second) - time.Hour
			p.dueAt = p.stampedAt
		}},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(50) {
				w := newHintedWorld(t, seed, c.jitter, c.stamp)
				liveCount, requestCount := 0, 0
				for ; w.now < worldDuration; requestCount++ {
					w.request(0, nil)
					if w.requireSafeLease(80 * time.Millisecond); w.isLive() {
						liveCount++
					}
				}
				if liveCount < requestCount*9/10 {
					w.fail("%d of %d responses were live, expected 90%%", liveCount, requestCount)
				}
			}
		})
	}
}
