package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

// eventLog has a host's events as JSON Lines, unbuffered and in order of arrival. The
// trace lags by reorderWindow, so after a kill it lacks the last displayed versions,
// which are the ones that a restarted tab must not fall below. It is safe for concurrent use.
type eventLog struct {
	mutex   sync.Mutex
	file    *os.File
	failure error
}

// openEventLog creates or opens the log at path, and returns the events that it has.
func openEventLog(path string) (_ *eventLog, events []check.Event, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, nil, err
	}
	text, err := io.ReadAll(file)
	// A kill can cut the last line.
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	for decoder := json.NewDecoder(bytes.NewReader(text)); err == nil && decoder.More(); {
		events = append(events, check.Event{})
		err = decoder.Decode(&events[len(events)-1])
	}
	if err == nil {
		err = file.Truncate(int64(len(text)))
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s:%d: %w", path, len(events), err), file.Close())
	}
	return &eventLog{file: file}, events, nil
}

// appendEvent leaves an error for close to return.
func (l *eventLog) appendEvent(event *check.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil {
		l.failure = json.NewEncoder(l.file).Encode(event)
	}
}

// close also removes the file if isRunComplete.
func (l *eventLog) close(isRunComplete bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err := errors.Join(l.failure, l.file.Close())
	if err != nil || !isRunComplete {
		return err
	}
	return os.Remove(l.file.Name())
}

// recoverTabs returns the last tab of each slot in events, which a killed process
// recorded. The tabs that were open are closed at the time of the last event, and the saved versions are probed again.
func (s *supervisor) recoverTabs(events []check.Event) map[int]*supervisedTab {
	lastTabs, slotCount := map[int]*supervisedTab{}, len(s.Workload.Slots)
	if len(events) == 0 {
		return lastTabs
	}
	var killedAt time.Duration
	for _, event := range events {
		killedAt = max(killedAt, event.Time)
		if event.Kind == check.KindSaved {
			s.versions.markSaved(event)
		}
		slot := event.Tab % slotCount
		if event.Kind == check.KindOpen {
			tab := &supervisedTab{Tab: s.Workload.DrawTab(slot, event.Tab/slotCount), id: event.Tab, isLostWithHost: true}
			if previous := lastTabs[slot]; event.IsReload && previous != nil {
				tab.Tab, tab.feeds = s.Workload.DrawNextTab(&previous.Tab, true), previous.feeds
			} else {
				tab.feeds = s.Workload.DrawTabFeeds(slot, tab.Generation)
			}
			lastTabs[slot] = tab
		} else if tab := lastTabs[slot]; tab != nil && tab.id == event.Tab {
			tab.updateFeeds(event)
			tab.isLostWithHost = tab.isLostWithHost && event.Kind != check.KindClose
		}
	}
	for _, tab := range lastTabs {
		if tab.isLostWithHost {
			s.recorder.addEvent(check.Event{Time: killedAt, Kind: check.KindClose, Tab: tab.id})
		}
	}
	s.restartedAt = s.clock.getTime()
	slog.Info("cluster restarting", "killed_at", killedAt.Round(time.Millisecond), "elapsed", s.restartedAt.Round(time.Millisecond))
	return lastTabs
}
