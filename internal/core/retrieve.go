package core

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// GetTimeout is the time after which a Get completes without a record.
const GetTimeout = 30 * time.Second

const (
	getRetryInterval = 900 * time.Millisecond
	maxAskedHolders  = 4
	// From its sweepAttempt-th retry a Get also asks all neighbors, sweepCount at a time.
	sweepAttempt   = 3
	sweepCount     = 6
	maxPendingGets = 256
)

// ErrClosed is returned by a Peer after Close.
var ErrClosed = errors.New("the peer is closed")

type pendingGet struct {
	id           RequestID
	feed         FeedID
	descriptor   *Descriptor
	version      uint64
	attemptCount uint8
	retryAt      Time
	expiresAt    Time
}

// Get asks the holders of a public feed for one version and never pays.
// Host.CompleteGet is called once, by a later call.
func (p *Peer) Get(now Time, descriptor *Descriptor, version uint64) (RequestID, error) {
	if err := descriptor.Validate(); err != nil {
		return 0, err
	}
	if len(p.gets) >= maxPendingGets {
		return 0, errors.New("the peer already has its limit of " + strconv.Itoa(maxPendingGets) + " pending gets")
	}
	if !p.beginCall(now) {
		return 0, ErrClosed
	}
	p.finishCall()
	p.lastRequestID++
	get := &pendingGet{
		id: p.lastRequestID, feed: descriptor.ComputeID(p.options.Namespace), descriptor: descriptor,
		version: version, expiresAt: p.now + GetTimeout,
	}
	p.gets = append(p.gets, get)
	p.tickAt, p.deadline = p.now, p.now
	return get.id, nil
}

// retryGets sends each due attempt. Attempts after the first take random routes and ask every known holder.
func (p *Peer) retryGets() {
	p.gets = slices.DeleteFunc(p.gets, func(get *pendingGet) bool {
		f := p.feeds.get(get.feed)
		if record := f.findVersion(get.version); record != nil || p.now >= get.expiresAt {
			p.host.CompleteGet(get.id, record)
			return true
		}
		if p.now >= get.retryAt && (f == nil || !f.isPrivate) && p.join.joinedAt != 0 {
			w := wire.Writer{}
			w.PutUvarint(get.version)
			w.PutByte(get.attemptCount)
			m := p.newRouted(msgGet, get.feed, w.Bytes)
			if m.isScattered = get.attemptCount > 0; m.isScattered && p.role != roleRouter {
				m.origin = p.getAddress(p.random.Uint64())
			}
			p.forwardRouted(m)
			p.forwardGet(m, p.listSwept(get.attemptCount))
			get.attemptCount++
			get.retryAt = p.now + getRetryInterval*time.Duration(1+get.attemptCount/8)
		}
		return false
	})
}

// findVersion returns the stored or relayed record of version, or nil. f may be nil.
func (f *feed) findVersion(version uint64) *Record {
	if f == nil {
		return nil
	}
	if f.record != nil && f.record.Version == version {
		return f.record
	}
	if f.holding != nil {
		if index, isFound := f.holding.search(version); isFound {
			return f.holding.history[index].record
		}
	}
	return nil
}

func (p *Peer) answerGet(m *routed) bool {
	r := wire.Reader{Bytes: m.payload}
	record := p.feeds.getPublic(m.feed).findVersion(r.GetUvarint())
	if r.HasFailed || record == nil {
		return false
	}
	reply := p.newReply(m, msgGot, nil)
	reply.record, reply.isScattered = record.Encoded, m.isScattered
	p.forwardRouted(reply)
	return true
}

// answerFirstGet lets a peer on the route answer. A retry travels on, in case that answer was withheld.
func (p *Peer) answerFirstGet(m *routed) bool {
	if m.isScattered && p.selectNextHop(m.key, m.excluded) == nil {
		return false // handleGet answers.
	}
	return p.answerGet(m) && !m.isScattered
}

func (p *Peer) handleGet(m *routed, r *wire.Reader) {
	isAnswered, version, attemptCount := p.answerGet(m), r.GetUvarint(), r.GetByte()
	f := p.feeds.getPublic(m.feed)
	if m.mode != routeToKey || (isAnswered && !m.isScattered) {
		return
	}
	// A new root has not heard from the holders yet; they are most likely its neighbors.
	var holders []address
	neighborCount := replicaCount
	if m.isScattered && !isAnswered {
		neighborCount = nearCount
	}
	for _, r := range p.listClosest(uint64(m.feed), neighborCount) {
		holders = append(holders, address{Peer: r.peer, Gateway: r.peer})
	}
	if f != nil && f.root != nil && len(f.root.holders) > 0 {
		known := f.root.holders
		start := p.drawIndex(len(known))
		for index := range known {
			k := known[(start+index)%len(known)]
			if k.first <= version && version <= k.last && len(holders) < neighborCount+maxAskedHolders && !slices.Contains(holders, k.address) {
				holders = append(holders, k.address)
			}
		}
	}
	if isAnswered && len(holders) > 2 {
		holders = []address{holders[p.drawIndex(2)], holders[2]}
	} else if !isAnswered && !m.isLocal {
		p.forwardGet(m, p.listSwept(attemptCount))
	}
	p.forwardGet(m, holders)
	if !isAnswered && m.isScattered && m.excluded == 0 {
		p.restartGet(*m)
	}
}

// restartGet routes a retry again, from a random neighbor and around this router.
// A router that cannot link to the feed's holders takes itself for the root.
func (p *Peer) restartGet(m routed) {
	if firstHop := p.selectRandomRouter(); firstHop != nil {
		m.excluded = p.id
		p.sendRoutedOver(firstHop, &m)
	}
}

// listSwept returns the neighbors that one attempt asks. A former holder tells a
// new root about itself only after up to steadyInventoryInterval, but in a small mesh it is probably a neighbor.
// It can be a leaf, because phones are routers while a mesh is tiny.
func (p *Peer) listSwept(attemptCount uint8) (neighbors []address) {
	links := p.links.all
	for index := 0; attemptCount >= sweepAttempt && index < min(sweepCount, len(links)); index++ {
		if l := links[(int(attemptCount)*sweepCount+index)%len(links)]; l.isUsable() {
			neighbors = append(neighbors, address{Peer: l.peer, Gateway: l.peer})
		}
	}
	return neighbors
}

func (p *Peer) forwardGet(m *routed, holders []address) {
	for _, holder := range holders {
		forwarded := *m
		p.forwardRouted(forwarded.addressTo(holder))
	}
}

func (p *Peer) handleGot(m *routed, _ *wire.Reader) {
	p.gets = slices.DeleteFunc(p.gets, func(get *pendingGet) bool {
		if get.feed != m.feed {
			return false
		}
		record, err := p.options.VerifyRecord(get.feed, get.descriptor, m.record)
		isFound := err == nil && record.HasContent && record.Version == get.version && !p.isBanned(record.Signer)
		if isFound {
			p.host.CompleteGet(get.id, record)
		}
		return isFound
	})
}
