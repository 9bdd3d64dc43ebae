package core_test

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func newFuzzNetwork(t testing.TB, onPacket func(from, to *coretest.Tab, packet []byte)) (*coretest.Network, *core.Descriptor) {
	n := coretest.NewNetwork(t, 0)
	n.OnPacket = onPacket
	n.Grow(4)
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	n.Run(5 * time.Second)
	return n, descriptor
}

// buildDistantPacket returns an empty bundle whose sequence number is a quarter of the range after that of packet.
func buildDistantPacket(packet []byte) []byte {
	header := append(slices.Clone(packet), 0, 0, 0)
	return []byte{byte(wire.MsgBundle), 0, header[2] + 0x40, 0}
}

// FuzzPacket passes one arbitrary packet to every peer of a running mesh. No
// peer may panic or display what the provider did not publish.
func FuzzPacket(f *testing.F) {
	var counts [wire.MessageTypeCount]int
	newFuzzNetwork(f, func(_, _ *coretest.Tab, packet []byte) {
		if kind := packet[0]; counts[kind] < 2 {
			counts[kind]++
			f.Add(packet)
		}
	})
	for kind := range byte(wire.MessageTypeCount) {
		f.Add([]byte{kind, 0, 0, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 9, 0, 4, 1, 1, 1, 0})
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		n, descriptor := newFuzzNetwork(t, nil)
		for _, tab := range n.Tabs {
			l := tab.Peer.Network.Links.All[0]
			// The first packet moves the window of duplicates far from the second.
			for _, sent := range [...][]byte{buildDistantPacket(packet), packet} {
				tab.Call(func(now core.Time) { tab.Peer.HandlePacket(now, l.ID, sent) })
			}
		}
		n.Run(4 * time.Second)
		for _, tab := range n.Tabs {
			if version := tab.Values[descriptor.ComputeID("test")].Record.Version; version > n.GetVersion(descriptor) {
				t.Errorf("tab %d shows unpublished version %d", tab.Index, version)
			}
		}
	})
}

func FuzzRecord(f *testing.F) {
	f.Add((&core.Record{Version: 3, HasContent: true, Content: []byte("x"), Signature: make([]byte, 64)}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := record.Decode(encoded)
		if err != nil {
			return
		}
		again, err := record.Decode(decoded.Encode())
		if err != nil || decoded.Compare(again) != 0 || string(again.Content) != string(decoded.Content) {
			t.Errorf("record %x does not survive encoding: %v", encoded, err)
		}
	})
}

// Drivers store records, so this encoding must open in every release.
func TestStoredRecordOfFormat1Opens(t *testing.T) {
	encoded, _ := hex.DecodeString("0107002d711642b726b04401627ca9fbac32f5c8530fb1903cc4db02258717921a488101020300000178")
	decoded, err := record.Decode(encoded)
	if err != nil || decoded.Version != 7 || decoded.NextAt != 3 || string(decoded.Content) != "x" {
		t.Errorf("record.Decode returned %+v, %v", decoded, err)
	}
}
