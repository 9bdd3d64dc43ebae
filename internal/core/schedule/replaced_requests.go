package schedule

// maxAwaitedCount requests can be unsettled while the contents of their results are on their way.
const maxAwaitedCount = 3

// RemoveReplacedRequests follows a result with a newer version and the ledger other, whose content has not arrived.
// If none has for several versions, it forgets the requests that this fetcher, by isOwn, has made for the earlier ones.
// They would otherwise pass for those of crashed fetchers, and keep every other member from the next version.
func (l *Ledger) RemoveReplacedRequests(other *Ledger, isOwn func(id uint32) bool) {
	if l.CountUnsettled() > maxAwaitedCount {
		l.removeEntries(func(e entry) bool {
			return e.kind == unsettled && e.at <= other.removedAt+timeTolerance && !other.HasRequest(e.id) && isOwn(e.id)
		})
	}
}
