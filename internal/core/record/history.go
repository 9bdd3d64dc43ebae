package record

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Verdict says how a response relates to the known record.
type Verdict uint8

// The verdicts of History.Judge.
const (
	// VerdictNew is a later version.
	VerdictNew Verdict = iota
	// VerdictSame is the known version with the known content.
	VerdictSame
	// VerdictAmended is the known version with later content.
	VerdictAmended
	// VerdictNewEpoch is a lower version that replaces the known one.
	VerdictNewEpoch
	// VerdictLagging is an earlier state, from a cache or a lagging replica.
	VerdictLagging
	// VerdictHeld contradicts the feed's history, and is ignored until further responses agree with it.
	VerdictHeld
)

// IsAccepted reports whether the response is the feed's latest record.
func (v Verdict) IsAccepted() bool { return v <= VerdictNewEpoch }

// String returns the name of v in testdata/lease/cases.json.
func (v Verdict) String() string {
	return [...]string{"new", "same", "amended", "new_epoch", "lagging", "held"}[v]
}

const (
	// WallClockTolerance is the error of a device's wall clock that never delays a value.
	WallClockTolerance = time.Minute
	// jumpFactor is how many times faster than so far a version must grow to be held back.
	jumpFactor = 16
	// magnitudeFactor is the ratio of two versions that needs no history to be a jump.
	magnitudeFactor = 1000
	// growthSlack is added to the elapsed time that bounds a version's growth.
	growthSlack = 2 * time.Second
	// maxReplicaLag is the lag beyond which an advancing sequence without times is taken for a restart.
	maxReplicaLag = 10 * time.Minute
	// contradictionCount consecutive responses start an epoch where times cannot.
	contradictionCount = 3
	// ContradictionTime is the least time that those responses must span.
	ContradictionTime = 5 * time.Second
)

// Response is the context of one fetched record.
type Response struct {
	// Fetcher is the requesting peer, or zero if no other peer could repeat the request.
	Fetcher wire.PeerID
	// The provider generated the response between GeneratedAfter and GeneratedBefore.
	GeneratedAfter, GeneratedBefore wire.Time
	ReceivedAt                      wire.Time
	// WallClock is the device's wall clock at ReceivedAt, which dates requests, and UTC the reference clock or zero. Both are Unix milliseconds.
	WallClock, UTC int64
	// MaxTime is the latest reading that the provider's clock can have at ReceivedAt.
	MaxTime int64
	// IsInOrder means that one subscription has delivered the known record and then this one.
	// IsRepeated means that the same message was judged before, so it is no second response.
	IsInOrder, IsRepeated bool
}

// dispute counts the consecutive responses that contradict the known record in one direction.
type dispute struct {
	count                uint8
	isLower, hasAdvanced bool
	// isLater means that the last response had a lower version and a later publish time than the known record.
	isLater bool
	// isConsistent means that the last two responses can be of one sequence. Each response sets it, so it is not encoded.
	isConsistent bool
	// version is the lowest of the responses' versions.
	version, lastVersion uint64
	fetcher              wire.PeerID
	startedAt            wire.Time
}

// History is what the responses so far say about a feed's numbering. Its zero value is no history.
type History struct {
	// seenAt is when the known version was first received, or zero.
	seenAt wire.Time
	// generatedBefore is the latest time at which the first response with the known content can have been generated, or the earliest for a later one. It is zero before any.
	generatedBefore wire.Time
	clock           feedClock
	// rate is the recent peak growth of the version per second, or zero if unknown.
	rate float64
	// digests identify the latest contents of a feed that has no publish times, and otherwise those of the known version if it can have reorgs.
	digests        []uint16
	amendmentCount uint8
	dispute        dispute
	// replacedAt is when a reorg without publish times led to the known content, or zero. confirmationCount responses have
	// returned it since, or zero if it had been replaced before. isSettled means that they have lasted as long as a dispute must.
	replacedAt        wire.Time
	confirmationCount uint8
	isSettled         bool
	// isEpochStart means that the known version is the first after a reorg to a shorter chain, whose withdrawn contents are not in digests.
	isEpochStart bool
	// isInDoubt means that a request which named the known version has ended without showing that the provider still has it.
	isInDoubt bool
}

const digestCount = 8

// IsFirstAmendment reports whether the last accepted response was the first to disagree about the content of a version that cannot have reorgs.
func (h *History) IsFirstAmendment() bool { return h.amendmentCount == 1 }

// GetHeldVersion returns the version of the last response, if its verdict was VerdictHeld.
func (h *History) GetHeldVersion() uint64 { return h.dispute.lastVersion }

