package batch

import (
	"bytes"
	"cmp"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// TopLevel is the level of a source's first group. Level n has 2^(n-1) groups.
	TopLevel = 1
	// MaxLevel is the deepest level.
	MaxLevel = 24
	// LocalLevel marks a group that one tab requests for itself.
	LocalLevel = 255

	minUpdateSpacing = 100 * time.Millisecond
	maxUpdateSpacing = lease.FreshnessBound / 5
)

// GroupSize is the number of places in a group of the mesh. journal/batches.md has its effect on cost and latency.
const GroupSize = 40

// blindGroupSize replaces it for feeds with unknown publish times, whose fetchers upload twice as often.
const blindGroupSize = 32

// maxProofBytes bounds a proof that grows with its request. The rest of a packet holds a price, the other fields of its record,
// and a publication's route, notice, first-hop relays and descriptor. journal/shared-proofs.md has the effect of other values.
const maxProofBytes = wire.MaxPacketBytes - 440

// DescribeGroup returns the descriptor of the group at level on the path of the feed with id.
func DescribeGroup(feed *record.Descriptor, id wire.FeedID, level uint8) *record.Descriptor {
	return describe(feed, level, uint64(id)&(1<<(level-1)-1))
}

// DescribeLocalGroup returns the descriptor of a tab's own group with the given index.
func DescribeLocalGroup(feed *record.Descriptor, index int) *record.Descriptor {
	return describe(feed, LocalLevel, uint64(index))
}

// describe gives the group a contract that does not depend on the feed's unless that publishes more often than
// maxUpdateSpacing. Its MinInterval limits the ledger's credit, and its MaxInterval is how long a request without an answer counts.
func describe(feed *record.Descriptor, level uint8, index uint64) *record.Descriptor {
	spacing := min(max(cmp.Or(feed.Contract.Period, feed.Contract.MinInterval, maxUpdateSpacing), minUpdateSpacing), maxUpdateSpacing)
	return &record.Descriptor{
		Source: feed.Source, Name: strconv.FormatUint(index, 10), Provider: feed.Provider, PublicKey: feed.PublicKey, Proof: feed.Proof, Endpoint: feed.Endpoint,
		Contract: record.Contract{MinInterval: spacing, MaxInterval: 2 * lease.FreshnessBound},
		Batch:    record.Batch{Limit: feed.Batch.Limit, Parameter: encodeSharedContract(feed), GroupLevel: level, Stream: feed.Batch.Stream},
	}
}

// IsMeshGroup reports whether d is a descriptor that DescribeGroup can return. The ledger divides by a group's MinInterval.
func IsMeshGroup(d *record.Descriptor) bool {
	level := d.Batch.GroupLevel
	index, err := strconv.ParseUint(d.Name, 10, 64)
	if level < TopLevel || level > MaxLevel || err != nil || index>>(level-1) != 0 {
		return false
	}
	feed := *d
	feed.Batch.GroupLevel, feed.Contract = 0, record.Contract{}
	feed.Contract.Decode(&wire.Reader{Bytes: []byte(d.Batch.Parameter)})
	feed.Contract.MinInterval = d.Contract.MinInterval
	expected := describe(&feed, level, index)
	return d.Name == expected.Name && d.Contract == expected.Contract && d.Batch == expected.Batch
}

// encodeSharedContract returns the part of the contract in which the feeds of one group agree. Their intervals may
// differ, except where each sample counts as an update, so that no peer can raise a group's credit by declaring shorter ones.
func encodeSharedContract(d *record.Descriptor) string {
	if d.Batch.GroupLevel != 0 {
		return d.Batch.Parameter
	}
	shared := record.Contract{Timing: d.Contract.Timing, IsUnversioned: d.Contract.IsUnversioned, HasReorgs: d.Contract.HasReorgs}
	if shared.Timing == record.TimingSampled {
		shared.Period = d.Contract.Period
	}
	var w wire.Writer
	shared.Encode(&w, false)
	return string(w.Bytes)
}

// IsSameSource reports whether one request can name the feeds of a and b, each of which describes a feed or a group.
func IsSameSource(a, b *record.Descriptor) bool {
	return a.Batch.Limit == b.Batch.Limit && a.Batch.Stream == b.Batch.Stream && a.Endpoint == b.Endpoint && a.Source == b.Source && a.Provider == b.Provider &&
		bytes.Equal(a.EncodeTrust(), b.EncodeTrust()) && encodeSharedContract(a) == encodeSharedContract(b)
}

// GetRequestLimit returns the most feeds that one request of group names. Where each feed's proof is the whole
// response, n feeds cost the mesh n^2 bytes, so a request names only as many as leave each record in one packet.
func GetRequestLimit(group *record.Descriptor) int {
	limit := group.GetRequestLimit()
	if policy := group.Proof; policy != nil && policy.Scheme.ProofBytesPerFeed != 0 && group.Batch.GroupLevel != LocalLevel {
		limit = min(limit, max((maxProofBytes-policy.Scheme.BaseProofBytes)/policy.Scheme.ProofBytesPerFeed, 1))
	}
	return limit
}

// GetCapacity returns the capacity of group.
func GetCapacity(group *record.Descriptor) Capacity {
	size := GroupSize
	if group.Batch.GroupLevel == LocalLevel {
		size = group.Batch.Limit
	} else if group.IsStreamed() {
		return getStreamCapacity(group)
	} else if isBlindGroup(group) {
		size = blindGroupSize
	}
	return Capacity{FeedCount: min(GetRequestLimit(group), size), Load: size}
}

// GetSpacing returns the least time between two requests of group that name less than half of its feeds.
func GetSpacing(group *record.Descriptor) time.Duration {
	if isBlindGroup(group) {
		// Every request then finds all the feeds ready for their next early poll.
		return group.Contract.MinInterval * 2
	}
	return group.Contract.MinInterval * 5 / 3
}

func isBlindGroup(group *record.Descriptor) bool {
	var shared record.Contract
	shared.Decode(&wire.Reader{Bytes: []byte(group.Batch.Parameter)})
	return shared.Timing == record.TimingNone
}
