package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

// This is the modified peer of e2e/oracle.test.ts in virtual time. As the root it also rewrites the results that it copies to the members.
func TestSampledFeedStaysLiveBesideAMemberThatSubstitutesRecords(t *testing.T) {
	for name, rewriteRecord := range map[string]func(original, first, displayed record.Record) record.Record{
		"forge": func(original, _, _ record.Record) record.Record {
			original.Hash[0]++
			return original
		},
		"replay": func(original, first, _ record.Record) record.Record {
			first.Version, first.PublishedAt, first.AsOf, first.Revision = original.Version, original.PublishedAt, original.AsOf, original.Revision
			return first
		},
		"repeat":                      func(_, first, _ record.Record) record.Record { return first },
		"repeat the displayed record": func(_, _, displayed record.Record) record.Record { return displayed },
		"swap": func(original, _, _ record.Record) record.Record {
			const otherFeedID = 2
			properties := []string{"price", "exponent", "confidence", "feedUpdateTimestamp"}
			original.Signature, _ = mockoracle.Generation(0).BuildProUpdate("solana", []uint32{otherFeedID}, properties, time.UnixMilli(original.AsOf))
			return original
		},
	} {
		for seed := range uint64(50) {
			t.Run(fmt.Sprint(name, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				checkLiveBesideModifiedPeer(t, seed, rewriteRecord)
			})
		}
	}
}

func checkLiveBesideModifiedPeer(t *testing.T, seed uint64, rewriteRecord func(original, first, displayed record.Record) record.Record) {
	n := coretest.NewSeededNetwork(t, seed, 3)
	n.ExtraDelay = 12*time.Millisecond - coretest.Latency
	descriptor, honest := n.ServeOracle(0), n.Tabs[:3:3]
	id := n.SubscribeAll(descriptor)
	n.Run(6*time.Second + time.Duration(seed%50)*223*time.Millisecond)
	first := *honest[0].Values[id].Record
	n.AddTab(driver.Options{}).Peer.SetFaults(driver.Faults{RewriteRecord: func(_ core.FeedID, encoded []byte) []byte {
		original, err := record.Decode(encoded)
		if err != nil {
			return encoded
		}
		rewritten := rewriteRecord(*original, first, *honest[0].Values[id].Record)
		rewritten.HasContent = original.HasContent
		return rewritten.Encode()
	}})
	for _, duration := range []time.Duration{10 * time.Second, 30 * time.Second} {
		n.SubscribeAll(descriptor)
		for end := n.Now + duration; n.Now < end; n.Run(10 * time.Millisecond) {
			for index, tab := range honest {
				if status := tab.Values[id].Status; status != driver.StatusLive {
					t.Fatalf("tab %d has status %v at %v, expected live", index, status, n.Now)
				}
			}
		}
		n.AddTab(driver.Options{})
	}
}
