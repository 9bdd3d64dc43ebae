package replication_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

// The holders confirm the withdrawn content only after the fetcher has fetched its replacement, whose publication is lost.
func TestLateConfirmationOfWithdrawnContentDoesNotLoseItsReplacement(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, seed, 8, false, 300)
			closest := n.ListClosestTabs(n.id)
			fetcher := closest[len(closest)-1]
			for _, tab := range closest[:len(closest)-1] {
				tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, n.id) })
			}
			n.Run(time.Minute)
			version := n.waitUntilSaved() + 1
			n.RunUntil("the version is published", func() bool { return n.getLatestVersion() == version })
			for _, disk := range n.disks {
				disk.WriteDelay = 3 * time.Second
			}
			n.nextVersion = version
			index := len(n.publications)
			// The tab's links work, but they carry no record from the replacement's publication until the next version's.
			fetcher.Peer.Env.Faults.RewriteRecord = func(_ core.FeedID, encoded []byte) []byte {
				if len(n.publications) == index+1 {
					return nil
				}
				return encoded
			}
			n.RunUntil("the replacement is shown", func() bool {
				return len(n.publications) > index && bytes.Equal(fetcher.Values[n.id].Record.Content, n.publications[index].Content)
			})
			n.Run(time.Minute)
			if !n.isSaved[index] {
				t.Fatalf("the replacement of version %d is not saved", version)
			}
			n.checkGet(closest[4], version, replication.GetTimeLimit)
			n.Run(replication.GetTimeLimit)
		})
	}
}
