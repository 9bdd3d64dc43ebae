package replication

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// recentAnswer is an answer of several packets, or to a flood, that may still be on its way until expiresAt.
type recentAnswer struct {
	requester       wire.PeerID
	call            driver.RequestID
	version, digest uint64
	expiresAt       wire.Time
}

// unansweredAttempt is a Get that waits for a holder's inventory until expiresAt.
type unansweredAttempt struct {
	network.Routed
	requester wire.PeerID
	version   uint64
	expiresAt wire.Time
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
	if len(contents) == 0 && f.Holding != nil && isNamedByHash(f.Descriptor, digest) {
		if held := f.Holding.History.FindContent(digest); held != nil {
			contents = append(contents, held)
		}
	}
	return contents, isComplete
}

// isNamedByHash reports whether a Get for digest accepts any version. If the provider has no versions,
// each fetcher and each polling page numbers a content by its own clock, so only the hash is the same everywhere.
func isNamedByHash(descriptor *record.Descriptor, digest uint64) bool {
	return digest != 0 && descriptor.Contract.IsUnversioned
}

// listRequested returns this peer's records of the contents that q asks for.
func (p *Protocol) listRequested(m *network.Routed, q GetQuery) []*record.Record {
	contents, _ := FeedOf(p.feeds.GetPublic(m.Feed)).ListContents(q.Version, q.digest)
	return contents
}

// answerGet sends the requester the requested contents that it lacks, and reports whether the peer has any of the requested ones,
// and whether it has left one to the other holders.
func (p *Protocol) answerGet(m *network.Routed, q GetQuery) (isFound, isRefused bool) {
	contents := p.listRequested(m, q)
	if len(contents) == 0 || q.Requester == p.ID {
		return len(contents) > 0, false // retryGets takes the peer's own records.
	}
	p.recordRetry(q)
	for _, found := range contents {
		if slices.Contains(q.knownDigests, store.GetDigest(found.Hash)) {
			continue
		}
		if isRefused = isRefused || p.refuseAnswer(m, q, found); !isRefused && p.admitAnswer(q, found) && !p.deferAnswer(m, q, contents, found) {
			p.sendContent(m, q, contents, found)
		}
	}
	return true, isRefused
}

// sendContent answers q with found, which is one of contents.
func (p *Protocol) sendContent(m *network.Routed, q GetQuery, contents []*record.Record, found *record.Record) {
	isSmall := found.GetWholeBytes() <= network.MaxBodyBytes || (EstimateTransferTime(found) < GetRetryInterval/2 && !p.isOverloaded())
	p.sendAnswer(m, q, contents, FeedOf(p.feeds.GetPublic(m.Feed)).packHeld(found), isSmall)
}

// refuseAnswer reports whether found has several packets, and other answers wait. The retries of the call are then its queue.
func (p *Protocol) refuseAnswer(m *network.Routed, q GetQuery, found *record.Record) bool {
	if found.GetWholeBytes() <= network.MaxBodyBytes {
		return false
	}
	var link *transport.Link
	if next, _ := p.network.SelectRoute(p.network.NewReply(m, wire.MsgGot, nil)); next != nil {
		link = &next.Link
	}
	maxDelay := maxRetryQueueDelay
	if q.AttemptCount == 0 {
		maxDelay = maxFirstQueueDelay
	}
	isRefused := p.network.Transport.HasInteractiveBacklog(link, maxDelay) || (len(p.deferredAnswers) > 0 && p.Now-p.deferredAnswers[0].queuedAt > maxDelay)
	if isRefused {
		p.refusedAt = p.Now
	}
	return isRefused
}

// isOverloaded reports whether the peer has lately refused an answer. A retry then shows that refusal and no loss, so one answer to it is enough.
func (p *Protocol) isOverloaded() bool { return p.Now-p.refusedAt < GetTimeLimit }

