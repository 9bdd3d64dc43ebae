package core_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// boundaryValues are at the limits of the wire format's counts, durations and times. A varint reads an odd one as negative.
var boundaryValues = []uint64{
	0, 1, 2, 3, 127, 255, 1 << 16, 1 << 24, 2 * 86_400_000, 2*86_400_000 - 1, 1 << 31, 1<<32 - 1, 1 << 37, 1<<37 - 1, record.MaxUnixMilliseconds, 1 << 63, math.MaxUint64,
}

// mutationContracts has every timing mode, and the limits of each duration.
var mutationContracts = []core.Contract{
	{},
	{Timing: record.TimingDeclared, Period: 2 * time.Second},
	{Timing: record.TimingDeclared, Period: 100 * time.Millisecond, Jitter: record.MaxContractDuration, MaxVersionsPerSecond: math.MaxUint64},
	{Timing: record.TimingDeclared, Period: record.MaxContractDuration, MaxVersionsPerSecond: 1},
	{Timing: record.TimingHint, MinInterval: time.Millisecond, MaxInterval: time.Millisecond},
	{Timing: record.TimingLongPoll, MinInterval: time.Second},
	{Timing: record.TimingSampled, Period: time.Second, IsUnversioned: true},
	{MinInterval: time.Second, MaxInterval: 4 * time.Second, HasReorgs: true, HasMaxLag: true, MaxLag: record.MaxContractDuration},
}

// mutateBytes returns a copy of original in which up to three bytes or varints are replaced.
func mutateBytes(random *rand.Rand, original []byte) []byte {
	mutated := slices.Clone(original)
	for count := 1 + random.IntN(3); count > 0 && len(mutated) > 0; count-- {
		index := random.IntN(len(mutated))
		switch _, size := binary.Uvarint(mutated[index:]); random.IntN(4) {
		case 0:
			mutated[index] = byte(random.Uint32())
		case 1:
			mutated[index] ^= 1 << random.IntN(8)
		default:
			mutated = slices.Replace(mutated, index, index+max(size, 1), binary.AppendUvarint(nil, boundaryValues[random.IntN(len(boundaryValues))])...)
		}
	}
	return mutated
}

// mutateRecord returns encoded with one field at a boundary, and with a valid signature if its feed trusts peers.
func mutateRecord(random *rand.Rand, signer *coretest.Tab, descriptor *core.Descriptor, encoded []byte) []byte {
	decoded, err := record.Decode(encoded)
	if err != nil || descriptor == nil {
		return encoded
	}
	value, changed := boundaryValues[random.IntN(len(boundaryValues))], *decoded
	if index := random.IntN(6); index < 3 {
		*[...]*uint64{&changed.Epoch, &changed.Version, &changed.Revision}[index] = value
	} else {
		*[...]*int64{&changed.PublishedAt, &changed.AsOf, &changed.NextAt}[index-3] = int64(value)
	}
	return signer.SignForged(descriptor, changed)
}

// mutateMessage keeps the route of a routed message, so that its handler gets it.
func mutateMessage(random *rand.Rand, from *coretest.Tab, kind wire.MessageType, body []byte) []byte {
	m := from.Peer.Network.DecodeRouted(kind, &wire.Reader{Bytes: body}, nil)
	if kind < wire.MsgFind || m == nil || random.IntN(8) == 0 {
		return mutateBytes(random, body)
	}
	if len(m.Record) > 0 && random.IntN(2) == 0 {
		m.Record = mutateRecord(random, from, from.Descriptors[m.Feed], m.Record)
	}
	m.Payload = mutateBytes(random, m.Payload)
	encoded := m.Encode()
	return slices.Concat(encoded.Head, encoded.Record)
}

