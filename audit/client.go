package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"os"
	"reflect"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh"
)

// clientConfig is the configuration file of `fetchmesh peer`, which runClient also reads.
type clientConfig struct {
	Namespace            string           `json:"namespace"`
	Trackers             []string         `json:"trackers"`
	ClockURL             string           `json:"clockUrl,omitempty"`
	StateDirectory       string           `json:"stateDirectory"`
	BindAddress          netip.Addr       `json:"bindAddress"`
	IncludeLoopback      bool             `json:"includeLoopback"`
	ReceiveOnly          bool             `json:"receiveOnly"`
	MaxRequestsPerMinute *float64         `json:"maxRequestsPerMinute,omitempty"`
	Sources              []map[string]any `json:"sources"`
	Feeds                []feedConfig     `json:"feeds"`
}

type feedConfig struct {
	Source     string            `json:"source"`
	Parameters map[string]string `json:"parameters"`
}

// clientLine is an output line of `fetchmesh peer`. runClient prints the same lines, adds calledAt and late_timer, and prints
// get_result in reply to a get line on its standard input. page.js reports those lines too, and adds loaded and isLeader.
type clientLine struct {
	Event       string      `json:"event"`
	Time        float64     `json:"time"`
	Source      string      `json:"source,omitempty"`
	Feed        string      `json:"feed,omitempty"`
	FeedID      string      `json:"feedId,omitempty"`
	Version     uint64      `json:"version,string,omitempty"`
	Hash        string      `json:"hash,omitempty"`
	Status      string      `json:"status,omitempty"`
	StaleReason string      `json:"staleReason,omitempty"`
	Error       string      `json:"error,omitempty"`
	Origin      string      `json:"origin,omitempty"`
	LiveUntil   float64     `json:"liveUntil,omitempty"`
	CalledAt    float64     `json:"calledAt,omitempty"`
	Epoch       uint64      `json:"epoch,omitempty"`
	LatenessMs  float64     `json:"latenessMs,omitempty"`
	IsRouter    bool        `json:"isRouter,omitempty"`
	IsLeader    bool        `json:"isLeader,omitempty"`
	PeerID      string      `json:"peerId,omitempty"`
	IsJoined    bool        `json:"isJoined,omitempty"`
	Unconfirmed []string    `json:"unconfirmed,omitempty"`
	GetID       int         `json:"getId,omitempty"`
	Cached      cachedValue `json:"cached,omitzero"`
}

type cachedValue struct {
	Hash string `json:"hash"`
}

var outputMutex sync.Mutex

func convertToMilliseconds(t time.Time) float64 { return float64(t.UnixMicro()) / 1000 }

func printLine(line clientLine) {
	line.Time = convertToMilliseconds(time.Now())
	outputMutex.Lock()
	defer outputMutex.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(line) // A closed pipe ends the process with SIGPIPE.
}

// runClient runs one peer through the public Go API until its standard input ends.
func runClient(configPath string) error {
	text, err := os.ReadFile(configPath)
	if err != nil {
		return err
	}
	var config clientConfig
	if err := json.Unmarshal(text, &config); err != nil {
		return err
	}
	sources := map[string]*fetchmesh.Source{}
	for _, document := range config.Sources {
		text, _ := json.Marshal(document) // It was decoded from JSON.
		parsed, err := fetchmesh.ParseSource(text)
		if err != nil {
			return err
		}
		sources[parsed.Key()] = parsed
	}
	createFeed := func(key, name string) (*fetchmesh.Feed[[]byte], error) {
		return fetchmesh.NewFeed(sources[key], fetchmesh.FeedOptions[[]byte]{Parameters: map[string]string{sourcesByKey[key].getParameter(): name}})
	}
	mesh, err := fetchmesh.New(fetchmesh.Options{
		Namespace: config.Namespace, Trackers: config.Trackers, StateDirectory: config.StateDirectory,
		BindAddress: config.BindAddress, IncludeLoopback: config.IncludeLoopback, ReceiveOnly: config.ReceiveOnly,
		MaxRequestsPerMinute: config.MaxRequestsPerMinute,
		OnEvent: func(event fetchmesh.Event) {
			printLine(clientLine{Event: event.Type, FeedID: event.FeedID, Version: event.Version, Hash: event.Hash, Source: event.Source, Feed: event.Feed})
		},
	})
	if err != nil {
		return err
	}
	defer mesh.Close()
	for _, watched := range config.Feeds {
		watchedFeed, err := createFeed(watched.Source, watched.Parameters[sourcesByKey[watched.Source].getParameter()])
		if err != nil {
			return err
		}
		subscription, err := fetchmesh.Subscribe(mesh, watchedFeed)
		if err != nil {
			return err
		}
		go printStates(subscription, watched.Source, watchedFeed.Name())
	}
	go func() {
		for range time.Tick(time.Second) {
			stats := mesh.Stats()
			printLine(clientLine{Event: "stats", IsJoined: stats.IsJoined, IsRouter: stats.IsRouter})
		}
	}()
	go probeTimers(context.Background(), func(latenessMs float64) { printLine(clientLine{Event: "late_timer", LatenessMs: latenessMs}) })
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var command clientLine
		if err := decoder.Decode(&command); err != nil {
			return err
		}
		requestedFeed, err := createFeed(command.Source, command.Feed)
		if err != nil {
			return err
		}
		go printGetResult(mesh, requestedFeed, command)
	}
	return nil
}

