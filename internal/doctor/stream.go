package doctor

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const (
	// streamCheckInterval is how often the observed feed's lease is evaluated.
	streamCheckInterval = 50 * time.Millisecond
	// deliveryAllowance is the part of a lease that the way from the connection's holder to a watcher may take.
	deliveryAllowance = time.Second
)

var errCapReached = errors.New("maxRequestsPerMinute allows no more versions")

// streamObservation applies a holder's rules to one connection. Its mutex guards all fields.
type streamObservation struct {
	sync.Mutex
	connection *streaming.Connection
	reference  lease.ReferenceClock
	startedAt  time.Time
	// firstValueAfter and firstBytes describe the first value of the first feed, and updateCount counts its later ones.
	firstValueAfter         time.Duration
	firstBytes, updateCount int
	// longestAge is the oldest that the first feed's lease has been since.
	longestAge time.Duration
	itemErrors [2]error
	hasValue   [2]bool
}

func (o *streamObservation) getTime() wire.Time { return driver.ClockBase + time.Since(o.startedAt) }

// checkStream observes one connection for the first two feeds of group. It returns the mean time between the versions of the first, or zero.
func (c *check) checkStream(ctx context.Context, group []*provider.Feed, options *Options) (meanGap time.Duration) {
	group = group[:min(len(group), group[0].Descriptor.Batch.Limit, 2)]
	feed, request := group[0], group[0].BuildRequest(driver.FetchRequest{})
	if request.IsWebSocket && isMixedContent(options.Origin, request.URL) {
		c.add(LevelFail, "a page of %s cannot open ws://, expected wss://", options.Origin)
	}
	if !c.caps.admitRequest(feed.Source) {
		c.add(LevelFail, "maxRequestsPerMinute allows no connection")
		return 0
	}
	c.PaidRequestCount++
	client := &http.Client{Transport: originTransport(options.Origin), CheckRedirect: node.CheckRedirect}
	var header http.Header
	probe := node.Feed{Feed: feed, Fetch: func(request *http.Request) (*http.Response, error) {
		response, err := client.Do(request)
		if err == nil {
			header = response.Header
		}
		return response, err
	}}
	o, err := c.observeStream(ctx, probe, group, options)
	if !o.hasValue[0] {
		c.add(LevelFail, "feed %q has had no value in %v: %v", feed.Descriptor.Name, time.Since(o.startedAt).Round(time.Millisecond),
			cmp.Or(o.itemErrors[0], err, errors.New("check stream.subscribe and stream.match, or observe for longer")))
		return 0
	}
	observed := time.Since(o.startedAt) - o.firstValueAfter
	c.add(LevelOK, "feed %q has %d bytes of valid content after %v, and %d further versions in %v, each of which is a request",
		feed.Descriptor.Name, o.firstBytes, o.firstValueAfter.Round(time.Millisecond), o.updateCount, observed.Round(time.Millisecond))
	if !request.IsWebSocket {
		client.Timeout = probeTimeout
		c.checkCORS(ctx, client, feed, header, options.Origin)
	}
	c.reportStreamFaults(o, group, err)
	if o.updateCount == 0 {
		return 0
	}
	return observed / time.Duration(o.updateCount)
}

// reportConnectionCount tells how many connections the mesh needs for groups, each of which has the feeds that can share one.
func (c *check) reportConnectionCount(groups [][]*provider.Feed) {
	capacity, connectionCount := batch.GetCapacity(batch.DescribeGroup(groups[0][0].Descriptor, 0, batch.TopLevel)).FeedCount, 0
	for _, group := range groups {
		connectionCount += (len(group) + capacity - 1) / capacity
	}
	c.add(LevelOK, "a connection of the mesh has at most %d feeds, so the provider must allow at least %d at once for these, and twice that for hand-overs without a gap", capacity, connectionCount)
}

