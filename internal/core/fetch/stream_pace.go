package fetch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/priority"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Under the deployment's cap a streamed group earns one request for each threshold of watcher-seconds, as a polled one does.

// maxAnnouncedPause bounds how long watchers expect no version, because the threshold may fall meanwhile.
const maxAnnouncedPause = 30 * time.Second

// getStreamAccount keeps the requests of streams apart from the polls of their provider, whose rate limit refuses no version of an open connection.
func getStreamAccount(group *Feed) priority.Provider { return ^priority.Provider(group.Provider) }

// getStreamThreshold returns the watcher-seconds that each request of group needs, or zero. Any peer can forge
// the threshold, so it slows a popular group only if this peer has a cap itself.
func (p *Protocol) getStreamThreshold(group *Feed) float64 {
	if group.IsLocalGroup() || (p.Options.Config.MaxTotalRequestsPerMinute == 0 && group.countBeneficiaries() >= delivery.PopularWeight) {
		return 0
	}
	return p.priority.applied.Cap
}

// advancePace reports the value of each request once it is made up for. The controller would otherwise forget a group while its connection is closed.
func (p *Protocol) advancePace(group *Feed, s *streamState) {
	gap, threshold := time.Duration(0), p.getStreamThreshold(group)
	if threshold > 0 {
		gap = priority.ComputeGap(threshold, group.countBeneficiaries())
	}
	for paidCount := s.pace.Advance(gap, p.Now); paidCount > 0 && s.own != nil; paidCount-- {
		p.priority.usage.AddRequired(getStreamAccount(group), s.requestValue, threshold)
	}
}

// countStreamRequest counts a request of this member's connection toward the cap. Its value follows from the connection's mean rate.
func (p *Protocol) countStreamRequest(group *Feed, s *streamState) {
	if group.IsLocalGroup() {
		return
	}
	p.advancePace(group, s)
	s.pace.Deficit++
	s.own.requestCount++
	interval := (p.Now - s.own.StartedAt + group.Descriptor.Contract.MinInterval).Seconds() / float64(s.own.requestCount)
	s.requestValue = group.countBeneficiaries() * interval
	p.priority.usage.Add(getStreamAccount(group), priority.Requests, 1)
}

// awaitPace returns when the cap allows the connection that this member has announced. It tells the watchers, who would otherwise repair their trees.
func (p *Protocol) awaitPace(group *Feed, s *streamState) wire.Time {
	p.advancePace(group, s)
	resumeAt := s.pace.GetResumeTime()
	if resumeAt > p.Now && p.Now >= s.own.announcedResumeAt {
		s.own.announcedResumeAt = min(resumeAt, p.Now+maxAnnouncedPause)
		for _, item := range group.GetTable().ListItems() {
			if item.IsWatched() {
				p.sendItemMessage(group, item.Feed, itemMessage{retryDelay: s.own.announcedResumeAt - p.Now + permitSteps*p.getStep()})
			}
		}
	}
	return resumeAt
}
