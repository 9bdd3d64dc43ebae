package replication

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// GetTimeout is the time after which a Get completes without a record.
const GetTimeout = 30 * time.Second

// No single peer is on the path of all attempts of a Get. The first travels toward the feed's id. Each retry leaves through another
// neighbor, its proxy, to which the holders address their answers on random routes. A leaf that runs out of neighbors dials more.
//
// The cost of an attempt is bounded: the root and the caller ask sweepCount neighbors each, the root asks maxAskedNeighbors more and
// routes the attempt once around itself, and a peer to which holders have reported asks up to maxAskedHolders of them.
//
// After a mass failure a route can end short of its key, in either direction. So every second attempt is answered along its path,
// and every fourth is also flooded by the first peer with a damaged table. That needs only a connected graph, and costs floodBudget messages at most.
const (
	// GetRetryInterval applies for GetTimeLimit, which is the promised time.
	GetRetryInterval     = time.Second
	GetTimeLimit         = 10 * time.Second
	slowGetRetryInterval = 3 * time.Second
	// A call ends without a confirmation only after confirmationTimeout, in which a new root catches up and answers one more attempt,
	// and after minSettleTime since the peer joined or its links began to work.
	confirmationTimeout = SettleTime + 2*GetRetryInterval
	minSettleTime       = 2500 * time.Millisecond
	searchAttemptCount  = 2
	// A call that has only its own content looks for others once, within searchLeadTime of its end.
	searchLeadTime = 3500 * time.Millisecond
	// getPollInterval applies to an attempt that waits for a link or a repair token.
	getPollInterval   = 200 * time.Millisecond
	maxAskedHolders   = 6
	maxAskedNeighbors = 3
	// minAskedHolders applies to a first attempt, and at a peer that has answered.
	minAskedHolders = 2
	// A leaf at either end of a Get that reaches attempt stalledAttempt dials routers until it has minProxyCount neighbors.
	stalledAttempt = 2
)

const (
	// A table is damaged if damagedLossCount of its links failed in tableRepairTime.
	damagedLossCount = 3
	tableRepairTime  = time.Minute
	floodPeriod      = 4
	floodBudget      = 128
	// From attempt sweepAttempt on, neighbors are asked sweepCount at a time. Only a peer with a damaged table asks them again, after minSweepPeriod attempts.
	sweepAttempt   = 2
	sweepCount     = 6
	minSweepPeriod = 8
	// MaxPendingGets bounds the pending calls of one peer that are within GetTimeLimit.
	MaxPendingGets = 256
	// From minSpreadGets pending calls on, a leaf has the answers sent through all of its routers, because one lossy link carries about 50 KB/s.
	minSpreadGets = 64
	// A mesh of minHedgedTabCount has routes of about three hops each way. Several holders answer a hedge, with up to maxHedgedBytes each.
	minHedgedTabCount = 2000
	maxHedgedBytes    = 4 * network.MaxBodyBytes
	// A holder refuses a retry while an answer has waited for maxRetryQueueDelay, because that may be the call's own.
	// A burst of first attempts adds no copies, and its retries would wait for tokens.
	maxRetryQueueDelay = 250 * time.Millisecond
	maxFirstQueueDelay = 4 * time.Second
	// maxRecentAnswers bounds the answers that a holder remembers.
	maxRecentAnswers      = MaxPendingGets
	maxUnansweredAttempts = 16
)

// ErrClosed is returned by a Peer after Close.
var ErrClosed = errors.New("the peer is closed")

type pendingGet struct {
	id         driver.RequestID
	feed       wire.FeedID
	descriptor *record.Descriptor
	version    uint64
	// hash is nil in a call by version alone.
	hash         *[sha256.Size]byte
	AttemptCount uint8
	retryAt      wire.Time
	startedAt    wire.Time
	// proxies are the neighbors that attempts have left through, since the last time that all had been used.
	proxies []wire.PeerID
	// hasSearched means that a retry has looked for other contents than those that the call has.
	hasSearched bool
	// searchCount counts such retries since a holder has answered.
	searchCount int
	// hasSwept means that the call has reached sweepAttempt, which a restart of its attempts does not undo.
	hasSwept   bool
	lacksRoute bool
	// lookupAt is when the peer next looks for the version among its own.
	lookupAt wire.Time
	getCandidate
}

