package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// heartbeatInterval is that of the heartbeats to all members and holders, which carry the group's balance.
	heartbeatInterval = time.Second
	// The successors that have delegated permits also get short heartbeats: at popularHeartbeatInterval if a takeover delays many tabs, and
	// at fastHeartbeatInterval if it skips versions or delays crowdedWatcherCount tabs. journal/streams.md has the effect of other values.
	shortHeartbeatInterval, popularHeartbeatInterval, fastHeartbeatInterval = 350 * time.Millisecond, 150 * time.Millisecond, 100 * time.Millisecond
	crowdedWatcherCount                                                     = 1000
	// indirectHeartbeatInterval is the least that a heartbeat over the overlay promises.
	indirectHeartbeatInterval = 300 * time.Millisecond
	// maxHeartbeatWait leaves a successor time to open a connection before the leases end.
	maxHeartbeatWait = 2 * time.Second
	// The table follows a connection's first versions by firstTableDelay, and is then repeated for the members that have joined.
	firstTableDelay, tableInterval = time.Second, 20 * time.Second
	// openingSteps is how long the members wait for a connection that is announced as opening, which is repeated after one step.
	openingSteps = 3
)

// listShortlist returns the members of group in the order of their registration.
func (p *Protocol) listShortlist(group *Feed) (peers []wire.PeerID) {
	for _, m := range group.Election.Shortlist.ListMembers() {
		peers = append(peers, m.Peer)
	}
	return peers
}

// listOtherMembers returns the other members of group, without those whose link has failed. The first linkedCount have a direct link.
func (p *Protocol) listOtherMembers(group *Feed) (peers []wire.PeerID, linkedCount int) {
	for _, peer := range p.listShortlist(group) {
		switch l := p.network.Links.GetByPeer(peer); {
		case peer == p.ID || (l != nil && l.State == network.LinkReady && !l.IsUsable()):
		case p.isLinkedDirectly(peer) && !l.IsSilent():
			peers, linkedCount = slices.Insert(peers, linkedCount, peer), linkedCount+1
		default:
			peers = append(peers, peer)
		}
	}
	return peers, linkedCount
}

func (p *Protocol) hasOtherMembers(group *Feed) bool {
	peers, _ := p.listOtherMembers(group)
	return len(peers) > 0
}

func (p *Protocol) updateSuccessors(group *Feed, s *streamState) {
	peers, linkedCount := p.listOtherMembers(group)
	s.SetSuccessors(peers, linkedCount, p.listDelegatedTags(group, s))
}

// getHeartbeatTimeout allows for the loss of two heartbeats, or one if they are far apart, and for the queue of the next.
func (p *Protocol) getHeartbeatTimeout(interval time.Duration) time.Duration {
	if p.AreTimersThrottled {
		interval = max(interval, driver.TickInterval)
	}
	return min(3*interval, maxHeartbeatWait) + min(p.getStep()/4, interval/2)
}

func (p *Protocol) getShortHeartbeatInterval(group *Feed) time.Duration {
	switch {
	case group.Descriptor.Contract.MinInterval < time.Second || group.countBeneficiaries() >= crowdedWatcherCount:
		return fastHeartbeatInterval
	case group.countBeneficiaries() >= 1<<(batch.PopularBits-1):
		return popularHeartbeatInterval
	}
	return shortHeartbeatInterval
}

// sendDueHeartbeats also sends the table, and returns when it is next due.
func (p *Protocol) sendDueHeartbeats(group *Feed, s *streamState) wire.Time {
	own := s.own
	if group.IsLocalGroup() {
		return wire.Never
	}
	if peers, _ := p.listOtherMembers(group); p.Now >= own.heartbeatAt || !slices.Equal(peers, s.ListAnnouncedMembers()) {
		p.sendHeartbeat(group, s, nil)
	}
	if s.State == streaming.StateOpening {
		return own.heartbeatAt
	}
	if p.Now >= own.tableAt {
		own.tableAt = p.Now + tableInterval
		p.sendTable(group)
	}
	if p.Now >= own.shortHeartbeatAt {
		interval := p.getShortHeartbeatInterval(group)
		own.shortHeartbeatAt = p.Now + interval
		successors := s.ListSuccessors()
		for _, m := range group.Election.Shortlist.ListMembers() {
			if slices.Contains(successors[:min(len(successors), streaming.DelegateCount)], m.Peer) {
				p.sendShortHeartbeat(group, s, m.Address, interval)
			}
		}
	}
	return min(own.heartbeatAt, own.shortHeartbeatAt, own.tableAt)
}

// sendShortHeartbeat promises the next within interval.
func (p *Protocol) sendShortHeartbeat(group *Feed, s *streamState, to wire.Address, interval time.Duration) {
	// The next may be late, and a needless takeover costs a request of every feed's version.
	if l := p.network.Links.GetByPeer(to.Peer); p.network.IsMeshGrowing() || p.network.IsCongested() {
		interval = heartbeatInterval
	} else if l == nil || !l.IsUsable() {
		interval = max(interval, indirectHeartbeatInterval)
	}
	short, w := s.BuildHeartbeat(p.getHeartbeatTimeout(interval), p.Now), network.NewWriter()
	short.IsShort = true
	short.Encode(&w)
	p.network.SendToPeer(to, wire.MsgHeartbeat, group.ID, p.BuildEnvelope(group, Envelope{}, w.Bytes), nil)
}