// RecordDoubt takes in a long poll that did not confirm the known version and returned no other content.
func (h *History) RecordDoubt() { h.isInDoubt = true }

// IsKnownInDoubt reports whether the provider may have left the known version for a lower one. A long poll would then never be answered.
func (h *History) IsKnownInDoubt() bool { return h.isInDoubt || h.dispute.count > 0 }

// Judge compares fetched with known, which may be nil, and adds it to the history. If the verdict is accepted and
// the provider has not signed fetched, it sets the Epoch, Revision and, in an unversioned feed, Version that order it.
func (h *History) Judge(contract *Contract, known, fetched *Record, response *Response) Verdict {
	judge := h
	if response.IsRepeated {
		judge = new(*h)
		judge.dispute = dispute{}
	}
	verdict := judge.classify(contract, known, fetched, response)
	if !verdict.IsAccepted() {
		return verdict
	}
	h.isInDoubt = false
	if d := &h.dispute; verdict == VerdictSame && d.isLater && d.count > 1 {
		// The known record precedes the disputed ones, so it may be from a lagging replica. It cancels only one of them.
		d.count--
	} else {
		*d = dispute{}
	}
	if len(fetched.Signature) == 0 {
		h.clock.followWallClock(response, response.ReceivedAt-h.generatedBefore)
		assignPosition(contract, known, fetched, verdict, h.clock.getReading(response.GeneratedAfter))
		h.clock.raiseReading(getFetchTime(contract, fetched), response.ReceivedAt)
	}
	switch verdict {
	case VerdictSame, VerdictAmended:
		h.seenAt = cmp.Or(h.seenAt, response.ReceivedAt)
		if !contract.HasReorgs && (verdict == VerdictAmended || h.amendmentCount > 0) {
			h.amendmentCount = min(h.amendmentCount+1, 2)
		}
	case VerdictNew:
		h.observeGrowth(contract, known, fetched, response)
	default:
		*h = History{seenAt: response.ReceivedAt, clock: h.clock, isEpochStart: contract.HasReorgs}
	}
	h.trackReplacement(contract, verdict, fetched, response)
	if verdict == VerdictSame {
		// Other content that merely overlaps a confirmation still follows the known content's first response.
		h.generatedBefore = max(h.generatedBefore, response.GeneratedAfter)
		return verdict
	}
	h.generatedBefore = response.GeneratedBefore
	if fetched.PublishedAt != 0 && verdict == VerdictNew {
		h.digests = nil
	}
	if (fetched.PublishedAt == 0 || contract.HasReorgs) && !contract.IsUnversioned {
		// Copies of a History share no appended element.
		h.digests = append(slices.Clip(h.digests[max(len(h.digests)-digestCount+1, 0):]), computeDigest(fetched))
	}
	return verdict
}

// trackReplacement takes in an accepted response.
func (h *History) trackReplacement(contract *Contract, verdict Verdict, fetched *Record, response *Response) {
	if verdict != VerdictSame {
		h.replacedAt, h.confirmationCount, h.isSettled = 0, 0, false
	}
	if verdict == VerdictAmended && contract.HasReorgs && fetched.PublishedAt == 0 {
		// A version whose contents alternate would otherwise be held back at every change.
		if h.replacedAt = response.ReceivedAt; !slices.Contains(h.digests, computeDigest(fetched)) {
			h.confirmationCount = 1
		}
	} else if h.confirmationCount > 0 {
		h.confirmationCount = min(h.confirmationCount+1, contradictionCount)
		h.isSettled = h.confirmationCount == contradictionCount && response.ReceivedAt-h.replacedAt >= ContradictionTime
	}
}

