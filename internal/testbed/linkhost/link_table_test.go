package linkhost

import (
	"math/rand/v2"
	"testing"
)

func TestLinkTableMatchesAMap(t *testing.T) {
	var table linkTable
	expected, random := map[uint32]bool{}, rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		id := 1 + random.Uint32N(40)*48
		if isFound := table.get(id) != nil; isFound != expected[id] {
			t.Fatalf("link %d: found is %t, expected %t", id, isFound, expected[id])
		}
		if expected[id] = !expected[id]; expected[id] {
			table.add(link{id: id})
		} else {
			table.remove(id)
		}
	}
}
