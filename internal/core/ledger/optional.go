package ledger

// isSentWithOptionalFinder reports whether r is the required request of a round whose optional one was answered first: the round of
// the current version, or that of request id, which has found the next. The excess counts each finder, so r would count twice.
func (l *Ledger) isSentWithOptionalFinder(r *request, id uint32) bool {
	for _, finder := range l.listRequests() {
		isSameRound := (finder.id == id && r.isPending()) || (finder.state == stateFinding && finder.version == r.version)
		if finder.cost == 0 && isSameRound && (r.at-finder.at).Abs() < maxArrivalDelay {
			return true
		}
	}
	return false
}
