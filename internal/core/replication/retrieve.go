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
	// GetRetryInterval applies for GetTimeLimit, which is the promised time.
	GetRetryInterval     = time.Second
	GetTimeLimit         = 10 * time.Second
	slowGetRetryInterval = 3 * time.Second
	// A call ends without a confirmation only after confirmationTimeout, in which a new root catches up and answers one more attempt,
	// and after minSettleTime since the peer joined or its links began to work.
	confirmationTimeout = SettleTime + 2*GetRetryInterval
	minSettleTime       = 2500 * time.Millisecond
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
	MaxPendingGets = 256
	// From minSpreadGets pending calls on, a leaf has the answers sent through all of its routers, because one lossy link carries about 50 KB/s.
	minSpreadGets = 64
	// maxRecentAnswers bounds the answers that a holder remembers.
	maxRecentAnswers = 32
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
	// lookupAt is when the peer next looks for the version among its own.
	lookupAt wire.Time
	getCandidate
}

// GetQuery is the payload of an attempt, and of its answer.
type GetQuery struct {
	Requester    wire.PeerID
	Version      uint64
	AttemptCount int
	// firstCall and lastCall bound the requester's pending calls of version when the attempt left.
	firstCall, lastCall driver.RequestID
	// digest is the store.GetDigest of the requested content, or zero for all contents of version.
	digest uint64
	// knownDigests are those of the contents that the requester has or is being sent.
	knownDigests []uint64
	// confirmation is set on the way from a root through its replicas to the requester.
	confirmation *confirmation
	// isFinal marks an attempt that is sent to a known holder, which does not pass it on.
	isFinal bool
	// isFlooded marks an attempt that a peer has flooded, and its copies.
	isFlooded bool
	// needsConfirmation is false if any one answer ends the call.
	needsConfirmation bool
	// budget is the number of messages that may follow from a flooded copy, and reached has the low bits of the ids of peers that have one.
	budget  int
	reached []uint16
}

