package core

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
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
	// getRetryInterval applies for getTimeLimit, which is the promised time.
	getRetryInterval     = time.Second
	getTimeLimit         = 10 * time.Second
	slowGetRetryInterval = 3 * time.Second
	// A call returns a record that no caught-up root has confirmed only after settleTime, in which every holder reports to a new root,
	// and after minSettleTime since the peer joined or its links began to work.
	minSettleTime = 2500 * time.Millisecond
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
	maxPendingGets = 256
	// From minSpreadGets pending calls on, a leaf has the answers sent through all of its routers, because one lossy link carries about 50 KB/s.
	minSpreadGets = 64
	// maxRecentAnswers bounds the answers that a holder remembers.
	maxRecentAnswers = 32
)

// ErrClosed is returned by a Peer after Close.
var ErrClosed = errors.New("the peer is closed")

type pendingGet struct {
	id           driver.RequestID
	feed         FeedID
	descriptor   *Descriptor
	version      uint64
	attemptCount uint8
	retryAt      Time
	startedAt    Time
	// proxies are the neighbors that attempts have left through, since the last time that all had been used.
	proxies []PeerID
	// lookupAt is when the peer next looks for the version among its own.
	lookupAt Time
	getCandidate
}

// getQuery is the payload of an attempt, and of its answer.
type getQuery struct {
	requester    PeerID
	version      uint64
	attemptCount int
	// firstCall and lastCall bound the requester's pending calls of version when the attempt left.
	firstCall, lastCall driver.RequestID
	// knownDigest is the store.ID.GetDigest of the content that the requester has or is being sent, or zero.
	knownDigest uint64
	// confirmation is set on the way from a root through its replicas to the requester.
	confirmation *confirmation
	// isFinal marks an attempt that is sent to a known holder, which does not pass it on.
	isFinal bool
	// isFlooded marks an attempt that a peer has flooded, and its copies.
	isFlooded bool
	// needsReceipt asks the root to say which content it has.
	needsReceipt bool
	// budget is the number of messages that may follow from a flooded copy, and reached has the low bits of the ids of peers that have one.
	budget  int
	reached []uint16
}

// encode returns the payload of a MsgGet.
func (q getQuery) encode() []byte {
	w := network.NewWriter()
	w.PutUint64(uint64(q.requester))
	w.PutUvarint(q.version)
	w.PutByte(byte(q.attemptCount))
	w.PutFlags(q.isFinal, q.isFlooded, q.confirmation != nil, q.needsReceipt)
	w.PutUvarint(uint64(q.firstCall))
	w.PutUvarint(uint64(q.lastCall))
	w.PutUvarint(q.knownDigest)
	w.PutUvarint(uint64(q.budget))
	w.PutUvarint(uint64(len(q.reached)))
	for _, id := range q.reached {
		w.PutUvarint(uint64(id))
	}
	if q.confirmation != nil {
		q.confirmation.encode(&w)
	}
	return w.Bytes
}

func decodeGetQuery(m *network.Routed) (q getQuery, isValid bool) {
	r := wire.Reader{Bytes: m.Payload}
	q = getQuery{requester: PeerID(r.GetUint64()), version: r.GetUvarint(), attemptCount: int(r.GetByte())}
	var hasConfirmation bool
	r.GetFlags(&q.isFinal, &q.isFlooded, &hasConfirmation, &q.needsReceipt)
	q.firstCall, q.lastCall, q.knownDigest = driver.RequestID(r.GetUvarint()), driver.RequestID(r.GetUvarint()), r.GetUvarint()
	q.budget = int(min(r.GetUvarint(), floodBudget))
	for range r.GetCount(floodBudget + 1) {
		q.reached = append(q.reached, uint16(r.GetUvarint()))
	}
	if hasConfirmation {
		q.confirmation = decodeConfirmation(&r)
	}
	return q, !r.HasFailed && q.requester != 0
}

// recentAnswer is an answer of several packets, or to a flood, that may still be on its way until expiresAt.
type recentAnswer struct {
	requester PeerID
	call      driver.RequestID
	record    *Record
	expiresAt Time
}

