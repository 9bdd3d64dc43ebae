package main

import (
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
)

const (
	// otherName is the participant that is billed for the requests that name no peer or tab.
	otherName = "others"
	// fallbackDelay is more than a running winner on this machine takes to ask for a due version.
	fallbackDelay = 200 * time.Millisecond
)

// participant is a native peer or a tab. demo.mutex guards it. Times are Unix milliseconds, or zero.
type participant struct {
	Name         string `json:"name"`
	PaidCount    int    `json:"paidCount"`
	DisplayCount int    `json:"displayCount"`
	PaidAt       int64  `json:"paidAt"`
	StoppedAt    int64  `json:"stoppedAt"`

	// process is nil for a tab, which is running while it reports.
	process    *os.Process
	reportedAt time.Time
}

// purchase is a request for one of the dashboard's feeds that was answered with a version.
type purchase struct {
	Feed    int    `json:"feed"`
	Version uint64 `json:"version"`
	Peer    string `json:"peer"`
}

func (p *participant) markStopped() {
	if p.StoppedAt == 0 {
		p.StoppedAt = time.Now().UnixMilli()
	}
}

func (d *demo) addParticipant(prefix string) *participant {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	added := &participant{Name: prefix + "-" + strconv.Itoa(len(d.state.Participants)+1), reportedAt: time.Now()}
	d.state.Participants = append(d.state.Participants, added)
	return added
}

// findParticipant may return nil. The caller holds d.mutex.
func (d *demo) findParticipant(name string) *participant {
	if index := slices.IndexFunc(d.state.Participants, func(p *participant) bool { return p.Name == name }); index >= 0 {
		return d.state.Participants[index]
	}
	return nil
}

// countRequest bills every request that the provider counts.
func (d *demo) countRequest(name string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	fetchingTab := d.findParticipant(name)
	if fetchingTab == nil {
		fetchingTab = d.findParticipant(otherName)
	}
	if fetchingTab == nil {
		fetchingTab = &participant{Name: otherName}
		d.state.Participants = append(d.state.Participants, fetchingTab)
	}
	fetchingTab.PaidCount, fetchingTab.PaidAt = fetchingTab.PaidCount+1, time.Now().UnixMilli()
}

// observeRequest runs after the provider has billed a request and before it sends the response.
func (d *demo) observeRequest(record mockprovider.RequestRecord) {
	if record.Feed >= len(d.dashboardFeeds) || record.Version == 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	label := getLabel(d.dashboardFeeds[record.Feed])
	if winner := d.findParticipant(record.Tab); d.crashes != nil && slices.Contains(d.peers, winner) && winner.StoppedAt == 0 {
		winner.kill()
		d.writeLogLocked("Killed %s after it paid for %s and before it announced.", winner.Name, label)
		d.crashes <- winner
		d.crashes, d.crashedAt[record.Feed] = nil, time.Now()
		return
	}
	isFirst := !slices.ContainsFunc(d.state.Purchases, func(p purchase) bool { return p.Feed == record.Feed && p.Version == record.Version })
	lateness := record.ArrivedAt - d.model.GetPublishTime(record.Feed, record.Version)
	if crashedAt, hasCrashed := d.crashedAt[record.Feed]; hasCrashed {
		delete(d.crashedAt, record.Feed)
		d.writeLogLocked("Fallback: %s bought %s %.1f s after the crash.", record.Tab, label, time.Since(crashedAt).Seconds())
	} else if isFirst && lateness > fallbackDelay && d.state.ActiveFailures["departure"] && !d.state.ActiveFailures["outage"] {
		d.writeLogLocked("Fallback: %s bought %s %.1f s after its publication.", record.Tab, label, lateness.Seconds())
	}
	d.state.Purchases = appendBounded(d.state.Purchases, purchase{Feed: record.Feed, Version: record.Version, Peer: record.Tab}, maxPurchaseCount)
}
