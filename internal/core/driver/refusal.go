package driver

// Refuse returns the failure that replaces r, whose signature or content has failed a check.
// It keeps the version and the content, so that the ledger counts the request toward what the provider has billed.
func (r *FetchResult) Refuse() FetchResult {
	return FetchResult{Outcome: OutcomeFailed, Version: r.Version, Content: r.Content}
}

// RefuseItem is Refuse for an item of a batch.
func (r *FetchResult) RefuseItem() FetchResult {
	refused := r.Refuse()
	refused.ItemError = ItemErrorInvalid
	return refused
}
