package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

const (
	departureFraction = 0.3
	departureInterval = time.Second
	replacementDelay  = 12 * time.Second
	winnerTimeout     = 30 * time.Second
	trafficDuration   = 30 * time.Second
	// feedsPerBackgroundPeer spreads the background feeds over several processes.
	feedsPerBackgroundPeer = 50
	outageDuration         = 15 * time.Second
)

// failures holds the action of each button. An action returns when the demo is back to its initial size.
var failures = map[string]func(*demo) error{
	"departure":    (*demo).injectDeparture,
	"winner-crash": (*demo).injectWinnerCrash,
	"traffic":      (*demo).injectTraffic,
	"outage":       (*demo).injectOutage,
}

func (d *demo) serveFailure(writer http.ResponseWriter, request *http.Request) {
	name := request.PathValue("name")
	inject, isKnown := failures[name]
	if !isKnown {
		http.Error(writer, fmt.Sprintf("failure %.40q is unknown", name), http.StatusNotFound)
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state.ActiveFailures[name] {
		http.Error(writer, "failure "+name+" is in progress", http.StatusConflict)
		return
	}
	d.state.ActiveFailures[name] = true
	d.tasks.Go(func() {
		if err := inject(d); err != nil {
			d.writeLog("Failure %s stopped: %v", name, err)
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.state.ActiveFailures, name)
	})
	writer.WriteHeader(http.StatusAccepted)
}

// sleep returns early when the demo stops.
func (d *demo) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-d.ctx.Done():
	}
}

func (d *demo) injectDeparture() error {
	d.mutex.Lock()
	candidates := slices.DeleteFunc(slices.Clone(d.peers), func(p *participant) bool { return p.StoppedAt != 0 })
	d.mutex.Unlock()
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	departureCount := int(math.Ceil(departureFraction * float64(len(candidates))))
	d.writeLog("Killing %d of %d native peers, one a second.", departureCount, len(candidates))
	var killed []*participant
	for _, candidate := range candidates[:departureCount] {
		d.mutex.Lock()
		if candidate.StoppedAt == 0 {
			candidate.kill()
			d.writeLogLocked("Killed %s without notice.", candidate.Name)
			killed = append(killed, candidate)
		}
		d.mutex.Unlock()
		d.sleep(departureInterval)
	}
	d.sleep(replacementDelay)
	return d.replacePeers(killed...)
}

func (d *demo) injectWinnerCrash() error {
	crashes := make(chan *participant, 1)
	d.mutex.Lock()
	d.crashes = crashes
	d.mutex.Unlock()
	select {
	case winner := <-crashes:
		d.sleep(replacementDelay / 2)
		return d.replacePeers(winner)
	case <-time.After(winnerTimeout):
	case <-d.ctx.Done():
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.crashes = nil
	return errors.New("no native peer fetched within " + winnerTimeout.String())
}

func (d *demo) injectTraffic() error {
	ctx, cancel := context.WithTimeout(d.ctx, trafficDuration)
	defer cancel()
	updatesPerSecond := 0.0
	for _, feed := range d.backgroundFeeds {
		updatesPerSecond += 1000 / float64(feed.PeriodMs)
	}
	for feeds := range slices.Chunk(d.backgroundFeeds, feedsPerBackgroundPeer) {
		if _, err := d.startPeer(ctx, feeds); err != nil {
			return err
		}
	}
	d.writeLog("Other peers now watch %d more feeds, with %.0f updates a second. This tab gets only those that it holds or relays.",
		len(d.backgroundFeeds), updatesPerSecond)
	<-ctx.Done()
	d.writeLog("The peers with the extra feeds left.")
	return nil
}

func (d *demo) injectOutage() error {
	response, err := http.Post(d.providerURL+"/control/outage?for="+outageDuration.String(), "", nil)
	if err != nil {
		return err
	}
	response.Body.Close()
	d.writeLog("The provider answers 503 for %v.", outageDuration)
	d.sleep(outageDuration)
	d.writeLog("The provider answers again.")
	return nil
}
