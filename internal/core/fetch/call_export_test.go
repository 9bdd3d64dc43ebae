package fetch

// RunUnconfirmedLimitedCalls acts as a root under load whose lookups have not confirmed it.
func (p *Protocol) RunUnconfirmedLimitedCalls(f *Feed) {
	f.Calls.isConfirmed = false
	p.runLimitedCalls(f)
}

// SetReportedWatcherCount takes in the view of a root that counts watcherCount watchers.
func (p *Protocol) SetReportedWatcherCount(f *Feed, watcherCount uint32) {
	view := f.Election.HolderView
	view.watcherCount = watcherCount
	p.setHolderView(f, view)
}

// ComputeCallThreshold returns the ticket under which this peer's next update would make a watcher volunteer.
func (p *Protocol) ComputeCallThreshold(f *Feed) float64 { return p.computeCallLevel(f).GetThreshold() }
