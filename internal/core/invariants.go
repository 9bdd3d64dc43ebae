//go:build !wasm

package core

import (
	"errors"
	"fmt"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

// CheckInvariants returns an error for each violated invariant of the peer's state. It
// changes nothing. The simulator calls it between calls into a peer that does not misbehave.
func (p *Peer) CheckInvariants() error {
	if p.env.IsClosed {
		return nil
	}
	return errors.Join(
		p.checkCallInvariants(),
		p.checkElectionInvariants(),
		p.checkPrivateFeeds(),
		p.display.CheckInvariants(),
		p.replication.CheckInvariants(),
	)
}

// checkCallInvariants checks what every call into the peer leaves behind.
func (p *Peer) checkCallInvariants() error {
	if len(p.network.Loopback) > 0 {
		return fmt.Errorf("%d messages to the peer itself are undelivered, expected 0 between calls", len(p.network.Loopback))
	}
	if delay := p.deadline - p.env.Now; delay > driver.TickInterval {
		return fmt.Errorf("the next deadline is %v away, expected at most %v", delay, driver.TickInterval)
	}
	return nil
}

// checkElectionInvariants checks that every shortlist is ranked by its tickets, and that each
// open request belongs to a member of a watched feed that announced it.
func (p *Peer) checkElectionInvariants() error {
	for _, entry := range p.feeds.Entries {
		if e := fetch.FeedOf(entry.Feed).Election; e != nil {
			if err := e.Shortlist.CheckInvariants(e.GetSeed(entry.ID)); err != nil {
				return fmt.Errorf("feed %x: %w", entry.ID, err)
			}
		}
	}
	for _, q := range p.fetch.Fetcher.Requests {
		if f := q.Feed; (!f.IsWatched && (!f.IsGroup() || p.fetch.FindSourceFeed(f) == nil)) || f.Membership == nil || f.Membership.Request != q || q.SentAt < q.PermittedAt {
			return fmt.Errorf("feed %x has a request sent at %v that its member was not entitled to before %v", f.ID, q.SentAt, q.PermittedAt)
		}
	}
	return nil
}

// checkPrivateFeeds checks that no private feed knows another peer or is held.
func (p *Peer) checkPrivateFeeds() error {
	for _, entry := range p.feeds.Entries {
		f, e := fetch.FeedOf(entry.Feed), fetch.FeedOf(entry.Feed).Election
		if f.IsPrivate && (f.Parent != nil || f.Backup != nil || f.Placed != nil || f.HasChildren() || f.Root != nil || f.Holding != nil ||
			(f.Membership != nil && !f.Membership.IsAlone) || (e != nil && (e.IsHolder || len(e.Holders) > 0 || len(e.Shortlist.ListMembers()) > 1))) {
			return fmt.Errorf("private feed %x has a link, a holder or another member, expected none", f.ID)
		}
	}
	return nil
}
