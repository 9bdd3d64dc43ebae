package core

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// feed is what a peer knows about one feed that it watches, relays or holds.
type feed struct {
	id              FeedID
	descriptor      *Descriptor
	provider, clock providerKey
	isWatched       bool
	isPrivate       bool
	openedAt        Time
	// record is the newest version with content; proof is its latest announcement.
	record, proof *Record
	notice        notice
	subscription
	display
	publications publications
	childPull    childPull
	election     *electionState // Set on the feed's members and holders.
	membership   *membership    // Set on the feed's shortlist.
	holding      *holding       // Set while the peer stores versions.
	root         *rootState     // Set while no neighbor is closer to the feed.
	calls        *rootCalls     // Set while root is.
	// volunteerAt is the earliest time of the next registration.
	volunteerAt Time
	// passedOnAt is the time of the last passOnUnverified that sent anything.
	passedOnAt Time
	// rejectedAt is when another peer last sent an oracle's record that this one could not verify, or zero.
	rejectedAt Time
	// spareUntil follows a refused registration.
	spareUntil           Time
	cooldown             cooldown
	updateCredit         updateCredit
	maxRequestsPerMinute float64
	capKey               string
	// resolveItem is set on a watched, batched feed, and localGroup while the peer buys that feed alone.
	resolveItem func(parameter string) *Descriptor
	localGroup  *feed
	// wasRequested means that this peer has made a request for a group that listed the feed.
	wasRequested bool
	// credentialsID is SubscribeOptions.CredentialsID, of a private feed and of its group.
	credentialsID uint32
}

// feedEntry is one feed with the earliest of its timers.
type feedEntry struct {
	id       FeedID
	deadline Time
	feed     *feed
}

// feedSet holds the feeds sorted by id, each with the earliest of its timers. One id can have a public and a private entry.
type feedSet struct {
	entries  []feedEntry
	deadline Time // Zero when it must be recomputed.
	// hasIdle means that some feed may have lost its last reason to exist.
	hasIdle bool
	// openedCount is the number of feeds that were added since the last tick.
	openedCount int
	// isFallback means that the peer cannot reach the mesh, and fetches the feeds that have a cap for itself.
	isFallback bool
}

func (s *feedSet) search(id FeedID, isPrivate bool) (int, bool) {
	low, high := 0, len(s.entries)
	for low < high {
		if middle := (low + high) / 2; s.entries[middle].id < id {
			low = middle + 1
		} else {
			high = middle
		}
	}
	for ; low < len(s.entries) && s.entries[low].id == id; low++ {
		if s.entries[low].feed.isPrivate == isPrivate {
			return low, true
		}
	}
	return low, false
}

// find returns the private or the public feed with id, or nil.
func (s *feedSet) find(id FeedID, isPrivate bool) *feed {
	if index, isFound := s.search(id, isPrivate); isFound {
		return s.entries[index].feed
	}
	return nil
}

// get returns the feed that the driver means by id, which is the private one if there are two. No message handler may call it.
func (s *feedSet) get(id FeedID) *feed { return cmp.Or(s.find(id, true), s.find(id, false)) }

// getPublic returns a feed that other peers may know about.
func (s *feedSet) getPublic(id FeedID) *feed { return s.find(id, false) }

// getDeadline returns the earliest timer of all feeds.
func (s *feedSet) getDeadline() Time {
	if s.deadline == 0 {
		s.deadline = never
		for index := range s.entries {
			s.deadline = min(s.deadline, s.entries[index].deadline)
		}
	}
	return s.deadline
}

// addFeed creates a feed that is not in the table yet.
func (p *Peer) addFeed(id FeedID, descriptor *Descriptor, isPrivate bool) *feed {
	index, _ := p.feeds.search(id, isPrivate)
	f := p.allocateFeed()
	f.id, f.descriptor, f.isPrivate, f.openedAt = id, descriptor, isPrivate, p.env.Now
	f.provider, f.clock = computeProviderKey(descriptor, isPrivate), computeClockKey(descriptor, isPrivate)
	p.feeds.entries = slices.Insert(p.feeds.entries, index, feedEntry{id, never, f})
	p.feeds.hasIdle, p.feeds.openedCount = true, p.feeds.openedCount+1
	p.prepareVerifier(f)
	return f
}

