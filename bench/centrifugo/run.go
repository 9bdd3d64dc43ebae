// Package centrifugo runs Centrifugo's engine, the centrifuge library, and one of its clients per tab on a scenario's subscriptions, payloads and
// publish times. They use WebSockets on loopback, in real time, and the simulator's model of TCP adds the delay and the loss. bench/README.md gives the method.
package centrifugo

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"time"

	client "github.com/centrifugal/centrifuge-go"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

const (
	// Messages start publishLeadTime before the measurement, and the clients read for drainTime after it.
	publishLeadTime, drainTime = 2 * time.Second, time.Second
	subscribeTimeout           = time.Minute
)

// Run returns the report of a fan-out server on source. It takes the scenario's duration of real time.
func Run(source *scenario.Scenario) (_ *check.Report, err error) {
	if len(source.Events) > 0 {
		return nil, fmt.Errorf("scenario %s has %d events, expected none", source.Name, len(source.Events))
	}
	s, err := startServer()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.stop()) }()
	load := workload.New(source)
	tabs := make([]tab, len(load.Slots))
	for slot := range tabs {
		tabs[slot].client = client.NewProtobufClient(s.getURL(), client.Config{})
		defer tabs[slot].client.Close()
		ctx, cancel := context.WithTimeout(context.Background(), subscribeTimeout)
		err := tabs[slot].subscribeFeeds(ctx, load.DrawTabFeeds(slot, 0))
		if cancel(); err != nil {
			return nil, fmt.Errorf("tab %d: %w", slot, err)
		}
	}
	epoch := time.Now().Add(publishLeadTime - load.MeasureStart)
	publications, err := publishVersions(s, load, epoch)
	if err != nil {
		return nil, err
	}
	time.Sleep(time.Until(epoch.Add(load.MeasureEnd + drainTime)))
	return buildReport(load, epoch, publications, tabs), nil
}

// publishVersions hands each version to the server at the instant at which the provider publishes it. epoch is time zero of load.
func publishVersions(s *server, load *workload.Workload, epoch time.Time) ([]check.Event, error) {
	provider := mockprovider.NewModel(load, mockprovider.Options{})
	cursor := provider.NewPublishCursor(load.MeasureStart - publishLeadTime)
	cursor.ListUntil(load.MeasureStart - publishLeadTime)
	publications := cursor.ListUntil(load.MeasureEnd)
	for _, event := range publications {
		message := append(make([]byte, headerBytes), provider.BuildContent(event.Feed, event.Version)...)
		binary.BigEndian.PutUint64(message, event.Version)
		time.Sleep(time.Until(epoch.Add(event.Time)))
		if _, err := s.node.Publish(strconv.Itoa(event.Feed), message); err != nil {
			return nil, fmt.Errorf("publish version %d of feed %d: %w", event.Version, event.Feed, err)
		}
	}
	return publications, nil
}
