package webrtc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pion "github.com/pion/webrtc/v4"
)

const (
	// The wait for STUN and TURN servers is within these limits. The upper one is under the core's timeout for a description.
	minGatherTimeout = 1500 * time.Millisecond
	maxGatherTimeout = 6 * time.Second
	// delayLifetime is the age at which a much shorter delay replaces a long one.
	delayLifetime = 5 * time.Minute
)

// gatherer ends the wait for candidates. Host candidates alone are useless behind a NAT, so a link waits long for its first
// candidate from a server, unless the last such wait failed. It then waits for the other servers as long as
// they have been seen to take: it keeps gathering after its description has left. js/src/engine/gatherer.ts has the same rule.
type gatherer struct {
	mutex sync.Mutex
	// serverDelay is the longest recent time to a server's candidate, seen at observedAt.
	serverDelay    time.Duration
	observedAt     time.Time
	areServersDown atomic.Bool
}

func (g *gatherer) observeDelay(delay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if delay >= g.serverDelay*2/3 || time.Since(g.observedAt) > delayLifetime {
		g.serverDelay, g.observedAt = delay, time.Now()
	}
}

func (g *gatherer) getTimeout() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return min(max(2*g.serverDelay, minGatherTimeout), maxGatherTimeout)
}

// gather sets the local description, and returns when it has its candidates.
func (g *gatherer) gather(ctx context.Context, connection *pion.PeerConnection, local pion.SessionDescription) error {
	startedAt := time.Now()
	firstWait, endFirstWait := context.WithTimeout(ctx, maxGatherTimeout)
	defer endFirstWait()
	connection.OnICECandidate(func(candidate *pion.ICECandidate) {
		if candidate != nil && candidate.Typ != pion.ICECandidateTypeHost {
			g.observeDelay(time.Since(startedAt))
			g.areServersDown.Store(false)
			endFirstWait()
		}
	})
	isComplete := pion.GatheringCompletePromise(connection)
	if err := connection.SetLocalDescription(local); err != nil {
		return err
	}
	if !g.areServersDown.Load() {
		select {
		case <-isComplete:
		case <-firstWait.Done():
		}
		if time.Since(startedAt) >= maxGatherTimeout {
			g.areServersDown.Store(true)
		}
	}
	select {
	case <-isComplete:
	case <-time.After(g.getTimeout() - time.Since(startedAt)):
	case <-ctx.Done():
	}
	return ctx.Err()
}
