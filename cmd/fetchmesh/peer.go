package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os/signal"
	"sync"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh"
)

// outputDrainTimeout is how long a stopping peer waits for the reader of its output.
const outputDrainTimeout = 2 * time.Second

func init() { commands = append(commands, newPeerCommand) }

func newPeerCommand() *cobra.Command {
	var stateDirectory, metricsAddress string
	var statsInterval time.Duration
	command := &cobra.Command{
		Use:   "peer CONFIG",
		Short: "Join a mesh and print the configured feeds as JSON lines",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := loadPeerConfig(arguments[0])
			if err != nil {
				return err
			}
			if statsInterval < 100*time.Millisecond {
				return newBadInputError(fmt.Errorf("--stats-interval is %v, expected at least 100ms", statsInterval))
			}
			if stateDirectory != "" {
				config.options.StateDirectory = stateDirectory
			}
			var metricsListener net.Listener
			if metricsAddress != "" {
				if metricsListener, err = net.Listen("tcp", metricsAddress); err != nil {
					return newBadInputError(fmt.Errorf("--metrics-listen: %w", err))
				}
				defer metricsListener.Close()
			}
			signal.Ignore(syscall.SIGPIPE) // A closed output is then a write error, after which the peer leaves the mesh.
			return runConfiguredPeer(command.Context(), config, json.NewEncoder(command.OutOrStdout()), statsInterval, metricsListener)
		},
	}
	command.Flags().StringVar(&stateDirectory, "state-directory", "", "replaces stateDirectory of CONFIG")
	command.Flags().StringVar(&metricsAddress, "metrics-listen", "", "address on which to serve GET /metrics for Prometheus")
	command.Flags().DurationVar(&statsInterval, "stats-interval", 10*time.Second, "time between stats lines")
	return command
}

// peerLine is one line of output. Times are Unix milliseconds. A version is a string because it can exceed 2^53.
type peerLine struct {
	Event       string           `json:"event"`
	Time        int64            `json:"time"`
	Source      string           `json:"source,omitempty"`
	Feed        string           `json:"feed,omitempty"`
	FeedID      string           `json:"feedId,omitempty"`
	Status      fetchmesh.Status `json:"status,omitempty"`
	StaleReason string           `json:"staleReason,omitempty"`
	Error       string           `json:"error,omitempty"`
	LiveUntil   int64            `json:"liveUntil,omitempty"`
	Epoch       *uint64          `json:"epoch,omitempty"`
	valueFields
	Cached *valueFields `json:"cached,omitempty"`
	*fetchmesh.Stats
}

// valueFields describes the value of a state line, or its cached one.
type valueFields struct {
	Version       *uint64          `json:"version,omitempty,string"`
	Origin        fetchmesh.Origin `json:"origin,omitempty"`
	PublishedAt   int64            `json:"publishedAt,omitempty"`
	Hash          string           `json:"hash,omitempty"`
	Data          json.RawMessage  `json:"data,omitempty"`
	ContentBase64 []byte           `json:"contentBase64,omitempty"`
}