// printGetResult calls GetByHash if command has a hash and otherwise Get, and reports the time of the call and whether the peer was joined just before it.
func printGetResult(mesh *fetchmesh.Mesh, requestedFeed *fetchmesh.Feed[[]byte], command clientLine) {
	// Stats waits for the same mutex as Get, so CalledAt must precede it.
	line := clientLine{Event: "get_result", GetID: command.GetID, Source: command.Source, Feed: command.Feed, CalledAt: convertToMilliseconds(time.Now())}
	line.IsJoined = mesh.Stats().IsJoined
	var value fetchmesh.Value[[]byte]
	var err error
	if command.Hash != "" {
		value, err = fetchmesh.GetByHash(context.Background(), mesh, requestedFeed, command.Version, command.Hash)
	} else {
		value, err = fetchmesh.Get(context.Background(), mesh, requestedFeed, command.Version)
	}
	if unconfirmed, isUnconfirmed := errors.AsType[*fetchmesh.UnconfirmedVersionError[[]byte]](err); isUnconfirmed {
		line.Status = "unconfirmed"
		for _, found := range unconfirmed.Values {
			line.Unconfirmed = append(line.Unconfirmed, hashContent(found.Data))
		}
	} else if err != nil {
		line.Status, line.Error = "failed", err.Error()
	} else {
		line.Status, line.Version, line.Hash = "ok", value.Version, hashContent(value.Data)
	}
	printLine(line)
}

// printStates reads the state at each change and every 100 ms. It prints each change of version, status or lease,
// the last reading before that change, and every reading that is live beyond its lease.
func printStates(subscription *fetchmesh.Subscription[[]byte], key, name string) {
	var printed, unprinted clientLine
	for {
		calledAt := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		state, err := subscription.Next(ctx)
		cancel()
		if errors.Is(err, fetchmesh.ErrClosed) {
			return
		} else if err != nil {
			calledAt = time.Now()
			state = subscription.State()
		}
		line := clientLine{Event: "state", Source: key, Feed: name, Status: string(state.Status), StaleReason: state.StaleReason}
		if state.HasValue {
			line.Epoch, line.Version, line.Hash, line.Origin = state.Epoch, state.Version, hashContent(state.Data), string(state.Origin)
		}
		if state.Cached != nil {
			line.Cached.Hash = hashContent(state.Cached.Data)
		}
		if state.Err != nil {
			line.Error = state.Err.Error()
		}
		isLive := state.Status == fetchmesh.StatusLive
		if isLive {
			line.LiveUntil = convertToMilliseconds(state.LiveUntil)
		}
		reading := line
		reading.CalledAt = convertToMilliseconds(calledAt)
		if reflect.DeepEqual(line, printed) && (!isLive || calledAt.Before(state.LiveUntil)) {
			unprinted = reading
			continue
		}
		if unprinted.Status == string(fetchmesh.StatusLive) {
			printLine(unprinted)
		}
		printLine(reading)
		printed, unprinted = line, clientLine{}
	}
}