// ValidateGet returns an error if descriptor is invalid or no further Get may start.
func (p *Protocol) ValidateGet(descriptor *record.Descriptor) error {
	if err := descriptor.Validate(); err != nil {
		return err
	}
	// Calls for lost versions wait for all of GetTimeout, and must not use up the room of those that can succeed.
	recentCount := 0
	for _, get := range p.Gets {
		recentCount += driver.CompareBools(p.Now-get.startedAt < GetTimeLimit, false)
	}
	if recentCount >= MaxPendingGets || len(p.Gets) >= MaxPendingGets*int(GetTimeout/GetTimeLimit) {
		return errors.New("the peer already has its limit of " + strconv.Itoa(MaxPendingGets) + " pending gets")
	}
	return nil
}

// StartGet adds a pending Get, whose first attempt is due at once.
func (p *Protocol) StartGet(descriptor *record.Descriptor, version uint64, hash *[sha256.Size]byte) driver.RequestID {
	p.LastRequestID++
	get := &pendingGet{
		id: p.LastRequestID, feed: descriptor.ComputeID(p.Options.Namespace), descriptor: descriptor,
		version: version, hash: hash, startedAt: p.Now, getCandidate: getCandidate{settleAt: p.Now + confirmationTimeout},
	}
	p.Gets = append(p.Gets, get)
	p.getAt = p.Now
	return get.id
}

// BackdateGet moves the start of the pending Get with id back by elapsed, and with it the call's time limits.
func (p *Protocol) BackdateGet(id driver.RequestID, elapsed time.Duration) {
	for _, get := range p.Gets {
		if get.id == id {
			get.startedAt, get.settleAt = get.startedAt-elapsed, get.settleAt-elapsed
		}
	}
}

// CancelGet forgets the pending Get with id.
func (p *Protocol) CancelGet(id driver.RequestID) {
	p.Gets = slices.DeleteFunc(p.Gets, func(get *pendingGet) bool { return get.id == id })
}

// retryGets completes what the peer can answer itself, and sends the due attempts, those of the calls with the fewest first.
// A call that has failed often probably has no holder, and must not take the token of another's first retry. See getTokenRank for the exception.
func (p *Protocol) retryGets() {
	p.getAt = wire.Never
	slices.SortStableFunc(p.Gets, func(a, b *pendingGet) int {
		return cmp.Or(cmp.Compare(p.getTokenRank(a), p.getTokenRank(b)), cmp.Compare(a.AttemptCount, b.AttemptCount), cmp.Compare(a.retryAt, b.retryAt))
	})
	p.Gets = slices.DeleteFunc(p.Gets, func(get *pendingGet) bool {
		if expectsLinks := p.expectsLinks(get); expectsLinks && get.isAnswered {
			// A holder is reachable, so the time limit applies.
			p.extendSettleTime(get, minSettleTime)
		} else if expectsLinks {
			get.settleAt = max(get.settleAt, min(p.Now+minSettleTime, get.startedAt+GetTimeout-minSettleTime))
		}
		if p.Now >= get.lookupAt {
			get.lookupAt = p.Now + getPollInterval
			p.addOwnCandidate(get)
		}
		return p.completeGet(get)
	})
	isCutOff := p.isGetCutOff()
	for _, get := range p.Gets {
		// The first attempt over a new route is the direct one, and is due at once.
		hasRoute := p.network.Role == network.RoleRouter || p.network.SelectNextHop(uint64(get.feed), 0) != nil
		if hasRoute && get.lacksRoute {
			get.AttemptCount, get.retryAt = 0, 0
		}
		if get.lacksRoute = !hasRoute; get.lacksRoute {
			p.getAt = min(p.getAt, p.Now+getPollInterval)
		}
		switch f := FeedOf(p.feeds.Get(get.feed)); {
		case isCutOff || (f != nil && f.IsPrivate):
			// The attempts so far may have reached nobody, so the next one is a first attempt again.
			get.AttemptCount, get.retryAt = 0, 0
		case get.isConfirmed && !get.lacksListedContent():
			// The call only waits for the lease of the displayed record.
		case p.Now >= get.retryAt && (get.AttemptCount == 0 || p.takeGetToken()):
			if get.AttemptCount == 0 {
				p.extendSettleTime(get, minSettleTime)
			}
			p.sendGet(get)
			if get.AttemptCount == 0 && get.hasSwept && len(get.Contents) == 0 && p.takeGetToken() {
				// The early attempts have failed before, and waiting for them again would use up the time limit.
				get.AttemptCount = sweepAttempt
				p.sendGet(get)
			}
			get.hasSwept = get.hasSwept || get.AttemptCount >= sweepAttempt
			p.scheduleRetry(get)
		}
		p.getAt = min(p.getAt, max(get.retryAt, p.Now+getPollInterval), get.startedAt+GetTimeout)
		if get.settleAt > p.Now {
			p.getAt = min(p.getAt, get.settleAt)
		}
	}
}