func (h *History) classify(contract *Contract, known, fetched *Record, response *Response) Verdict {
	isInFuture := max(fetched.PublishedAt, fetched.AsOf) > response.MaxTime
	if known == nil {
		return h.holdBack(contract, isInFuture, VerdictNew, fetched, response)
	}
	isSigned := len(fetched.Signature) != 0
	hasTimes := known.PublishedAt != 0 && fetched.PublishedAt != 0
	tolerance := WallClockTolerance.Milliseconds()
	// The reference clock decides only if fetched agrees with it.
	isKnownInFuture := response.UTC != 0 && known.PublishedAt > max(response.UTC, fetched.PublishedAt)+tolerance &&
		max(fetched.PublishedAt-response.UTC, response.UTC-fetched.PublishedAt) <= tolerance
	isEarlier := hasTimes && fetched.PublishedAt < known.PublishedAt && !isKnownInFuture
	switch isSameVersion := contract.IsUnversioned || fetched.Version == known.Version; {
	case isSigned && fetched.Compare(known) < 0:
		return VerdictLagging
	case isSameVersion && fetched.Hash == known.Hash:
		return h.holdBack(contract, isInFuture, VerdictSame, fetched, response)
	case isSameVersion && !isSigned && h.mayPrecede(known, fetched, response):
		return VerdictLagging
	case contract.IsUnversioned && isEarlier:
		// A provider that has withdrawn known gives the responses of a stuck replica, whose AsOf may be from a gateway.
		return VerdictLagging
	case isSameVersion && !isSigned && isEarlier:
		return h.classifyEarlierContent(contract, fetched, response)
	case h.isSettled && h.IsReturningFork(contract, known, fetched, response.ReceivedAt):
		// Before isSettled, the known content is as likely to be the lagging replica's, and the later fetch wins.
		if h.addDispute(contract, false, fetched, response); h.dispute.hasLasted(response) {
			return VerdictAmended
		}
		return VerdictHeld
	case contract.IsUnversioned:
		return h.holdBack(contract, isInFuture, VerdictNew, fetched, response)
	case isSameVersion:
		return h.holdBack(contract, isInFuture, VerdictAmended, fetched, response)
	case isEarlier && (fetched.Version < known.Version || known.Epoch > 0):
		// A higher version with an earlier time is left over from the previous epoch.
		return VerdictLagging
	case fetched.Version > known.Version:
		return h.holdBack(contract, isInFuture || h.isJump(contract, known, fetched, response), VerdictNew, fetched, response)
	case fetched.IsPublishedAfter(known):
		h.addDispute(contract, true, fetched, response)
		if h.dispute.isLater = true; h.dispute.isConfirmed(response) || h.dispute.isSustained(response) {
			return VerdictNewEpoch
		}
		return VerdictHeld
	case !isKnownInFuture && h.couldBeReplica(known, fetched):
		return VerdictLagging
	}
	h.addDispute(contract, true, fetched, response)
	d := &h.dispute
	if h.rate == 0 && d.hasAdvanced && !isKnownInFuture && isWithinReplicaLag(known, fetched, d.getRate(response)) {
		// Only the disputed responses show how fast the feed grows.
		return VerdictLagging
	}
	// A response that has lost its publish time is the likelier glitch.
	isKnownGlitch := h.rate == 0 && isOfHigherMagnitude(known.Version, fetched.Version) && (known.PublishedAt == 0 || fetched.PublishedAt != 0)
	if d.hasLasted(response) && (d.hasAdvanced || isKnownGlitch) {
		return VerdictNewEpoch
	}
	return VerdictHeld
}

// IsReturningFork reports whether fetched has a content that known replaced in a reorg ContradictionTime or more before now, and no time of the provider shows it to be later.
func (h *History) IsReturningFork(contract *Contract, known, fetched *Record, now wire.Time) bool {
	return known != nil && h.replacedAt != 0 && now-h.replacedAt >= ContradictionTime && IsUntimedFork(contract, known, fetched) && slices.Contains(h.digests, computeDigest(fetched))
}

// classifyEarlierContent judges other content of the known version with an earlier publish time. A lagging replica returns that after a reorg,
// but a reorg can also lead to it. Content that the feed may already have replaced must last for ContradictionTime, and any other must repeat.
func (h *History) classifyEarlierContent(contract *Contract, fetched *Record, response *Response) Verdict {
	switch {
	case !contract.HasReorgs:
		return VerdictLagging
	case !h.isEpochStart && !slices.Contains(h.digests, computeDigest(fetched)):
		return h.holdBack(contract, true, VerdictAmended, fetched, response)
	}
	if h.addDispute(contract, false, fetched, response); h.dispute.hasLasted(response) {
		return VerdictAmended
	}
	return VerdictLagging
}

// mayPrecede reports whether fetched, whose version does not order it, can be older than known.
func (h *History) mayPrecede(known, fetched *Record, response *Response) bool {
	switch {
	case fetched.IsPublishedAfter(known):
		return false
	case known.AsOf != 0 && fetched.AsOf != 0 && known.AsOf <= response.MaxTime && fetched.AsOf != known.AsOf:
		return fetched.AsOf < known.AsOf
	}
	return !response.IsInOrder && h.generatedBefore != 0 && response.GeneratedAfter < h.generatedBefore
}

// holdBack returns verdict, unless the response is implausible and no other one agrees with it.
func (h *History) holdBack(contract *Contract, isImplausible bool, verdict Verdict, fetched *Record, response *Response) Verdict {
	if isImplausible {
		if h.addDispute(contract, false, fetched, response); !h.dispute.isConfirmed(response) {
			return VerdictHeld
		}
	}
	return verdict
}

