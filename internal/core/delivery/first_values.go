package delivery

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

func (f *Feed) describeFirstValue() network.FirstValue {
	return network.FirstValue{Feed: f.ID, AcceptedAt: f.AcceptedAt, CheckedAt: f.Notice.CheckedAt}
}

// takeFirstValue reports whether f's latest update has answered the hello on l, and so answers its first subscription too.
func (p *Protocol) takeFirstValue(f *Feed, l *network.Link) bool {
	if l.FirstValues != nil && p.Now-l.ReadyAt > l.GetRetryTimeout() {
		// The newcomer has declined the values for which it had no subscription yet.
		l.FirstValues = nil
	}
	count := len(l.FirstValues)
	l.FirstValues = slices.DeleteFunc(l.FirstValues, func(sent network.FirstValue) bool { return sent == f.describeFirstValue() })
	return len(l.FirstValues) < count
}