// getTokenRank is lowest for the oldest call that has a content, is about to end without a confirmation, and has waited
// GetRetryInterval for a token. A steady rate of newer calls would take all of its tokens, and its error could then lack the
// saved content. That applies in every second getPollInterval, which leaves half of the tokens to the other calls.
func (p *Protocol) getTokenRank(get *pendingGet) wire.Time {
	isStarved := get.AttemptCount > 0 && p.Now >= get.retryAt+GetRetryInterval
	if isStarved && len(get.Contents) > 0 && p.Now >= get.settleAt-2*GetRetryInterval && p.Now/getPollInterval%2 == 0 {
		return get.startedAt
	}
	return wire.Never
}

// isGetCutOff reports whether a Get waits while no link answers. The peer keeps those links, in case the
// fault is its own, but the time limit of a Get does not let it wait for them before it asks the tracker for others.
func (p *Protocol) isGetCutOff() bool {
	return len(p.Gets) > 0 && !p.hasWorkingLink()
}

// scheduleRetry follows an attempt, which serves every pending Get that asks for the same.
func (p *Protocol) scheduleRetry(sent *pendingGet) {
	sent.AttemptCount++
	for _, get := range p.Gets {
		if !get.sharesAttempts(sent) {
			continue
		}
		get.AttemptCount, get.retryAt = sent.AttemptCount, p.Now+GetRetryInterval
		if len(get.Contents) > 0 && int(get.AttemptCount) > sweepAttempt && !get.isAnswered {
			// The call only waits for a holder to be reachable.
			get.retryAt += GetRetryInterval
		}
		if get.retryAt >= get.startedAt+GetTimeLimit {
			get.retryAt = p.Now + slowGetRetryInterval
		}
	}
}

// sendGet sends one attempt.
func (p *Protocol) sendGet(get *pendingGet) {
	q := GetQuery{Requester: p.ID, Version: get.version, AttemptCount: int(get.AttemptCount), firstCall: get.id, lastCall: p.LastRequestID, isAdvisory: true}
	q.digest, q.needsConfirmation, q.knownDigests = get.getDigest(), get.needsConfirmation(), mergeDigests(nil, get.Contents)
	for _, other := range p.Gets {
		if other.sharesAttempts(get) {
			otherDigests := mergeDigests(nil, other.Contents)
			q.firstCall = min(q.firstCall, other.id)
			q.knownDigests = slices.DeleteFunc(q.knownDigests, func(digest uint64) bool { return !slices.Contains(otherDigests, digest) })
		}
	}
	if len(q.knownDigests) > 0 && q.AttemptCount > 0 {
		p.planSearch(get, &q)
	}
	m := p.network.NewRouted(wire.MsgGet, get.feed, q.Encode())
	if q.AttemptCount < sweepAttempt && !q.skipsSearch {
		p.askRemainingNeighbors(*m)
	}
	if m.IsScattered = q.AttemptCount > 0; !m.IsScattered {
		get.proxies = append(get.proxies[:0], m.Origin.Gateway)
		if routers := p.network.Table.ListRouters(); p.network.Role != network.RoleRouter && len(p.Gets) >= minSpreadGets && len(routers) > 0 {
			if r := routers[uint64(get.id)%uint64(len(routers))]; !r.IsAvoided && !r.Link.IsSilent() {
				m.Origin.Gateway = r.Peer
			}
		}
		p.network.ForwardRouted(m)
		p.sendHedge(get, q)
		return
	}
	p.startFlood(m, q)
	if proxy := p.selectProxy(get); proxy != nil {
		p.network.SendRoutedOver(proxy, m)
	} else {
		p.network.ForwardRouted(m)
	}
	p.sweepNeighbors(m, q, nil)
	p.recordRetry(q)
}

// planSearch sets how widely q, a retry of a call that has a content, looks for others.
// Once a holder has answered, the call ends after searchAttemptCount searches, whether or not a confirmation arrives.
func (p *Protocol) planSearch(get *pendingGet, q *GetQuery) {
	if !get.isAnswered {
		q.skipsSearch = get.hasSearched || p.Now < get.settleAt-searchLeadTime
		get.hasSearched = get.hasSearched || !q.skipsSearch
		return
	}
	for _, other := range p.Gets {
		if other.sharesAttempts(get) && other.isAnswered {
			if other.searchCount++; other.searchCount >= searchAttemptCount && !other.lacksListedContent() {
				other.settleAt = min(other.settleAt, p.Now+GetRetryInterval)
			}
		}
	}
	// Only one of the searches may be flooded.
	q.isFlooded = get.searchCount != searchAttemptCount
}