// admitAnswer reports whether to send found, which is not the case while an earlier answer to the same call may be on its way.
func (p *Protocol) admitAnswer(q GetQuery, found *record.Record) bool {
	if q.isHedge && found.GetWholeBytes() > maxHedgedBytes {
		return false
	}
	if found.GetWholeBytes() <= network.MaxBodyBytes && len(q.reached) == 0 {
		return true
	}
	p.recentAnswers = slices.DeleteFunc(p.recentAnswers, func(a recentAnswer) bool { return p.Now >= a.expiresAt })
	if slices.ContainsFunc(p.recentAnswers, func(a recentAnswer) bool {
		return a.requester == q.Requester && a.call >= q.firstCall && a.version == found.Version && a.digest == found.GetDigest()
	}) {
		return false
	}
	transferTime := EstimateTransferTime(found)
	answer := recentAnswer{q.Requester, q.lastCall, found.Version, found.GetDigest(), p.Now + transferTime + min(max(3*transferTime, GetRetryInterval/2), 2*GetRetryInterval)}
	p.recentAnswers = driver.AppendBounded(p.recentAnswers, answer, maxRecentAnswers)
	return true
}

// sendAnswer sends encoded, and names the contents that the holder has for q if there are several.
func (p *Protocol) sendAnswer(m *network.Routed, q GetQuery, contents []*record.Record, encoded []byte, isSmall bool) {
	q.reached, q.knownDigests, q.digest = nil, nil, 0
	if len(contents) > 1 {
		q.knownDigests = mergeDigests(nil, contents)
	}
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
		isFound, isRefused := p.answerGet(m, q)
		if !isFound && !q.skipsSearch {
			p.askKnownHolders(*m, q)
		} else if isFound && !isRefused && p.isOverloaded() {
			markAnswered(m, &q, contents)
		}
	case !q.needsConfirmation:
		isFound, isRefused := p.answerGet(m, q)
		return q.Requester != p.ID && isFound && !isRefused
	case len(q.knownDigests) == 0 && len(contents) > 0 && contents[0].GetWholeBytes() > network.MaxBodyBytes:
		// This peer sends the large content in place of the root, which then only confirms it.
		if _, isRefused := p.answerGet(m, q); !isRefused {
			markAnswered(m, &q, contents)
		}
	}
	return false
}

// markAnswered keeps the next holders that get m from sending contents too.
func markAnswered(m *network.Routed, q *GetQuery, contents []*record.Record) {
	q.knownDigests = mergeDigests(q.knownDigests, contents)
	m.Payload = q.Encode()
}

// HandleGet answers or passes on a Get at the end of its route.
func (p *Protocol) HandleGet(m *network.Routed) {
	q, isValid := decodeGetQuery(m)
	if !isValid {
		return
	}
	if q.confirmation != nil {
		p.updateConfirmation(m, q)
		return
	}
	isFound, isRefused := p.answerGet(m, q)
	// A root that is caught up has nobody else to ask, unless an earlier attempt has failed.
	isAnswered := isFound
	if q.needsConfirmation {
		if isAnswered = p.startConfirmation(m, q); !isAnswered && len(q.knownDigests) > 0 && q.isAdvisory && m.Mode == network.RouteToKey {
			// The requester may lack no content, and would take the silence for a broken route.
			unwitnessed := q
			unwitnessed.confirmation = &confirmation{}
			p.sendAnswer(m, unwitnessed, nil, nil, false)
		}
	}
	if q.skipsSearch {
		return
	}
	if m.Mode != network.RouteToKey {
		if !isAnswered && q.budget > 0 {
			p.floodGet(*m, q)
		} else if (!isFound || (q.needsConfirmation && !isAnswered)) && !q.isFinal {
			// This peer may have been the root, or may be the root to which the holders report.
			p.askKnownHolders(*m, q)
		}
		return
	}
	if isRefused {
		if holders := p.listKnownHolders(m.Feed, q); len(holders) > 0 {
			q.isFinal = true
			m.Payload = q.Encode()
			p.forwardGet(*m, holders[p.DrawIndex(len(holders))])
			return
		}
	}
	if isAnswered && !isRefused && !m.IsScattered {
		return
	}
	if isFound && !isRefused && (!m.IsScattered || p.isOverloaded()) {
		// Only a holder with other content has to answer too.
		markAnswered(m, &q, p.listRequested(m, q))
	}
	// An answered retry is passed on too, because the answer may be lost on this peer's links.
	asked, askedCount := p.askKnownHolders(*m, q), 1
	if !isFound && len(asked) == 0 {
		p.keepUnanswered(*m, q)
	}
	isSettled := p.hasCompleteTable() && p.Now-max(p.network.Table.NearChangedAt, p.network.Table.NearLostAt) >= GetTimeLimit
	if !isAnswered && m.Excluded == 0 && !p.network.IsCongested() {
		if q.AttemptCount < sweepAttempt || !isSettled {
			askedCount = maxAskedNeighbors
		}
		if q.Requester != p.ID {
			asked = p.sweepNeighbors(m, q, asked)
		}
	}
	// A new root has not heard from the holders yet. They are most likely its closest neighbors.
	for _, r := range selectRoundRobin(p.network.Table.ListClosest(uint64(m.Feed), ReplicaCount*askedCount), q.AttemptCount, askedCount) {
		if holder := (wire.Address{Peer: r.Peer, Gateway: r.Peer}); !slices.Contains(asked, holder) {
			p.forwardGet(*m, holder)
		}
	}
	// A router that cannot link to the feed's holders takes itself for the root.
	if !isAnswered && m.IsScattered && m.Excluded == 0 && (q.AttemptCount%2 == 1 || q.Requester == p.ID || !isSettled) {
		p.routeAroundSelf(*m)
	}
}