func (h *History) addDispute(contract *Contract, isLower bool, fetched *Record, response *Response) {
	d := &h.dispute
	if d.count == 0 || d.isLower != isLower {
		*d = dispute{isLower: isLower, version: fetched.Version, fetcher: response.Fetcher, startedAt: response.ReceivedAt}
	}
	d.isConsistent = d.count > 0 && h.isNearHeldVersion(contract, fetched, response)
	d.count = min(d.count+1, contradictionCount)
	d.hasAdvanced = d.hasAdvanced || fetched.Version > d.version
	d.version, d.lastVersion, d.isLater = min(d.version, fetched.Version), fetched.Version, false
}

// isNearHeldVersion reports whether fetched differs from the dispute's last version by no more than the feed can have grown.
func (h *History) isNearHeldVersion(contract *Contract, fetched *Record, response *Response) bool {
	low, high := min(fetched.Version, h.dispute.lastVersion), max(fetched.Version, h.dispute.lastVersion)
	distance, seconds := float64(high-low), (response.ReceivedAt - h.dispute.startedAt + contract.MaxInterval + growthSlack).Seconds()
	switch {
	case contract.MaxVersionsPerSecond > 0 && distance > float64(contract.MaxVersionsPerSecond)*seconds:
		return false
	case h.rate > 0:
		return distance <= jumpFactor*max(h.rate*seconds, 1)
	}
	return distance <= max(float64(low/magnitudeFactor), jumpFactor*seconds)
}

// isConfirmed reports whether response agrees with the previous one, and is from a second device or the first one had to repeat its request.
func (d *dispute) isConfirmed(response *Response) bool {
	if !d.isConsistent {
		// A new numbering can grow faster than any bound from the old one.
		return d.hasLasted(response)
	}
	return d.count >= contradictionCount || (d.count > 1 && (response.Fetcher == 0 || response.Fetcher != d.fetcher))
}

// isSustained reports whether the disputed versions have advanced as one sequence for ContradictionTime, which no single wrong response explains.
func (d *dispute) isSustained(response *Response) bool {
	return d.isConsistent && d.hasAdvanced && response.ReceivedAt-d.startedAt >= ContradictionTime
}

// getRate returns the highest growth of the disputed versions per second that they allow. The next one may have been imminent.
func (d *dispute) getRate(response *Response) float64 {
	return (float64(d.lastVersion-d.version) + 1) / max(response.ReceivedAt-d.startedAt, time.Second).Seconds()
}

func (d *dispute) hasLasted(response *Response) bool {
	return d.count >= contradictionCount && response.ReceivedAt-d.startedAt >= ContradictionTime
}

// getElapsed returns the time in which the version grew from known's to fetched's, or zero if unknown.
// Publish times can show it to be long although known was received a moment ago, from a stuck node.
func (h *History) getElapsed(known, fetched *Record, response *Response) (elapsed time.Duration) {
	if h.seenAt != 0 {
		elapsed = max(response.ReceivedAt-h.seenAt, time.Millisecond)
	}
	if known.PublishedAt != 0 {
		elapsed = max(elapsed, time.Duration(fetched.PublishedAt-known.PublishedAt)*time.Millisecond)
	}
	return elapsed
}

func (h *History) isJump(contract *Contract, known, fetched *Record, response *Response) bool {
	growth, elapsed := float64(fetched.Version-known.Version), h.getElapsed(known, fetched, response)
	// A lagging replica can return a version that is already one interval old.
	seconds := (elapsed + contract.MaxInterval + growthSlack).Seconds()
	switch {
	case elapsed > 0 && contract.MaxVersionsPerSecond > 0 && growth > float64(contract.MaxVersionsPerSecond)*seconds:
		return true
	case elapsed > 0 && h.rate > 0:
		return growth > jumpFactor*max(h.rate*seconds, 1)
	}
	return isOfHigherMagnitude(fetched.Version, known.Version)
}

func isOfHigherMagnitude(version, other uint64) bool { return version/magnitudeFactor > other }

func (h *History) observeGrowth(contract *Contract, known, fetched *Record, response *Response) {
	switch {
	case known == nil || contract.IsUnversioned || h.seenAt == 0:
	case h.isJump(contract, known, fetched, response):
		h.rate = 0
	default:
		elapsed := max(h.getElapsed(known, fetched, response), time.Second)
		h.rate = max(h.rate*7/8, float64(fetched.Version-known.Version)/elapsed.Seconds())
	}
	h.seenAt, h.amendmentCount, h.isEpochStart = response.ReceivedAt, 0, false
}