// sendHedge repeats the first attempt q at once on the route of a retry, if routes are so long that about one in a hundred meets a crashed router.
func (p *Protocol) sendHedge(get *pendingGet, q GetQuery) {
	if p.network.EstimateTabCount() < minHedgedTabCount || p.network.IsCongested() || !p.network.Transport.TakeRepairTokens(1, transport.UrgencyIdle) {
		return
	}
	if proxy := p.selectProxy(get); proxy != nil {
		q.isHedge = true
		m := p.network.NewRouted(wire.MsgGet, get.feed, q.Encode())
		m.IsScattered = true
		p.network.SendRoutedOver(proxy, m)
	}
}

// askRemainingNeighbors passes an early attempt to every neighbor of a peer that has lost all but a few. Its routes
// still lead to the others, and its dials and the calls for lost versions may leave no token for a later attempt.
func (p *Protocol) askRemainingNeighbors(m network.Routed) {
	for _, l := range p.listRemainingLinks() {
		p.forwardGet(m, wire.Address{Peer: l.Peer, Gateway: l.Peer})
	}
}

// listRemainingLinks returns the working links of a peer that has lost all but a few, and otherwise nil.
func (p *Protocol) listRemainingLinks() []*network.Link {
	if !p.hasLostLinks() {
		return nil
	}
	if links := slices.DeleteFunc(slices.Clone(p.network.Links.All), func(l *network.Link) bool { return !l.IsUsable() || l.IsSilent() }); len(links) <= sweepCount {
		return links
	}
	return nil
}

// selectProxy returns a random neighbor that can route and that get has not used yet, or nil if none can route.
func (p *Protocol) selectProxy(get *pendingGet) *network.Link {
	links := slices.DeleteFunc(slices.Clone(p.network.Links.All), func(l *network.Link) bool {
		return !l.IsUsable() || l.IsSilent() || (l.DeclaredRole != network.RoleRouter && !l.HasRouter)
	})
	if fast := slices.DeleteFunc(slices.Clone(links), (*network.Link).IsSlow); len(fast) > 0 {
		links = fast
	}
	if unused := slices.DeleteFunc(slices.Clone(links), func(l *network.Link) bool { return slices.Contains(get.proxies, l.Peer) }); len(unused) > 0 {
		links = unused
	} else if get.proxies = nil; len(links) == 0 {
		return nil
	}
	proxy := links[p.DrawIndex(len(links))]
	get.proxies = append(get.proxies, proxy.Peer)
	return proxy
}

// recordRetry makes a leaf look for more neighbors if the attempts before q have failed, because all of its own may withhold records.
func (p *Protocol) recordRetry(q GetQuery) {
	if len(q.knownDigests) == 0 && q.AttemptCount >= stalledAttempt && q.AttemptCount < int(GetTimeLimit/GetRetryInterval) && p.network.Role == network.RoleLeaf {
		p.network.RequireProxies(p.Now + slowGetRetryInterval)
		p.network.InvalidateTable()
	}
}

// sweepNeighbors passes an attempt to its part of the neighbors, those closest to the feed first. In a small mesh whose routes are broken, a holder is probably one of them.
// It leaves out those in asked, and returns that list with the others.
func (p *Protocol) sweepNeighbors(m *network.Routed, q GetQuery, asked []wire.Address) []wire.Address {
	attemptCount := q.AttemptCount
	isRepeated := attemptCount >= sweepAttempt+minSweepPeriod
	if attemptCount < sweepAttempt || p.network.IsCongested() || (isRepeated && p.hasCompleteTable()) || q.skipsSearch {
		return asked
	}
	links := slices.DeleteFunc(slices.Clone(p.network.Links.All), func(l *network.Link) bool { return !l.IsUsable() })
	slices.SortStableFunc(links, func(a, b *network.Link) int {
		return cmp.Compare(a.Peer^wire.PeerID(m.Feed), b.Peer^wire.PeerID(m.Feed))
	})
	start := (attemptCount - sweepAttempt) % max((len(links)+sweepCount-1)/sweepCount, minSweepPeriod) * sweepCount
	for _, l := range links[min(start, len(links)):min(start+sweepCount, len(links))] {
		if neighbor := (wire.Address{Peer: l.Peer, Gateway: l.Peer}); !slices.Contains(asked, neighbor) {
			asked = append(asked, neighbor)
			p.forwardGet(*m, neighbor)
		}
	}
	return asked
}

func (p *Protocol) hasLostLinks() bool {
	return p.network.HasManySilentLinks() || p.Now-p.network.Table.LostAt[damagedLossCount-1] < tableRepairTime
}