// runWithMutatedMessages runs a mesh in which changed copies precede the messages. No peer may panic, loop or break an invariant,
// or display content of a signed feed that the provider has not published.
func runWithMutatedMessages(t *testing.T, seed uint64) {
	n, random := coretest.NewSeededNetwork(t, seed, 4), rand.New(rand.NewPCG(seed, 3))
	n.ContentBytes, n.AllowsNewEpochs = 1, true
	contract, isSigned, hasTimes := mutationContracts[seed%uint64(len(mutationContracts))], random.IntN(3) == 0, random.IntN(2) == 0
	describe := func(name string) *core.Descriptor {
		descriptor := coretest.NewUnsignedDescriptor(name)
		if descriptor.Contract = contract; isSigned && !contract.IsUnversioned && !contract.HasReorgs {
			descriptor.PublicKey = coretest.NewDescriptor(name).PublicKey
		}
		if name != "eth" && contract.Timing != record.TimingLongPoll {
			descriptor.Batch.Limit = 3
		}
		return descriptor
	}
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		result := n.BuildResponse(coretest.NewDescriptor(descriptor.Name))
		if !hasTimes && !descriptor.IsSigned() {
			result.PublishedAt, result.AsOf = 0, 0
		}
		return result
	}
	n.RespondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
		for _, item := range items {
			result.Items = append(result.Items, n.Respond(describe(item.Parameter)))
		}
		return result
	}
	for _, tab := range n.Tabs {
		for _, name := range []string{"eth", "coin0", "coin1", "coin2", "coin3"} {
			tab.Subscribe(describe(name), driver.SubscribeOptions{ResolveItem: describe})
		}
	}
	n.OnPacket = func(from, to *coretest.Tab, packet []byte) {
		const headerBytes = 4
		kind := wire.MessageType(packet[0])
		if kind <= wire.MsgBundle || random.IntN(2) == 0 {
			return
		}
		body := mutateMessage(random, from, kind, packet[headerBytes:])
		n.After(coretest.Latency/2, func() {
			to.RunAction(func(p *core.Internals) {
				if l := p.Network.Links.GetByPeer(from.Peer.Env.ID); l != nil {
					p.DispatchMessage(l, kind, body)
				}
			})
		})
	}
	for range 30 {
		n.Run(time.Second)
		for _, tab := range n.Tabs {
			if err := tab.Peer.CheckInvariants(); err != nil {
				t.Fatal(err)
			}
			for id, value := range tab.Values {
				if tab.Descriptors[id].IsSigned() && value.Record != nil && value.Record.Version > n.GetVersion(coretest.NewDescriptor("")) {
					t.Fatalf("tab %d shows unpublished version %d", tab.Index, value.Record.Version)
				}
			}
		}
	}
}

// FuzzMutatedMessages covers every timing mode, with and without batches and signatures.
func FuzzMutatedMessages(f *testing.F) {
	for seed := range uint64(4 * len(mutationContracts)) {
		f.Add(seed)
	}
	f.Fuzz(runWithMutatedMessages)
}

// FuzzTable passes a changed table to everything that a member does with one.
func FuzzTable(f *testing.F) {
	n := coretest.NewBatchNetwork(f, 2)
	for index := range 3 {
		n.Tabs[0].SubscribeItem("coin"+strconv.Itoa(index), false)
	}
	n.Run(20 * time.Second)
	var w wire.Writer
	group, now := batch.DescribeGroup(coretest.NewBatchedDescriptor("coin0"), 0, batch.TopLevel), n.Tabs[0].Peer.Env.Now
	fetch.FeedOf(n.Tabs[0].Peer.Feeds.GetPublic(group.ComputeID("test"))).GetTable().Encode(&w, now)
	for seed := range uint64(300) {
		f.Add(mutateBytes(rand.New(rand.NewPCG(seed, 4)), w.Bytes))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		table, r := batch.DecodeTable(&wire.Reader{Bytes: w.Bytes}, now, 0), wire.Reader{Bytes: encoded}
		table.Merge(batch.DecodeTable(&r, now, 0), now)
		for _, share := range []float64{0, 0.2, 0.7, 1} {
			dueAt := table.GetDueTime(now, share, batch.GetSpacing(group))
			for _, item := range table.Select(&batch.Request{SentAt: now + time.Minute, ArrivesAt: now + time.Minute, Share: share, Limit: 3}) {
				item.PredictRequestTime(dueAt, share, batch.GetSpacing(group))
				item.Fail(&batch.Answer{RequestID: 1, At: now + time.Minute, ServedAt: now + time.Minute, Share: share}, false, false, 0)
			}
		}
		var again wire.Writer
		table.Encode(&again, now)
		r = wire.Reader{Bytes: again.Bytes}
		if decoded := batch.DecodeTable(&r, now, 0); r.HasFailed || len(decoded.ListItems()) != len(table.ListItems()) {
			t.Errorf("other members refuse the table after a merge with %x", encoded)
		}
	})
}