// sendHeartbeat tells all members and holders of this member's connection. tags name the feeds that it is about to request.
func (p *Protocol) sendHeartbeat(group *Feed, s *streamState, tags []batch.Tag) {
	interval, timeout := heartbeatInterval, p.getHeartbeatTimeout(heartbeatInterval)
	if s.State == streaming.StateOpening {
		interval, timeout = p.getStep(), openingSteps*p.getStep()
	}
	// The first successors get their shorter timeout right after this one.
	s.own.heartbeatAt, s.own.shortHeartbeatAt = p.Now+interval, p.Now
	for _, peer := range p.listShortlist(group) {
		if l := p.network.Links.GetByPeer(peer); l != nil && l.State == network.LinkReady && l.GetHealth() >= transport.HealthUnresponsive {
			group.Election.Shortlist.Remove(peer, p.Now, p.Now)
		}
	}
	p.updateSuccessors(group, s)
	h := s.BuildHeartbeat(timeout, p.Now)
	p.broadcastHeartbeat(group, s, &h, tags)
}

func (p *Protocol) broadcastHeartbeat(group *Feed, s *streamState, h *streaming.Heartbeat, tags []batch.Tag) {
	if group.IsLocalGroup() {
		return
	}
	w := wire.Writer{Bytes: make([]byte, 0, 160)}
	h.Encode(&w)
	w.PutUint32(s.own.ledgerID)
	p.advancePace(group, s)
	w.PutUvarint(uint64(s.pace.Deficit))
	share.EncodeShare(&w, p.getElectionShare(group))
	group.Election.Ledger.EncodeBalance(&w, p.Now)
	putTags(&w, tags)
	p.broadcast(group, wire.MsgHeartbeat, w.Bytes, nil)
}

// HandleHeartbeat takes in the state of another member's connection.
func (p *Protocol) HandleHeartbeat(m *network.Routed, r *wire.Reader) {
	group, header := p.openEnvelope(m, r)
	body, sender := r.Bytes, m.Origin.Peer
	h := streaming.DecodeHeartbeat(r)
	var id uint32
	var deficit int
	var senderShare float64
	var balance ledger.Ledger
	if !h.IsShort {
		id, deficit, senderShare = r.GetUint32(), int(min(r.GetUvarint(), 4*batch.MaxItemCount)), share.DecodeShare(r)
		balance.DecodeBalance(r, m.GetUnbiasedStamp())
	}
	if group == nil || r.HasFailed || !group.IsStreamedGroup() {
		return
	}
	defer p.ReconcileElection(group)
	e, s := group.Election, p.getStream(group)
	if sender != p.ID {
		e.Shortlist.Hear(m.Origin, m.Stamp, p.Now)
		if !h.IsShort {
			tags := getTags(r)
			if len(tags) > 0 {
				s.requestedAt = max(s.requestedAt, m.Stamp)
			}
			if s.own != nil && len(tags) > 0 && id != s.own.rivalID {
				// Balances merge by their maximum, which would drop the cost of one of two connections.
				s.own.rivalID = id
				e.Ledger.ChargeStream(p.Now, p.getBalanceShare(group), len(tags)+1, 0)
			}
			if p.advancePace(group, s); s.own == nil {
				s.pace.Deficit = float64(deficit)
			}
			e.Ledger.MergeBalance(&balance, p.Now)
			e.Group.Table.AddRequest(id, tags, m.Stamp, senderShare)
		}
		p.applyHeartbeat(group, s, m.Origin, &h, id, m.Stamp)
	}
	if m.Mode == network.RouteToKey && group.Root != nil && !h.IsShort {
		// The sender may not know the newest members. A change of its state also takes this second route to the others.
		p.relayToMembers(group, m, body, func(peer wire.PeerID) bool {
			return h.State != streaming.StateHolding || !slices.Contains(h.Members, peer)
		})
		p.relayToHolders(group, m, body, header.listReachedReplicas())
		if sender != p.ID && !slices.Equal(header.holders, p.getHolderView(group).holders) {
			// No result has a reply that would tell the sender of the holders.
			p.Relay(m, m.Origin, p.BuildEnvelope(group, Envelope{IsRelayed: true}, body))
		}
	}
}

func (p *Protocol) applyHeartbeat(group *Feed, s *streamState, origin wire.Address, h *streaming.Heartbeat, id uint32, sentAt wire.Time) {
	sender := origin.Peer
	if h.State == streaming.StateOpening && s.own == nil {
		p.removeOverdueMembers(group, s.ListOverdue(sender))
	}
	wasHolder := s.GetHolder(p.Now) == sender
	mustClose := s.Receive(sender, *h, sentAt, p.Now)
	if wasHolder || s.GetHolder(p.Now) == sender {
		if s.deliveredAt = p.Now; !h.IsShort {
			s.lastID = id
		}
	}
	switch {
	case mustClose:
		p.closeStream(group)
	case s.own == nil && h.State == streaming.StateStandby && h.Timeout > 0 && h.FailureCount < 2 && s.GetHolder(p.Now) == 0:
		// The sender has closed for a connection whose holder does not know this member.
		p.SuspendMembership(group)
	case s.own != nil && h.State != streaming.StateStandby && s.State != streaming.StateHandingOver:
		// The sender has missed this member's heartbeats, and a full shortlist has no room for it.
		if s.own.heartbeatAt = min(s.own.heartbeatAt, p.Now+p.getStep()/4); !h.IsShort {
			p.sendShortHeartbeat(group, s, origin, heartbeatInterval)
		}
	}
}

// removeOverdueMembers drops the members that another has had to replace, so that the root calls for new ones. One that is alive says so at once.
func (p *Protocol) removeOverdueMembers(group *Feed, overdue []wire.PeerID) {
	for _, peer := range overdue {
		if peer != p.ID {
			group.Election.Shortlist.Remove(peer, p.Now-p.getStep(), p.Now)
		} else if group.Membership != nil {
			group.Membership.renewAt = p.Now
		}
	}
}
