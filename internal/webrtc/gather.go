package webrtc

import (
	"context"
	"sync"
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

// gatherer ends the wait for candidates. A server that is down looks like a slow one until that answers, so
// a link keeps gathering after its description has left, and a late candidate lengthens the wait of later links.
// js/src/engine/gatherer.ts has the same rule.
type gatherer struct {
	mutex sync.Mutex
	// serverDelay is the longest recent time to a server's candidate, seen at observedAt.
	serverDelay time.Duration
	observedAt  time.Time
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
	connection.OnICECandidate(func(candidate *pion.ICECandidate) {
		if candidate != nil && candidate.Typ != pion.ICECandidateTypeHost {
			g.observeDelay(time.Since(startedAt))
		}
	})
	isComplete := pion.GatheringCompletePromise(connection)
	if err := connection.SetLocalDescription(local); err != nil {
		return err
	}
	select {
	case <-isComplete:
	case <-time.After(g.getTimeout()):
	case <-ctx.Done():
	}
	return ctx.Err()
}
