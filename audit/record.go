package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

// entry is one line of the record. Times are milliseconds since the start of the run, on the host's clock.
type entry struct {
	Time float64 `json:"t"`
	// Event is publish, request, start, kill, exit, pause, resume, get, fault, incomplete_start, scenario, partition,
	// feed_id, late_timer, slow_sync, traffic, end, or an event that a client printed.
	Event string `json:"event"`
	// Client numbers the processes from 1. A restarted client has a new number, and so has each page load. A proxy's is negative.
	Client  int    `json:"client,omitempty"`
	Feed    string `json:"feed,omitempty"`
	FeedID  string `json:"feed_id,omitempty"`
	Version uint64 `json:"version,omitempty"`
	Hash    string `json:"hash,omitempty"`
	// ProviderVersion is set for the feeds of orderingSources, where Version numbers the publications. In publish it is the provider's
	// version or, for a versionless feed, the host's Unix milliseconds. buildHistory moves the Version of a state or get_result here.
	ProviderVersion uint64 `json:"provider_version,omitempty"`
	// Date belongs to a request whose response had the provider's clock in its Date header. It is in Unix milliseconds.
	Date uint64 `json:"date,omitempty"`
	// IsByHash marks a get that names its Hash, which is that of the saved content in any get.
	IsByHash bool `json:"by_hash,omitempty"`
	// Unconfirmed has the hashes of the contents in the error of a get_result.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
	// RequestID is common to the entries of one request to unreliableSources, which has an entry for each feed that it names.
	RequestID int64 `json:"request_id,omitempty"`
	// MissingKey belongs to incomplete_start, whose Status is the exit code and whose Reason is the output.
	MissingKey string `json:"missing_key,omitempty"`
	// Status is a feed's status, an HTTP status, or ok, unconfirmed or failed for get_result.
	Status string `json:"status,omitempty"`
	Origin string `json:"origin,omitempty"`
	// Reason is a stale reason, an error, or the name of a fault.
	Reason    string  `json:"reason,omitempty"`
	LiveUntil float64 `json:"live_until,omitempty"`
	// CalledAt is when the call that returned this state began, so the state is not older than that. In a request it is the arrival, if a stall delayed the answer.
	CalledAt float64 `json:"called_at,omitempty"`
	GetID    int     `json:"get_id,omitempty"`
	IsJoined bool    `json:"joined,omitempty"`
	IsRouter bool    `json:"router,omitempty"`
	Epoch    uint64  `json:"epoch,omitempty"`
	// PeerID and IsLeader belong to the stats of a tab.
	PeerID   string `json:"peer_id,omitempty"`
	IsLeader bool   `json:"leader,omitempty"`
	// ByteCount is the deflated size of a book in publish. In traffic it is all that a process received from other peers, with IP headers.
	ByteCount int64 `json:"byte_count,omitempty"`
	// CachedHash is the hash of the cached value of a state.
	CachedHash string `json:"cached_hash,omitempty"`
	// LatenessMs belongs to late_timer and slow_sync, whose Time is the end of the delay. Client 0 is the audit itself.
	LatenessMs float64 `json:"lateness_ms,omitempty"`
	// Sides belongs to partition. It lists the sides that are cut off from all others, and is empty when the partition ends.
	Sides []int `json:"sides,omitempty"`
	// The remaining fields belong to start. Peer is the same for all processes of one client, whatever their state directories.
	Peer int `json:"peer,omitempty"`
	Side int `json:"side,omitempty"`
	// Tab numbers the tabs of the browser whose profile is Directory from 1. It is 0 for a native client.
	Tab           int      `json:"tab,omitempty"`
	RequestCap    *float64 `json:"request_cap,omitempty"`
	Directory     string   `json:"directory,omitempty"`
	Feeds         []string `json:"feeds,omitempty"`
	IsReceiveOnly bool     `json:"receive_only,omitempty"`
}

func (e entry) String() string {
	line, _ := json.Marshal(e) // An entry has only encodable fields.
	return string(line)
}

// recorder collects the entries of one run. It is safe for concurrent use.
type recorder struct {
	start   time.Time
	mutex   sync.Mutex
	entries []entry
}

func (r *recorder) getTime() float64 { return r.convertTime(float64(time.Now().UnixMicro()) / 1000) }

// convertTime converts Unix milliseconds to record time, and keeps 0 for an absent value.
func (r *recorder) convertTime(unixMilliseconds float64) float64 {
	if unixMilliseconds == 0 {
		return 0
	}
	return float64(int64(unixMilliseconds*1000)-r.start.UnixMicro()) / 1000
}

// addEntry appends e, with the current time if e.Time is 0.
func (r *recorder) addEntry(e entry) {
	if e.Time == 0 {
		e.Time = r.getTime()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries = append(r.entries, e)
}

func (r *recorder) writeRecord(path string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sortEntries(r.entries)
	var text []byte
	for _, e := range r.entries {
		text = fmt.Appendln(text, e)
	}
	return os.WriteFile(path, text, 0o600)
}

func sortEntries(entries []entry) {
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.Time, b.Time) })
}

func readRecord(path string) ([]entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var entries []entry
	for decoder := json.NewDecoder(file); ; {
		var e entry
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: entry %d: %w", path, len(entries)+1, err)
		}
		entries = append(entries, e)
	}
}
