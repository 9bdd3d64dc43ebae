package gossipsub

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
)

// Tuning is a configuration of gossipsub.
type Tuning struct {
	Params pubsub.GossipSubParams
	// IsCompact replaces the author, sequence number and signature of a message with
	// the provider's signature, and its 46-byte id with the feed and the version.
	IsCompact bool
}

// newTuning returns a compact tuning whose mesh has degree peers and at most maxDegree.
// Each heartbeat advertises the messages of gossipHeartbeatCount heartbeats.
func newTuning(degree, maxDegree int, heartbeat time.Duration, gossipHeartbeatCount int) Tuning {
	params := pubsub.DefaultGossipSubParams()
	params.D, params.Dlo, params.Dhi = degree, max(degree-1, 2), maxDegree
	params.Dscore, params.Dout = 0, 0
	params.HeartbeatInterval, params.HistoryGossip = heartbeat, gossipHeartbeatCount
	params.HistoryLength = int(5 * time.Second / heartbeat)
	params.Dlazy = degree
	return Tuning{Params: params, IsCompact: true}
}

// listTunings returns the tunings by name; journal/gossipsub.md has the result of each.
func listTunings() map[string]Tuning {
	return map[string]Tuning{
		"default":      {Params: pubsub.DefaultGossipSubParams()},
		"d10":          newTuning(10, 20, time.Second, 1),
		"d8":           newTuning(8, 16, time.Second, 1),
		"d4-wide":      newTuning(4, 12, time.Second, 1),
		"d2-wider":     newTuning(2, 12, time.Second, 1),
		"d2-wide-fast": newTuning(2, 6, 250*time.Millisecond, 1),
		"d6":           newTuning(6, 12, time.Second, 1),
		"d6-narrow":    newTuning(6, 7, time.Second, 1),
		"d4":           newTuning(4, 6, time.Second, 1),
		"d4-fast":      newTuning(4, 6, 250*time.Millisecond, 1),
		"d3":           newTuning(3, 4, time.Second, 1),
		"d3-wide":      newTuning(3, 8, time.Second, 1),
		"d3-fast":      newTuning(3, 4, 250*time.Millisecond, 1),
		"d2":           newTuning(2, 3, time.Second, 1),
		"d2-wide":      newTuning(2, 6, time.Second, 1),
	}
}

// ListTuningNames returns the names that FindTuning accepts.
func ListTuningNames() []string { return slices.Sorted(maps.Keys(listTunings())) }

// FindTuning returns the tuning with the given name.
func FindTuning(name string) (Tuning, error) {
	tuning, isFound := listTunings()[name]
	if !isFound {
		return tuning, fmt.Errorf("unknown tuning %q, expected one of %s", name, strings.Join(ListTuningNames(), ", "))
	}
	return tuning, nil
}

func (t Tuning) buildOptions(isIdealPublisher bool) []pubsub.Option {
	// Validation takes no virtual time, so further workers would only cost memory.
	options := []pubsub.Option{pubsub.WithGossipSubParams(t.Params), pubsub.WithValidateWorkers(1), pubsub.WithFloodPublish(isIdealPublisher)}
	if t.IsCompact {
		options = append(options, pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(),
			pubsub.WithMessageIdFn(func(message *pb.Message) string { return string(message.Data[:messageIDBytes]) }))
	}
	return options
}
