package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

func TestLonePeerThatRestartsKeepsTheAverageOfAHealthyBatchedFeed(t *testing.T) {
	for _, period := range []time.Duration{5 * time.Second, 12 * time.Second, time.Minute} {
		for name, contract := range map[string]Contract{
			"versions":    {Timing: record.TimingDeclared, Period: period},
			"times":       {Timing: record.TimingDeclared, Period: period},
			"unversioned": {Timing: record.TimingDeclared, Period: period, IsUnversioned: true},
			"blind":       {MinInterval: period / 4, MaxInterval: period * 3 / 2},
		} {
			for _, runTime := range []time.Duration{7 * time.Second, 15 * time.Second, 31 * time.Second} {
				t.Run(fmt.Sprint(name, " ", period, " ", runTime), func(t *testing.T) {
					t.Parallel()
					n, disks := newTestNetwork(t, 0), newTestDisks(1)
					s := newBatchedSource(n, contract, 1)
					feed := s.feeds[0]
					feed.period, s.hasClock = period, name == "times"
					for n.now < 20*time.Minute {
						n.restartAll(disks, feed.descriptor)
						n.run(runTime)
					}
					limit, maxCount := int(1.5*float64(10*time.Minute/period))+schedule.MaxRequestsPerVersion, 0
					for first, last := 0, 0; last < len(n.requestTimes); last++ {
						for n.requestTimes[last]-n.requestTimes[first] >= 10*time.Minute {
							first++
						}
						maxCount = max(maxCount, last-first+1)
					}
					if maxCount > limit {
						t.Errorf("%d requests were made in 10 minutes, expected at most %d", maxCount, limit)
					}
					s.checkVersionLimits(t)
					n.run(3*period + driver.FreshnessBound)
					feed.requireCurrentVersion(t)
				})
			}
		}
	}
}
