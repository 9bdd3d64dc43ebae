package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// directStream is the connection of one FetchDirect.
type directStream struct {
	*streaming.Connection
	feed      Feed
	reference lease.ReferenceClock
	startedAt time.Time
}

func (d *directStream) getTime() wire.Time { return driver.ClockBase + time.Since(d.startedAt) }

// arrivedMessage is a message with its time of arrival by directStream.getTime.
type arrivedMessage struct {
	*provider.Message
	arrivedAt wire.Time
}

// readCurrentValue is FetchDirect for a stream: it reads a connection until that has a value of feed which is current.
func (n *Node) readCurrentValue(ctx context.Context, feed Feed) (driver.FetchResult, error) {
	if feed.Source.HasStreamTimes() {
		n.waitForReference()
	}
	d := &directStream{Connection: streaming.NewConnection(driver.ClockBase), feed: feed, startedAt: time.Now()}
	d.Stream.SetWallClock(d.startedAt.UnixMilli(), driver.ClockBase)
	n.call(func(core.Time) {
		if !n.reference.ReadAt.IsZero() {
			earliest, latest := n.reference.Convert(d.startedAt)
			d.reference.AddSample(driver.ClockBase, earliest, latest)
		}
	})
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	messages := make(chan arrivedMessage)
	go func() {
		_, err := feed.PrepareStream(nil).Run(ctx, func(message *provider.Message) {
			select {
			case messages <- arrivedMessage{message, d.getTime()}:
			case <-ctx.Done():
			}
		})
		cancel(err)
	}()
	result, err := d.selectCurrentValue(ctx, messages, func() error { return n.admitDirectRequest(feed.Source) })
	if err == nil {
		err = feed.VerifySignature(result, feed.Proofs)
	}
	if err == nil && feed.CheckContent != nil {
		err = feed.CheckContent(result.Content)
	}
	if err != nil {
		return driver.FetchResult{Outcome: driver.OutcomeFailed}, err
	}
	return result, nil
}

// selectCurrentValue calls admitVersion for each version that follows an outdated one, and is outdated too.
func (d *directStream) selectCurrentValue(ctx context.Context, messages <-chan arrivedMessage, admitVersion func() error) (driver.FetchResult, error) {
	item := d.Subscribe(0, d.feed.Descriptor, driver.ClockBase)
	// ready is nil unless the item is current.
	var ready <-chan time.Time
	for {
		select {
		case <-ready:
			return item.Result, nil
		case <-ctx.Done():
			if ready != nil {
				return item.Result, nil
			} else if item.HasVersion() {
				return driver.FetchResult{}, errors.Join(errors.New("stream has sent only values that may be over 5 s out of date, by their times and the reference clock"), context.Cause(ctx))
			}
			return driver.FetchResult{}, context.Cause(ctx)
		case message := <-messages:
			receipts := d.Receive(&message.StreamMessage, &d.reference, message.arrivedAt)
			if ready = nil; item.HasFailed() {
				return driver.FetchResult{}, cmp.Or(errors.Join(message.ItemErrors...), errors.New("stream confirms a version that it has not delivered"))
			} else if item.IsCurrent(&d.feed.Source.Contract, &d.reference, d.getTime()) {
				ready = time.After(item.GetFinalTime(&d.feed.Source.Contract) - d.getTime())
			} else if len(receipts) > 0 && !receipts[0].IsFirst {
				if err := admitVersion(); err != nil {
					return driver.FetchResult{}, err
				}
			}
		}
	}
}