// couldBeReplica reports whether the lower version in fetched is one that the feed has recently been through.
func (h *History) couldBeReplica(known, fetched *Record) bool {
	return slices.Contains(h.digests, computeDigest(fetched)) || isWithinReplicaLag(known, fetched, h.rate)
}

// isWithinReplicaLag reports whether a feed that grows by rate per second gets from fetched to known within maxReplicaLag.
func isWithinReplicaLag(known, fetched *Record, rate float64) bool {
	distance := known.Version - fetched.Version
	return distance == 1 || (distance < fetched.Version && float64(distance) <= rate*maxReplicaLag.Seconds())
}

func computeDigest(r *Record) uint16 { return binary.BigEndian.Uint16(r.Hash[:]) + uint16(r.Version) }

// assignPosition places fetched at or after known. Where the provider's version cannot, fetchTime does, which is that of the request on the feed's clock.
func assignPosition(contract *Contract, known, fetched *Record, verdict Verdict, fetchTime uint64) {
	if known == nil {
		known = &Record{}
	}
	if fetched.Epoch = known.Epoch; verdict == VerdictNewEpoch {
		fetched.Epoch++
	}
	switch {
	case verdict == VerdictSame:
		fetched.Version, fetched.Revision = known.Version, known.Revision
	case contract.IsUnversioned:
		fetched.Version = max(fetchTime, known.Version+1)
	case verdict == VerdictAmended || known.Revision < MaxClockReading:
		fetched.Revision = max(fetchTime, known.Revision+1)
	default:
		fetched.Revision = fetchTime
	}
}

// Encode writes h with its times relative to stamp.
func (h *History) Encode(w *wire.Writer, stamp wire.Time) {
	d := &h.dispute
	w.PutFlags(h.seenAt != 0, d.count > 0, h.isInDoubt, h.generatedBefore != 0, h.clock.isSet, h.replacedAt != 0, h.isSettled, h.isEpochStart)
	if h.replacedAt != 0 {
		w.PutDuration(h.replacedAt - stamp)
		w.PutByte(h.confirmationCount)
	}
	if h.generatedBefore != 0 {
		w.PutDuration(h.generatedBefore - stamp)
	}
	if h.clock.isSet {
		w.PutUvarint(h.clock.getReading(stamp))
	}
	if h.seenAt != 0 {
		w.PutDuration(h.seenAt - stamp)
		w.PutFloat(h.rate)
		w.PutByte(h.amendmentCount)
		w.PutUvarint(uint64(len(h.digests)))
		for _, digest := range h.digests {
			w.Bytes = binary.BigEndian.AppendUint16(w.Bytes, digest)
		}
	}
	if d.count > 0 {
		w.PutFlags(d.isLower, d.hasAdvanced, d.isLater)
		w.PutByte(d.count)
		w.PutUvarint(d.version)
		w.PutUint64(uint64(d.fetcher))
		w.PutDuration(d.startedAt - stamp)
		w.PutUvarint(d.lastVersion)
	}
}

// Decode reads what Encode wrote. stamp is the same instant in the reader's clock.
func (h *History) Decode(r *wire.Reader, stamp wire.Time) {
	*h = History{}
	d := &h.dispute
	var hasVersion, hasDispute, hasResponse, hasReplacement bool
	r.GetFlags(&hasVersion, &hasDispute, &h.isInDoubt, &hasResponse, &h.clock.isSet, &hasReplacement, &h.isSettled, &h.isEpochStart)
	if hasReplacement {
		h.replacedAt, h.confirmationCount = stamp+min(r.GetDuration(), 0), min(r.GetByte(), contradictionCount)
	}
	if hasResponse {
		h.generatedBefore = stamp + min(r.GetDuration(), 0)
	}
	if h.clock.isSet {
		h.clock.offset = int64(min(r.GetUvarint(), MaxClockReading)) - stamp.Milliseconds()
	}
	if hasVersion {
		h.seenAt = stamp + min(r.GetDuration(), 0)
		h.rate, h.amendmentCount = r.GetFloat(), r.GetByte()
		for range r.GetCount(digestCount) {
			h.digests = append(h.digests, uint16(r.GetByte())<<8|uint16(r.GetByte()))
		}
	}
	if hasDispute {
		r.GetFlags(&d.isLower, &d.hasAdvanced, &d.isLater)
		d.count, d.version, d.fetcher = min(r.GetByte(), contradictionCount), r.GetUvarint(), wire.PeerID(r.GetUint64())
		d.startedAt, d.lastVersion = stamp+min(r.GetDuration(), 0), r.GetUvarint()
	}
}
