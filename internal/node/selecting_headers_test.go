package node

import (
	"bytes"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// open-5.
func TestFloorOutlastsTheAdditionOfHeadersToTheFeedID(t *testing.T) {
	for _, batch := range []string{"", `,"batch":{"parameter":"id","limit":9,"allowedValues":["a"]}`} {
		parseFeed := func(headers string) *Feed {
			source, err := provider.ParseSource([]byte(`{"key":"k","scope":"public","trust":"trustPeers","url":"https://api.test/{id}","response":{"content":"{id}"},"headers":{` + headers + `}` + batch + `}`))
			if err != nil {
				t.Fatal(err)
			}
			feed, _ := source.NewFeed(map[string]string{"id": "a"})
			return &Feed{Feed: feed}
		}
		plain, euro, dollar := parseFeed(""), parseFeed(`"X-Currency":"eur"`), parseFeed(`"X-Currency":"usd"`)
		// Release 0.4.0 stored the value of euro under the id of plain.
		n, stored := &Node{store: newMemoryStore()}, []byte("record")
		if err := n.store.save(storeWrite{values: map[core.FeedID]storedValue{plain.Descriptor.ComputeID(""): {record: stored, ownerTag: computeOwnerTag(euro, stored)}}}); err != nil {
			t.Fatal(err)
		}
		for feed, expected := range map[*Feed]storedRole{euro: roleFloor, dollar: roleOtherCredentials} {
			id := feed.Descriptor.ComputeID("")
			if floor, err := n.loadFloor(id, feed); err != nil || floor.role != expected || !bytes.Equal(floor.record, stored) || floor.key != id || floor.isInherited {
				t.Errorf("got %+v and %v, expected the stored record with the role %d", floor, err, expected)
			}
		}
	}
}