// validateGet returns an error if descriptor is invalid or no further Get may start.
func (p *Peer) validateGet(descriptor *Descriptor) error {
	if err := descriptor.Validate(); err != nil {
		return err
	}
	if len(p.gets) >= maxPendingGets {
		return errors.New("the peer already has its limit of " + strconv.Itoa(maxPendingGets) + " pending gets")
	}
	return nil
}

// startGet adds a pending Get, whose first attempt is due at once.
func (p *Peer) startGet(descriptor *Descriptor, version uint64) driver.RequestID {
	p.env.LastRequestID++
	get := &pendingGet{
		id: p.env.LastRequestID, feed: descriptor.ComputeID(p.env.Options.Namespace), descriptor: descriptor,
		version: version, startedAt: p.env.Now, getCandidate: getCandidate{settleAt: p.env.Now + settleTime},
	}
	p.gets = append(p.gets, get)
	p.getAt = p.env.Now
	return get.id
}

// cancelGet forgets the pending Get with id.
func (p *Peer) cancelGet(id driver.RequestID) {
	p.gets = slices.DeleteFunc(p.gets, func(get *pendingGet) bool { return get.id == id })
}

// retryGets completes what the peer can answer itself, and sends the due attempts, those of the calls with the fewest first.
// A call that has failed often probably has no holder, and must not take the token of another's first retry. See getTokenRank for the exception.
func (p *Peer) retryGets() {
	p.getAt = never
	slices.SortStableFunc(p.gets, func(a, b *pendingGet) int {
		return cmp.Or(cmp.Compare(p.getTokenRank(a), p.getTokenRank(b)), cmp.Compare(a.attemptCount, b.attemptCount), cmp.Compare(a.retryAt, b.retryAt))
	})
	isBusy := p.hasCompetingGets()
	p.gets = slices.DeleteFunc(p.gets, func(get *pendingGet) bool {
		if get.needsReceipt = get.needsReceipt || isBusy; p.expectsLinks(get) {
			get.settleAt = max(get.settleAt, min(p.env.Now+minSettleTime, get.startedAt+GetTimeout-minSettleTime))
		}
		if p.env.Now >= get.lookupAt {
			get.lookupAt = p.env.Now + getPollInterval
			p.addOwnCandidate(get)
		}
		return p.completeGet(get)
	})
	isCutOff := p.isGetCutOff()
	for _, get := range p.gets {
		switch f := feedOf(p.feeds.Get(get.feed)); {
		case isCutOff || (f != nil && f.IsPrivate):
			// The attempts so far may have reached nobody, so the next one is a first attempt again.
			get.attemptCount, get.retryAt = 0, 0
		case p.env.Now >= get.retryAt && (get.attemptCount == 0 || p.takeGetToken()):
			if get.attemptCount == 0 {
				p.extendSettleTime(get, minSettleTime)
			}
			p.sendGet(get)
			p.scheduleRetry(get)
		}
		p.getAt = min(p.getAt, max(get.retryAt, p.env.Now+getPollInterval), get.startedAt+GetTimeout)
		if get.settleAt > p.env.Now {
			p.getAt = min(p.getAt, get.settleAt)
		} else if p.awaitsConfirmedContent(get) {
			p.getAt = min(p.getAt, get.startedAt+receiptTimeout)
		}
	}
}

// isGetCutOff reports whether a Get waits while no link answers. The peer keeps those links, in case the
// fault is its own, but the time limit of a Get does not let it wait for them before it asks the tracker for others.
func (p *Peer) isGetCutOff() bool {
	return len(p.gets) > 0 && !p.hasWorkingLink()
}

// scheduleRetry follows an attempt, which serves every pending Get of its version.
func (p *Peer) scheduleRetry(sent *pendingGet) {
	sent.attemptCount++
	for _, get := range p.gets {
		if get.feed != sent.feed || get.version != sent.version {
			continue
		}
		get.attemptCount, get.retryAt = sent.attemptCount, p.env.Now+getRetryInterval
		if get.content != nil && int(get.attemptCount) > sweepAttempt {
			// The call only waits for a root to settle.
			get.retryAt += getRetryInterval
		}
		if get.retryAt >= get.startedAt+getTimeLimit {
			get.retryAt = p.env.Now + slowGetRetryInterval
		}
	}
}

