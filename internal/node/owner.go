package node

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// ownersBucket maps a FeedID to the result of computeOwnerTag for its record. It may be absent, and has no entry for a record of an earlier release.
var ownersBucket = []byte("owners")

// publicOwnerTag marks a public feed's record, because a source has the same feed ids in both scopes.
var publicOwnerTag = []byte{0}

// unconfirmedOwnerTag marks a record that may be from a numbering that the provider has withdrawn.
var unconfirmedOwnerTag = []byte{1}

// An owner tag is a hash of the credentials and the record, followed for a feed with Fetch by processID and the function's index.
const credentialsHashBytes = 16

// hiddenValueTimeout is longer than a replica usually lags.
const hiddenValueTimeout = 20 * time.Second

// maxCatchUpTime is how soon the responses must reach a hidden value of an earlier release to count as a lagging replica's.
const maxCatchUpTime = 10 * time.Minute

var processID = rand.Text()

// lastFetches has the last Fetch function of each private feed in this process, and how many it has had.
var lastFetches struct {
	sync.Mutex
	byFeed map[core.FeedID]indexedFetch
}

type indexedFetch struct {
	// identity also keeps the function's address from being reused.
	identity unsafe.Pointer
	index    uint64
}

// owner identifies whose data a private feed has. It is nil for a public one.
type owner struct {
	credentials []byte
	// fetchID stands for the credentials that Fetch may add.
	fetchID []byte
	// isAnonymous is set if the requests have nothing that can identify a user beyond the feed's id.
	isAnonymous bool
}

func selectOwner(id core.FeedID, feed *Feed) *owner {
	if !feed.Source.IsPrivate {
		return nil
	}
	o := &owner{credentials: feed.Source.AppendCredentials(nil), isAnonymous: feed.Fetch == nil && !feed.Source.MayHaveCredentials()}
	if feed.Fetch == nil {
		return o
	}
	lastFetches.Lock()
	defer lastFetches.Unlock()
	if lastFetches.byFeed == nil {
		lastFetches.byFeed = map[core.FeedID]indexedFetch{}
	}
	if last := lastFetches.byFeed[id]; last.identity != feed.getFetchIdentity() {
		lastFetches.byFeed[id] = indexedFetch{feed.getFetchIdentity(), last.index + 1}
	}
	o.fetchID = binary.BigEndian.AppendUint64([]byte(processID), lastFetches.byFeed[id].index)
	return o
}

// computeOwnerTag also covers the record, so that a tag does not vouch for what a release without tags has written since.
func computeOwnerTag(o *owner, encoded []byte) []byte {
	if o == nil {
		return publicOwnerTag
	}
	sum := sha256.Sum256(slices.Concat(o.credentials, encoded))
	return slices.Concat(sum[:credentialsHashBytes], o.fetchID)
}

// foreignFloor is what a feed keeps of a stored value that it must not show.
type foreignFloor struct {
	// epoch and version are the position of a value that was fetched with other credentials.
	epoch, version uint64
	isPassed       bool
	// isLowerWithheld is set until the first value if the position is of the other scope, which may have the same numbering.
	isLowerWithheld bool
	// withheld is the core's latest value while isLowerWithheld, or nil.
	withheld *driver.Value
	// isRestoredHidden is set while the core has a restored value of an unknown owner, which no response has confirmed.
	isRestoredHidden bool
	// lastChecked is the core's latest record when limitHiddenValue last ran.
	lastChecked *core.Record
	// firstChecked is the first such record, and checkCount is the number of runs since.
	firstChecked *core.Record
	checkCount   int
	// isFloorPermanent makes limitHiddenValue keep the hidden value as the floor for as long as the responses can be a stuck replica's.
	isFloorPermanent bool
}

