package delivery

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A new version travels as a delta, and no sender keeps track of who has its base. A peer that has not asks the sender for the
// whole content, once. It keeps the deltas that arrive meanwhile, so it also catches up if that takes longer than the feed's period.
const (
	maxEarlyDeltaCount = 4
	// maxDeltaPublicationCount covers the items of one batched response.
	maxDeltaPublicationCount = 256
	// maxResendCount is the number of recipients of a publication.
	maxResendCount = MaxListedFirstHopRelays + driver.HolderCount
)

// earlyDelta is a verified announcement whose delta has arrived before its base. source is nil for a publication.
type earlyDelta struct {
	record *record.Record
	notice feed.Notice
	source *network.Link
}

// missingBase is the state of a feed that waits for whole content.
type missingBase struct {
	deltas []earlyDelta
	// retryAt is the time from which another delta without a base causes another request.
	retryAt wire.Time
}

// deltaPublication is what a fetcher needs to repeat a publication with its whole content.
type deltaPublication struct {
	message           network.Routed
	announced, source *record.Record
	// headBytes is the size of the payload that a first-hop relay gets.
	headBytes int
	resentTo  []wire.PeerID
}

// keepEarlyDelta reports whether the whole content must be requested now.
func (p *Protocol) keepEarlyDelta(f *Feed, early earlyDelta) bool {
	if f.missingBase == nil {
		f.missingBase = &missingBase{}
	}
	waiting := f.missingBase
	if !slices.ContainsFunc(waiting.deltas, func(kept earlyDelta) bool { return kept.record.Hash == early.record.Hash }) {
		waiting.deltas = driver.AppendBounded(waiting.deltas, early, maxEarlyDeltaCount)
	}
	if p.Now < waiting.retryAt || (p.Now < waiting.retryAt+driver.FreshnessBound && early.source != nil && early.source.IsReceivingFragments(p.Now)) {
		return false
	}
	waiting.retryAt = p.Now + p.GetBackupDelay()
	return true
}

// applyEarlyDelta follows a new version of f, and accepts the kept delta whose base that is.
func (p *Protocol) applyEarlyDelta(f *Feed) {
	waiting := f.missingBase
	if waiting == nil {
		return
	}
	waiting.deltas = slices.DeleteFunc(waiting.deltas, func(early earlyDelta) bool { return early.record.Compare(f.Record) <= 0 })
	if len(waiting.deltas) == 0 {
		f.missingBase = nil
		return
	}
	index := slices.IndexFunc(waiting.deltas, func(early earlyDelta) bool { return early.record.GetBaseDigest() == f.Record.GetDigest() })
	if index < 0 {
		return
	}
	early := waiting.deltas[index]
	waiting.deltas = slices.Delete(waiting.deltas, index, index+1)
	if applied, err := early.record.ApplyDelta(f.Record); err == nil {
		p.AcceptUpdate(f, applied, early.notice, early.source, driver.OriginPeer, p.Now-f.Node.GetArrival())
	} else if early.source != nil {
		p.DistrustLink(f, early.source)
	}
}

// RequestMissingBase asks the fetcher of publication m for the whole content, if received is a new version whose base the peer lacks.
func (p *Protocol) RequestMissingBase(f *Feed, m *network.Routed, received *record.Record, n feed.Notice, isHolder bool) {
	if !received.HasContent && received.HasDelta() && received.Compare(f.Record) > 0 && p.keepEarlyDelta(f, earlyDelta{record: received, notice: n}) {
		var w wire.Writer
		w.PutUint64(received.GetDigest())
		w.PutFlags(isHolder)
		p.network.SendToPeer(m.Origin, wire.MsgMissingBase, f.ID, w.Bytes, nil)
	}
}

// KeepPublication remembers m, this peer's publication of announced with the delta of source, for the recipients that lack the base.
func (p *Protocol) KeepPublication(m *network.Routed, headBytes int, announced, source *record.Record) {
	p.ExpirePublications()
	p.deltaPublications = driver.AppendBounded(p.deltaPublications, &deltaPublication{message: *m, announced: announced, source: source, headBytes: headBytes}, maxDeltaPublicationCount)
}

// ExpirePublications forgets the publications that are too old to be live.
func (p *Protocol) ExpirePublications() {
	p.deltaPublications = slices.DeleteFunc(p.deltaPublications, func(kept *deltaPublication) bool { return p.Now-kept.message.Stamp > driver.FreshnessBound })
}

// HandleMissingBase repeats a publication with its whole content, once for each peer that asks.
func (p *Protocol) HandleMissingBase(m *network.Routed, r *wire.Reader) {
	var isHolder bool
	digest := r.GetUint64()
	r.GetFlags(&isHolder)
	for _, kept := range slices.Backward(p.deltaPublications) {
		if r.HasFailed || kept.message.Feed != m.Feed || kept.source.GetDigest() != digest {
			continue
		}
		if len(kept.resentTo) < maxResendCount && !slices.Contains(kept.resentTo, m.Origin.Peer) {
			repeated := kept.message
			if kept.resentTo, repeated.Record = append(kept.resentTo, m.Origin.Peer), kept.announced.Pack(kept.source); !isHolder {
				repeated.Payload = repeated.Payload[:kept.headBytes]
			}
			p.network.ForwardRouted(repeated.AddressTo(m.Origin))
		}
		return
	}
}