// sendGet sends one attempt.
func (p *Peer) sendGet(get *pendingGet) {
	q := getQuery{requester: p.env.ID, version: get.version, attemptCount: int(get.attemptCount), firstCall: get.id, lastCall: p.env.LastRequestID, knownDigest: get.getDigest(), needsReceipt: get.needsReceipt}
	for _, other := range p.gets {
		if other.feed == get.feed && other.version == get.version {
			if q.firstCall = min(q.firstCall, other.id); other.getDigest() != q.knownDigest {
				q.knownDigest = 0
			}
		}
	}
	m := p.network.NewRouted(wire.MsgGet, get.feed, q.encode())
	if q.attemptCount < sweepAttempt {
		p.askRemainingNeighbors(*m)
	}
	if m.IsScattered = q.attemptCount > 0; !m.IsScattered {
		get.proxies = append(get.proxies[:0], m.Origin.Gateway)
		if routers := p.network.Table.ListRouters(); p.network.Role != network.RoleRouter && len(p.gets) >= minSpreadGets && len(routers) > 0 {
			if r := routers[uint64(get.id)%uint64(len(routers))]; !r.IsAvoided && !r.Link.IsSilent() {
				m.Origin.Gateway = r.Peer
			}
		}
		p.network.ForwardRouted(m)
		return
	}
	p.startFlood(m, q)
	if proxy := p.selectProxy(get); proxy != nil {
		p.network.SendRoutedOver(proxy, m)
	} else {
		p.network.ForwardRouted(m)
	}
	p.sweepNeighbors(m, q)
	p.noteRetry(q)
}

// askRemainingNeighbors passes an early attempt to every neighbor of a peer that has lost all but a few. Its routes
// still lead to the others, and its dials and the calls for lost versions may leave no token for a later attempt.
func (p *Peer) askRemainingNeighbors(m network.Routed) {
	for _, l := range p.listRemainingLinks() {
		p.forwardGet(m, address{Peer: l.Peer, Gateway: l.Peer})
	}
}

// listRemainingLinks returns the working links of a peer that has lost all but a few, and otherwise nil.
func (p *Peer) listRemainingLinks() []*network.Link {
	if !p.hasLostLinks() {
		return nil
	}
	if links := slices.DeleteFunc(slices.Clone(p.network.Links.All), func(l *network.Link) bool { return !l.IsUsable() || l.IsSilent() }); len(links) <= sweepCount {
		return links
	}
	return nil
}

// selectProxy returns a random neighbor that can route and that get has not used yet, or nil if none can route.
func (p *Peer) selectProxy(get *pendingGet) *network.Link {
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
	proxy := links[p.env.DrawIndex(len(links))]
	get.proxies = append(get.proxies, proxy.Peer)
	return proxy
}

// noteRetry makes a leaf look for more neighbors if the attempts before q have failed, because all of its own may withhold records.
func (p *Peer) noteRetry(q getQuery) {
	if q.knownDigest == 0 && q.attemptCount >= stalledAttempt && q.attemptCount < int(getTimeLimit/getRetryInterval) && p.network.Role == network.RoleLeaf {
		p.network.GetStalledUntil = p.env.Now + slowGetRetryInterval
		p.network.InvalidateTable()
	}
}

// sweepNeighbors passes an attempt to its part of the neighbors, those closest to the feed first. In a small mesh whose routes are broken, a holder is probably one of them.
func (p *Peer) sweepNeighbors(m *network.Routed, q getQuery) {
	attemptCount := q.attemptCount
	isRepeated := attemptCount >= sweepAttempt+minSweepPeriod
	if attemptCount < sweepAttempt || p.network.IsCongested() || (isRepeated && p.hasCompleteTable()) || p.awaitsOnlyConfirmation(q) {
		return
	}
	links := slices.DeleteFunc(slices.Clone(p.network.Links.All), func(l *network.Link) bool { return !l.IsUsable() })
	slices.SortStableFunc(links, func(a, b *network.Link) int { return cmp.Compare(a.Peer^PeerID(m.Feed), b.Peer^PeerID(m.Feed)) })
	start := (attemptCount - sweepAttempt) % max((len(links)+sweepCount-1)/sweepCount, minSweepPeriod) * sweepCount
	for _, l := range links[min(start, len(links)):min(start+sweepCount, len(links))] {
		p.forwardGet(*m, address{Peer: l.Peer, Gateway: l.Peer})
	}
}

