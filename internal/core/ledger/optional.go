package ledger

// moveCostToFinder follows the answer with a new version to request id. If that is optional, it takes the place of the
// required request that was sent with it, which would otherwise count as a further request of this version and of the next.
func (l *Ledger) moveCostToFinder(id uint32) {
	finder := l.findRequest(id)
	for index := range l.listRequests() {
		if r := &l.requests[index]; finder != nil && finder.cost == 0 && r.isPending() && r.at > l.foundAt && (r.at-finder.at).Abs() < maxArrivalDelay {
			finder.cost, r.cost = r.cost, 0
		}
	}
}