func (p *Protocol) hasCompleteTable() bool {
	return len(p.network.Table.ListRouters()) >= overlay.NearCount && p.Now-p.network.Table.LostAt[damagedLossCount-1] >= tableRepairTime
}

// mayHaveBrokenRoutes does not count the loss of spare links alone. No route needs those, and they also fall silent when a neighbor's MsgBye is lost.
func (p *Protocol) mayHaveBrokenRoutes() bool {
	table := &p.network.Table
	return p.network.HasManySilentLinks() || (p.hasLostLinks() && p.Now-table.NeededLostAt < tableRepairTime) ||
		(p.network.Role == network.RoleRouter && len(table.ListRouters()) < overlay.NearCount)
}

// startFlood floods m if its attempt is due for that and this peer's routes may be broken, and marks m so that no later hop does.
func (p *Protocol) startFlood(m *network.Routed, q GetQuery) {
	isDue := q.AttemptCount%floodPeriod == sweepAttempt && p.mayHaveBrokenRoutes()
	if len(q.knownDigests) > 0 {
		isDue = q.AttemptCount > 0 && !q.skipsSearch && p.hasLostLinks()
	}
	if q.isFlooded || !isDue {
		return
	}
	q.isFlooded = true
	m.Payload = q.Encode()
	copied := *m
	if copied.IsScattered = false; len(m.Path) == 0 {
		copied.Path = []wire.PeerID{p.ID}
	}
	q.isFinal, q.budget, q.reached = true, floodBudget, []uint16{uint16(p.ID)}
	p.floodGet(copied, q)
}

// floodGet passes m to the neighbors that it has not reached, and divides the rest of its budget among them.
func (p *Protocol) floodGet(m network.Routed, q GetQuery) {
	var links []*network.Link
	for _, l := range p.network.Links.All {
		if len(links) < q.budget && l.IsUsable() && !l.IsSilent() && !slices.Contains(q.reached, uint16(l.Peer)) {
			links, q.reached = append(links, l), append(q.reached, uint16(l.Peer))
		}
	}
	if len(links) == 0 || p.network.IsCongested() {
		return
	}
	q.budget = q.budget/len(links) - 1
	m.Payload = q.Encode()
	for _, l := range links {
		p.network.SendRoutedOver(l, m.AddressTo(wire.Address{Peer: l.Peer, Gateway: l.Peer}))
	}
}

// takeGetToken pays for one retry. One per getPollInterval may overdraw the bucket, so that neither other repairs nor
// calls that cannot succeed stop all retries. The others leave half of the tokens to the links and trees that they need.
func (p *Protocol) takeGetToken() bool {
	if p.network.Transport.TakeRepairTokens(1, transport.UrgencyLow) {
		return true
	}
	if p.Now < p.getOverdraftAt || !p.network.Transport.TakeRepairTokens(1, transport.UrgencyDeadline) {
		return false
	}
	p.getOverdraftAt = p.Now + getPollInterval
	return true
}

// NeedsRoutersForGet reports whether a Get's time limit runs while the peer loses its links. A link through the tracker
// takes a third of that limit, so a stalled Get asks for one before the last router has fallen silent.
func (p *Protocol) NeedsRoutersForGet() bool {
	if j := &p.network.Join; j.JoinedAt == 0 || len(p.Gets) == 0 {
		return j.JoinedAt == 0 && slices.ContainsFunc(p.Gets, func(get *pendingGet) bool { return get.startedAt < j.IsolatedAt })
	}
	workingCount := 0
	for _, r := range p.network.Table.ListRouters() {
		workingCount += driver.CompareBools(!r.Link.IsSilent(), false)
	}
	// A lost link counts after it has closed, as it does when its peer answers one of the offers.
	hasSilentLink := slices.ContainsFunc(p.network.Links.All, (*network.Link).IsSilent)
	isStalled := slices.ContainsFunc(p.Gets, func(get *pendingGet) bool {
		return p.Now-get.startedAt >= GetRetryInterval/2 && (hasSilentLink || p.network.Table.LostAt[0] >= get.startedAt)
	})
	return p.isGetCutOff() || (isStalled && workingCount < overlay.AttachmentCount)
}

// HasPendingGets reports whether the application waits for a Get.
func (p *Protocol) HasPendingGets() bool { return len(p.Gets) > 0 }

// FailGets ends every pending Get without a result.
func (p *Protocol) FailGets() {
	for _, get := range p.Gets {
		p.Host.CompleteGet(get.id, driver.GetResult{})
	}
}
