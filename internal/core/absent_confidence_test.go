package core

import (
	"crypto/sha256"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

func TestStoredPriceWithAConfidenceOfZeroIsRetrievedButNotDisplayed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 0)
	for range 4 {
		(&testDisk{entries: map[store.Key][]byte{}}).start(n, driver.Options{})
	}
	descriptor := n.serveOracle(0)
	descriptor.Name = strconv.Itoa(mockoracle.IDWithoutConfidence)
	n.respond = func(*Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	n.run(10 * time.Second)

	// Release 0.3.0 made this record of the update.
	content := []byte(`{"price":"6553400000000","confidence":"0","exponent":-8,"publishTime":1800000000000}`)
	update, _ := mockoracle.Generation(0).BuildProUpdate("solana", []uint32{mockoracle.IDWithoutConfidence}, []string{"price", "exponent", "confidence", "feedUpdateTimestamp"}, time.UnixMilli(testEpoch))
	held, _ := record.Decode((&Record{
		Version: uint64(testEpoch) * 1000, PublishedAt: testEpoch, AsOf: testEpoch, Signature: update, HasContent: true, Content: content, Hash: sha256.Sum256(content),
	}).Encode())
	id, versions := n.subscribeAll(descriptor), store.New(store.Options{HasStorage: true, Run: 1})
	addCurrentRecord(versions.Open(id, descriptor), held, time.Hour)
	holder, visitor := n.listClosestTabs(id)[3], n.addVisitor()
	getDisk(holder).restoreEntries(versions.StartWrite(0).Puts)
	for _, tab := range n.tabs[:4] {
		visitor.publishForged(tab, descriptor, held.Encoded, time.Second)
	}
	n.run(time.Minute)
	for _, tab := range n.tabs[:4] {
		if value := tab.values[id]; value.Record != nil {
			t.Errorf("tab %d shows %s, expected no value", tab.index, value.Record.Content)
		}
	}

	// The other holders have their copies by now.
	holder.isStopped = true
	n.run(30 * time.Second)
	request, _ := visitor.startGets(descriptor, held.Version, content)
	n.run(time.Minute)
	if found := visitor.listFound(request); len(found) != 1 || found[0].Hash != held.Hash {
		t.Errorf("Get returned %q, expected the stored version", listContentTexts(found))
	}
}
