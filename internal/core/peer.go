package core

import "time"

const messageTypeCount = 1

// MessageNames returns the name of each message type, for Stats.
func MessageNames() []string { return []string{"ack"} }

// GetTimeout is the time after which a Get completes without a record.
const GetTimeout = 30 * time.Second

// Peer is the protocol state of one tab. This file fixes the signatures that
// drivers compile against; the mechanisms follow in their own files.
type Peer struct{}

// NewPeer returns a peer that starts to join the mesh at its first deadline. It calls no Host method.
func NewPeer(now Time, options Options, host Host) (*Peer, error) {
	return &Peer{}, options.Config.Validate()
}

// ID returns the peer's id.
func (p *Peer) ID() PeerID { return 1 }

// NextDeadline returns the time at which the driver must call HandleTimer. It is at most a second away.
func (p *Peer) NextDeadline() Time { return 1 << 62 }

// HandleTimer runs what is due. Calling it early is harmless. A driver calls it first after a pause.
func (p *Peer) HandleTimer(now Time) {}

// HandleSleep tells the peer that the monotonic clock may have stopped, because the wall clock advanced
// over a second more than it did. The peer marks every feed stale and joins again.
func (p *Peer) HandleSleep(now Time) {}

// SetTimersThrottled tells the peer that HandleTimer may be up to a second late.
func (p *Peer) SetTimersThrottled(now Time, isThrottled bool) {}

// SetFaults replaces the injected faults.
func (p *Peer) SetFaults(faults Faults) {}

// Subscribe starts to watch a feed. The Peer keeps descriptor, which must not change. It may call Host.Display.
func (p *Peer) Subscribe(now Time, descriptor *Descriptor, options SubscribeOptions) (FeedID, error) {
	return 0, nil
}

// Unsubscribe stops watching a feed.
func (p *Peer) Unsubscribe(now Time, feed FeedID) {}

// Get asks the holders for one version and never pays. Host.CompleteGet is called once, by a later call.
func (p *Peer) Get(now Time, descriptor *Descriptor, version uint64) (RequestID, error) {
	return 0, nil
}

// Close leaves the mesh gracefully, closing all links. The Peer ignores later calls.
func (p *Peer) Close(now Time) {}

// GetStats returns a snapshot of the counters.
func (p *Peer) GetStats() Stats { return Stats{} }

// HandlePacket processes a packet, which is valid only during the call.
func (p *Peer) HandlePacket(now Time, link LinkID, packet []byte) {}

// HandleDescription passes in the local offer or answer of a link.
func (p *Peer) HandleDescription(now Time, link LinkID, description []byte) {}

// HandleLinkOpen reports that a link can carry packets.
func (p *Peer) HandleLinkOpen(now Time, link LinkID) {}

// HandleLinkClosed reports that a link failed or that the remote side closed it.
func (p *Peer) HandleLinkClosed(now Time, link LinkID) {}

// HandleTrackerOpen reports that Host.ConnectTracker succeeded.
func (p *Peer) HandleTrackerOpen(now Time) {}

// HandleTrackerClosed reports that the tracker connection failed or ended.
func (p *Peer) HandleTrackerClosed(now Time) {}

// HandleTrackerCount passes in the number of peers in the tracker's swarm, this one included.
func (p *Peer) HandleTrackerCount(now Time, peerCount int) {}

// HandleTrackerOffer passes in another peer's offer.
func (p *Peer) HandleTrackerOffer(now Time, offer Signal) {}

// HandleTrackerAnswer passes in the answer to an offer of this peer.
func (p *Peer) HandleTrackerAnswer(now Time, answer Signal) {}

// HandleFetchResult passes in a response or a heartbeat.
func (p *Peer) HandleFetchResult(now Time, request RequestID, result FetchResult) {}