// Encode returns the payload of a MsgGet.
func (q GetQuery) Encode() []byte {
	w := network.NewWriter()
	w.PutUint64(uint64(q.Requester))
	w.PutUvarint(q.Version)
	w.PutByte(byte(q.AttemptCount))
	w.PutFlags(q.isFinal, q.isFlooded, q.confirmation != nil, q.needsConfirmation)
	w.PutUvarint(uint64(q.firstCall))
	w.PutUvarint(uint64(q.lastCall))
	w.PutUvarint(q.digest)
	putDigests(&w, q.knownDigests)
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

func decodeGetQuery(m *network.Routed) (q GetQuery, isValid bool) {
	r := wire.Reader{Bytes: m.Payload}
	q = GetQuery{Requester: wire.PeerID(r.GetUint64()), Version: r.GetUvarint(), AttemptCount: int(r.GetByte())}
	var hasConfirmation bool
	r.GetFlags(&q.isFinal, &q.isFlooded, &hasConfirmation, &q.needsConfirmation)
	q.firstCall, q.lastCall = driver.RequestID(r.GetUvarint()), driver.RequestID(r.GetUvarint())
	q.digest, q.knownDigests = r.GetUvarint(), readDigests(&r)
	q.budget = int(min(r.GetUvarint(), floodBudget))
	for range r.GetCount(floodBudget + 1) {
		q.reached = append(q.reached, uint16(r.GetUvarint()))
	}
	if hasConfirmation {
		q.confirmation = decodeConfirmation(&r)
	}
	return q, !r.HasFailed && q.Requester != 0
}

func putDigests(w *wire.Writer, digests []uint64) {
	w.PutUvarint(uint64(len(digests)))
	for _, digest := range digests {
		w.PutUint64(digest)
	}
}

func readDigests(r *wire.Reader) (digests []uint64) {
	for range r.GetCount(store.MaxContentCount) {
		digests = append(digests, r.GetUint64())
	}
	return digests
}

// recentAnswer is an answer of several packets, or to a flood, that may still be on its way until expiresAt.
type recentAnswer struct {
	requester wire.PeerID
	call      driver.RequestID
	record    *record.Record
	expiresAt wire.Time
}

// ValidateGet returns an error if descriptor is invalid or no further Get may start.
func (p *Protocol) ValidateGet(descriptor *record.Descriptor) error {
	if err := descriptor.Validate(); err != nil {
		return err
	}
	if len(p.Gets) >= MaxPendingGets {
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
	p.GetAt = p.Now
	return get.id
}

// CancelGet forgets the pending Get with id.
func (p *Protocol) CancelGet(id driver.RequestID) {
	p.Gets = slices.DeleteFunc(p.Gets, func(get *pendingGet) bool { return get.id == id })
}

// RetryGets completes what the peer can answer itself, and sends the due attempts, those of the calls with the fewest first.
// A call that has failed often probably has no holder, and must not take the token of another's first retry.
func (p *Protocol) RetryGets() {
	p.GetAt = wire.Never
	slices.SortStableFunc(p.Gets, func(a, b *pendingGet) int {
		return cmp.Or(cmp.Compare(a.AttemptCount, b.AttemptCount), cmp.Compare(a.retryAt, b.retryAt))
	})
	p.Gets = slices.DeleteFunc(p.Gets, func(get *pendingGet) bool {
		if p.expectsLinks(get) {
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
		switch f := FeedOf(p.feeds.Get(get.feed)); {
		case isCutOff || (f != nil && f.IsPrivate):
			// The attempts so far may have reached nobody, so the next one is a first attempt again.
			get.AttemptCount, get.retryAt = 0, 0
		case p.Now >= get.retryAt && (get.AttemptCount == 0 || p.takeGetToken()):
			if get.AttemptCount == 0 {
				p.extendSettleTime(get, minSettleTime)
			}
			p.sendGet(get)
			p.scheduleRetry(get)
		}
		p.GetAt = min(p.GetAt, max(get.retryAt, p.Now+getPollInterval), get.startedAt+GetTimeout)
		if get.settleAt > p.Now {
			p.GetAt = min(p.GetAt, get.settleAt)
		}
	}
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
		if len(get.Contents) > 0 && int(get.AttemptCount) > sweepAttempt {
			// The call only waits for a root to settle.
			get.retryAt += GetRetryInterval
		}
		if get.retryAt >= get.startedAt+GetTimeLimit {
			get.retryAt = p.Now + slowGetRetryInterval
		}
	}
}

// sendGet sends one attempt.
func (p *Protocol) sendGet(get *pendingGet) {
	q := GetQuery{Requester: p.ID, Version: get.version, AttemptCount: int(get.AttemptCount), firstCall: get.id, lastCall: p.LastRequestID}
	q.digest, q.needsConfirmation, q.knownDigests = get.getDigest(), get.needsConfirmation(), mergeDigests(nil, get.Contents)
	for _, other := range p.Gets {
		if other.sharesAttempts(get) {
			otherDigests := mergeDigests(nil, other.Contents)
			q.firstCall = min(q.firstCall, other.id)
			q.knownDigests = slices.DeleteFunc(q.knownDigests, func(digest uint64) bool { return !slices.Contains(otherDigests, digest) })
		}
	}
	m := p.network.NewRouted(wire.MsgGet, get.feed, q.Encode())
	if q.AttemptCount < sweepAttempt {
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

// noteRetry makes a leaf look for more neighbors if the attempts before q have failed, because all of its own may withhold records.
func (p *Protocol) noteRetry(q GetQuery) {
	if len(q.knownDigests) == 0 && q.AttemptCount >= stalledAttempt && q.AttemptCount < int(GetTimeLimit/GetRetryInterval) && p.network.Role == network.RoleLeaf {
		p.network.GetStalledUntil = p.Now + slowGetRetryInterval
		p.network.InvalidateTable()
	}
}

// sweepNeighbors passes an attempt to its part of the neighbors, those closest to the feed first. In a small mesh whose routes are broken, a holder is probably one of them.
func (p *Protocol) sweepNeighbors(m *network.Routed, q GetQuery) {
	attemptCount := q.AttemptCount
	isRepeated := attemptCount >= sweepAttempt+minSweepPeriod
	if attemptCount < sweepAttempt || p.network.IsCongested() || (isRepeated && p.hasCompleteTable()) || p.awaitsOnlyConfirmation(q) {
		return
	}
	links := slices.DeleteFunc(slices.Clone(p.network.Links.All), func(l *network.Link) bool { return !l.IsUsable() })
	slices.SortStableFunc(links, func(a, b *network.Link) int {
		return cmp.Compare(a.Peer^wire.PeerID(m.Feed), b.Peer^wire.PeerID(m.Feed))
	})
	start := (attemptCount - sweepAttempt) % max((len(links)+sweepCount-1)/sweepCount, minSweepPeriod) * sweepCount
	for _, l := range links[min(start, len(links)):min(start+sweepCount, len(links))] {
		p.forwardGet(*m, wire.Address{Peer: l.Peer, Gateway: l.Peer})
	}
}

// awaitsOnlyConfirmation reports whether q's requester has a record, and this peer has no reason to think that its routes miss a holder.
func (p *Protocol) awaitsOnlyConfirmation(q GetQuery) bool {
	return len(q.knownDigests) > 0 && !p.hasLostLinks()
}

func (p *Protocol) hasLostLinks() bool {
	return p.network.HasManySilentLinks() || p.Now-p.network.Table.LostAt[damagedLossCount-1] < tableRepairTime
}

func (p *Protocol) hasCompleteTable() bool {
	return len(p.network.Table.ListRouters()) >= overlay.NearCount && p.Now-p.network.Table.LostAt[damagedLossCount-1] >= tableRepairTime
}

// startFlood floods m if its attempt is due for that and this peer's routes may be broken, and marks m so that no later hop does.
func (p *Protocol) startFlood(m *network.Routed, q GetQuery) {
	if q.isFlooded || q.AttemptCount%floodPeriod != sweepAttempt || (!p.hasLostLinks() && (len(q.knownDigests) > 0 || p.network.Role != network.RoleRouter || p.hasCompleteTable())) {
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

// ListContents returns a record for each held or relayed content of version or, unless digest is zero, for that one.
// isComplete is false if the peer has seen a content that it does not hold. f may be nil.
func (f *Feed) ListContents(version, digest uint64) (contents []*record.Record, isComplete bool) {
	if f == nil {
		return nil, true
	}
	var records []*record.Record
	if isComplete = true; f.Holding != nil {
		records, isComplete = f.Holding.History.ListRecords(version)
	}
	if f.Record != nil && f.Record.Version == version {
		records = append(records, f.Record)
	}
	for _, known := range records {
		if digest == 0 || store.GetDigest(known.Hash) == digest {
			contents = appendContent(contents, known)
		}
	}
	return contents, isComplete
}

// listRequested returns this peer's records of the contents that q asks for.
func (p *Protocol) listRequested(m *network.Routed, q GetQuery) []*record.Record {
	contents, _ := FeedOf(p.feeds.GetPublic(m.Feed)).ListContents(q.Version, q.digest)
	return contents
}

// answerGet sends the requester the requested contents that it lacks, and reports whether the peer has any of the requested ones.
func (p *Protocol) answerGet(m *network.Routed, q GetQuery) bool {
	contents := p.listRequested(m, q)
	if len(contents) == 0 || q.Requester == p.ID {
		return len(contents) > 0 // RetryGets takes the peer's own records.
	}
	p.noteRetry(q)
	for _, found := range contents {
		if !slices.Contains(q.knownDigests, store.GetDigest(found.Hash)) && p.admitAnswer(q, found) {
			p.sendAnswer(m, q, found.Encoded, EstimateTransferTime(found) < GetRetryInterval/2)
		}
	}
	return true
}

// admitAnswer reports whether to send found, which is not the case while an earlier answer to the same call may be on its way.
func (p *Protocol) admitAnswer(q GetQuery, found *record.Record) bool {
	if len(found.Encoded) <= network.MaxBodyBytes && len(q.reached) == 0 {
		return true
	}
	if slices.ContainsFunc(p.recentAnswers, func(a recentAnswer) bool {
		return a.requester == q.Requester && a.call >= q.firstCall && a.record == found && p.Now < a.expiresAt
	}) {
		return false
	}
	transferTime := EstimateTransferTime(found)
	answer := recentAnswer{q.Requester, q.lastCall, found, p.Now + transferTime + min(max(3*transferTime, GetRetryInterval/2), 2*GetRetryInterval)}
	p.recentAnswers = driver.AppendBounded(p.recentAnswers, answer, maxRecentAnswers)
	return true
}

func (p *Protocol) sendAnswer(m *network.Routed, q GetQuery, encoded []byte, isSmall bool) {
	q.reached, q.knownDigests, q.digest = nil, nil, 0
	reply := p.network.NewReply(m, wire.MsgGot, q.Encode())
	reply.Record, reply.IsScattered = encoded, m.IsScattered
	p.ForwardAnswer(reply)
	if q.AttemptCount >= stalledAttempt && isSmall && !p.network.IsCongested() {
		// This may be the only holder that answers, and the path of m is the same for all.
		copied := p.network.NewRouted(wire.MsgGot, m.Feed, reply.Payload).AddressTo(m.Origin)
		copied.Record, copied.IsScattered = encoded, true
		p.ForwardAnswer(copied)
	}
}

// InterceptGet lets a peer on the route answer, and reports whether m ends here.
// A retry always travels on, and so does an attempt that needs a confirmation, which only the root can give.
func (p *Protocol) InterceptGet(m *network.Routed) bool {
	q, isValid := decodeGetQuery(m)
	if !isValid || q.confirmation != nil {
		return true
	}
	if m.IsScattered && m.Origin.Peer == q.Requester {
		// This peer is the proxy.
		if m.Origin = p.network.GetAddress(p.Random.Uint64()); q.AttemptCount%2 == 0 {
			m.Path = []wire.PeerID{p.ID}
		}
	}
	p.startFlood(m, q)
	next := p.network.SelectNextHop(m.Key, m.Excluded)
	if next == nil || (m.IsScattered && next.IsSilent() && p.network.Role == network.RoleRouter) {
		if next != nil {
			// A retry does not wait for the verdict on the only closer neighbor.
			p.HandleGet(m)
		}
		return false // HandleGet answers.
	}
	switch contents := p.listRequested(m, q); {
	case m.IsScattered:
		if !p.answerGet(m, q) {
			p.askKnownHolders(*m, q)
		}
	case !q.needsConfirmation:
		return q.Requester != p.ID && p.answerGet(m, q)
	case len(q.knownDigests) == 0 && len(contents) > 0 && len(contents[0].Encoded) > network.MaxBodyBytes:
		// This peer sends the large content in place of the root, which then only confirms it.
		p.answerGet(m, q)
		q.knownDigests = mergeDigests(nil, contents)
		m.Payload = q.Encode()
	}
	return false
}

// HandleGet answers or passes on a Get at the end of its route.
func (p *Protocol) HandleGet(m *network.Routed) {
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
	isAnswered := isFound
	if q.needsConfirmation {
		isAnswered = p.startConfirmation(m, q)
	}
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
	if isFound && !m.IsScattered {
		// Only a holder with other content has to answer too.
		q.knownDigests = mergeDigests(q.knownDigests, p.listRequested(m, q))
		m.Payload = q.Encode()
	}
	// An answered retry is passed on too, because the answer may be lost on this peer's links.
	asked, askedCount := p.askKnownHolders(*m, q), 1
	isSettled := p.hasCompleteTable() && p.Now-max(p.network.Table.NearChangedAt, p.network.Table.NearLostAt) >= GetTimeLimit
	if !isAnswered && m.Excluded == 0 && !p.network.IsCongested() && (q.AttemptCount < sweepAttempt || !p.awaitsOnlyConfirmation(q)) {
		if q.AttemptCount < sweepAttempt || !isSettled {
			askedCount = maxAskedNeighbors
		}
		if q.Requester != p.ID {
			p.sweepNeighbors(m, q)
		}
	}
	// A new root has not heard from the holders yet. They are most likely its closest neighbors.
	for _, r := range selectRoundRobin(p.network.Table.ListClosest(uint64(m.Feed), ReplicaCount*askedCount), q.AttemptCount, askedCount) {
		if holder := (wire.Address{Peer: r.Peer, Gateway: r.Peer}); !slices.Contains(asked, holder) {
			p.forwardGet(*m, holder)
		}
	}
	// A router that cannot link to the feed's holders takes itself for the root.
	if !isAnswered && m.IsScattered && m.Excluded == 0 && (q.AttemptCount%2 == 1 || (!p.awaitsOnlyConfirmation(q) && (q.Requester == p.ID || !isSettled))) {
		p.routeAroundSelf(*m)
	}
}

// askKnownHolders passes m to holders that have reported its version to this peer, and returns them.
func (p *Protocol) askKnownHolders(m network.Routed, q GetQuery) []wire.Address {
	count := maxAskedHolders
	if q.AttemptCount == 0 || len(p.listRequested(&m, q)) > 0 {
		count = minAskedHolders
	}
	holders := selectRoundRobin(p.listKnownHolders(m.Feed, q.Version), q.AttemptCount, count)
	q.isFinal = true
	m.Payload = q.Encode()
	for _, holder := range holders {
		p.forwardGet(m, holder)
	}
	return holders
}

// listKnownHolders returns the holders whose last inventory covers version, the most recently heard first.
func (p *Protocol) listKnownHolders(id wire.FeedID, version uint64) (holders []wire.Address) {
	for _, k := range slices.Backward(p.KnownHolders) {
		if k.Feed == id && k.first <= version && version <= k.last && p.Now-k.seenAt <= knownHolderLifetime {
			holders = append(holders, k.Address)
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
func (p *Protocol) routeAroundSelf(m network.Routed) {
	if firstHop := p.network.SelectRandomRouter(); firstHop != nil {
		m.Excluded = p.ID
		p.network.SendRoutedOver(firstHop, &m)
	}
}

func (p *Protocol) forwardGet(m network.Routed, holder wire.Address) {
	if holder.Peer != m.Origin.Peer {
		p.network.ForwardRouted(m.AddressTo(holder))
	}
}

// RedirectAnswer addresses an answer that has reached its proxy to the requester.
func (p *Protocol) RedirectAnswer(m *network.Routed) {
	if q, isValid := decodeGetQuery(m); isValid && q.Requester != p.ID && p.network.IsDestination(m) {
		m.AddressTo(wire.Address{Peer: q.Requester, Gateway: q.Requester})
		m.Path, m.IsScattered = nil, false
	}
}

// ForwardAnswer passes an answer to a Get toward its caller.
func (p *Protocol) ForwardAnswer(m *network.Routed) {
	p.RedirectAnswer(m)
	p.network.ForwardRouted(m)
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
