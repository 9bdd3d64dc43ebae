package centrifugo

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"sync"
	"time"

	client "github.com/centrifugal/centrifuge-go"
)

// A message is the version and the publish time in 8 bytes each, and the content. Only the size of the time matters, so it is zero.
const headerBytes = 16

// receipt is a message that has reached a client over loopback.
type receipt struct {
	at           time.Time
	feed         int
	version      uint64
	hash         [sha256.Size]byte
	contentBytes int
}

// tab is one client with one WebSocket.
type tab struct {
	client *client.Client

	mutex    sync.Mutex
	receipts []receipt
}

// subscribeFeeds connects, and returns when the server has confirmed all of feeds.
func (t *tab) subscribeFeeds(ctx context.Context, feeds []int) error {
	confirmations := make(chan struct{}, len(feeds))
	for _, feed := range feeds {
		subscription, err := t.client.NewSubscription(strconv.Itoa(feed))
		if err != nil {
			return err
		}
		confirm := sync.OnceFunc(func() { confirmations <- struct{}{} })
		subscription.OnSubscribed(func(client.SubscribedEvent) { confirm() })
		subscription.OnPublication(func(event client.PublicationEvent) { t.addReceipt(feed, event.Data) })
		if err := subscription.Subscribe(); err != nil {
			return err
		}
	}
	if err := t.client.Connect(); err != nil {
		return err
	}
	for count := range feeds {
		select {
		case <-confirmations:
		case <-ctx.Done():
			return fmt.Errorf("server confirmed %d of %d subscriptions: %w", count, len(feeds), ctx.Err())
		}
	}
	return nil
}

func (t *tab) addReceipt(feed int, message []byte) {
	content := message[headerBytes:]
	received := receipt{time.Now(), feed, binary.BigEndian.Uint64(message), sha256.Sum256(content), len(content)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.receipts = append(t.receipts, received)
}

// listReceipts returns the messages so far, in their order on the connection.
func (t *tab) listReceipts() []receipt {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.receipts
}
