package replication

import (
	"math/bits"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A root of release 0.4.0 floods a check for other roots. It saves only after that has ended, and confirms contents, which
// its callers return as values, until another root's check arrives. This release makes such a root save at once and confirm nothing.
const (
	// maxCheckFeedCount and minZoneRouterCount are those of that release.
	maxCheckFeedCount  = 64
	minZoneRouterCount = 12
)

// HandleRootCheck answers that the check is incomplete.
func (p *Protocol) HandleRootCheck(l *network.Link, r *wire.Reader) {
	root, checkID := r.GetUint64(), r.GetUvarint()
	if r.HasFailed {
		return
	}
	w := network.NewWriter()
	w.PutUint64(root)
	w.PutUvarint(checkID)
	// No closer root, no further root, some holders that are not listed, and none that is.
	w.PutUvarint(0)
	w.PutUvarint(0)
	w.PutFlags(true)
	w.PutUvarint(0)
	p.network.Transport.Send(&l.Link, network.Message{Kind: wire.MsgRootCheckAck, Head: w.Bytes}.ToTransport(), transport.ClassOverlay)
}

func expectsRootChecks(l *network.Link) bool {
	return l.State == network.LinkReady && l.DeclaredRole == network.RoleRouter && l.Features&network.FeatureNoRootChecks == 0
}

// queueRootCheck follows a change of f's replicas, after which this root may save without the holders of another.
func (p *Protocol) queueRootCheck(f *Feed) {
	if !f.IsPrivate && f.Descriptor != nil && !hasOneContentPerVersion(f.Descriptor) && slices.ContainsFunc(p.network.Links.All, expectsRootChecks) {
		p.checkedFeeds = append(p.checkedFeeds, f.ID)
	}
}

// sendRootChecks starts the floods of queueRootCheck, and ignores their answers. Each root that one reaches checks again.
func (p *Protocol) sendRootChecks() {
	zoneBits := max(bits.Len64(uint64(p.network.EstimateRouterCount()/minZoneRouterCount))-1, 0)
	slices.Sort(p.checkedFeeds)
	for feeds := range slices.Chunk(slices.Compact(p.checkedFeeds), maxCheckFeedCount) {
		p.lastCheckID++
		w := network.NewWriter()
		w.PutUint64(uint64(p.ID))
		w.PutUvarint(p.lastCheckID)
		w.PutByte(byte(min(zoneBits, bits.LeadingZeros64(uint64(feeds[0]^feeds[len(feeds)-1])))))
		// The check is not late, and starts now.
		w.PutFlags(false)
		w.PutUint32(wire.ToStamp(p.Now))
		w.PutDuration(0)
		w.PutUvarint(uint64(len(feeds)))
		for _, id := range feeds {
			w.PutUint64(uint64(id))
		}
		// It names no replaced versions.
		w.PutUvarint(0)
		for _, l := range p.network.Links.All {
			if expectsRootChecks(l) {
				p.network.Transport.Send(&l.Link, network.Message{Kind: wire.MsgRootCheck, Head: w.Bytes}.ToTransport(), transport.ClassOverlay)
			}
		}
	}
	p.checkedFeeds = nil
}
