package store

import "slices"

// Without publish times, no response proves that a version is not the provider's latest: replicas with an earlier state can continue its
// numbering, or answer in turn with contents that get new versions. latest_candidates.go keeps the likeliest three at any cost.
// While the store has room, a history also keeps these surplus versions:
//
//   - those of its last surplusPublicationCount publications, because each stuck replica adds one;
//   - those whose successors have not advanced for the retention, because a lagging replica adds a sequence.
//
// A feed that keeps changing has neither beyond its retention. The second kind is the whole history of every feed that stops, so new
// holders copy only those of it after which another numbering most likely begins: see discontinuities.
const (
	surplusPublicationCount = 8
	// A store has room up to maxSurplusBytes, and a history up to maxSurplusVersionCount. The rest takes a burst until the next DropExpired.
	maxSurplusBytes        = 64 << 20
	maxSurplusVersionCount = MaxVersionCount * 3 / 4
)

// surplusKind is why a version is kept beyond its retention.
type surplusKind uint8

const (
	surplusNone surplusKind = iota
	surplusLocal
	surplusCopied
)

// discontinuities has the versions before the largest steps of a history's numbers, largest first. A change of epoch exceeds any step.
// A holder that copies only those has larger steps after them, so it selects the same.
type discontinuities [surplusPublicationCount]struct {
	before   *Version
	distance uint64
}

func (d *discontinuities) add(before *Version, distance uint64) {
	index := len(d)
	for index > 0 && d[index-1].distance < distance {
		index--
	}
	if index < len(d) && (index == 0 || !before.isSameVersion(d[index-1].before)) {
		copy(d[index+1:], d[index:])
		d[index].before, d[index].distance = before, distance
	}
}

func (d *discontinuities) markCopied() {
	for _, entry := range d {
		if entry.before != nil {
			entry.before.surplus = surplusCopied
		}
	}
}

// limitSurplus follows markLatestCandidates, which has marked the second kind. It marks the first, and clears both without room.
func (h *History) limitSurplus() {
	hasRoom := h.store.size <= h.store.maxSurplusBytes && len(h.versions) <= maxSurplusVersionCount
	publications := make([]*Version, 0, surplusPublicationCount)
	var maxPublishedAt int64
	for index := range slices.Backward(h.versions) {
		v := &h.versions[index]
		maxPublishedAt = max(maxPublishedAt, v.Record.PublishedAt)
		if len(publications) < surplusPublicationCount && !slices.ContainsFunc(publications, func(later *Version) bool { return h.isSamePublication(v, later) }) {
			if publications = append(publications, v); !v.isPublishedBefore(maxPublishedAt) {
				v.surplus = surplusCopied
			}
		}
		// A fork that outlasted the others would be taken for the only content. alignForks prevents that only for copied versions.
		if !hasRoom || (v.isFork && v.surplus == surplusLocal) {
			v.surplus = surplusNone
		}
	}
}

// isPublishedBefore reports whether v has a publish time, which is below publishedAt.
func (v *Version) isPublishedBefore(publishedAt int64) bool {
	return v.Record.PublishedAt != 0 && v.Record.PublishedAt < publishedAt
}

// isLocalSurplus reports whether h keeps v although its expiry has passed.
func (h *History) isLocalSurplus(v *Version) bool {
	return v.surplus == surplusLocal && !h.IsSuperseded()
}