// askKnownHolders passes m to holders that have reported its version to this peer, and returns them.
func (p *Protocol) askKnownHolders(m network.Routed, q GetQuery) []wire.Address {
	count := maxAskedHolders
	if q.AttemptCount == 0 || len(p.listRequested(&m, q)) > 0 {
		count = minAskedHolders
	}
	holders := selectRoundRobin(p.listKnownHolders(m.Feed, q), q.AttemptCount, count)
	q.isFinal = true
	m.Payload = q.Encode()
	for _, holder := range holders {
		p.forwardGet(m, holder)
	}
	return holders
}

// keepUnanswered keeps an attempt at the end of its route, where no holder of its version is known. In a new mesh they are about to report.
func (p *Protocol) keepUnanswered(m network.Routed, q GetQuery) {
	q.isFinal = true
	m.Payload = q.Encode()
	p.unanswered = slices.DeleteFunc(p.unanswered, func(a unansweredAttempt) bool {
		return p.Now >= a.expiresAt || (a.Feed == m.Feed && a.requester == q.Requester && a.version == q.Version)
	})
	p.unanswered = driver.AppendBounded(p.unanswered, unansweredAttempt{m, q.Requester, q.Version, p.Now + slowGetRetryInterval}, maxUnansweredAttempts)
}

// passUnanswered sends holder the kept attempts that its inventory covers.
func (p *Protocol) passUnanswered(holder KnownHolder) {
	p.unanswered = slices.DeleteFunc(p.unanswered, func(a unansweredAttempt) bool {
		isCovered := p.Now < a.expiresAt && a.Feed == holder.Feed && holder.first <= a.version && a.version <= holder.last
		if isCovered {
			p.forwardGet(a.Routed, holder.Address)
		}
		return isCovered || p.Now >= a.expiresAt
	})
}

// listKnownHolders returns the holders whose last inventory may cover what q asks for. Those from
// which this root awaits the version are first, and otherwise the most recently heard.
func (p *Protocol) listKnownHolders(id wire.FeedID, q GetQuery) (holders []wire.Address) {
	f := p.feeds.GetPublic(id)
	acceptsAnyVersion := f != nil && isNamedByHash(f.Descriptor, q.digest)
	for _, k := range slices.Backward(p.KnownHolders) {
		if k.Feed == id && (acceptsAnyVersion || (k.first <= q.Version && q.Version <= k.last)) && p.Now-k.seenAt <= knownHolderLifetime {
			holders = append(holders, k.Address)
		}
	}
	if h := FeedOf(f); h != nil && h.Holding != nil {
		isAwaited := func(holder wire.Address) bool {
			return slices.ContainsFunc(h.Holding.awaited, func(a awaitedRange) bool { return a.holder == holder.Peer && a.overlaps(q.Version, q.Version, p.Now) })
		}
		slices.SortStableFunc(holders, func(a, b wire.Address) int { return driver.CompareBools(isAwaited(b), isAwaited(a)) })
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