// separateForeignValue removes the record from stored if it is another owner's, or of the other scope.
func separateForeignValue(o *owner, stored *storedValue) foreignFloor {
	tag := computeOwnerTag(o, stored.record)
	switch {
	case stored.record == nil || bytes.Equal(stored.ownerTag, tag):
		return foreignFloor{}
	case stored.ownerTag == nil:
		// An earlier release has written it, and named no owner. Its writer may have had credentials even if o has none.
		return foreignFloor{isRestoredHidden: o != nil, isFloorPermanent: o != nil && o.isAnonymous}
	case bytes.Equal(stored.ownerTag, unconfirmedOwnerTag):
		return foreignFloor{isRestoredHidden: true}
	}
	// The Fetch of another process, or the release that ran during a rollback, may or may not have had the same credentials.
	if o != nil {
		fetchID, hasSameCredentials := bytes.CutPrefix(stored.ownerTag, tag[:credentialsHashBytes])
		// The tag covers the content, which dropUnusedContent may have removed.
		hasNoContent := len(record.CutAnnouncement(stored.record)) == len(stored.record) && !bytes.Equal(stored.ownerTag, publicOwnerTag)
		if stored.isOwnerTagOutdated || hasNoContent || hasSameCredentials && !bytes.HasPrefix(fetchID, []byte(processID)) {
			return foreignFloor{isRestoredHidden: true}
		}
	}
	floor := buildForeignFloor(*stored)
	floor.isLowerWithheld = o == nil || bytes.Equal(stored.ownerTag, publicOwnerTag)
	*stored = storedValue{isFromCopy: stored.isFromCopy}
	return floor
}

func buildForeignFloor(stored storedValue) foreignFloor {
	floor := foreignFloor{epoch: stored.epoch}
	if decoded, err := record.Decode(stored.record); err == nil {
		floor.version = decoded.Version
	}
	return floor
}

// withholdValue keeps value, which may be a lagging replica's, from starting an epoch until hiddenValueTimeout after the first such value.
func (n *Node) withholdValue(w *watch, value driver.Value) {
	if w.foreignFloor.withheld == nil {
		n.reviewWithheldValue(w, value.Record, 0)
	}
	w.foreignFloor.withheld = &value
}

// reviewWithheldValue accepts the withheld value once a response after first has advanced or confirmed it, or else after maxCatchUpTime.
func (n *Node) reviewWithheldValue(w *watch, first *core.Record, elapsed time.Duration) {
	delay := max(hiddenValueTimeout-elapsed, time.Second)
	time.AfterFunc(delay, func() {
		n.call(func(core.Time) {
			switch withheld := w.foreignFloor.withheld; {
			case withheld == nil || n.watches[withheld.Feed] != w:
			case w.fetchErr == nil && (withheld.Record.Version != first.Version || w.status == driver.StatusLive || elapsed >= maxCatchUpTime):
				w.acceptValue(*withheld)
			default:
				n.reviewWithheldValue(w, first, elapsed+delay)
			}
		})
	})
}

// limitHiddenValue takes stored for another owner's if the provider has answered for timeout without confirming or replacing it.
func (n *Node) limitHiddenValue(id core.FeedID, w *watch, stored storedValue, timeout time.Duration) {
	time.AfterFunc(timeout, func() {
		n.call(func(now core.Time) {
			if n.watches[id] != w || !w.foreignFloor.isRestoredHidden {
				return
			} else if w.fetchErr != nil || w.pending != nil || (stored.ownerTag == nil && w.foreignFloor.checkCatchUp(n.peer.GetLatestRecord(id), stored)) ||
				(w.foreignFloor.isFloorPermanent && !isServedAfterStored(n.peer.GetLatestRecord(id), stored)) {
				n.limitHiddenValue(id, w, stored, timeout)
				return
			}
			n.peer.Unsubscribe(now, id)
			w.shown, w.foreignFloor = driver.Value{}, buildForeignFloor(stored)
			options := w.feed.BuildSubscribeOptions(nil)
			options.CredentialsID, options.IsRestoredFromCopy = w.credentialsID, stored.isFromCopy
			_, w.storeErr = n.peer.Subscribe(now, w.feed.Descriptor, options)
		})
	})
}