func (c *check) reportStreamFaults(o *streamObservation, group []*provider.Feed, err error) {
	if errors.Is(err, errCapReached) {
		c.add(LevelWarn, "observation ended: %v, so a tab with that cap cannot hold the connection", err)
	} else if err != nil {
		c.add(LevelFail, "observation ended: %v", err)
	}
	for index, feed := range group {
		if o.itemErrors[index] != nil {
			c.add(LevelFail, "a message for feed %q is invalid: %v", feed.Descriptor.Name, o.itemErrors[index])
		} else if !o.hasValue[index] {
			c.add(LevelWarn, "feed %q has had no value on a connection with feed %q: check the key batch and that feed", feed.Descriptor.Name, group[0].Descriptor.Name)
		}
	}
	if o.longestAge > driver.FreshnessBound-deliveryAllowance {
		c.add(LevelWarn, "no data or heartbeat has shown the feed to be current for up to %v, so tabs will show it as stale at times: "+
			"declare stream.heartbeat or, if the provider's times are always old, timing.publishDelayMs", min(o.longestAge, time.Hour).Round(time.Millisecond))
	}
}

// observeStream reads a connection for options.Duration. The error is the one that has ended it earlier.
func (c *check) observeStream(ctx context.Context, probe node.Feed, group []*provider.Feed, options *Options) (*streamObservation, error) {
	bounds := c.getReference()
	o := &streamObservation{startedAt: time.Now(), connection: streaming.NewConnection(driver.ClockBase)}
	earliest, latest := o.startedAt, o.startedAt
	if !bounds.ReadAt.IsZero() {
		earliest, latest = bounds.Convert(o.startedAt)
	}
	o.reference.AddSample(driver.ClockBase, earliest, latest)
	var items []driver.FetchItem
	for index, feed := range group {
		items = append(items, driver.FetchItem{Feed: wire.FeedID(index), Parameter: feed.Descriptor.GetParameter()})
		o.connection.Subscribe(wire.FeedID(index), feed.Descriptor, driver.ClockBase)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var checker sync.WaitGroup
	checker.Go(func() {
		for ticks := time.Tick(streamCheckInterval); ctx.Err() == nil; <-ticks {
			if isDone, err := o.checkProgress(options.Duration); isDone {
				cancel(err)
			}
		}
	})
	_, err := probe.PrepareStream(items).Run(ctx, func(message *provider.Message) {
		for _, receipt := range o.addMessage(message, options) {
			if receipt.Item.Feed == 0 {
				c.sizes.addResult(&receipt.Item.Result)
			}
			if c.PaidRequestCount++; !c.caps.admitRequest(probe.Source) {
				cancel(errCapReached)
			}
		}
	})
	cancel(err)
	checker.Wait()
	if err = context.Cause(ctx); errors.Is(err, context.Canceled) {
		err = nil
	}
	return o, err
}

// checkProgress reports whether the observation is over, and the fault that a holder would close the connection for.
func (o *streamObservation) checkProgress(duration time.Duration) (isDone bool, err error) {
	o.Lock()
	defer o.Unlock()
	if o.hasValue[0] {
		item := o.connection.Items[0]
		o.longestAge = max(o.longestAge, o.getTime()-item.GetLeaseTime(&item.Descriptor.Contract, &o.reference, o.getTime()))
	}
	if deadline, fault := o.connection.GetDeadline(); o.getTime() >= deadline {
		return true, errors.New(fault.String())
	}
	// A feed may have no value until its next version.
	return time.Since(o.startedAt) > duration && (o.hasValue[0] || time.Since(o.startedAt) > probeTimeout), nil
}

// addMessage returns the versions in message.
func (o *streamObservation) addMessage(message *provider.Message, options *Options) []streaming.Receipt {
	o.Lock()
	defer o.Unlock()
	for index, item := range message.Items {
		if item.Result.Outcome == driver.OutcomeContent {
			message.FailItem(index, message.Feeds[index].VerifySignature(item.Result, options.Proofs))
		}
		o.itemErrors[item.Feed] = cmp.Or(o.itemErrors[item.Feed], message.ItemErrors[index])
	}
	receipts := o.connection.Receive(&message.StreamMessage, &o.reference, o.getTime())
	for _, receipt := range receipts {
		switch o.hasValue[receipt.Item.Feed] = true; {
		case receipt.Item.Feed != 0:
		case receipt.IsFirst:
			o.firstValueAfter, o.firstBytes = time.Since(o.startedAt), len(receipt.Item.Result.Content)
		default:
			o.updateCount++
		}
	}
	return receipts
}