// runConfiguredPeer serves no metrics if metricsListener is nil.
func runConfiguredPeer(parent context.Context, config *peerConfig, encoder *json.Encoder, statsInterval time.Duration, metricsListener net.Listener) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	encoder.SetEscapeHTML(false)
	var outputMutex sync.Mutex
	// A line is built when the output is free, so that waiting for a slow reader does not outdate its status.
	writeLine := func(build func() peerLine) {
		outputMutex.Lock()
		defer outputMutex.Unlock()
		startedAt := time.Now()
		line := build()
		line.Time = startedAt.UnixMilli()
		if err := encoder.Encode(line); err != nil {
			cancel(fmt.Errorf("write output: %w", err))
		}
	}
	options := config.options
	options.Logger = slog.Default()
	options.OnEvent = func(event fetchmesh.Event) {
		line := peerLine{Event: event.Type, Source: event.Source, Feed: event.Feed, FeedID: event.FeedID, valueFields: valueFields{Hash: event.Hash}}
		if event.FeedID != "" {
			line.Version = &event.Version
		} else {
			slog.Info("peer " + event.Type)
		}
		writeLine(func() peerLine { return line })
	}
	mesh, err := fetchmesh.New(options)
	if err != nil {
		return newBadInputError(err)
	}
	defer mesh.Close()
	if metricsListener != nil {
		defer servePeerMetrics(metricsListener, mesh).Close()
	}
	writeStats := func() { writeLine(func() peerLine { return peerLine{Event: "stats", Stats: new(mesh.Stats())} }) }
	slog.Info("peer started", "peer_id", mesh.Stats().PeerID, "namespace", options.Namespace, "feed_count", len(config.feeds))

	// Only printers write, so that a blocked output cannot delay the stop. The first line is a stats line.
	var printers sync.WaitGroup
	hasFirstLine := make(chan struct{})
	printers.Go(func() {
		writeStats()
		close(hasFirstLine)
		for ticks := time.Tick(statsInterval); ; writeStats() {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
	})
	select {
	case <-hasFirstLine:
	case <-ctx.Done():
	}
	for _, feed := range config.feeds {
		subscription, err := subscribeConfiguredFeed(mesh, feed)
		if err != nil {
			return err
		}
		printers.Go(func() {
			for range subscription.Updates(ctx) {
				writeLine(func() peerLine { return buildStateLine(feed, subscription.State()) })
			}
		})
	}
	<-ctx.Done()
	lastStats := mesh.Stats()
	err = mesh.Close()
	isDrained := make(chan struct{})
	go func() {
		printers.Wait()
		writeLine(func() peerLine { return peerLine{Event: "stats", Stats: &lastStats} })
		close(isDrained)
	}()
	select {
	case <-isDrained:
	case <-time.After(outputDrainTimeout):
		err = errors.Join(err, fmt.Errorf("write output: it has been blocked for %v", outputDrainTimeout))
	}
	slog.Info("peer stopped")
	if parent.Err() == nil {
		err = errors.Join(context.Cause(ctx), err)
	}
	return err
}

func subscribeConfiguredFeed(mesh *fetchmesh.Mesh, configured configuredFeed) (*fetchmesh.Subscription[[]byte], error) {
	source, err := fetchmesh.ParseSource(configured.document)
	if err != nil {
		return nil, err
	}
	feed, err := fetchmesh.NewFeed(source, fetchmesh.FeedOptions[[]byte]{Parameters: configured.parameters})
	if err != nil {
		return nil, err
	}
	return fetchmesh.Subscribe(mesh, feed)
}

func buildStateLine(feed configuredFeed, state fetchmesh.State[[]byte]) peerLine {
	line := peerLine{Event: "state", Source: feed.Source.Key, Feed: feed.Descriptor.Name, Status: state.Status, StaleReason: state.StaleReason}
	if state.Err != nil {
		line.Error = state.Err.Error()
	}
	if state.Status == fetchmesh.StatusLive {
		line.LiveUntil = state.LiveUntil.UnixMilli()
	}
	if state.HasValue {
		line.Epoch, line.valueFields = &state.Epoch, buildValueFields(&state.Value)
	} else if state.Cached != nil {
		line.Cached = new(buildValueFields(state.Cached))
	}
	return line
}

func buildValueFields(value *fetchmesh.Value[[]byte]) valueFields {
	fields := valueFields{Version: &value.Version, Origin: value.Origin, Hash: value.Hash}
	if !value.PublishedAt.IsZero() {
		fields.PublishedAt = value.PublishedAt.UnixMilli()
	}
	if json.Valid(value.Content) && utf8.Valid(value.Content) {
		fields.Data = value.Content
	} else {
		fields.ContentBase64 = value.Content
	}
	return fields
}
