package swarm

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

func TestLargestMessageFitsTheSmallestDatagramAndParses(t *testing.T) {
	expected := message{kind: messageLinkClose, time: 48 * time.Hour, target: math.MaxInt32, id: math.MaxUint32, payload: make([]byte, driver.MaxPacketBytes)}
	encoded := expected.appendTo(nil)
	if size := datagramHeaderBytes + len(encoded); size > MinDatagramBytes {
		t.Errorf("the datagram has %d bytes, expected at most %d", size, MinDatagramBytes)
	}
	if actual, rest, isValid := parseMessage(encoded); !isValid || len(rest) > 0 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %+v and %d more bytes, expected %+v", actual, len(rest), expected)
	}
	for size := 1; size < len(encoded); size++ {
		if _, _, isValid := parseMessage(encoded[:size]); isValid {
			t.Fatalf("%d of %d bytes were accepted", size, len(encoded))
		}
	}
}

func TestEventQueueOrdersByTimeAndThenByInsertion(t *testing.T) {
	queue, random := eventQueue{sequence: math.MaxUint32 - 500}, rand.New(rand.NewPCG(1, 2))
	var previous event
	for index := range 10_000 {
		queue.push(event{message: message{time: previous.time + time.Duration(random.IntN(20)), target: index}})
		for random.IntN(2) == 0 && queue.hasDue(time.Hour) {
			next := queue.pop()
			if next.time < previous.time || (next.time == previous.time && next.target < previous.target) {
				t.Fatalf("got %+v after %+v", next.message, previous.message)
			}
			previous = next
		}
	}
}