// awaitsOnlyConfirmation reports whether q's requester has a record, and this peer has no reason to think that its routes miss a holder.
func (p *Peer) awaitsOnlyConfirmation(q getQuery) bool {
	return q.knownDigest != 0 && !p.hasLostLinks()
}

func (p *Peer) hasLostLinks() bool {
	return p.network.HasManySilentLinks() || p.env.Now-p.network.Table.LostAt[damagedLossCount-1] < tableRepairTime
}

func (p *Peer) hasCompleteTable() bool {
	return len(p.network.Table.ListRouters()) >= overlay.NearCount && p.env.Now-p.network.Table.LostAt[damagedLossCount-1] >= tableRepairTime
}

// startFlood floods m if its attempt is due for that and this peer's routes may be broken, and marks m so that no later hop does.
func (p *Peer) startFlood(m *network.Routed, q getQuery) {
	if q.isFlooded || q.attemptCount%floodPeriod != sweepAttempt || (!p.hasLostLinks() && (q.knownDigest != 0 || p.network.Role != network.RoleRouter || p.hasCompleteTable())) {
		return
	}
	q.isFlooded = true
	m.Payload = q.encode()
	copied := *m
	if copied.IsScattered = false; len(m.Path) == 0 {
		copied.Path = []PeerID{p.env.ID}
	}
	q.isFinal, q.budget, q.reached = true, floodBudget, []uint16{uint16(p.env.ID)}
	p.floodGet(copied, q)
}

// floodGet passes m to the neighbors that it has not reached, and divides the rest of its budget among them.
func (p *Peer) floodGet(m network.Routed, q getQuery) {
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
	m.Payload = q.encode()
	for _, l := range links {
		p.network.SendRoutedOver(l, m.AddressTo(address{Peer: l.Peer, Gateway: l.Peer}))
	}
}

// findVersion returns the latest stored or relayed record of version, or nil. f may be nil.
func (f *feedState) findVersion(version uint64) (found *Record) {
	if f != nil && f.holding != nil {
		found = f.holding.history.Find(version)
	}
	if f != nil && f.Record != nil && f.Record.Version == version && f.Record.IsServedAfter(found) {
		found = f.Record
	}
	return found
}

// isOffloadingRoot reports whether the peer sends its large record of version in place of the root, which then only confirms it.
// A former holder does not, nor any peer in a feed with reorgs, because the transfer of a withdrawn record would be wasted.
func (p *Peer) isOffloadingRoot(f *feedState, version uint64) bool {
	if f == nil || f.Descriptor.Contract.HasReorgs || (f.holding != nil && !p.isCurrentHolder(f.holding)) {
		return false
	}
	found := f.findVersion(version)
	return found != nil && len(found.Encoded) > network.MaxBodyBytes
}

// answerGet sends the requester this peer's record unless it has that content, and reports whether the peer has one.
func (p *Peer) answerGet(m *network.Routed, q getQuery) bool {
	found := feedOf(p.feeds.GetPublic(m.Feed)).findVersion(q.version)
	if found == nil || q.requester == p.env.ID {
		return found != nil // retryGets takes the peer's own record.
	}
	if p.noteRetry(q); q.knownDigest == store.GetID(found).GetDigest() {
		return true
	}
	if len(found.Encoded) > network.MaxBodyBytes && q.knownDigest != 0 {
		// The announcement keeps the requester from returning its other record while this one is in transit.
		p.sendAnswer(m, q, found.Announcement, true)
	}
	if p.admitAnswer(q, found) {
		p.sendAnswer(m, q, found.Encoded, estimateTransferTime(found) < getRetryInterval/2)
	}
	return true
}