// openFeed returns the public feed that another peer named, creating it if the descriptor hashes to id.
// isLocal means that this peer's own storage named it.
func (p *Peer) openFeed(id FeedID, encodedDescriptor []byte, isLocal bool) *feed {
	if f := p.feeds.getPublic(id); f != nil {
		if f.isLocalGroup() {
			return nil
		}
		return f
	}
	descriptor := record.DecodeDescriptor(encodedDescriptor)
	if descriptor == nil || (descriptor.Batch.GroupLevel != 0 && !batch.IsMeshGroup(descriptor)) || (!isLocal && !p.feeds.mayOpenFeed()) || descriptor.ComputeID(p.env.Options.Namespace) != id {
		return nil
	}
	return p.addFeed(id, descriptor, false)
}

// putDescriptor appends descriptor to w, with its length.
func putDescriptor(w *wire.Writer, descriptor *Descriptor) {
	inner := wire.Writer{Bytes: make([]byte, 0, 96)}
	descriptor.Encode(&inner)
	w.PutBytes(inner.Bytes)
}

// scheduleFeed recomputes the earliest of f's timers. It follows every change to one.
func (p *Peer) scheduleFeed(f *feed) {
	deadline := p.computeDeadline(f)
	s := &p.feeds
	if index, isFound := s.search(f.id, f.isPrivate); isFound && s.entries[index].feed == f {
		if entry := &s.entries[index]; entry.deadline != deadline {
			if entry.deadline == s.deadline {
				s.deadline = 0
			}
			entry.deadline, s.deadline = deadline, min(s.deadline, deadline)
		}
	}
}

func (p *Peer) runFeedTimers() {
	for _, entry := range p.feeds.entries {
		if p.env.Now < entry.deadline {
			continue
		}
		f := entry.feed
		if f.staleAt != 0 && p.env.Now >= f.staleAt {
			p.updateStatus(f)
		}
		if f.reviewAt != 0 && p.env.Now >= f.reviewAt {
			f.reviewAt = 0
			p.reviewFeed(f)
		}
		if f.probeAt != 0 && p.env.Now >= f.probeAt {
			p.probeQuietParent(f)
		}
		if f.repairAt != 0 && p.env.Now >= f.repairAt {
			p.repairFeed(f)
		}
		if f.childPull.at != 0 && p.env.Now >= f.childPull.at {
			p.pullFromChild(f)
		}
		if f.election != nil && p.env.Now >= f.election.actAt {
			p.runElectionTimer(f)
		}
		if f.membership != nil && p.env.Now >= f.membership.actAt {
			p.runMember(f)
		}
		if f.holding != nil && p.env.Now >= f.holding.maintainAt {
			p.maintainHolding(f)
		}
		if f.root != nil && p.env.Now >= f.calls.actAt {
			p.runRootTimer(f)
		}
		p.scheduleFeed(f)
	}
}

func (p *Peer) reviewAllFeeds() {
	// A review can add a group.
	for index := 0; index < len(p.feeds.entries); index++ {
		p.reviewFeed(p.feeds.entries[index].feed)
	}
}

func (p *Peer) removeIdleFeeds() {
	if s := &p.feeds; s.hasIdle {
		s.hasIdle = false
		s.entries = slices.DeleteFunc(s.entries, func(entry feedEntry) bool {
			f := entry.feed
			return !f.isCarried() && f.parent == nil && f.holding == nil && (f.election == nil || (!f.election.isHolder && !f.isGroup()))
		})
		s.deadline = 0
	}
}

