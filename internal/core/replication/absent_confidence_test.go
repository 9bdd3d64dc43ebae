package replication_test

import (
	"crypto/sha256"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

func TestStoredPriceWithAConfidenceOfZeroIsRetrievedButNotDisplayed(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 0)
	for range 4 {
		(&coretest.Disk{Entries: map[store.Key][]byte{}}).Start(n, driver.Options{})
	}
	descriptor := n.ServeOracle(0)
	descriptor.Name = strconv.Itoa(mockoracle.IDWithoutConfidence)
	n.Respond = func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	n.Run(10 * time.Second)

	// Release 0.3.0 made this record of the update.
	content := []byte(`{"price":"6553400000000","confidence":"0","exponent":-8,"publishTime":1800000000000}`)
	update, _ := mockoracle.Generation(0).BuildProUpdate("solana", []uint32{mockoracle.IDWithoutConfidence}, []string{"price", "exponent", "confidence", "feedUpdateTimestamp"}, time.UnixMilli(coretest.Epoch))
	held, _ := record.Decode((&core.Record{
		Version: uint64(coretest.Epoch) * 1000, PublishedAt: coretest.Epoch, AsOf: coretest.Epoch, Signature: update, HasContent: true, Content: content, Hash: sha256.Sum256(content),
	}).Encode())
	id, versions := n.SubscribeAll(descriptor), store.New(store.Options{HasStorage: true, Run: 1})
	coretest.AddCurrentRecord(versions.Open(id, descriptor), held, time.Hour)
	holder, visitor := n.ListClosestTabs(id)[3], n.AddVisitor()
	restoreEntries(coretest.GetDisk(holder), versions.StartWrite(0).Puts)
	for _, tab := range n.Tabs[:4] {
		visitor.PublishForged(tab, descriptor, held.Encoded, time.Second)
	}
	n.Run(time.Minute)
	for _, tab := range n.Tabs[:4] {
		if value := tab.Values[id]; value.Record != nil {
			t.Errorf("tab %d shows %s, expected no value", tab.Index, value.Record.Content)
		}
	}

	// The other holders have their copies by now.
	holder.IsStopped = true
	n.Run(30 * time.Second)
	request, _ := visitor.StartGets(descriptor, held.Version, content)
	n.Run(time.Minute)
	if found := visitor.ListFound(request); len(found) != 1 || found[0].Hash != held.Hash {
		t.Errorf("Get returned %q, expected the stored version", coretest.ListContentTexts(found))
	}
}
