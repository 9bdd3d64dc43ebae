package core

// GetItemError returns why a watched, batched feed has StatusProviderRejected or StatusProviderFailed,
// or ItemErrorNone if the whole request failed. A driver may call it from Host.SetStatus and Host.Display.
func (p *Peer) GetItemError(id FeedID) ItemError {
	if f := p.feeds.get(id); f != nil && f.status >= StatusProviderFailed {
		return f.itemError
	}
	return ItemErrorNone
}
