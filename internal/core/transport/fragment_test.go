package transport

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A relay starts to pass a message on by the type of its first fragment, and must check it as that type.
func TestFragmentWithAnotherTypeCompletesNoMessage(t *testing.T) {
	_, hub := newStar(1, 40*time.Millisecond)
	end := hub.ends[0]
	for step, fragment := range []struct {
		index byte
		kind  wire.MessageType
	}{{0, testType}, {1, testType + 1}, {1, testType}} {
		hub.handleFragment(&end.Link, &wire.Reader{Bytes: []byte{0, 9, 0, fragment.index, 0, 2, byte(fragment.kind), 'x'}})
		if len(end.received) != step/2 {
			t.Fatalf("%d messages are complete after fragment %d, expected %d", len(end.received), step, step/2)
		}
	}
}
