package gossipsub

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"strconv"

	pubsub "github.com/libp2p/go-libp2p-pubsub"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
)

// A message is the feed and the version in 4 bytes each, the publish time, in
// a compact tuning the provider's signature, and the content. Only the sizes of
// the time and the signature matter, so both are zero.
const (
	messageIDBytes   = 8
	publishTimeBytes = 8
)

func (t Tuning) getHeaderBytes() int {
	if t.IsCompact {
		return messageIDBytes + publishTimeBytes + ed25519.SignatureSize
	}
	return messageIDBytes + publishTimeBytes
}

// node is a tab or an ideal publisher.
type node struct {
	index            int
	isIdealPublisher bool
	feeds            []int
	host             *memoryHost
	topics           map[int]*pubsub.Topic

	// world.mutex guards the remaining fields.
	uplink         linkmodel.Uplink
	tab            check.Tab
	displayedBytes int64
}

// startNode starts gossipsub on n and joins its feeds. A tab also subscribes to them.
func (w *world) startNode(ctx context.Context, n *node) error {
	router, err := pubsub.NewGossipSub(ctx, n.host, w.options.Tuning.buildOptions(n.isIdealPublisher)...)
	if err != nil {
		return err
	}
	for _, feed := range n.feeds {
		if n.topics[feed], err = router.Join(strconv.Itoa(feed)); err != nil {
			return err
		}
		if n.isIdealPublisher {
			continue
		}
		subscription, err := n.topics[feed].Subscribe()
		if err != nil {
			return err
		}
		go w.displayMessages(ctx, n, feed, subscription)
	}
	return nil
}

// displayMessages displays each message that is newer than all before it, until ctx ends.
func (w *world) displayMessages(ctx context.Context, n *node, feed int, subscription *pubsub.Subscription) {
	for highestVersion := uint64(0); ; {
		message, err := subscription.Next(ctx)
		if err != nil {
			return
		}
		version, content := uint64(binary.BigEndian.Uint32(message.Data[4:])), message.Data[w.options.Tuning.getHeaderBytes():]
		if version <= highestVersion {
			continue
		}
		highestVersion = version
		w.mutex.Lock()
		n.displayedBytes += int64(len(content))
		w.shard.Observe(&n.tab, &check.Event{
			Time: w.getTime(), Kind: check.KindDisplay, Tab: n.index, Feed: feed, Version: version, Status: driver.StatusLive, Hash: sha256.Sum256(content),
		})
		w.mutex.Unlock()
	}
}

// publish hands a version to the feed's publisher at the instant at which the provider publishes it.
func (w *world) publish(ctx context.Context, event check.Event) error {
	publisher := w.publishers[event.Feed]
	if publisher == nil {
		return nil
	}
	w.mutex.Lock()
	w.observer.ObserveGlobal(&event)
	w.observer.ObserveGlobal(&check.Event{Time: event.Time, Kind: check.KindFetched, Tab: publisher.index, Feed: event.Feed, Version: event.Version})
	w.mutex.Unlock()
	header := make([]byte, w.options.Tuning.getHeaderBytes())
	binary.BigEndian.PutUint32(header, uint32(event.Feed))
	binary.BigEndian.PutUint32(header[4:], uint32(event.Version))
	return publisher.topics[event.Feed].Publish(ctx, append(header, w.provider.BuildContent(event.Feed, event.Version)...))
}
