package main

import (
	"fmt"

	"golang.org/x/time/rate"
)

// scheduleChurnFaults is the table in README.md. No fault follows second 180, which leaves time for checkRecovery.
func (r *run) scheduleChurnFaults() {
	for _, second := range []float64{20, 23, 26, 29, 32, 35, 38, 41, 172, 176} {
		r.scheduleAction(second, func() { r.fetcherKillCount++ })
	}
	for _, second := range []float64{45, 50, 55, 60, 140, 178} {
		r.scheduleFault(second, "kill all holders of a version but one", r.killHolders)
	}
	r.scheduleFault(65, "kill 30% within a minute", func() {
		for _, p := range r.selectShare(0.3) {
			r.scheduleAction(65+55*r.random.Float64(), func() { r.killAndRestart(p, "leave", 122+5*r.random.Float64()) })
		}
	})
	for _, pause := range []struct{ start, length, share float64 }{{75, 20, 0.1}, {113, 3, 0.1}, {138, 10, 0.05}, {168, 7, 0.1}} {
		r.scheduleFault(pause.start, fmt.Sprintf("pause %.0f%% for %.0f s", 100*pause.share, pause.length), func() {
			for _, p := range r.selectShare(pause.share) {
				r.sendSignal(p, "pause", "")
				r.scheduleAction(pause.start+pause.length, func() { r.sendSignal(p, "resume", "") })
				// Random callers too often miss the few seconds after a resume.
				r.scheduleAction(pause.start+pause.length+0.5, func() {
					for range min(3, len(r.saved)) {
						r.requestSaved([]*process{p}, r.saved[r.random.IntN(len(r.saved))], "")
					}
				})
			}
		})
	}
	r.scheduleFault(90, "provider fails", func() { r.provider.isFailing.Store(true) })
	r.scheduleFault(105, "provider recovers", func() { r.provider.isFailing.Store(false) })
	r.scheduleFault(135, faultTrackerStop, r.stopTracker)
	r.scheduleFault(145, "provider throttles", func() { r.provider.limiter.SetLimit(throttledRequestRate) })
	r.scheduleFault(158, faultTrackerRestart, r.startTracker)
	r.scheduleFault(160, "provider ends throttling", func() { r.provider.limiter.SetLimit(rate.Inf) })
}
