package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestLonePeerThatRestartsKeepsTheAverageOfAHealthyBatchedFeed(t *testing.T) {
	for _, period := range []time.Duration{5 * time.Second, 12 * time.Second, time.Minute} {
		for name, contract := range map[string]core.Contract{
			"versions":    {Timing: record.TimingDeclared, Period: period},
			"times":       {Timing: record.TimingDeclared, Period: period},
			"unversioned": {Timing: record.TimingDeclared, Period: period, IsUnversioned: true},
			"blind":       {MinInterval: period / 4, MaxInterval: period * 3 / 2},
		} {
			for _, runTime := range []time.Duration{7 * time.Second, 15 * time.Second, 31 * time.Second} {
				t.Run(fmt.Sprint(name, " ", period, " ", runTime), func(t *testing.T) {
					t.Parallel()
					n, disks := coretest.NewNetwork(t, 0), coretest.NewDisks(1)
					s := newBatchedSource(n, contract, 1)
					feed := s.feeds[0]
					feed.Period, s.hasClock = period, name == "times"
					for n.Now < 20*time.Minute {
						n.RestartAll(disks, feed.Descriptor)
						n.Run(runTime)
					}
					limit, maxCount := int(1.5*float64(10*time.Minute/period))+ledger.MaxRequestsPerVersion, 0
					for first, last := 0, 0; last < len(n.RequestTimes); last++ {
						for n.RequestTimes[last]-n.RequestTimes[first] >= 10*time.Minute {
							first++
						}
						maxCount = max(maxCount, last-first+1)
					}
					if maxCount > limit {
						t.Errorf("%d requests were made in 10 minutes, expected at most %d", maxCount, limit)
					}
					s.checkVersionLimits(t)
					n.Run(3*period + driver.FreshnessBound)
					requireCurrentVersion(feed, t)
				})
			}
		}
	}
}
