//go:build !wasm

package core

import (
	"errors"
	"fmt"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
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
		p.replication.Store.CheckInvariants(),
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
		if e := feedOf(entry.Feed).election; e != nil {
			if err := e.shortlist.CheckInvariants(e.getSeed(entry.ID)); err != nil {
				return fmt.Errorf("feed %x: %w", entry.ID, err)
			}
		}
	}
	for _, q := range p.fetcher.requests {
		if f := q.feed; (!f.IsWatched && (!f.IsGroup() || p.findSourceFeed(f) == nil)) || f.membership == nil || f.membership.request != q || q.sentAt < q.permittedAt {
			return fmt.Errorf("feed %x has a request sent at %v that its member was not entitled to before %v", f.ID, q.sentAt, q.permittedAt)
		}
	}
	return nil
}

// checkPrivateFeeds checks that no private feed knows another peer or is held.
func (p *Peer) checkPrivateFeeds() error {
	for _, entry := range p.feeds.Entries {
		f, e := feedOf(entry.Feed), feedOf(entry.Feed).election
		if f.IsPrivate && (f.Parent != nil || f.Backup != nil || f.Placed != nil || f.HasChildren() || f.Root != nil || f.Holding != nil ||
			(f.membership != nil && !f.membership.isAlone) || (e != nil && (e.isHolder || len(e.holders) > 0 || len(e.shortlist.ListMembers()) > 1))) {
			return fmt.Errorf("private feed %x has a link, a holder or another member, expected none", f.ID)
		}
	}
	return nil
}