// Subscribe starts to watch a feed. The Peer keeps descriptor, which must not
// change. It may call Host.Display. Subscribing to a watched feed does nothing.
func (p *Peer) Subscribe(now Time, descriptor *Descriptor, options driver.SubscribeOptions) (FeedID, error) {
	if err := descriptor.Validate(); err != nil {
		return 0, err
	}
	if err := p.validateBatch(descriptor, &options); err != nil {
		return 0, err
	}
	if !p.beginCall(now) {
		return 0, ErrClosed
	}
	defer p.finishCall()
	id := descriptor.ComputeID(p.env.Options.Namespace)
	f, other := p.feeds.find(id, options.IsPrivate), p.feeds.find(id, !options.IsPrivate)
	switch {
	case other != nil && other.isWatched:
		return 0, errors.New("source " + strconv.Quote(descriptor.Source) + " is used as both public and private")
	case (f == nil || !f.isWatched) && p.feeds.isAtFeedLimit():
		return 0, errors.New("the peer already watches its limit of " + strconv.Itoa(maxFeedCount) + " feeds")
	case f == nil:
		if options.IsPrivate {
			p.removeStoredLedger(id)
		}
		if f = p.addFeed(id, descriptor, options.IsPrivate); f.isPrivate {
			f.credentialsID = options.CredentialsID
		}
	case f.isWatched:
		return id, nil
	}
	f.isWatched, f.maxRequestsPerMinute, f.status = true, options.MaxRequestsPerMinute, driver.StatusUnconfirmed
	// A descriptor from another peer or from storage can differ in the fields that the id does not cover.
	f.descriptor, f.resolveItem, f.capKey = descriptor, options.ResolveItem, options.CapKey
	p.startDisplay(f, &options)
	p.reviewFeed(f)
	return id, nil
}

// Unsubscribe stops watching a feed. No later Host call names the feed, except ReportEvent.
func (p *Peer) Unsubscribe(now Time, id FeedID) {
	if !p.beginCall(now) {
		return
	}
	if f := p.feeds.get(id); f != nil && f.isWatched {
		group := f.localGroup
		p.noteUnsubscribedItem(f)
		p.resign(f)
		f.isWatched, f.display, f.resolveItem = false, display{}, nil
		p.reviewFeed(f)
		if p.leaveGroups(); f.isPrivate {
			p.removePrivateFeed(f, group)
		}
	}
	p.finishCall()
}

// isBuyingAlone reports whether the peer fetches f for itself, outside the election.
func (p *Peer) isBuyingAlone(f *feed) bool {
	if f.isGroup() {
		return f.isLocalGroup()
	}
	return f.isPrivate || (p.feeds.isFallback && f.maxRequestsPerMinute > 0)
}

// forgetTimes discards every time of f, after the clock stopped for an unknown duration.
func (p *Peer) forgetTimes(f *feed) {
	f.resetTimes()
	f.root, f.calls = nil, nil
	f.election, f.membership, f.localGroup, p.feeds.hasIdle = nil, nil, nil, true
	p.updateStatus(f)
	p.scheduleFeed(f)
}

// resetTimes discards the announcement and its notice, so that the record has no lease.
func (f *feed) resetTimes() { f.notice, f.proof = notice{}, nil }

// setFallback starts or ends the direct fallback.
func (p *Peer) setFallback(isFallback bool) { p.feeds.isFallback = isFallback }

// computeDeadline returns the earliest of f's timers.
func (p *Peer) computeDeadline(f *feed) Time {
	deadline := min(cmp.Or(f.staleAt, never), cmp.Or(f.probeAt, never), cmp.Or(f.repairAt, never), cmp.Or(f.reviewAt, never), cmp.Or(f.childPull.at, never))
	if f.membership != nil {
		deadline = min(deadline, f.membership.actAt)
	}
	if f.election != nil {
		deadline = min(deadline, f.election.actAt)
	}
	if f.holding != nil {
		deadline = min(deadline, f.holding.maintainAt)
	}
	if f.root != nil {
		deadline = min(deadline, f.calls.actAt)
	}
	return deadline
}

// allocateFeed returns a feed with the initial state of every protocol.
func (p *Peer) allocateFeed() *feed {
	f := &feed{}
	f.status, f.deliveryDelay = driver.StatusUnconfirmed, p.getBackupDelay()
	return f
}
