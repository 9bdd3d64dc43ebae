//go:build !wasm

package fetch

import (
	"fmt"
	"math"

	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
)

// CheckInvariants returns an error unless every shortlist is ranked by its tickets, no private feed has a holder or
// another member, and each open request or connection belongs to a member of a watched feed that has announced it.
// Feeds must have been debited what their pools have taken.
func (p *Protocol) CheckInvariants() error {
	if totals := p.poolTotals; math.Abs(totals.debited-totals.taken) > 0.01 {
		return fmt.Errorf("feeds were debited %.2f requests, expected the %.2f that their pools have taken", totals.debited, totals.taken)
	}
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if (f.Root == nil) != (f.Calls == nil) {
			return fmt.Errorf("feed %x has only one of a root's two states, expected both or neither", f.ID)
		}
		e := f.Election
		if f.IsPrivate && (f.Root != nil || f.Holding != nil || (f.Membership != nil && !f.Membership.isFetchingLocally) ||
			(e != nil && (e.IsHolder || len(e.holders) > 0 || len(e.Shortlist.ListMembers()) > 1))) {
			return fmt.Errorf("private feed %x has a holder or another member, expected none", f.ID)
		}
		if e == nil {
			continue
		}
		if err := e.Shortlist.CheckInvariants(e.getSeed(f.ID)); err != nil {
			return fmt.Errorf("feed %x: %w", f.ID, err)
		}
	}
	for _, q := range p.Fetcher.Requests {
		if f := q.Feed; (!f.IsWatched && (!f.IsGroup() || p.findSourceFeed(f) == nil)) || f.Membership == nil || f.Membership.Request != q || q.SentAt < q.permittedAt {
			return fmt.Errorf("feed %x has a request sent at %v that its member was not entitled to before %v", f.ID, q.SentAt, q.permittedAt)
		}
	}
	for _, group := range p.streamedGroups {
		if group.Membership == nil || group.Membership.Request != nil || group.GetStreamState() == streaming.StateStandby || p.feeds.Get(group.ID) != group.AsFeed() {
			return fmt.Errorf("group %x has a connection in the state %v, expected a member without a request", group.ID, group.GetStreamState())
		}
	}
	return nil
}