// admitAnswer reports whether to send found, which is not the case while an earlier answer to the same call may be on its way.
func (p *Peer) admitAnswer(q getQuery, found *Record) bool {
	if len(found.Encoded) <= network.MaxBodyBytes && len(q.reached) == 0 {
		return true
	}
	if slices.ContainsFunc(p.recentAnswers, func(a recentAnswer) bool {
		return a.requester == q.requester && a.call >= q.firstCall && a.record == found && p.env.Now < a.expiresAt
	}) {
		return false
	}
	transferTime := estimateTransferTime(found)
	answer := recentAnswer{q.requester, q.lastCall, found, p.env.Now + transferTime + min(max(3*transferTime, getRetryInterval/2), 2*getRetryInterval)}
	p.recentAnswers = driver.AppendBounded(p.recentAnswers, answer, maxRecentAnswers)
	return true
}

func (p *Peer) sendAnswer(m *network.Routed, q getQuery, encoded []byte, isSmall bool) {
	q.reached, q.knownDigest = nil, 0
	reply := p.network.NewReply(m, wire.MsgGot, q.encode())
	reply.Record, reply.IsScattered = encoded, m.IsScattered
	p.forwardAnswer(reply)
	if q.attemptCount >= stalledAttempt && isSmall && !p.network.IsCongested() {
		// This may be the only holder that answers, and the path of m is the same for all.
		copied := p.network.NewRouted(wire.MsgGot, m.Feed, reply.Payload).AddressTo(m.Origin)
		copied.Record, copied.IsScattered = encoded, true
		p.forwardAnswer(copied)
	}
}

// interceptGet lets a peer on the route answer, and reports whether m is malformed.
// Every attempt travels on, because only the root can confirm an answer.
func (p *Peer) interceptGet(m *network.Routed) bool {
	q, isValid := decodeGetQuery(m)
	if !isValid || q.confirmation != nil {
		return true
	}
	if m.IsScattered && m.Origin.Peer == q.requester {
		// This peer is the proxy.
		if m.Origin = p.network.GetAddress(p.env.Random.Uint64()); q.attemptCount%2 == 0 {
			m.Path = []PeerID{p.env.ID}
		}
	}
	p.startFlood(m, q)
	next := p.network.SelectNextHop(m.Key, m.Excluded)
	if next == nil || (m.IsScattered && next.IsSilent() && p.network.Role == network.RoleRouter) {
		if next != nil {
			// A retry does not wait for the verdict on the only closer neighbor.
			p.handleGet(m)
		}
		return false // handleGet answers.
	}
	if !m.IsScattered {
		if f := feedOf(p.feeds.GetPublic(m.Feed)); q.knownDigest == 0 && p.isOffloadingRoot(f, q.version) {
			p.answerGet(m, q)
			q.knownDigest = store.GetID(f.findVersion(q.version)).GetDigest()
			m.Payload = q.encode()
		}
	} else if !p.answerGet(m, q) {
		p.askKnownHolders(*m, q)
	}
	return false
}

// handleGet answers or passes on a Get at the end of its route.
func (p *Peer) handleGet(m *network.Routed) {
	q, isValid := decodeGetQuery(m)
	if !isValid {
		return
	}
	if q.confirmation != nil {
		p.reviewConfirmation(m, q)
		return
	}
	isFound := p.answerGet(m, q)
	// A root that is caught up has nobody else to ask, unless an earlier attempt has failed.
	isAnswered := p.startConfirmation(m, q)
	if m.Mode != network.RouteToKey {
		if !isAnswered && q.budget > 0 {
			p.floodGet(*m, q)
		} else if !isFound && !q.isFinal {
			// This peer may have been the root, or may be the root to which the holders report.
			p.askKnownHolders(*m, q)
		}
		return
	}
	if isAnswered && !m.IsScattered {
		return
	}
	if q.needsReceipt && m.Excluded == 0 {
		// A replica can stop or lose the confirmation of a root that is caught up.
		p.sendReceipt(m, q)
	}
	if isFound && !m.IsScattered {
		// Only a holder with other content has to answer too.
		q.knownDigest = store.GetID(feedOf(p.feeds.GetPublic(m.Feed)).findVersion(q.version)).GetDigest()
		m.Payload = q.encode()
	}
	// An answered retry is passed on too, because the answer may be lost on this peer's links.
	asked, askedCount := p.askKnownHolders(*m, q), 1
	isSettled := p.hasCompleteTable() && p.env.Now-max(p.network.Table.NearChangedAt, p.network.Table.NearLostAt) >= getTimeLimit
	if !isAnswered && m.Excluded == 0 && !p.network.IsCongested() && (q.attemptCount < sweepAttempt || !p.awaitsOnlyConfirmation(q)) {
		if q.attemptCount < sweepAttempt || !isSettled {
			askedCount = maxAskedNeighbors
		}
		if q.requester != p.env.ID {
			p.sweepNeighbors(m, q)
		}
	}
	// A new root has not heard from the holders yet. They are most likely its closest neighbors.
	for _, r := range selectRoundRobin(p.network.Table.ListClosest(uint64(m.Feed), replicaCount*askedCount), q.attemptCount, askedCount) {
		if holder := (address{Peer: r.Peer, Gateway: r.Peer}); !slices.Contains(asked, holder) {
			p.forwardGet(*m, holder)
		}
	}
	// A router that cannot link to the feed's holders takes itself for the root.
	if !isAnswered && m.IsScattered && m.Excluded == 0 && (q.attemptCount%2 == 1 || (!p.awaitsOnlyConfirmation(q) && (q.requester == p.env.ID || !isSettled))) {
		p.routeAroundSelf(*m)
	}
}

