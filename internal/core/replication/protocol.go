package replication

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Protocol is one peer's state of this protocol.
type Protocol struct {
	*driver.Env
	handler Handler
	feeds   *feed.Table
	network *network.Protocol

	Gets               []*pendingGet
	getAt              wire.Time     // When retryGets is due.
	KnownHolders       []KnownHolder // The most recently heard last.
	getOverdraftAt     wire.Time     // See takeGetToken.
	refusedAt          wire.Time     // See isOverloaded.
	linkedAt, cutOffAt wire.Time     // See RecordCutOff.
	otherMeshSeenAt    wire.Time     // The last RouterSeenAt of a time in which the peer was cut off.
	Store              *store.Store
	// signersRevision is the last proof.Verifier.GetRevision for which DropRevokedRecords has run.
	signersRevision uint32
	loadingIndex    int // See awaitsFirstValues.
	unanswered      []unansweredAttempt
	deferredAnswers []deferredAnswer
	answerAt        wire.Time // When sendDeferredAnswer is due.
	recentAnswers   []recentAnswer

	// checkedFeeds wait for sendRootChecks.
	checkedFeeds []wire.FeedID
	lastCheckID  uint64
}

// Init connects p to the other parts of its peer. It calls none of them.
func (p *Protocol) Init(env *driver.Env, feeds *feed.Table, network *network.Protocol, handler Handler) {
	p.Env, p.feeds, p.network, p.handler = env, feeds, network, handler
}

// Start opens the store. It follows Init, once the peer has its id.
func (p *Protocol) Start() {
	p.Store = store.New(store.Options{Retention: p.Options.Config.Retention + RetentionSlack, HasStorage: p.Options.Storage != nil, Run: uint64(p.ID)})
	p.getAt, p.answerAt = wire.Never, wire.Never
}

// RunTimers sends the queued root checks and answers, and repeats the pending Gets if that is due.
func (p *Protocol) RunTimers() {
	if len(p.checkedFeeds) > 0 {
		p.sendRootChecks()
	}
	if p.Now >= p.answerAt {
		p.sendDeferredAnswer()
	}
	if p.Now >= p.getAt {
		p.retryGets()
	}
}

// GetDeadline returns the time at which RunTimers or StartDueWrite is due.
func (p *Protocol) GetDeadline() wire.Time {
	if len(p.checkedFeeds) > 0 {
		return p.Now
	}
	return min(p.getAt, p.answerAt, p.Store.GetWriteTime())
}
