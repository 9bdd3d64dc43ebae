package fetch_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// A reorg takes the slot of the next block, so the version is overdue while a member's results are invalid.
func TestChainResumesAfterAReorgBesideAForgingFetcher(t *testing.T) {
	checkChainAfterReorg(t, func(_ core.FeedID, encoded []byte) []byte {
		forged, err := record.Decode(encoded)
		if err != nil {
			return encoded
		}
		forged.Version++
		return forged.Encode()
	})
}

// The member announces its requests, and drops every message with a record, which includes its results.
func TestChainResumesAfterAReorgBesideAWithholdingFetcher(t *testing.T) {
	checkChainAfterReorg(t, func(core.FeedID, []byte) []byte { return nil })
}

func checkChainAfterReorg(t *testing.T, rewriteRecord func(core.FeedID, []byte) []byte) {
	const blockTime, maxStaleTime = 2 * time.Second, 20 * time.Second
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewSeededNetwork(t, seed, 7)
			contract := core.Contract{Timing: record.TimingDeclared, Period: blockTime, Jitter: time.Second, HasSlotTimes: true}
			chain := serveProxiedChain(n, contract, blockTime, 0)
			reorgSlot := uint64(n.Now/blockTime) + 12 + seed%4
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				slot := uint64((n.Now - 100*time.Millisecond) / blockTime)
				number, timestamp := slot, time.Duration(slot)*blockTime
				if slot >= reorgSlot {
					number--
				}
				if slot == reorgSlot {
					timestamp -= blockTime
				}
				result := driver.FetchResult{
					Version: number, Content: fmt.Append(nil, "slot ", slot, " of seed ", seed),
					PublishedAt: coretest.Epoch + timestamp.Milliseconds(), AsOf: coretest.Epoch + min(n.Now, timestamp+blockTime).Milliseconds(),
				}
				statement := record.AppendStatement(nil, chain.descriptor.Source, chain.descriptor.Name, number, sha256.Sum256(result.Content), result.PublishedAt, result.AsOf, 0)
				result.Signature, result.Revision = proof.SignAsProxy(coretest.ProviderKey, statement), uint64(result.AsOf)
				return result
			}
			n.Tabs[3].Peer.SetFaults(driver.Faults{RewriteRecord: rewriteRecord})
			id := n.SubscribeAll(chain.descriptor)
			n.Run(time.Duration(reorgSlot)*blockTime - n.Now)
			longest, liveAt := time.Duration(0), n.Now
			for end := n.Now + 70*time.Second; n.Now < end; n.Run(100 * time.Millisecond) {
				if n.Tabs[0].Values[id].Status == driver.StatusLive {
					liveAt = n.Now
				}
				longest = max(longest, n.Now-liveAt)
			}
			if longest > maxStaleTime {
				t.Errorf("the feed was stale for %v, expected at most %v", longest, maxStaleTime)
			}
		})
	}
}
