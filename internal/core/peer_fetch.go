package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

// HandleFetchResult passes in a response or a heartbeat.
func (p *Peer) HandleFetchResult(now Time, id driver.RequestID, result driver.FetchResult) {
	if p.beginCall(now) {
		p.fetch.HandleFetchResult(id, result)
		p.finishCall()
	}
}

// HandleStreamMessage passes in a message of a connection that driver.StreamHost has opened.
func (p *Peer) HandleStreamMessage(now Time, id driver.RequestID, message driver.StreamMessage) {
	if p.beginCall(now) {
		p.fetch.HandleStreamMessage(id, &message)
		p.finishCall()
	}
}

// HandleStreamClosed passes in that a connection was refused or has ended.
func (p *Peer) HandleStreamClosed(now Time, id driver.RequestID, result driver.FetchResult) {
	if p.beginCall(now) {
		p.fetch.HandleStreamClosed(id, &result)
		p.finishCall()
	}
}

// SetRequestCap caps the peer's requests for all public feeds together. perMinute
// may be a fraction or zero; positive infinity removes the cap.
func (p *Peer) SetRequestCap(now Time, perMinute float64) {
	if p.beginCall(now) {
		p.fetch.SetRequestCap(perMinute)
		p.finishCall()
	}
}

// SetRequestLimits replaces Config.MaxTotalRequestsPerMinute and Config.OptionalRequestBudget. After an error the previous values stay.
func (p *Peer) SetRequestLimits(maxTotalPerMinute, optionalBudget float64) error {
	config := p.env.Options.Config
	config.MaxTotalRequestsPerMinute, config.OptionalRequestBudget = maxTotalPerMinute, optionalBudget
	err := config.Validate()
	if err == nil {
		p.env.Options.Config = config
	}
	return err
}

// ChargeRequest counts a request that the driver sent by itself against the cap of
// the SubscribeOptions.CapKey source and, if isTabWide, against that of SetRequestCap.
func (p *Peer) ChargeRequest(now Time, source string, isTabWide bool) {
	if p.beginCall(now) {
		p.fetch.ChargeRequest(source, isTabWide)
		p.finishCall()
	}
}

// CountExtraRequest takes in that the open request id has needed a further HTTP request, such as the hop of a redirect.
// Its result then charges the ledgers of all members for that. ChargeRequest charges the caps.
func (p *Peer) CountExtraRequest(id driver.RequestID) { p.fetch.CountExtraRequest(id) }

// AdmitExtraRequest is CountExtraRequest for a request that the driver has not sent yet. It reports whether the caps allow that, and charges them.
// With hasSkippedVersion the request replaces that for a version which no peer has fetched. No ledger has that version's credit, so none is charged.
func (p *Peer) AdmitExtraRequest(now Time, id driver.RequestID, hasSkippedVersion bool) (isAllowed bool) {
	if !p.beginCall(now) {
		return false
	}
	defer p.finishCall()
	return p.fetch.AdmitExtraRequest(id, hasSkippedVersion)
}

// RenewCredentials says that the driver has credentials for the watched feed with id that the provider has not rejected, and will send them next.
func (p *Peer) RenewCredentials(now Time, id FeedID) {
	if !p.beginCall(now) {
		return
	}
	if f := fetch.FeedOf(p.feeds.Get(id)); f != nil && f.IsWatched {
		p.fetch.RenewCredentials(f)
	}
	p.finishCall()
}