// isServedAfterStored reports whether latest, which may be nil, precedes stored although its AsOf is after the times of stored. No lagging replica returns that.
func isServedAfterStored(latest *core.Record, stored storedValue) bool {
	target, err := record.Decode(stored.record)
	if latest == nil || err != nil {
		return false
	}
	storedTime := max(target.PublishedAt, target.AsOf)
	return (latest.Version < target.Version || target.IsPublishedAfter(latest)) && storedTime != 0 && latest.AsOf > storedTime
}

// checkCatchUp reports whether the responses, of which latest is the last, can be a lagging replica's that reaches stored within maxCatchUpTime.
// It is called once in each hiddenValueTimeout.
func (f *foreignFloor) checkCatchUp(latest *core.Record, stored storedValue) bool {
	previous := f.lastChecked
	f.lastChecked, f.firstChecked = latest, cmp.Or(f.firstChecked, latest)
	target, err := record.Decode(stored.record)
	if previous == nil || latest == nil || err != nil {
		return err == nil
	}
	if f.checkCount++; f.mayBeSlowReplica(latest, target) {
		return true
	}
	progress, distance := float64(latest.PublishedAt-previous.PublishedAt), float64(target.PublishedAt-latest.PublishedAt)
	if latest.PublishedAt == 0 || target.PublishedAt == 0 {
		progress, distance = float64(latest.Version)-float64(previous.Version), float64(target.Version)-float64(latest.Version)
	}
	return progress > 0 && distance/progress <= float64(maxCatchUpTime/hiddenValueTimeout)
}

// mayBeSlowReplica reports whether a replica of a feed that changes less often than once in hiddenValueTimeout can still get from latest to target within maxCatchUpTime.
func (f *foreignFloor) mayBeSlowReplica(latest, target *core.Record) bool {
	elapsed := time.Duration(f.checkCount) * hiddenValueTimeout
	if elapsed >= maxCatchUpTime || latest.Version >= target.Version {
		return false
	}
	progress, distance := max(float64(latest.Version)-float64(f.firstChecked.Version), 0), float64(target.Version-latest.Version)
	if latest.PublishedAt != 0 && target.PublishedAt != 0 {
		// The next version can arrive now, and each further one takes the average interval.
		intervalMs := float64(target.PublishedAt-latest.PublishedAt) / distance
		return intervalMs > 0 && (distance-1)*intervalMs <= float64(maxCatchUpTime.Milliseconds())
	}
	// The highest rate that the responses allow is that of a next version which is about to arrive.
	return distance*elapsed.Seconds() <= (progress+1)*maxCatchUpTime.Seconds()
}

// confirmRestored ends the hiding of restored if response, the latest one of a private feed, has its version and content. It need not be live.
func (f *foreignFloor) confirmRestored(restored, response *core.Record) {
	if restored != nil && response != nil && response.Version == restored.Version && response.Hash == restored.Hash {
		f.isRestoredHidden = false
	}
}

// hideRestored removes a restored value of an unknown owner from state, until the provider has returned the same.
func (f *foreignFloor) hideRestored(state *State, isPending bool) {
	if f.isRestoredHidden && state.Record != nil {
		if f.isRestoredHidden = state.Origin == driver.OriginStorage && (isPending || state.Status != driver.StatusLive); f.isRestoredHidden {
			state.Record = nil
		}
	}
}

// raise keeps (epoch, version) from decreasing: another user's versions are another numbering, so a lower first one starts an epoch.
func (f *foreignFloor) raise(value *driver.Value) {
	if !f.isPassed && value.Record.Version < f.version {
		f.epoch++
	}
	f.isPassed = true
	value.Epoch += f.epoch
}