// askKnownHolders passes m to holders that have reported its version to this peer, and returns them.
func (p *Peer) askKnownHolders(m network.Routed, q getQuery) []address {
	count := maxAskedHolders
	if q.attemptCount == 0 || feedOf(p.feeds.GetPublic(m.Feed)).findVersion(q.version) != nil {
		count = minAskedHolders
	}
	holders := selectRoundRobin(p.listKnownHolders(m.Feed, q.version), q.attemptCount, count)
	q.isFinal = true
	m.Payload = q.encode()
	for _, holder := range holders {
		p.forwardGet(m, holder)
	}
	return holders
}

// listKnownHolders returns the holders whose last inventory covers version, the most recently heard first.
func (p *Peer) listKnownHolders(id FeedID, version uint64) (holders []address) {
	for _, k := range slices.Backward(p.knownHolders) {
		if k.feed == id && k.first <= version && version <= k.last && p.env.Now-k.seenAt <= knownHolderLifetime {
			holders = append(holders, k.address)
		}
	}
	return holders
}

// selectRoundRobin returns up to count candidates, and the next ones for the next attempt.
func selectRoundRobin[T any](candidates []T, attemptCount, count int) (selected []T) {
	for index := range min(count, len(candidates)) {
		selected = append(selected, candidates[(attemptCount*count+index)%len(candidates)])
	}
	return selected
}

// routeAroundSelf routes m toward its key from a random neighbor, on a route that does not pass this router.
func (p *Peer) routeAroundSelf(m network.Routed) {
	if firstHop := p.network.SelectRandomRouter(); firstHop != nil {
		m.Excluded = p.env.ID
		p.network.SendRoutedOver(firstHop, &m)
	}
}

func (p *Peer) forwardGet(m network.Routed, holder address) {
	if holder.Peer != m.Origin.Peer {
		p.network.ForwardRouted(m.AddressTo(holder))
	}
}

// redirectAnswer addresses an answer that has reached its proxy to the requester.
func (p *Peer) redirectAnswer(m *network.Routed) {
	if q, isValid := decodeGetQuery(m); isValid && q.requester != p.env.ID && p.network.IsDestination(m) {
		m.AddressTo(address{Peer: q.requester, Gateway: q.requester})
		m.Path, m.IsScattered = nil, false
	}
}

// forwardAnswer passes an answer to a Get toward its caller.
func (p *Peer) forwardAnswer(m *network.Routed) {
	p.redirectAnswer(m)
	p.network.ForwardRouted(m)
}

// takeGetToken pays for one retry. One per getPollInterval may overdraw the bucket, so that neither other repairs nor
// calls that cannot succeed stop all retries. The others leave half of the tokens to the links and trees that they need.
func (p *Peer) takeGetToken() bool {
	if p.network.Transport.TakeRepairTokens(1, transport.UrgencyLow) {
		return true
	}
	if p.env.Now < p.getOverdraftAt || !p.network.Transport.TakeRepairTokens(1, transport.UrgencyDeadline) {
		return false
	}
	p.getOverdraftAt = p.env.Now + getPollInterval
	return true
}
